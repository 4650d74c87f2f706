import { sha256 } from '@noble/hashes/sha2.js';
import { concatBytes } from './bytes.js';

export { sha256 };

export const HASH_LENGTH = 32;

/** Domain-separation prefixes: no hash of one kind can be presented as another kind. */
export const HashPrefix = {
  leaf: 0x00,
  branch: 0x01,
  topTreeNode: 0x02,
  emptyBucket: 0x03,
  nonceBatch: 0x04,
} as const;

export function hashWithPrefix(prefix: number, ...parts: Uint8Array[]): Uint8Array {
  return sha256(concatBytes(Uint8Array.of(prefix), ...parts));
}

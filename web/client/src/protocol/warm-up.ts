import { hashWithPrefix, HashPrefix } from './hash.js';
import { warmUpZstdDecoder } from './zstd.js';

/** About twice the bytes of a full page, after which V8 has optimised SHA-256. */
const HASH_COUNT = 64;
const LENGTH_STEP = 32;

/** Lets the engine compile the verifier's hot code before the first answer arrives (journal/extension-lookup.md). */
export async function warmUpVerifier(): Promise<void> {
  await warmUpZstdDecoder();
  for (let index = 0; index < HASH_COUNT; index++) {
    hashWithPrefix(HashPrefix.leaf, new Uint8Array(index * LENGTH_STEP));
  }
}

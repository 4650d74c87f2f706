/** Ed25519 cosignatures (https://c2sp.org/tlog-cosignature), and the quorum that `client.json` requires. */

import { bytesToHex, concatBytes, utf8ToBytes } from '../protocol/bytes.js';
import { sha256 } from '../protocol/hash.js';
import { matchFields, parseBase64, type SignedNote } from '../protocol/signed-note.js';

const KEY_PATTERN = /^([!-*,-~]+)\+([0-9a-f]{8})\+([A-Za-z0-9+/]{44})$/;
const COSIGNER_KEY_TYPE = 0x04;
const TIMESTAMP_LENGTH = 8;
const SIGNATURE_LENGTH = 64;

export interface WitnessPolicy {
  /** How many members must cosign a checkpoint: a majority, so that any two quorums share one. */
  readonly quorum: number;
  readonly members: readonly { readonly key: string; readonly url: string }[];
}

/** @throws Error naming what is invalid in `policy` */
export function checkWitnessPolicy({ quorum, members }: WitnessPolicy): void {
  const publicKeys = new Set(members.map(({ key }) => bytesToHex(parseWitnessKey(key).publicKey)));
  if (publicKeys.size < members.length) throw new Error('two witnesses have the same public key');
  if (!(quorum > members.length / 2 && quorum <= members.length)) {
    throw new Error(`quorum is ${quorum}, expected a majority of the ${members.length} witnesses`);
  }
}

export async function hasQuorum(
  { quorum, members }: WitnessPolicy,
  checkpoint: SignedNote,
): Promise<boolean> {
  const results = await Promise.all(members.map(({ key }) => hasCosigned(key, checkpoint)));
  return results.filter(Boolean).length >= quorum;
}

function parseWitnessKey(text: string): { name: string; id: string; publicKey: Uint8Array } {
  const [name = '', id = '', encodedKey] = matchFields(text.trim(), KEY_PATTERN, 'witness key');
  const keyBytes = parseBase64(encodedKey);
  const keyHash = bytesToHex(sha256(concatBytes(utf8ToBytes(`${name}\n`), keyBytes)));
  if (keyBytes[0] !== COSIGNER_KEY_TYPE || !keyHash.startsWith(id)) {
    throw new Error(`witness key ${name} has a wrong type or id`);
  }
  return { name, id, publicKey: keyBytes.subarray(1) };
}

/** Only the first signature line that names the key counts. */
async function hasCosigned(keyText: string, { text, signatures }: SignedNote): Promise<boolean> {
  const { name, id, publicKey } = parseWitnessKey(keyText);
  const value = signatures.find(
    ({ keyName, keyId }) => keyName === name && keyId === id,
  )?.signature;
  if (value?.length !== TIMESTAMP_LENGTH + SIGNATURE_LENGTH) return false;
  const timestamp = new DataView(value.buffer, value.byteOffset).getBigUint64(0);
  return crypto.subtle.verify(
    'Ed25519',
    await crypto.subtle.importKey('raw', publicKey.slice(), 'Ed25519', false, ['verify']),
    value.slice(TIMESTAMP_LENGTH),
    new TextEncoder().encode(`cosignature/v1\ntime ${timestamp}\n${text}`),
  );
}

/** The stored form of a trust root and a version floor. */
import { utf8ToBytes } from '../protocol/bytes.js';
import { parseSignedRoot, type SignedRoot } from '../protocol/signed-root.js';
import { parseTrustRoot, type TrustRoot, verifyThreshold } from '../protocol/trust-root.js';
import { Verifier } from '../protocol/verifier.js';

const STATE_FORMAT = 1;

export interface StoredTrust {
  readonly trustRoot: TrustRoot;
  readonly floor: SignedRoot | undefined;
  readonly recoveryEpoch: bigint;
}

export function encodeStoredTrust({ trustRoot, floor, recoveryEpoch }: StoredTrust): string {
  return JSON.stringify({
    format: STATE_FORMAT,
    trustRoot: trustRoot.note.encoded,
    floor: floor?.note.encoded,
    recoveryEpoch: recoveryEpoch ? String(recoveryEpoch) : undefined,
  });
}

/** Checks no signature; see `verifyStoredTrust`. */
export function parseStoredTrust(text: string): StoredTrust {
  const { format, trustRoot, floor, recoveryEpoch, ...unknownMembers } = JSON.parse(text) as {
    format: number;
    trustRoot: string;
    floor?: string;
    recoveryEpoch?: string;
  };
  if (format !== STATE_FORMAT) {
    throw new Error(`state has format ${format}, expected ${STATE_FORMAT}`);
  }
  const [unknownKey] = Object.keys(unknownMembers);
  if (unknownKey !== undefined) throw new Error(`state has the unknown key "${unknownKey}"`);
  const stored = {
    trustRoot: parseTrustRoot(utf8ToBytes(trustRoot)),
    floor: floor === undefined ? undefined : parseSignedRoot(utf8ToBytes(floor)),
    recoveryEpoch: BigInt(recoveryEpoch ?? 0),
  };
  const { keyEpoch } = stored.trustRoot;
  const floorEpoch = stored.floor?.keyEpoch ?? keyEpoch;
  if (floorEpoch < 1n || floorEpoch < stored.recoveryEpoch || floorEpoch > keyEpoch) {
    throw new Error(
      `the key epochs of the recovery (${stored.recoveryEpoch}), the floor (${floorEpoch}) ` +
        `and the trust root (${keyEpoch}) are out of order`,
    );
  }
  return stored;
}

/**
 * Verifies every signature whose key the state names, so that a damaged floor is refused and not
 * lowered.
 *
 * @param trustedRoot needs no verification if it is the stored one
 */
export async function verifyStoredTrust(
  stored: StoredTrust,
  trustedRoot: TrustRoot,
): Promise<StoredTrust> {
  const { trustRoot, floor } = stored;
  if (trustRoot.note.text !== trustedRoot.note.text) await verifyThreshold(trustRoot, trustRoot);
  if (floor?.keyEpoch !== trustRoot.keyEpoch) return stored;
  await new Verifier(trustRoot).verifySignature(floor);
  return { ...stored, floor: trustRoot.onlineKey.stripForeignSignatures(floor) };
}

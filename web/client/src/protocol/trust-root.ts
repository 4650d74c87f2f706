import { ByteReader } from './bytes.js';
import {
  Field,
  matchFields,
  MAX_NOTE_LENGTH,
  parseNumber,
  parseSignedNote,
  type SignedNote,
  VerifierKey,
} from './signed-note.js';
import { VerificationError } from './verification-error.js';

export const MAX_CHAIN_ENTRY_COUNT = 32;
export const MAX_CHAIN_LENGTH = 2 + MAX_CHAIN_ENTRY_COUNT * (2 + MAX_NOTE_LENGTH);

const { name, number } = Field;
const TEXT_PATTERN = new RegExp(
  `^finchpost trust 1\n${name}\n${number} (rotation|recovery) ${number}\n(.+)((?:\n.+){1,8})\n$`,
);

export interface TrustRoot {
  readonly note: SignedNote;
  readonly networkId: string;
  readonly keyEpoch: bigint;
  readonly isRecovery: boolean;
  readonly threshold: number;
  readonly onlineKey: VerifierKey;
  readonly offlineKeys: readonly VerifierKey[];
}

/** Parses a trust root without checking its signatures. */
export function parseTrustRoot(bytes: Uint8Array): TrustRoot {
  const note = parseSignedNote(bytes);
  const [networkId = '', keyEpoch, kind, threshold, onlineLine = '', offlineLines = ''] =
    matchFields(note.text, TEXT_PATTERN, 'trust root');
  const offlineKeys = offlineLines
    .split('\n')
    .slice(1)
    .map((line) => new VerifierKey(line));
  const root = {
    note,
    networkId,
    keyEpoch: parseNumber(keyEpoch),
    isRecovery: kind === 'recovery',
    threshold: Number(parseNumber(threshold, BigInt(offlineKeys.length))),
    onlineKey: new VerifierKey(onlineLine),
    offlineKeys,
  };
  if (root.keyEpoch < 1 || root.threshold < 1) {
    throw new VerificationError('malformed', 'trust root has a key epoch or threshold of 0');
  }
  const keys = [root.onlineKey, ...offlineKeys];
  if (new Set(keys.map((key) => key.publicKey)).size !== keys.length) {
    throw new VerificationError('malformed', 'trust root repeats a public key');
  }
  return root;
}

/** Checks that the threshold of `authority`'s offline keys signed `root`. */
export async function verifyThreshold(root: TrustRoot, authority: TrustRoot): Promise<void> {
  let signatureCount = 0;
  for (const key of authority.offlineKeys) {
    if (await key.hasSigned(root.note)) signatureCount++;
  }
  if (signatureCount < authority.threshold) {
    throw new VerificationError(
      'bad_trust_chain',
      `trust root ${root.keyEpoch} has ${signatureCount} signatures by the offline keys of ` +
        `epoch ${authority.keyEpoch}, expected ${authority.threshold}`,
    );
  }
}

export async function verifySuccessor(predecessor: TrustRoot, successor: TrustRoot): Promise<void> {
  const expectedEpoch = predecessor.keyEpoch + 1n;
  if (successor.networkId !== predecessor.networkId || successor.keyEpoch !== expectedEpoch) {
    throw new VerificationError(
      'bad_trust_chain',
      `trust root is ${successor.networkId} epoch ${successor.keyEpoch}, ` +
        `expected ${predecessor.networkId} epoch ${expectedEpoch}`,
    );
  }
  await verifyThreshold(successor, predecessor).catch(rethrowAsBadChain);
  await verifyThreshold(successor, successor).catch(rethrowAsBadChain);
}

/** Parses a `trust_chain` without checking its signatures. */
export function decodeTrustChain(bytes: Uint8Array): TrustRoot[] {
  try {
    const reader = new ByteReader(bytes);
    reader.expectFormat();
    const length = reader.readUint8();
    if (length > MAX_CHAIN_ENTRY_COUNT) {
      throw new VerificationError(
        'malformed',
        `trust chain has ${length} entries, expected at most ${MAX_CHAIN_ENTRY_COUNT}`,
      );
    }
    const chain = Array.from({ length }, () =>
      parseTrustRoot(reader.readBytes(reader.readUint16())),
    );
    reader.expectEnd();
    return chain;
  } catch (error) {
    rethrowAsBadChain(error);
  }
}

function rethrowAsBadChain(error: unknown): never {
  throw error instanceof VerificationError
    ? new VerificationError('bad_trust_chain', error.message)
    : error;
}

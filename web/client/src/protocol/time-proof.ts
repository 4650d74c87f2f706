import { ByteReader } from './bytes.js';
import { HASH_LENGTH, HashPrefix, hashWithPrefix } from './hash.js';
import {
  type EpochDocument,
  Field,
  matchFields,
  MAX_NOTE_LENGTH,
  parseBase64,
  parseNumber,
  parseSignedNote,
} from './signed-note.js';
import { VerificationError } from './verification-error.js';

export const NONCE_LENGTH = 32;
const MAX_STEP_COUNT = 64;
export const MAX_TIME_PROOF_LENGTH = 4 + MAX_NOTE_LENGTH + MAX_STEP_COUNT * (1 + HASH_LENGTH);

const StepTag = { leftSibling: 0, rightSibling: 1 } as const;
const { name, number, hash } = Field;
const TEXT_PATTERN = new RegExp(`^finchpost time 1\n${name}\n${number} ${number}\n${hash}\n$`);

export interface TimeProof extends EpochDocument {
  readonly timestamp: number;
  readonly signedBatchRoot: Uint8Array;
  /** The hash that the proof's steps yield from the client's nonce. */
  readonly computedBatchRoot: Uint8Array;
}

/** Parses a time proof without checking its signature or comparing its batch roots. */
export function decodeTimeProof(bytes: Uint8Array, nonce: Uint8Array): TimeProof {
  const reader = new ByteReader(bytes);
  reader.expectFormat();
  const note = parseSignedNote(reader.readBytes(reader.readUint16()));
  const [networkId = '', keyEpoch, timestamp, batchRoot] = matchFields(
    note.text,
    TEXT_PATTERN,
    'time note',
  );

  const stepCount = reader.readUint8();
  if (stepCount > MAX_STEP_COUNT) {
    throw new VerificationError(
      'malformed',
      `step_count is ${stepCount}, expected at most ${MAX_STEP_COUNT}`,
    );
  }
  let nodeHash = nonce;
  for (let step = 0; step < stepCount; step++) {
    const tag = reader.readUint8();
    if (tag > StepTag.rightSibling)
      throw new VerificationError('malformed', `unknown step tag ${tag}`);
    const sibling = reader.readBytes(HASH_LENGTH);
    const children = tag === StepTag.leftSibling ? [sibling, nodeHash] : [nodeHash, sibling];
    nodeHash = hashWithPrefix(HashPrefix.nonceBatch, ...children);
  }
  reader.expectEnd();
  return {
    note,
    networkId,
    keyEpoch: parseNumber(keyEpoch),
    timestamp: Number(parseNumber(timestamp)),
    signedBatchRoot: parseBase64(batchRoot),
    computedBatchRoot: nodeHash,
  };
}

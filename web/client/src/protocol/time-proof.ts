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
  VerifierKey,
} from './signed-note.js';
import { VerificationError } from './verification-error.js';

export const NONCE_LENGTH = 32;
const MAX_STEP_COUNT = 64;
export const MAX_TIME_PROOF_LENGTH = 6 + 2 * MAX_NOTE_LENGTH + MAX_STEP_COUNT * (1 + HASH_LENGTH);

const StepTag = { leftSibling: 0, rightSibling: 1 } as const;
const { name, number, hash } = Field;
const TIME_FIELDS = `${name}\n${number} ${number}\n${hash}\n$`;
const ORIGIN_TIME_PATTERN = new RegExp(`^finchpost time 1\n${TIME_FIELDS}`);
const DELEGATED_TIME_PATTERN = new RegExp(`^finchpost delegated time 1\n${TIME_FIELDS}`);
const DELEGATION_PATTERN = new RegExp(
  `^finchpost time delegation 1\n${name}\n${number} ${number} ${number}\n(.*)\n$`,
);
const DELEGATED_FORMAT = 2;

/** The time proofs that the sender of a nonce accepts. A node may always answer with the origin's. */
export type AcceptedProofs = 'origin' | 'origin_or_delegated';

/** The online key's statement that `key` may sign the times of an inclusive interval. */
export interface Delegation extends EpochDocument {
  readonly notBefore: bigint;
  readonly notAfter: bigint;
  readonly key: VerifierKey;
}

export interface TimeProof extends EpochDocument {
  /** Names the key that signed the time, unless the online key did. */
  readonly delegation: Delegation | undefined;
  readonly timestamp: bigint;
  readonly signedBatchRoot: Uint8Array;
  /** The hash that the proof's steps yield from the client's nonce. */
  readonly computedBatchRoot: Uint8Array;
}

function parseDelegation(bytes: Uint8Array): Delegation {
  const note = parseSignedNote(bytes);
  const [networkId = '', keyEpoch, notBefore, notAfter, key = ''] = matchFields(
    note.text,
    DELEGATION_PATTERN,
    'delegation',
  );
  return {
    note,
    networkId,
    keyEpoch: parseNumber(keyEpoch),
    notBefore: parseNumber(notBefore),
    notAfter: parseNumber(notAfter),
    key: new VerifierKey(key),
  };
}

/** Parses a time proof without checking its signature or comparing its batch roots. */
export function decodeTimeProof(bytes: Uint8Array, nonce: Uint8Array): TimeProof {
  const reader = new ByteReader(bytes);
  let delegation;
  if (bytes[0] === DELEGATED_FORMAT) {
    reader.readUint8();
    delegation = parseDelegation(reader.readBytes(reader.readUint16()));
  } else {
    reader.expectFormat();
  }
  const note = parseSignedNote(reader.readBytes(reader.readUint16()));
  const [networkId = '', keyEpoch, timestamp, batchRoot] = matchFields(
    note.text,
    delegation ? DELEGATED_TIME_PATTERN : ORIGIN_TIME_PATTERN,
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
    delegation,
    timestamp: parseNumber(timestamp),
    signedBatchRoot: parseBase64(batchRoot),
    computedBatchRoot: nodeHash,
  };
}

/** The query for accepted roots, and the proof of their entries in the public log (docs/formats/protocol.md). */

import { base64 } from '@scure/base';

import {
  ByteReader,
  compareBytes,
  concatBytes,
  decodeUtf8,
  utf8ToBytes,
  WIRE_FORMAT,
} from '../protocol/bytes.js';
import { HASH_LENGTH, hashWithPrefix } from '../protocol/hash.js';
import {
  Field,
  matchFields,
  parseBase64,
  parseNumber,
  parseSignedNote,
  type SignedNote,
} from '../protocol/signed-note.js';
import { parseRootText, type SignedRoot } from '../protocol/signed-root.js';
import type { TrustRoot } from '../protocol/trust-root.js';
import { VerificationError } from '../protocol/verification-error.js';
import { Verifier } from '../protocol/verifier.js';

/** Below 128, so a count is one byte of varint. */
export const MAX_QUERY_ROOT_COUNT = 64;
const MAX_LOG_SIZE = 2n ** 48n;
/** The prefixes of RFC 6962. */
const LEAF_PREFIX = 0x00;
const NODE_PREFIX = 0x01;

const { name, number, hash } = Field;
const CHECKPOINT_PATTERN = new RegExp(`^${name}/log/${number}\n${number}\n${hash}\n$`);

interface LogEntry {
  readonly index: number;
  readonly text: Uint8Array;
}

/** Entries that the online key has signed as part of its log. Cosignatures are not checked yet. */
export interface LogProof {
  readonly checkpoint: SignedNote;
  readonly entries: readonly LogEntry[];
  readonly hashes: Uint8Array;
}

/** Portable evidence of two histories. `finchpost verify` checks its JSON. */
export interface ForkProof {
  readonly format: 1;
  readonly trust_roots: readonly string[];
  readonly roots: readonly string[];
  readonly log_proofs: readonly string[];
}

/** `roots` are of `keyEpoch`. The query names no company. */
export function encodeLogQuery(keyEpoch: bigint, roots: readonly SignedRoot[]): Uint8Array {
  return concatBytes(
    Uint8Array.of(WIRE_FORMAT),
    encodeUint64(keyEpoch),
    Uint8Array.of(roots.length),
    ...roots.flatMap(({ version, note }) => [
      encodeUint64(version),
      hashWithPrefix(LEAF_PREFIX, utf8ToBytes(note.text)),
    ]),
  );
}

/** Verifies a node's response to the query for `roots`, and inserts the texts that it omits. */
export async function verifyLogProof(
  bytes: Uint8Array,
  trustRoot: TrustRoot,
  roots: readonly SignedRoot[],
): Promise<LogProof> {
  const reader = new ByteReader(bytes);
  reader.expectFormat();
  const note = parseSignedNote(reader.readBytes(reader.readUint16()));
  const [networkId = '', keyEpoch, size, rootHash] = matchFields(
    note.text,
    CHECKPOINT_PATTERN,
    'checkpoint',
  );
  await new Verifier(trustRoot).verifySignature({
    note,
    networkId,
    keyEpoch: parseNumber(keyEpoch),
  });
  const entryCount = reader.readVarint();
  if (entryCount !== roots.length) {
    throw new VerificationError(
      'bad_proof',
      `proof has ${entryCount} entries, expected ${roots.length}`,
    );
  }
  const logSize = Number(parseNumber(size, MAX_LOG_SIZE));
  const entries = roots.map((root) => {
    const index = Number(new DataView(Uint8Array.from(reader.readBytes(8)).buffer).getBigUint64(0));
    if (index >= logSize) {
      throw new VerificationError(
        'bad_proof',
        `entry ${index} is outside the log of size ${logSize}`,
      );
    }
    const text = reader.readBytes(reader.readUint16());
    return { index, text: text.length > 0 ? text : utf8ToBytes(root.note.text) };
  });
  const hashes = reader.readRemainingBytes();
  const hashReader = new ByteReader(hashes);
  const computed = computeSubtreeHash(0, logSize, entries, hashReader);
  hashReader.expectEnd();
  if (!computed || compareBytes(computed, parseBase64(rootHash)) !== 0) {
    throw new VerificationError(
      'bad_proof',
      `entries do not hash to the checkpoint of size ${logSize}`,
    );
  }
  return { checkpoint: note, entries, hashes };
}

export function containsRoot({ entries }: LogProof, root: SignedRoot): boolean {
  return entries.some(({ text }) => decodeUtf8(text) === root.note.text);
}

/** Returns evidence if `roots` and the entries have two roots for a version, or times that descend. */
export function findFork(
  trustRoot: TrustRoot,
  roots: readonly SignedRoot[],
  proof: LogProof,
): ForkProof | undefined {
  const headers = [
    ...roots.map(({ note }) => note.text),
    ...proof.entries.map(({ text }) => decodeUtf8(text)),
  ]
    .flatMap((text) => {
      try {
        return { ...parseRootText(text), text };
      } catch {
        return []; // A trust root.
      }
    })
    .sort((left, right) => Number(left.version - right.version));
  const hasConflict = headers.some((later, index) => {
    const earlier = headers[index - 1] ?? later;
    return earlier.version === later.version
      ? earlier.text !== later.text
      : earlier.timestamp > later.timestamp;
  });
  if (!hasConflict) return undefined;
  return {
    format: 1,
    trust_roots: [trustRoot.note.encoded],
    roots: roots.map(({ note }) => note.encoded),
    log_proofs: [base64.encode(encodeLogProof(proof))],
  };
}

/** Returns undefined for a subtree without `entries`. Its hash follows those within its sibling. */
function computeSubtreeHash(
  start: number,
  end: number,
  allEntries: readonly LogEntry[],
  hashes: ByteReader,
): Uint8Array | undefined {
  const entries = allEntries.filter(({ index }) => index >= start && index < end);
  const [first] = entries;
  if (!first) return undefined;
  if (end - start === 1) {
    if (entries.some(({ text }) => compareBytes(text, first.text) !== 0)) {
      throw new VerificationError('bad_proof', `entry ${start} has two texts`);
    }
    return hashWithPrefix(LEAF_PREFIX, first.text);
  }
  const middle = start + 2 ** ((end - start - 1).toString(2).length - 1);
  const children = [
    computeSubtreeHash(start, middle, entries, hashes),
    computeSubtreeHash(middle, end, entries, hashes),
  ];
  return hashWithPrefix(
    NODE_PREFIX,
    ...children.map((child) => child ?? hashes.readBytes(HASH_LENGTH)),
  );
}

function encodeLogProof({ checkpoint, entries, hashes }: LogProof): Uint8Array {
  return concatBytes(
    Uint8Array.of(WIRE_FORMAT),
    prefixLength(utf8ToBytes(checkpoint.encoded)),
    Uint8Array.of(entries.length),
    ...entries.flatMap(({ index, text }) => [encodeUint64(BigInt(index)), prefixLength(text)]),
    hashes,
  );
}

function prefixLength(bytes: Uint8Array): Uint8Array {
  return concatBytes(Uint8Array.of(bytes.length >> 8, bytes.length & 0xff), bytes);
}

function encodeUint64(value: bigint): Uint8Array {
  const bytes = new Uint8Array(8);
  new DataView(bytes.buffer).setBigUint64(0, value);
  return bytes;
}

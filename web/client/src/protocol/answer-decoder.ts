/** Parses answers. Nothing returned here is authenticated yet: see proof-verifier.ts. */
import { ByteReader, compareBytes } from './bytes.js';
import { HASH_LENGTH } from './hash.js';
import {
  getBucketIndex,
  MAX_RECORD_COUNT,
  MAX_VALUE_LENGTH,
  type Query,
  type Range,
} from './query.js';
import { parseSignedRoot, type SignedRoot } from './signed-root.js';
import { VerificationError } from './verification-error.js';
import { decompressFrame } from './zstd.js';

/** The bit length of the longest legal key path. */
const MAX_PROOF_DEPTH = 2552;
/** Every record of a query, and two neighbours for each range. */
const MAX_LEAF_COUNT = 3 * MAX_RECORD_COUNT;
const EXPLICIT_PARTITION = 0xff;
const SectionTag = { plain: 0, zstd: 1 } as const;
const NodeTag = { emptyBucket: 0, branch: 1, pruned: 2, hashLeaf: 3, valueLeaf: 4 } as const;

export interface RecordKey {
  readonly partitionHash: Uint8Array;
  readonly sortKey: Uint8Array;
}

export type ProofItem =
  | { readonly kind: 'pruned'; readonly hash: Uint8Array }
  | { readonly kind: 'hashLeaf'; readonly key: RecordKey; readonly valueHash: Uint8Array }
  | { readonly kind: 'valueLeaf'; readonly key: RecordKey; readonly value: Uint8Array };

export type ProofNode =
  | ProofItem
  | { readonly kind: 'emptyBucket' }
  | {
      readonly kind: 'branch';
      readonly left: ProofNode;
      readonly right: ProofNode;
      cachedHash?: Uint8Array;
    };

export type TopNode =
  ProofNode | { readonly kind: 'topTreeNode'; readonly left: TopNode; readonly right: TopNode };

export interface BucketSection {
  readonly subQuery: readonly Range[];
  readonly proof: ProofNode;
}

/** The proof is legal so far, but exceeds the `maxBranchCount` of `readAnswerProof`. */
export class BranchCountError extends Error {}

export interface AnswerProof {
  /** The pruned top tree, with each section's proof in its bucket's position. */
  readonly tree: TopNode;
  readonly sections: readonly BucketSection[];
}

/**
 * The client's own query determines the top tree's shape, so a node cannot choose which buckets
 * it proves. The zstd decoder must be loaded.
 */
export function readAnswerProof(
  reader: ByteReader,
  query: Query,
  bucketBits: number,
  maxBranchCount = Infinity,
): AnswerProof {
  const { sizeCap } = query;
  const sections: BucketSection[] = [];
  let totalProofLength = 0;
  let branchCount = 0;

  function countBranch(): void {
    if (++branchCount > maxBranchCount)
      throw new BranchCountError(`proof has over ${maxBranchCount} branches`);
  }

  function readProofBytes(): Uint8Array {
    const tag = reader.readUint8();
    const length = reader.readVarint();
    totalProofLength += length;
    checkSize('sum of section lengths', totalProofLength, sizeCap);
    if (tag === SectionTag.plain) return reader.readBytes(length);
    if (tag === SectionTag.zstd)
      return decompressFrame(reader.readBytes(reader.readVarint()), length);
    throw new VerificationError('malformed', `unknown section tag ${tag}`);
  }

  function readTopNode(depth: number, ranges: readonly Range[]): TopNode {
    if (ranges.length === 0) return { kind: 'pruned', hash: reader.readBytes(HASH_LENGTH) };
    if (depth === bucketBits) {
      const proof = decodeProof(readProofBytes(), ranges, countBranch);
      sections.push({ subQuery: ranges, proof });
      return proof;
    }
    const readChild = (bit: number) =>
      readTopNode(
        depth + 1,
        ranges.filter((range) => getBucketIndex(range.partitionHash, depth + 1) % 2 === bit),
      );
    return { kind: 'topTreeNode', left: readChild(0), right: readChild(1) };
  }

  const tree = readTopNode(0, query.ranges);
  reader.expectEnd();
  return { tree, sections };
}

export function readAnswerRoot(reader: ByteReader): SignedRoot {
  reader.expectFormat();
  return parseSignedRoot(reader.readBytes(reader.readUint16()));
}

function decodeProof(
  bytes: Uint8Array,
  subQuery: readonly Range[],
  countBranch: () => void,
): ProofNode {
  const reader = new ByteReader(bytes);
  const indexedHashes: Uint8Array[] = [];
  let leafCount = 0;
  const hasIndex = (hash: Uint8Array) =>
    indexedHashes.some((indexed) => compareBytes(indexed, hash) === 0);
  for (const { partitionHash } of subQuery) {
    if (!hasIndex(partitionHash)) indexedHashes.push(partitionHash);
  }

  function readPartitionHash(): Uint8Array {
    const index = reader.readUint8();
    if (index !== EXPLICIT_PARTITION) {
      const hash = indexedHashes[index];
      if (!hash)
        throw new VerificationError('malformed', `partition index ${index} is out of range`);
      return hash;
    }
    const hash = reader.readBytes(HASH_LENGTH);
    if (hasIndex(hash)) {
      throw new VerificationError('malformed', 'explicit partition hash has an index');
    }
    return hash;
  }

  function readKey(): RecordKey {
    if (++leafCount > MAX_LEAF_COUNT) {
      throw new VerificationError('malformed', `section has more than ${MAX_LEAF_COUNT} leaves`);
    }
    return { partitionHash: readPartitionHash(), sortKey: reader.readBytes(reader.readUint8()) };
  }

  function readValue(): Uint8Array {
    const length = reader.readVarint();
    checkSize('value', length, MAX_VALUE_LENGTH);
    return reader.readBytes(length);
  }

  function readNode(depth: number): ProofNode {
    if (depth > MAX_PROOF_DEPTH) {
      throw new VerificationError('malformed', `proof is deeper than ${MAX_PROOF_DEPTH} branches`);
    }
    const tag = reader.readUint8();
    if (tag === NodeTag.emptyBucket && depth === 0) return { kind: 'emptyBucket' };
    switch (tag) {
      case NodeTag.branch:
        countBranch();
        return { kind: 'branch', left: readNode(depth + 1), right: readNode(depth + 1) };
      case NodeTag.pruned:
        return { kind: 'pruned', hash: reader.readBytes(HASH_LENGTH) };
      case NodeTag.hashLeaf:
        return { kind: 'hashLeaf', key: readKey(), valueHash: reader.readBytes(HASH_LENGTH) };
      case NodeTag.valueLeaf:
        return { kind: 'valueLeaf', key: readKey(), value: readValue() };
      default:
        throw new VerificationError('malformed', `invalid node tag ${tag} at depth ${depth}`);
    }
  }

  const proof = readNode(0);
  reader.expectEnd();
  return proof;
}

export function checkSize(name: string, size: number, maxSize: number): void {
  if (size > maxSize) {
    throw new VerificationError(
      'malformed',
      `${name} is ${size} bytes, expected at most ${maxSize}`,
    );
  }
}

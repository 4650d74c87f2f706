import type {
  BucketSection,
  AnswerProof,
  ProofItem,
  ProofNode,
  RecordKey,
  TopNode,
} from './answer-decoder.js';
import { compareBytes } from './bytes.js';
import { HashPrefix, hashWithPrefix, sha256 } from './hash.js';
import { BYTES_PER_RECORD, getNextSortKey, type Query, type Range } from './query.js';
import { VerificationError } from './verification-error.js';

/** About 10 ms of hashing. */
const BRANCHES_PER_TASK = 2048;

export interface ProvenRecord {
  readonly sortKey: Uint8Array;
  readonly value: Uint8Array;
}

/** The complete result of one range. No records is a proven absence. */
export interface RangeResult {
  readonly records: readonly ProvenRecord[];
  /** The `low` of the next page, if the result ended at its count or byte limit. */
  readonly cursor: Uint8Array | undefined;
}

/** Checks that `answer` proves the whole of `query` under `rootHash`; returns a result per range. */
export function verifyProof(
  answer: AnswerProof,
  query: Query,
  rootHash: Uint8Array,
): RangeResult[] {
  // The structural rules run first: they reject a padded proof before any of it is hashed.
  return verifyRootHash(answer, query, rootHash, new Map(answer.sections.flatMap(verifySection)));
}

/** Like `verifyProof`, but yields to the event loop while it hashes, and rejects once `signal` is aborted. */
export async function verifyProofIncrementally(
  answer: AnswerProof,
  query: Query,
  rootHash: Uint8Array,
  signal?: AbortSignal,
): Promise<RangeResult[]> {
  const results = new Map(answer.sections.flatMap(verifySection));
  const nodes = answer.sections.map(({ proof }) => proof);
  for (const node of nodes) if (node.kind === 'branch') nodes.push(node.left, node.right);
  let branchCount = 0;
  // In reverse breadth-first order, children precede their parent.
  for (const node of nodes.reverse()) {
    if (node.kind !== 'branch') continue;
    node.cachedHash = hashNode(node);
    for (const child of [node.left, node.right])
      if (child.kind === 'branch') child.cachedHash = undefined;
    if (++branchCount % BRANCHES_PER_TASK !== 0) continue;
    await new Promise((resolve) => setTimeout(resolve));
    signal?.throwIfAborted();
  }
  return verifyRootHash(answer, query, rootHash, results);
}

function verifyRootHash(
  answer: AnswerProof,
  query: Query,
  rootHash: Uint8Array,
  results: ReadonlyMap<Range, RangeResult>,
): RangeResult[] {
  if (compareBytes(hashNode(answer.tree), rootHash) !== 0) {
    rejectProof('proof does not hash to the signed root');
  }
  return query.ranges.map((range) => results.get(range) ?? rejectProof('range has no section'));
}

function verifySection({ subQuery, proof }: BucketSection): [Range, RangeResult][] {
  const items: ProofItem[] = [];
  collectItems(proof, items);
  const leaves = items.filter((item) => item.kind !== 'pruned');
  let previousKey: RecordKey | undefined;
  for (const { key } of leaves) {
    if (previousKey && compareKeys(previousKey, key) >= 0) rejectProof('leaf keys do not ascend');
    previousKey = key;
  }

  const unusedLeaves = new Set<ProofItem>(leaves);
  const results = subQuery.map((range): [Range, RangeResult] => [
    range,
    readRange(items, range, unusedLeaves),
  ]);
  if (unusedLeaves.size > 0) rejectProof(`proof has ${unusedLeaves.size} surplus leaves`);
  return results;
}

function collectItems(node: ProofNode, items: ProofItem[]): void {
  if (node.kind === 'branch') {
    if (node.left.kind === 'pruned' && node.right.kind === 'pruned') {
      rejectProof('branch has two pruned children');
    }
    collectItems(node.left, items);
    collectItems(node.right, items);
  } else if (node.kind !== 'emptyBucket') {
    // One item represents a run of pruned subtrees, because each range scans all items.
    if (node.kind !== 'pruned' || items.at(-1)?.kind !== 'pruned') items.push(node);
  }
}

/** Removes from `unusedLeaves` each leaf that `range` needs in the form in which it was sent. */
function readRange(
  items: readonly ProofItem[],
  range: Range,
  unusedLeaves: Set<ProofItem>,
): RangeResult {
  const low = { partitionHash: range.partitionHash, sortKey: range.low };
  const high = { partitionHash: range.partitionHash, sortKey: range.high };
  const startIndex = items.findLastIndex(
    (item) => item.kind !== 'pruned' && compareKeys(item.key, low) <= 0,
  );
  const records: ProvenRecord[] = [];
  let byteCount = 0;

  for (const item of items.slice(Math.max(startIndex, 0))) {
    if (item.kind === 'pruned') rejectProof('pruned subtree may hide a record in range');
    const orderToHigh = compareKeys(item.key, high);
    if (orderToHigh > 0 || compareKeys(item.key, low) < 0) {
      if (item.kind === 'hashLeaf') unusedLeaves.delete(item);
      if (orderToHigh > 0) break;
      continue;
    }
    if (item.kind === 'hashLeaf') rejectProof('leaf in range has no value');
    unusedLeaves.delete(item);
    records.push({ sortKey: item.key.sortKey, value: item.value });
    byteCount += item.value.length;
    if (orderToHigh === 0) break;
    if (records.length === range.limit || byteCount >= range.limit * BYTES_PER_RECORD) {
      return { records, cursor: getNextSortKey(item.key.sortKey) };
    }
  }
  return { records, cursor: undefined };
}

function hashNode(node: TopNode): Uint8Array {
  if (node.kind === 'branch' && node.cachedHash) return node.cachedHash;
  switch (node.kind) {
    case 'topTreeNode':
    case 'branch':
      return hashWithPrefix(HashPrefix[node.kind], hashNode(node.left), hashNode(node.right));
    case 'emptyBucket':
      return hashWithPrefix(HashPrefix.emptyBucket);
    case 'pruned':
      return node.hash;
    case 'hashLeaf':
      return hashLeaf(node.key, node.valueHash);
    case 'valueLeaf':
      return hashLeaf(node.key, sha256(node.value));
  }
}

function hashLeaf({ partitionHash, sortKey }: RecordKey, valueHash: Uint8Array): Uint8Array {
  const keyLength = Uint8Array.of(sortKey.length);
  return hashWithPrefix(HashPrefix.leaf, partitionHash, keyLength, sortKey, valueHash);
}

function compareKeys(left: RecordKey, right: RecordKey): number {
  return (
    compareBytes(left.partitionHash, right.partitionHash) ||
    compareBytes(left.sortKey, right.sortKey)
  );
}

function rejectProof(message: string): never {
  throw new VerificationError('bad_proof', message);
}

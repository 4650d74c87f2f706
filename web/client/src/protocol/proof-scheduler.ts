import { KeyedMutex } from '../state/keyed-mutex.js';
import { BranchCountError, readAnswerProof } from './answer-decoder.js';
import { ByteReader } from './bytes.js';
import { type RangeResult, verifyProof, verifyProofIncrementally } from './proof-verifier.js';
import type { Query } from './query.js';

/** A legal proof can have over 300,000 branches, and only their hash exposes a forgery. */
const MAX_SYNCHRONOUS_BRANCHES = 8192;

/** One large proof is decoded at a time, which bounds the memory. */
const largeProofMutex = new KeyedMutex<'proof'>();

/** Decodes and verifies the proof in `bytes`. Hedges and other lookups continue while a large one is hashed. */
export async function verifyEncodedProof(
  bytes: Uint8Array,
  query: Query,
  bucketBits: number,
  rootHash: Uint8Array,
  signal?: AbortSignal,
): Promise<RangeResult[]> {
  const decodeProof = (maxBranchCount?: number) =>
    readAnswerProof(new ByteReader(bytes), query, bucketBits, maxBranchCount);
  try {
    return verifyProof(decodeProof(MAX_SYNCHRONOUS_BRANCHES), query, rootHash);
  } catch (error) {
    if (!(error instanceof BranchCountError)) throw error;
  }
  const releaseLock = await largeProofMutex.acquireLock('proof');
  try {
    signal?.throwIfAborted();
    return await verifyProofIncrementally(decodeProof(), query, rootHash, signal);
  } finally {
    await releaseLock();
  }
}

/** Oversized, nested and highly compressed input is rejected within the heap limit of `npm test`. */
import assert from 'node:assert/strict';
import { afterEach, before, it } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { getHeapStatistics } from 'node:v8';
import { readAnswerProof } from '../src/protocol/answer-decoder.js';
import { ByteReader } from '../src/protocol/bytes.js';
import { HASH_LENGTH } from '../src/protocol/hash.js';
import { verifyEncodedProof } from '../src/protocol/proof-scheduler.js';
import { verifyProof } from '../src/protocol/proof-verifier.js';
import { MAX_RECORD_COUNT, Query } from '../src/protocol/query.js';
import { parseSignedRoot } from '../src/protocol/signed-root.js';
import { decodeTimeProof } from '../src/protocol/time-proof.js';
import { decodeTrustChain, parseTrustRoot } from '../src/protocol/trust-root.js';
import { loadZstdDecoder } from '../src/protocol/zstd.js';
import { FakeFleet } from './support/fake-fleet.js';
import { encodeVarint, hashParts, ReferenceTree } from './support/reference-tree.js';
import { createVersion } from './support/test-network.js';

const MIB = 1 << 20;
const ZSTD_BLOCK_LENGTH = 1 << 17;
const HASH = new Uint8Array(HASH_LENGTH);
const BRANCH = Buffer.of(1);
const PRUNED = Buffer.of(2, ...HASH);
const SORT_KEYS = Array.from({ length: MAX_RECORD_COUNT }, (_, index) => Uint8Array.of(index));
/** The query with the largest size cap, 18 MiB. */
const QUERY = new Query(
  SORT_KEYS.map((key) => ({ partitionHash: HASH, low: key, high: key, limit: 1 })),
);

function verifySection(section: Uint8Array): void {
  verifyProof(readAnswerProof(new ByteReader(section), QUERY, 0), QUERY, HASH);
}

function encodePlainSection(proof: Buffer): Uint8Array {
  return new Uint8Array(Buffer.concat([Buffer.of(0, ...encodeVarint(proof.length)), proof]));
}

/** Encodes `contentLength` copies of `byte` as zstd RLE blocks, in a frame of `declaredLength`. */
function encodeRepeatedSection(
  byte: number,
  contentLength: number,
  declaredLength = contentLength,
): Uint8Array {
  const header = Buffer.of(0x28, 0xb5, 0x2f, 0xfd, 0xa0, 0, 0, 0, 0);
  header.writeUInt32LE(declaredLength, 5);
  const blockCount = contentLength / ZSTD_BLOCK_LENGTH;
  const blocks = Array.from({ length: blockCount }, (_, index) =>
    Buffer.of(index === blockCount - 1 ? 3 : 2, 0, 0x10, byte),
  );
  const frame = Buffer.concat([header, ...blocks]);
  return Uint8Array.from([
    1,
    ...encodeVarint(declaredLength),
    ...encodeVarint(frame.length),
    ...frame,
  ]);
}

function encodeEmptyLeaf(sortKey: number): Buffer {
  return Buffer.of(4, 0, 1, sortKey, 0);
}

function encodeCompleteTree(item: Buffer, depth: number): Buffer {
  return depth === 0 ? item : encodeCompleteTree(Buffer.concat([BRANCH, item, item]), depth - 1);
}

/** Encodes the leaves of `count` ranges from `firstKey`, each below 2,545 pruned siblings. */
function encodeDeepestPaths(firstKey: number, count: number): Buffer {
  if (count === 1) {
    const step = Buffer.concat([BRANCH, PRUNED]);
    return Buffer.concat([Buffer.alloc(2545 * step.length, step), encodeEmptyLeaf(firstKey)]);
  }
  const half = count / 2;
  return Buffer.concat([
    BRANCH,
    encodeDeepestPaths(firstKey, half),
    encodeDeepestPaths(firstKey + half, half),
  ]);
}

before(async () => {
  // The limit includes 48 MiB for the young generation.
  assert.ok(
    getHeapStatistics().heap_size_limit <= (256 + 48) * MIB,
    'expected --max-old-space-size=256',
  );
  await loadZstdDecoder();
});

// Array buffers and WebAssembly memory are outside the heap limit.
afterEach(() => {
  const peakMib = process.resourceUsage().maxRSS / 1024;
  assert.ok(peakMib < 512, `peak resident memory is ${peakMib} MiB, expected under 512`);
});

it('a compressed section of 1 GiB is rejected before decompression', () => {
  assert.throws(
    () => verifySection(encodeRepeatedSection(0, 1024 * MIB)),
    /sum of section lengths/,
  );
});

it('a frame of 1 GiB that declares 1 MiB is rejected', () => {
  assert.throws(() => verifySection(encodeRepeatedSection(0, 1024 * MIB, MIB)), /does not decode/);
});

it('repeated decompression failures leak no memory', () => {
  const section = encodeRepeatedSection(1, 19 * MIB, QUERY.sizeCap);
  for (let count = 0; count < 50; count++) {
    assert.throws(() => verifySection(section), /does not decode/);
  }
});

it('compressed nested branches up to the size cap are rejected', () => {
  assert.throws(() => verifySection(encodeRepeatedSection(1, QUERY.sizeCap)), /deeper than/);
});

it('a tree of two million leaves is rejected', () => {
  const section = encodePlainSection(encodeCompleteTree(encodeEmptyLeaf(0), 21));
  assert.throws(() => verifySection(section), /more than 384 leaves/);
});

it('a tree of pruned subtrees up to the size cap is rejected', () => {
  const section = encodePlainSection(encodeCompleteTree(PRUNED, 19));
  assert.throws(() => verifySection(section), /two pruned children/);
});

it('a well-formed proof with the deepest path for every range is rejected by its hash', () => {
  const section = encodePlainSection(encodeDeepestPaths(0, MAX_RECORD_COUNT));
  assert.throws(() => verifySection(section), /does not hash to the signed root/);
});

it('a lookup is answered by another node before a forged proof of maximum depth is hashed', async () => {
  const fleet = new FakeFleet(1);
  fleet.current = createVersion({ data: new ReferenceTree([], 0) });
  const forged = fleet.current.wrapProof(
    encodePlainSection(encodeDeepestPaths(0, MAX_RECORD_COUNT)),
  );
  const client = await fleet.openClient();
  await client.lookupRanges(QUERY);
  let reportHedge: () => void;
  const hedged = new Promise<void>((resolve) => (reportHedge = resolve));
  fleet.intercept = async ({ nodeId, path }) => {
    if (path !== '/v1/lookup') return undefined;
    // The first node responds once the second is asked, and 100 ms before it.
    if (fleet.listRequests('/v1/lookup')[0]?.nodeId === nodeId)
      return hedged.then(() => new Response(new Uint8Array(forged)));
    reportHedge();
    return sleep(100, undefined);
  };
  fleet.requests.length = 0;
  await client.lookupRanges(QUERY).finally(() => client.close());
  assert.deepEqual(fleet.failures, []);
});

it('incremental verification accepts a deep proof only under its own root hash', async () => {
  const hashPaths = (firstKey: number, count: number): Buffer => {
    if (count > 1)
      return hashParts(
        1,
        hashPaths(firstKey, count / 2),
        hashPaths(firstKey + count / 2, count / 2),
      );
    let hash = hashParts(0, HASH, 1, firstKey, hashParts());
    for (let depth = 0; depth < 2545; depth++) hash = hashParts(1, HASH, hash);
    return hash;
  };
  const section = encodePlainSection(encodeDeepestPaths(0, 4));
  const query = new Query(QUERY.ranges.slice(0, 4));
  await assert.rejects(
    verifyEncodedProof(section, query, 0, HASH),
    /does not hash to the signed root/,
  );
  const rootHash = hashPaths(0, 4);
  await assert.rejects(verifyEncodedProof(section, query, 0, rootHash, AbortSignal.timeout(0)), {
    name: 'TimeoutError',
  });
  const results = await verifyEncodedProof(section, query, 0, rootHash);
  assert.deepEqual(
    results.map(({ records }) => records.length),
    [1, 1, 1, 1],
  );
});

it('oversized signed documents are rejected before parsing', () => {
  const createInput = (...prefix: number[]) => Buffer.concat([Buffer.of(...prefix)], 16 * MIB);
  assert.throws(() => parseSignedRoot(createInput()), /at most 8192/);
  assert.throws(() => parseTrustRoot(createInput()), /at most 8192/);
  assert.throws(() => decodeTimeProof(createInput(1, 0xff, 0xff), HASH), /at most 8192/);
  assert.throws(() => decodeTrustChain(createInput(1, 1, 0xff, 0xff)), /at most 8192/);
  assert.throws(() => decodeTrustChain(createInput(1, 0xff)), /has 255 entries/);
});

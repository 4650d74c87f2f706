import assert from 'node:assert/strict';
import { describe, it } from 'node:test';
import fc from 'fast-check';
import {
  hashPartitionKey,
  normalizeCompanyHost,
  Query,
  VerificationError,
  Verifier,
} from '../src/index.js';
import { parseTrustRoot } from '../src/protocol/trust-root.js';
import { ReferenceTree, type TestRecord } from './support/reference-tree.js';
import { createTrustRoot, createVersion } from './support/test-network.js';

const SETTINGS = { seed: 20270108, numRuns: 300 };
const verifier = new Verifier(parseTrustRoot(createTrustRoot()));

// A small alphabet makes equal keys, prefixes and adjacent keys common.
const partitionHashes = fc.constantFrom('a', 'b', 'c').map(hashPartitionKey);
const sortKeys = fc
  .tuple(
    fc.constantFrom(0, 0, 0, 253),
    fc.array(fc.constantFrom(0, 1, 0x80, 0xff), { maxLength: 2 }),
  )
  .map(([prefixLength, suffix]) =>
    Buffer.concat([Buffer.alloc(prefixLength, 1), Buffer.from(suffix)]),
  );
const values = fc.oneof(
  { weight: 4, arbitrary: fc.uint8Array() },
  {
    weight: 1,
    arbitrary: fc.constantFrom(8191, 8192, 20_000).map((length) => new Uint8Array(length)),
  },
);
const trees = fc
  .tuple(
    fc.array(fc.record({ partitionHash: partitionHashes, sortKey: sortKeys, value: values }), {
      maxLength: 30,
      size: 'max',
    }),
    fc.nat(3),
  )
  .map(([records, bucketBits]) => new ReferenceTree(records, bucketBits));
const ranges = fc
  .record({
    partitionHash: partitionHashes,
    low: sortKeys,
    high: sortKeys,
    limit: fc.integer({ min: 1, max: 5 }),
  })
  .map((range) =>
    Buffer.compare(range.low, range.high) <= 0
      ? range
      : { ...range, low: range.high, high: range.low },
  );
const queries = fc.array(ranges, { minLength: 1, maxLength: 4 }).map((list) => new Query(list));

function formatRecords(records: readonly Omit<TestRecord, 'partitionHash'>[]): string[] {
  return records.map(({ sortKey, value }) =>
    [sortKey, value].map((bytes) => Buffer.from(bytes).toString('hex')).join('='),
  );
}

async function assertMatchesModel(
  answer: Uint8Array,
  tree: ReferenceTree,
  query: Query,
): Promise<void> {
  const { results } = await verifier.verifyAnswer(answer, query, 'data');
  assert.deepEqual(
    results.map(({ records }) => formatRecords(records)),
    query.ranges.map((range) => formatRecords(tree.evaluateRange(range).records)),
  );
}

describe('on random trees and queries', () => {
  it('an honest answer yields the results of the model', () =>
    fc.assert(
      fc.asyncProperty(trees, queries, (data, query) =>
        assertMatchesModel(createVersion({ data }).createAnswer(query), data, query),
      ),
      SETTINGS,
    ));

  it('hiding or revealing any one record is rejected, although the root hash still matches', () =>
    fc.assert(
      fc.asyncProperty(trees, queries, async (data, query) => {
        const { wrapProof } = createVersion({ data });
        const honest = data.getHonestDisclosure(query.ranges);
        for (const record of new Set(
          query.ranges.flatMap((range) => data.listBucket(range.partitionHash)),
        )) {
          for (const form of ['value', 'hash', undefined] as const) {
            if (form === honest.get(record)) continue;
            const disclosure = new Map(honest);
            if (form) disclosure.set(record, form);
            else disclosure.delete(record);
            const answer = wrapProof(data.encodeProof(query.ranges, disclosure).bytes);
            await assert.rejects(verifier.verifyAnswer(answer, query, 'data'), {
              reason: 'bad_proof',
            });
          }
        }
      }),
      { ...SETTINGS, numRuns: 100 },
    ));

  it('a changed, inserted or removed byte is rejected', () =>
    fc.assert(
      fc.asyncProperty(
        trees,
        queries,
        fc.noBias(fc.nat()),
        fc.integer({ min: 1, max: 255 }),
        async (data, query, position, mask) => {
          const bytes = [...createVersion({ data, timestamp: 1 }).createAnswer(query)];
          const index = position % bytes.length;
          for (const mutant of [
            bytes.with(index, (bytes[index] ?? 0) ^ mask),
            bytes.toSpliced(index, 0, mask),
            bytes.toSpliced(index, 1),
          ]) {
            await assert.rejects(
              verifier.verifyAnswer(Uint8Array.from(mutant), query, 'data'),
              VerificationError,
            );
          }
        },
      ),
      SETTINGS,
    ));

  it('following cursors yields each record of a partition once', () =>
    fc.assert(
      fc.asyncProperty(
        trees,
        partitionHashes,
        fc.integer({ min: 1, max: 3 }),
        async (data, partitionHash, limit) => {
          const { createAnswer } = createVersion({ data });
          const actual: string[] = [];
          for (let low: Uint8Array | undefined = new Uint8Array(); low;) {
            const query: Query = new Query([
              { partitionHash, low, high: Buffer.alloc(255, 0xff), limit },
            ]);
            const { results } = await verifier.verifyAnswer(createAnswer(query), query, 'data');
            actual.push(...results.flatMap(({ records }) => formatRecords(records)));
            low = results[0]?.cursor;
          }
          assert.deepEqual(
            actual,
            formatRecords(
              data.records.filter(
                (record) => Buffer.compare(record.partitionHash, partitionHash) === 0,
              ),
            ),
          );
        },
      ),
      SETTINGS,
    ));
});

it('host normalisation is idempotent', () => {
  const parts = fc.constantFrom(
    'www',
    '.',
    '.',
    'Shop',
    'ß',
    'é',
    '。',
    '-',
    '1',
    ':80',
    '/',
    '@',
    ' ',
    'https://',
  );
  fc.assert(
    fc.property(fc.string({ unit: parts }), (input) => {
      const host = normalizeCompanyHost(input);
      fc.pre(host !== undefined);
      assert.equal(normalizeCompanyHost(host), host);
    }),
    SETTINGS,
  );
});

/** A slow model of the tree and its prover, which shares no hashing or range code with the verifier. */
import { createHash } from 'node:crypto';
import type { Range } from '../../src/index.js';

export interface TestRecord {
  readonly partitionHash: Uint8Array;
  readonly sortKey: Uint8Array;
  readonly value: Uint8Array;
}

/** How a proof shows each record. A record without an entry is pruned. */
export type Disclosure = Map<TestRecord, 'value' | 'hash'>;

type Part = number | Uint8Array;

export function joinParts(...parts: Part[]): Buffer {
  return Buffer.concat(parts.map((part) => (typeof part === 'number' ? Buffer.of(part) : part)));
}

export function hashParts(...parts: Part[]): Buffer {
  return createHash('sha256')
    .update(joinParts(...parts))
    .digest();
}

export function encodeVarint(value: number): Buffer {
  return value < 0x80
    ? Buffer.of(value)
    : joinParts((value & 0x7f) | 0x80, encodeVarint(value >>> 7));
}

function formatBits(bytes: Uint8Array, bytePrefix = ''): string {
  return [...bytes].map((byte) => bytePrefix + byte.toString(2).padStart(8, '0')).join('');
}

/** The trie path as a string of bits. Paths sort like their keys. */
function getPath({ partitionHash, sortKey }: Omit<TestRecord, 'value'>): string {
  return `${formatBits(partitionHash)}${formatBits(sortKey, '1')}0`;
}

export class ReferenceTree {
  readonly records: readonly TestRecord[];
  readonly #paths: Map<TestRecord | undefined, string>;

  constructor(
    records: readonly TestRecord[],
    readonly bucketBits: number,
  ) {
    const entries = [...new Map(records.map((record) => [getPath(record), record]))].sort(
      ([left], [right]) => (left < right ? -1 : 1),
    );
    this.records = entries.map(([, record]) => record);
    this.#paths = new Map(entries.map(([path, record]) => [record, path]));
  }

  listBucket(partitionHash: Uint8Array): TestRecord[] {
    const prefix = formatBits(partitionHash).slice(0, this.bucketBits);
    return this.records.filter((record) => this.#getPath(record).startsWith(prefix));
  }

  evaluateRange(range: Range): { records: TestRecord[]; isTruncated: boolean } {
    const records: TestRecord[] = [];
    let byteCount = 0;
    for (const record of this.#splitByRange(range).inside) {
      records.push(record);
      byteCount += record.value.length;
      if (records.length === range.limit || byteCount >= range.limit * 8192)
        return { records, isTruncated: true };
    }
    return { records, isTruncated: false };
  }

  getHonestDisclosure(ranges: readonly Range[]): Disclosure {
    const disclosure: Disclosure = new Map();
    for (const range of ranges) {
      const { below, above } = this.#splitByRange(range);
      const { records, isTruncated } = this.evaluateRange(range);
      const includesKey = (key: Uint8Array) =>
        records.some(({ sortKey }) => Buffer.compare(sortKey, key) === 0);
      for (const neighbour of [
        !includesKey(range.low) && below,
        !isTruncated && !includesKey(range.high) && above,
      ]) {
        if (neighbour && !disclosure.has(neighbour)) disclosure.set(neighbour, 'hash');
      }
      for (const record of records) disclosure.set(record, 'value');
    }
    return disclosure;
  }

  /** Returns `top(0, 0)` of an answer, and the root hash. */
  encodeProof(
    ranges: readonly Range[],
    disclosure = this.getHonestDisclosure(ranges),
    prefix = '',
  ): { bytes: Buffer; hash: Buffer } {
    const subQuery = ranges.filter((range) => formatBits(range.partitionHash).startsWith(prefix));
    if (prefix.length < this.bucketBits) {
      const left = this.encodeProof(subQuery, disclosure, `${prefix}0`);
      const right = this.encodeProof(subQuery, disclosure, `${prefix}1`);
      const hash = hashParts(2, left.hash, right.hash);
      return { hash, bytes: subQuery.length > 0 ? joinParts(left.bytes, right.bytes) : hash };
    }
    const records = this.records.filter((record) => this.#getPath(record).startsWith(prefix));
    const partitions = [...new Set(subQuery.map((range) => formatBits(range.partitionHash)))];
    const { bytes, hash } = this.#encodeNode(records, disclosure, partitions);
    return {
      hash,
      bytes: subQuery.length > 0 ? joinParts(0, encodeVarint(bytes.length), bytes) : hash,
    };
  }

  #encodeNode(
    records: TestRecord[],
    disclosure: Disclosure,
    partitions: string[],
  ): { bytes: Buffer; hash: Buffer } {
    const [first] = records;
    if (!first) return { bytes: Buffer.of(0), hash: hashParts(3) };
    let bytes, hash;
    if (records.length === 1) {
      const { partitionHash, sortKey, value } = first;
      const index = partitions.indexOf(formatBits(partitionHash));
      const key = joinParts(
        ...(index < 0 ? [0xff, partitionHash] : [index]),
        sortKey.length,
        sortKey,
      );
      hash = hashParts(0, partitionHash, sortKey.length, sortKey, hashParts(value));
      bytes =
        disclosure.get(first) === 'value'
          ? joinParts(4, key, encodeVarint(value.length), value)
          : joinParts(3, key, hashParts(value));
    } else {
      let bitIndex = 0;
      while (this.#getPath(first)[bitIndex] === this.#getPath(records.at(-1))[bitIndex]) bitIndex++;
      const splitIndex = records.findIndex((record) => this.#getPath(record)[bitIndex] === '1');
      const left = this.#encodeNode(records.slice(0, splitIndex), disclosure, partitions);
      const right = this.#encodeNode(records.slice(splitIndex), disclosure, partitions);
      hash = hashParts(1, left.hash, right.hash);
      bytes = joinParts(1, left.bytes, right.bytes);
    }
    return {
      hash,
      bytes: records.some((record) => disclosure.has(record)) ? bytes : joinParts(2, hash),
    };
  }

  #splitByRange({ partitionHash, low, high }: Range) {
    const lowPath = getPath({ partitionHash, sortKey: low });
    const highPath = getPath({ partitionHash, sortKey: high });
    const records = this.listBucket(partitionHash);
    return {
      below: records.findLast((record) => this.#getPath(record) < lowPath),
      inside: records.filter(
        (record) => this.#getPath(record) >= lowPath && this.#getPath(record) <= highPath,
      ),
      above: records.find((record) => this.#getPath(record) > highPath),
    };
  }

  #getPath(record: TestRecord | undefined): string {
    return this.#paths.get(record) ?? '';
  }
}

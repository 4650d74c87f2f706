import { compareBytes, concatBytes, utf8ToBytes, WIRE_FORMAT } from './bytes.js';
import { HASH_LENGTH, sha256 } from './hash.js';

export const MAX_KEY_LENGTH = 255;
export const MAX_RECORD_COUNT = 128;
export const MAX_VALUE_LENGTH = 131_072;
/** A range's result ends once its values reach this many bytes per unit of `limit`. */
export const BYTES_PER_RECORD = 8192;
const BASE_SIZE_CAP = 1 << 20;

export type TreeName = 'data' | 'directory';

/** The first `limit` records of one partition with sort keys from `low` to `high`, inclusive. */
export interface Range {
  readonly partitionHash: Uint8Array;
  readonly low: Uint8Array;
  readonly high: Uint8Array;
  readonly limit: number;
}

/** A list of ranges that is known to be within the protocol's limits. */
export class Query {
  /** @throws RangeError if `ranges` breaks a limit */
  constructor(readonly ranges: readonly Range[]) {
    ranges.forEach(checkRange);
    // Every limit is at least 1, so this also bounds the number of ranges.
    const limitSum = ranges.reduce((sum, range) => sum + range.limit, 0);
    if (limitSum < 1 || limitSum > MAX_RECORD_COUNT) {
      throw new RangeError(`query limits sum to ${limitSum}, expected 1 to ${MAX_RECORD_COUNT}`);
    }
  }

  /** The maximum size of an answer in bytes, both as sent and decompressed. */
  get sizeCap(): number {
    return this.ranges.reduce(
      (sum, range) => sum + range.limit * BYTES_PER_RECORD + MAX_VALUE_LENGTH,
      BASE_SIZE_CAP,
    );
  }

  toBytes(): Uint8Array {
    return concatBytes(
      Uint8Array.of(WIRE_FORMAT, this.ranges.length),
      ...this.ranges.map(({ partitionHash, low, high, limit }) =>
        Uint8Array.of(...partitionHash, low.length, ...low, high.length, ...high, limit),
      ),
    );
  }
}

export function hashPartitionKey(partitionKey: string): Uint8Array {
  const bytes = utf8ToBytes(partitionKey);
  checkKeyLength('partition key', bytes);
  return sha256(bytes);
}

/** The range of the text sort keys that start with `prefix`, resumed at `cursor` if given. */
export function createPrefixRange(
  partitionHash: Uint8Array,
  prefix: string,
  limit: number,
  cursor?: Uint8Array,
): Range {
  const prefixBytes = utf8ToBytes(prefix);
  if (cursor != null) checkBytes('cursor', cursor);
  if (cursor && compareBytes(cursor, prefixBytes) < 0) {
    throw new RangeError(`cursor sorts before the prefix "${prefix}"`);
  }
  const high = Uint8Array.of(...prefixBytes, 0xff);
  return { partitionHash, low: cursor ?? prefixBytes, high, limit };
}

/** The smallest legal sort key above `sortKey`, which must not be the largest legal key. */
export function getNextSortKey(sortKey: Uint8Array): Uint8Array {
  if (sortKey.length < MAX_KEY_LENGTH) return Uint8Array.of(...sortKey, 0);
  const lastIndex = sortKey.findLastIndex((byte) => byte !== 0xff);
  return Uint8Array.from(sortKey.subarray(0, lastIndex + 1), (byte, index) =>
    index === lastIndex ? byte + 1 : byte,
  );
}

export function getBucketIndex(partitionHash: Uint8Array, bucketBits: number): number {
  const leading32Bits = new DataView(partitionHash.buffer, partitionHash.byteOffset).getUint32(0);
  return Math.floor(leading32Bits / 2 ** (32 - bucketBits));
}

function checkRange({ partitionHash, low, high, limit }: Range): void {
  checkBytes('partitionHash', partitionHash);
  if (partitionHash.length !== HASH_LENGTH) {
    throw new RangeError(
      `partitionHash has ${partitionHash.length} bytes, expected ${HASH_LENGTH}`,
    );
  }
  checkKeyLength('low', low);
  checkKeyLength('high', high);
  if (compareBytes(low, high) > 0) throw new RangeError('low sorts after high');
  if (!Number.isInteger(limit) || limit < 1) {
    throw new RangeError(`limit is ${limit}, expected a positive integer`);
  }
}

function checkKeyLength(name: string, key: Uint8Array): void {
  checkBytes(name, key);
  if (key.length > MAX_KEY_LENGTH) {
    throw new RangeError(`${name} has ${key.length} bytes, expected at most ${MAX_KEY_LENGTH}`);
  }
}

/** Any other value would compare as NaN, which passes every check of order. */
function checkBytes(name: string, value: unknown): void {
  // Not instanceof, which fails for an array from another realm.
  const type = Object.prototype.toString.call(value);
  if (type !== '[object Uint8Array]')
    throw new TypeError(`${name} is ${type}, expected a Uint8Array`);
}

/** Finchpost's use of the generic records: a company's score and reviews. */
import { base64urlnopad } from '@scure/base';
import { compareBytes, decodeUtf8, utf8ToBytes } from './protocol/bytes.js';
import type { RangeResult } from './protocol/proof-verifier.js';
import { createPrefixRange, hashPartitionKey, type Range } from './protocol/query.js';
import { createRedirectRange } from './redirect.js';
import {
  createSummaryRange,
  decodeSummary,
  findCounts,
  type ReviewCounts,
} from './review-index.js';
import { normalizeCompanyName } from './seller-name.js';

export const DEFAULT_REVIEW_LIMIT = 20;

export interface CompanyRecords {
  /** The normalised name of the host or seller. */
  readonly company: string;
  /** Null is a proven absence. */
  readonly score: string | null;
  /** Newest first. */
  readonly reviews: readonly { readonly key: string; readonly value: string }[];
  /** Pass it to the next lookup for the following page. */
  readonly cursor: Uint8Array | undefined;
  /** Of all the company's reviews. Present only if they were requested and the answer proves them. */
  readonly counts?: ReviewCounts | undefined;
  /** The value of the company's redirect record, if that was requested and exists. */
  readonly redirect?: string;
}

/** @throws RangeError if `input` names no valid host or seller */
export function requireCompanyName(input: string): string {
  const host = normalizeCompanyName(input);
  if (host === undefined)
    throw new RangeError(`company ${JSON.stringify(input)} is not a valid host name`);
  return host;
}

/** @throws RangeError if `cursor` is text that is not base64url */
export function decodeCursor(cursor: Uint8Array | string | undefined): Uint8Array | undefined {
  try {
    return typeof cursor === 'string' ? base64urlnopad.decode(cursor) : cursor;
  } catch (cause) {
    throw new RangeError(`cursor ${JSON.stringify(cursor)} is not base64url`, { cause });
  }
}

/** The score's range, followed by the reviews' range unless `reviewLimit` is 0. */
export function createCompanyRanges(
  company: string,
  reviewLimit: number,
  cursor?: Uint8Array,
): Range[] {
  const partitionHash = hashPartitionKey(company);
  const scoreKey = utf8ToBytes('score');
  const scoreRange = { partitionHash, low: scoreKey, high: scoreKey, limit: 1 };
  return reviewLimit === 0
    ? [scoreRange]
    : [scoreRange, createPrefixRange(partitionHash, 'review/', reviewLimit, cursor)];
}

export interface CompanyRequest {
  readonly ranges: Range[];
  readonly convertResults: (results: readonly RangeResult[]) => CompanyRecords;
}

/** The ranges of one company in a batch, and the conversion of their results. */
export function createCompanyRequest(
  company: string,
  reviewLimit: number,
  cursor: Uint8Array | undefined,
  includeCounts: boolean,
  includeRedirect = false,
): CompanyRequest {
  const ranges = createCompanyRanges(company, reviewLimit, cursor);
  const request: CompanyRequest = includeCounts
    ? {
        ranges: [...ranges, createSummaryRange(hashPartitionKey(company))],
        convertResults: (results) => {
          const page = results.slice(0, -1);
          const counts = findCounts(decodeSummary(results.at(-1)), cursor ? undefined : page[1]);
          return { ...toCompanyRecords(company, page), counts };
        },
      }
    : { ranges, convertResults: (results) => toCompanyRecords(company, results) };
  return includeRedirect ? addRedirect(request, company, cursor ? undefined : ranges[1]) : request;
}

/**
 * The redirect record sorts just before the reviews, so `firstPage` is extended to start there. That
 * adds one byte to the query, and none to the answer of a company without such a record.
 */
function addRedirect(
  { ranges, convertResults }: CompanyRequest,
  company: string,
  firstPage: Range | undefined,
): CompanyRequest {
  const point = createRedirectRange(company);
  const index = firstPage ? ranges.indexOf(firstPage) : ranges.length;
  return {
    ranges: ranges.toSpliced(index, 1, firstPage ? { ...firstPage, low: point.low } : point),
    convertResults: (results) => {
      const { records, cursor } = results[index] as RangeResult;
      const value = records.find(({ sortKey }) => compareBytes(sortKey, point.low) === 0)?.value;
      const page = firstPage && {
        records: records.filter(({ sortKey }) => compareBytes(sortKey, firstPage.low) >= 0),
        cursor: cursor && compareBytes(cursor, firstPage.low) < 0 ? firstPage.low : cursor,
      };
      return {
        ...convertResults(results.toSpliced(index, 1, ...(page ? [page] : []))),
        ...(value && { redirect: decodeUtf8(value) }),
      };
    },
  };
}

export function toCompanyRecords(
  company: string,
  [score, reviews]: readonly RangeResult[],
): CompanyRecords {
  const scoreRecord = score?.records[0];
  return {
    company,
    score: scoreRecord ? decodeUtf8(scoreRecord.value) : null,
    reviews: (reviews?.records ?? []).map(({ sortKey, value }) => ({
      key: decodeUtf8(sortKey),
      value: decodeUtf8(value),
    })),
    cursor: reviews?.cursor,
  };
}

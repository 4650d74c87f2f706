/** The records that the origin derives from reviews (docs/formats/records.md), and the counts in them. */
import { ByteReader, concatBytes, decodeUtf8, utf8ToBytes } from './protocol/bytes.js';
import type { RangeResult } from './protocol/proof-verifier.js';
import type { Range } from './protocol/query.js';
import { MAX_RATING, toRating } from './value-forms.js';

/** A company needs no index unless its reviews fill a range with this limit. */
export const SCAN_LIMIT = 20;

const REVIEW_START = utf8ToBytes('review/');
const SUMMARY_KEY = Uint8Array.of(0x72, 0xff, 0x63);
const ENTRY_START = Uint8Array.of(0x72, 0xff, 0x69);
const ENTRY_PREFIX_LENGTH = 6;
const NO_LANGUAGE = '\0\0';
const LANGUAGE_TAG_PATTERN = /^[A-Za-z]{2}([-_][A-Za-z0-9_-]*)?$/;
/** The two-letter codes that ISO 639 has replaced. Android and old Java releases still produce some. */
const CODES_BY_DEPRECATED_CODE = new Map(
  Object.entries({ in: 'id', iw: 'he', ji: 'yi', jw: 'jv', mo: 'ro' }),
);

/** Selects reviews. An absent member matches every review. */
export interface ReviewFilter {
  /** 1 to 5 stars. */
  readonly rating?: number | undefined;
  /** A two-letter code, or a language tag that starts with one. */
  readonly language?: string | undefined;
}

/** What a review is indexed and counted by. A member is absent if the review has no valid one. */
export interface ReviewFacets {
  readonly rating?: number;
  readonly language?: string;
}

/** The number of a company's reviews with each combination of facets. */
export type ReviewCounts = readonly (ReviewFacets & { readonly count: number })[];

export interface IndexSummary {
  readonly counts: ReviewCounts;
  /** False while the origin's backfill has indexed and counted only some reviews. */
  readonly isComplete: boolean;
}

/** @throws RangeError if `filter` has an invalid member */
export function normalizeFilter({ rating, language }: ReviewFilter): ReviewFilter {
  if (rating !== undefined && !(Number.isInteger(rating) && rating >= 1 && rating <= MAX_RATING))
    throw new RangeError(`rating is ${JSON.stringify(rating)}, expected 1 to ${MAX_RATING}`);
  const code = parseLanguage(language);
  if (language !== undefined && code === undefined) {
    throw new RangeError(
      `language is ${JSON.stringify(language)}, expected a language tag with a two-letter code`,
    );
  }
  return { rating, language: code };
}

export function isEmptyFilter({ rating, language }: ReviewFilter): boolean {
  return rating === undefined && language === undefined;
}

export function matchesFilter(facets: ReviewFacets, { rating, language }: ReviewFilter): boolean {
  return (
    (rating === undefined || rating === facets.rating) &&
    (language === undefined || language === facets.language)
  );
}

/** The number of reviews that match `filter`: for `{ rating: 1 }`, one bar of the histogram. */
export function countReviews(counts: ReviewCounts, filter: ReviewFilter = {}): number {
  const normalized = normalizeFilter(filter);
  return counts.reduce((sum, cell) => sum + (matchesFilter(cell, normalized) ? cell.count : 0), 0);
}

/** Equals the origin's result for every value; test-vectors/review-facets.json has the cases. */
export function parseFacets(value: string): ReviewFacets {
  try {
    const { rating, language } = JSON.parse(value) as Record<string, unknown>;
    const stars = toRating(rating);
    return createFacets(
      stars === undefined ? 0 : Math.max(1, Math.round(stars)),
      parseLanguage(language),
    );
  } catch {
    return {};
  }
}

export function createSummaryRange(partitionHash: Uint8Array): Range {
  return { partitionHash, low: SUMMARY_KEY, high: SUMMARY_KEY, limit: 1 };
}

/** The entries of a normalised `filter` for a range of reviews. They have the reviews' order. */
export function createEntryRange({ rating = 0, language }: ReviewFilter, reviews: Range): Range {
  const prefix = Uint8Array.of(...ENTRY_START, rating, ...utf8ToBytes(language ?? NO_LANGUAGE));
  const convertKey = (key: Uint8Array) => concatBytes(prefix, key.subarray(REVIEW_START.length));
  return { ...reviews, low: convertKey(reviews.low), high: convertKey(reviews.high) };
}

/** The sort key of the review that an entry names. */
export function extractReviewKey(entryKey: Uint8Array): Uint8Array {
  return concatBytes(REVIEW_START, entryKey.subarray(ENTRY_PREFIX_LENGTH));
}

/** Returns undefined for a company without an index. */
export function decodeSummary(result: RangeResult | undefined): IndexSummary | undefined {
  const value = result?.records[0]?.value;
  if (!value) return undefined;
  const reader = new ByteReader(value);
  reader.expectFormat();
  let isComplete = reader.readBytes(reader.readUint8()).length === 0;
  const counts = [];
  while (!reader.isAtEnd) {
    const rating = reader.readUint8();
    const code = decodeUtf8(reader.readBytes(2));
    // No filter selects a deprecated code, so its reviews are unreachable until the origin reindexes them.
    if (CODES_BY_DEPRECATED_CODE.has(code)) isComplete = false;
    counts.push({ ...createFacets(rating, parseLanguage(code)), count: reader.readVarint() });
  }
  return { counts, isComplete };
}

/**
 * Returns the counts of all reviews, or undefined if one answer's ranges do not determine them.
 *
 * @param firstPage a range from the first review, which has all of them if it has no cursor
 */
export function findCounts(
  summary: IndexSummary | undefined,
  firstPage: RangeResult | undefined,
): ReviewCounts | undefined {
  if (summary) return summary.isComplete ? summary.counts : undefined;
  if (!firstPage || firstPage.cursor) return undefined;
  const cellsByFacets = new Map<string, ReviewFacets & { count: number }>();
  for (const { value } of firstPage.records) {
    const facets = parseFacets(decodeUtf8(value));
    const key = JSON.stringify(facets);
    cellsByFacets.set(key, { ...facets, count: (cellsByFacets.get(key)?.count ?? 0) + 1 });
  }
  return [...cellsByFacets.values()];
}

function createFacets(rating: number, language: string | undefined): ReviewFacets {
  return { ...(rating > 0 && { rating }), ...(language !== undefined && { language }) };
}

function parseLanguage(tag: unknown): string | undefined {
  if (typeof tag !== 'string' || !LANGUAGE_TAG_PATTERN.test(tag)) return undefined;
  const code = tag.slice(0, 2).toLowerCase();
  return CODES_BY_DEPRECATED_CODE.get(code) ?? code;
}

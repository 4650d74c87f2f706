/**
 * The queries of one filtered page. Each has the score, the index summary and the page's range of
 * the index. An answer that does not suffice determines the further ranges of the next query: the
 * reviews that its index names or, for a company without an index, all reviews. The page is taken
 * from the last answer alone, so it is complete at one version.
 */
import { type CompanyRecords, createCompanyRanges, toCompanyRecords } from './company.js';
import { NotIndexedError } from './errors.js';
import type { LookupStep } from './lookup-step.js';
import type { AnswerMetadata } from './network/query-attempt.js';
import { compareBytes, decodeUtf8 } from './protocol/bytes.js';
import type { ProvenRecord, RangeResult } from './protocol/proof-verifier.js';
import {
  createPrefixRange,
  getNextSortKey,
  hashPartitionKey,
  MAX_RECORD_COUNT,
  type Range,
} from './protocol/query.js';
import {
  createEntryRange,
  createSummaryRange,
  decodeSummary,
  extractReviewKey,
  findCounts,
  type IndexSummary,
  isEmptyFilter,
  matchesFilter,
  normalizeFilter,
  parseFacets,
  type ReviewFilter,
  SCAN_LIMIT,
} from './review-index.js';

/** A query has the score, the summary, and an entry and a review for each element of the page. */
export const MAX_FILTERED_REVIEW_LIMIT = (MAX_RECORD_COUNT - 2) / 2;
const NO_REVIEWS: RangeResult = { records: [], cursor: undefined };

/** `counts` is absent only for an empty filter, while the origin has not indexed the company. */
export type FilteredAnswer = AnswerMetadata & CompanyRecords;

export class FilteredLookup {
  readonly #filter: ReviewFilter;
  readonly #isFiltered: boolean;
  readonly #reviewRange: Range;
  readonly #baseRanges: readonly Range[];

  /** @throws RangeError if an argument is invalid */
  constructor(
    private readonly company: string,
    filter: ReviewFilter,
    private readonly reviewLimit: number,
    private readonly cursor: Uint8Array | undefined,
  ) {
    if (
      !Number.isInteger(reviewLimit) ||
      reviewLimit < 0 ||
      reviewLimit > MAX_FILTERED_REVIEW_LIMIT
    ) {
      throw new RangeError(
        `reviewLimit is ${reviewLimit}, expected 0 to ${MAX_FILTERED_REVIEW_LIMIT}`,
      );
    }
    this.#filter = normalizeFilter(filter);
    this.#isFiltered = !isEmptyFilter(this.#filter);
    const partitionHash = hashPartitionKey(company);
    const range = (this.#reviewRange = createPrefixRange(
      partitionHash,
      'review/',
      reviewLimit,
      cursor,
    ));
    if (compareBytes(range.low, range.high) > 0)
      throw new RangeError('cursor sorts after the reviews');
    this.#baseRanges = [
      ...createCompanyRanges(company, 0),
      createSummaryRange(partitionHash),
      ...(reviewLimit === 0
        ? []
        : [this.#isFiltered ? createEntryRange(this.#filter, range) : range]),
    ];
  }

  /** The step throws NotIndexedError instead of returning a page that may be incomplete. */
  createStep(furtherRanges: readonly Range[] = []): LookupStep<CompanyRecords> {
    const ranges = [...this.#baseRanges, ...furtherRanges];
    return {
      ranges,
      evaluateResults: (results, version) => {
        const summary = decodeSummary(results[1]);
        const page = (this.reviewLimit > 0 ? results[2] : undefined) ?? NO_REVIEWS;
        const requiredRanges = this.#listRequiredRanges(summary, page);
        const furtherResults = requiredRanges.flatMap(
          (required) => results[ranges.findIndex((range) => areRangesEqual(range, required))] ?? [],
        );
        if (furtherResults.length < requiredRanges.length) return this.createStep(requiredRanges);

        const scan = summary ? undefined : (furtherResults[0] ?? page);
        const counts = findCounts(summary, scan);
        if (!counts && this.#isFiltered) throw new NotIndexedError(this.company, version);
        let reviews = page;
        if (this.#isFiltered)
          reviews = scan ? this.#selectMatches(scan) : this.#joinReviews(page, furtherResults);
        const records = toCompanyRecords(this.company, [results[0] ?? NO_REVIEWS, reviews]);
        return { value: { ...records, counts } };
      },
    };
  }

  /** The ranges, other than the base ranges, that an answer with this summary and page must have. */
  #listRequiredRanges(summary: IndexSummary | undefined, page: RangeResult): Range[] {
    const { partitionHash } = this.#reviewRange;
    if (!summary) {
      const hasAllReviews =
        !this.#isFiltered && !this.cursor && this.reviewLimit > 0 && !page.cursor;
      return hasAllReviews ? [] : [createPrefixRange(partitionHash, 'review/', SCAN_LIMIT)];
    }
    if (!this.#isFiltered || !summary.isComplete) return [];
    return page.records
      .map(({ sortKey }) => extractReviewKey(sortKey))
      .map((key) => ({ partitionHash, low: key, high: key, limit: 1 }));
  }

  #joinReviews(entries: RangeResult, namedReviews: readonly RangeResult[]): RangeResult {
    const reviews = namedReviews.flatMap(({ records }) => records);
    if (reviews.length !== entries.records.length)
      throw new Error(`the signed index of ${this.company} names a review that its version lacks`);
    return createResult(reviews, entries.cursor !== undefined);
  }

  #selectMatches(scan: RangeResult): RangeResult {
    const matches = scan.records.filter(
      ({ sortKey, value }) =>
        compareBytes(sortKey, this.#reviewRange.low) >= 0 &&
        matchesFilter(parseFacets(decodeUtf8(value)), this.#filter),
    );
    return createResult(matches.slice(0, this.reviewLimit), matches.length > this.reviewLimit);
  }
}

function createResult(records: ProvenRecord[], hasCursor: boolean): RangeResult {
  const last = records.at(-1);
  return { records, cursor: hasCursor && last ? getNextSortKey(last.sortKey) : undefined };
}

function areRangesEqual(left: Range, right: Range): boolean {
  return (
    left.limit === right.limit &&
    compareBytes(left.low, right.low) === 0 &&
    compareBytes(left.high, right.high) === 0
  );
}

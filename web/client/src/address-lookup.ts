/**
 * Looks up the company to which an address belongs. It assumes that the redirect records are the
 * known ones, and adds them to each query for that company. An answer that changes the resolution
 * restarts the lookup. So an ordinary company takes no further round trip, and the final answer has
 * the alias or rule together with its target.
 */
import {
  type CompanyRecords,
  createCompanyRanges,
  createCompanyRequest,
  decodeCursor,
  DEFAULT_REVIEW_LIMIT,
  requireCompanyName,
  toCompanyRecords,
} from './company.js';
import { FilteredLookup } from './filtered-lookup.js';
import type { AcceptedAnswer, AnswerMetadata } from './network/query-attempt.js';
import { decodeUtf8 } from './protocol/bytes.js';
import { extractPath } from './protocol/company-host.js';
import { MAX_RECORD_COUNT, Query } from './protocol/query.js';
import {
  createRedirectRange,
  MAX_DEPENDENCY_COUNT,
  type Redirects,
  type Resolution,
  resolveAddress,
} from './redirect.js';
import type { ReviewFilter } from './review-index.js';

/** As for a filtered page: a mirror that serves one version after the other has about 300 fresh ones. */
const MAX_RESTART_COUNT = 400;
const MAX_REVIEW_LIMIT = MAX_RECORD_COUNT - 1 - MAX_DEPENDENCY_COUNT;

type QueryExecutor = (query: Query) => Promise<AcceptedAnswer>;

export interface AddressOptions {
  /** 20 by default. At most 124, or 123 with `includeCounts`, or 61 with a `filter`. */
  readonly reviewLimit?: number;
  readonly cursor?: Uint8Array | string | undefined;
  readonly includeCounts?: boolean;
  /** Returns `ownerScore`, and counts as one more review against the limit. */
  readonly includeOwnerScore?: boolean;
  /** Returns the page of `lookupFiltered`. */
  readonly filter?: ReviewFilter | undefined;
  /** The `redirects` of an earlier answer, which save a round trip. They are verified again. */
  readonly knownRedirects?: Redirects | undefined;
}

export interface AddressAnswer extends AnswerMetadata, CompanyRecords {
  /** It holds at the answer's version. */
  readonly resolution: Resolution;
  /** The redirect records that were followed. */
  readonly redirects: Redirects;
  /** The score of `resolution.owner`, if that was requested. */
  readonly ownerScore?: string | null;
}

class ResolutionChangedError extends Error {}

/** @throws RangeError if an argument is invalid */
export async function lookupAddress(
  address: string,
  options: AddressOptions,
  executeQuery: QueryExecutor,
): Promise<AddressAnswer> {
  const requested = requireCompanyName(address);
  const path = extractPath(address);
  let redirects = options.knownRedirects ?? [];
  for (let restartCount = 0; restartCount < MAX_RESTART_COUNT; restartCount++) {
    let resolution = resolveAddress(requested, path, redirects);
    const { company, owner, dependencies } = resolution;
    const ownerRanges = options.includeOwnerScore ? createCompanyRanges(owner, 0) : [];
    let ownerScore: string | null = null;
    const executeWithRedirects: QueryExecutor = async ({ ranges }) => {
      const answer = await executeQuery(
        new Query([...ranges, ...dependencies.map(createRedirectRange), ...ownerRanges]),
      );
      redirects = dependencies.flatMap((dependency, index) => {
        const record = answer.results[ranges.length + index]?.records[0];
        return record ? [[dependency, decodeUtf8(record.value)] as const] : [];
      });
      const ownerResults = answer.results.slice(ranges.length + dependencies.length);
      ownerScore = toCompanyRecords(owner, ownerResults).score;
      resolution = resolveAddress(requested, path, redirects);
      if (
        resolution.company !== company ||
        resolution.owner !== owner ||
        resolution.dependencies.join() !== dependencies.join()
      )
        throw new ResolutionChangedError();
      return { ...answer, results: answer.results.slice(0, ranges.length) };
    };
    try {
      const page = await fetchPage(company, options, executeWithRedirects);
      return { ...page, resolution, redirects, ...(options.includeOwnerScore && { ownerScore }) };
    } catch (error) {
      if (!(error instanceof ResolutionChangedError)) throw error;
    }
  }
  throw new Error(
    `the aliases or rules of ${requested} changed between each two of ${MAX_RESTART_COUNT} queries`,
  );
}

async function fetchPage(
  company: string,
  { reviewLimit = DEFAULT_REVIEW_LIMIT, includeCounts = false, filter, ...options }: AddressOptions,
  executeQuery: QueryExecutor,
): Promise<AnswerMetadata & CompanyRecords> {
  const maxRecordCount = MAX_REVIEW_LIMIT - (options.includeOwnerScore ? 1 : 0);
  const maxLimit = filter
    ? Math.floor((maxRecordCount - 1) / 2)
    : maxRecordCount - Number(includeCounts);
  if (!(reviewLimit >= 0 && reviewLimit <= maxLimit))
    throw new RangeError(`reviewLimit is ${reviewLimit}, expected 0 to ${maxLimit}`);
  const cursor = decodeCursor(options.cursor);
  if (filter)
    return new FilteredLookup(company, filter, reviewLimit, cursor).fetchPage(executeQuery);
  const request = createCompanyRequest(company, reviewLimit, cursor, includeCounts);
  const { results, ...metadata } = await executeQuery(new Query(request.ranges));
  return { ...metadata, ...request.convertResults(results) };
}

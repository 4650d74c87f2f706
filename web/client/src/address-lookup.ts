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
import { extendStep, type LookupStep } from './lookup-step.js';
import type { AnswerMetadata } from './network/query-attempt.js';
import { decodeUtf8 } from './protocol/bytes.js';
import { extractPath } from './protocol/company-host.js';
import { MAX_RECORD_COUNT } from './protocol/query.js';
import {
  createRedirectRange,
  MAX_DEPENDENCY_COUNT,
  type Redirects,
  type Resolution,
  resolveAddress,
} from './redirect.js';
import type { ReviewFilter } from './review-index.js';

const MAX_REVIEW_LIMIT = MAX_RECORD_COUNT - 1 - MAX_DEPENDENCY_COUNT;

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

export interface AddressRecords extends CompanyRecords {
  /** It holds at the answer's version. */
  readonly resolution: Resolution;
  /** The redirect records that were followed. */
  readonly redirects: Redirects;
  /** The score of `resolution.owner`, if that was requested. */
  readonly ownerScore?: string | null;
}

export interface AddressAnswer extends AnswerMetadata, AddressRecords {}

/** @throws RangeError if an argument is invalid */
export function createAddressStep(
  address: string,
  options: AddressOptions,
): LookupStep<AddressRecords> {
  const requested = requireCompanyName(address);
  const path = extractPath(address);
  const assumed = resolveAddress(requested, path, options.knownRedirects ?? []);
  const { company, owner, dependencies } = assumed;
  const ownerRanges = options.includeOwnerScore ? createCompanyRanges(owner, 0) : [];
  const ranges = [...dependencies.map(createRedirectRange), ...ownerRanges];
  return extendStep<CompanyRecords, AddressRecords>(
    createPageStep(company, options),
    ranges,
    (results) => {
      const redirects = dependencies.flatMap((dependency, index) => {
        const record = results[index]?.records[0];
        return record ? [[dependency, decodeUtf8(record.value)] as const] : [];
      });
      const resolution = resolveAddress(requested, path, redirects);
      if (
        resolution.company !== company ||
        resolution.owner !== owner ||
        resolution.dependencies.join() !== dependencies.join()
      )
        return createAddressStep(address, { ...options, knownRedirects: redirects });
      const ownerScore = toCompanyRecords(owner, results.slice(dependencies.length)).score;
      return (page) => ({
        value: { ...page, resolution, redirects, ...(options.includeOwnerScore && { ownerScore }) },
      });
    },
  );
}

function createPageStep(
  company: string,
  { reviewLimit = DEFAULT_REVIEW_LIMIT, includeCounts = false, filter, ...options }: AddressOptions,
): LookupStep<CompanyRecords> {
  const maxRecordCount = MAX_REVIEW_LIMIT - (options.includeOwnerScore ? 1 : 0);
  const maxLimit = filter
    ? Math.floor((maxRecordCount - 1) / 2)
    : maxRecordCount - Number(includeCounts);
  if (!(reviewLimit >= 0 && reviewLimit <= maxLimit))
    throw new RangeError(`reviewLimit is ${reviewLimit}, expected 0 to ${maxLimit}`);
  const cursor = decodeCursor(options.cursor);
  if (filter) return new FilteredLookup(company, filter, reviewLimit, cursor).createStep();
  const { ranges, convertResults } = createCompanyRequest(
    company,
    reviewLimit,
    cursor,
    includeCounts,
  );
  return { ranges, evaluateResults: (results) => ({ value: convertResults(results) }) };
}

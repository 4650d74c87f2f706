/**
 * The queries for a site's page. The answer that has the page also proves whose page it is: it has
 * the redirect records that lead to the company, the score that covers subdomains, and the absence
 * of records at each nearer host.
 */
import {
  type AddressRecords,
  type CompanyRecords,
  createAddressStep,
  createCompanyRequest,
  DEFAULT_REVIEW_LIMIT,
  extendStep,
  findSellerId,
  hashPartitionKey,
  type LookupStep,
  MAX_RECORD_COUNT,
  type Range,
  type RangeResult,
  type Redirects,
  resolveAddress,
  type StepOutcome,
} from '@finchpost/client';
import type { PageCursor, SiteResolution } from '../messages.js';
import { coversSubdomains } from '../ui/record-format.js';

/** A score, a summary, three redirect records and the owner's score. */
const MAX_NON_REVIEW_RECORD_COUNT = 6;

export interface Site {
  readonly host: string;
  /** `host` and its parents, most specific first. */
  readonly candidates: readonly string[];
  readonly path: string;
  readonly isScoreOnly: boolean;
  readonly allowsSellerId: boolean;
}

export interface SiteMatch {
  /** Absent if no company's records apply. */
  readonly records?: CompanyRecords;
  readonly resolution?: SiteResolution | undefined;
  /** The cursor that `records` follow. */
  readonly page?: PageCursor | undefined;
}

/** What a query assumes, and its answer has to confirm. */
interface Assumption {
  /** The index of the nearest candidate that has records. */
  readonly index: number;
  readonly redirects?: Redirects | undefined;
  /** Whether its records are known to apply. No seller's id is sent before that. */
  readonly isApplicable: boolean;
  /** Whether its records may be ones that its page does not show. */
  readonly needsProbe?: boolean;
  readonly page?: PageCursor | undefined;
}

export class ConsentRequiredError extends Error {}

export function createFirstStep(site: Site, page?: PageCursor): LookupStep<SiteMatch> {
  const index = page ? site.candidates.indexOf(page.resolution?.host ?? page.company) : -1;
  const redirects = page?.resolution?.redirects;
  return index < 0
    ? createCandidatesStep(site)
    : createCompanyStep(site, { index, redirects, isApplicable: true, page });
}

/** Asks for the first page of every candidate. Of a host with over 42, the nearest get only a probe. */
function createCandidatesStep(site: Site): LookupStep<SiteMatch> {
  const { host, candidates, path, isScoreOnly } = site;
  // A probe takes one record, and a page at least three.
  const probeCount = Math.max(0, Math.ceil((3 * candidates.length - MAX_RECORD_COUNT) / 2));
  const recordCount = Math.floor(
    (MAX_RECORD_COUNT - probeCount) / (candidates.length - probeCount),
  );
  const reviewLimit = isScoreOnly ? 0 : Math.min(DEFAULT_REVIEW_LIMIT, recordCount - 2);
  const requests = candidates.map((candidate, index) =>
    index < probeCount
      ? { ranges: [createProbeRange(candidate)], convertResults: undefined }
      : createCompanyRequest(candidate, reviewLimit, undefined, !isScoreOnly, true),
  );

  const evaluateRecords = (index: number, records: CompanyRecords): StepOutcome<SiteMatch> => {
    const { company, score, reviews, cursor, counts, redirect } = records;
    const redirects = redirect === undefined ? [] : [[company, redirect] as const];
    const resolution = resolveAddress(company, path, redirects);
    const isApplicable = company === host || coversSubdomains(score);
    if (!isApplicable && resolution.owner === company) return { value: {} };
    // Records that sort before the reviews can displace those that a page or the counts need.
    const isDisplaced = !!cursor && (reviews.length === 0 || (redirect !== undefined && !counts));
    // A query for scores proves nothing about the reviews of nearer hosts.
    if (resolution.company !== company || isDisplaced || (isScoreOnly && index > 0)) {
      const needsProbe = score === null && redirect === undefined;
      return createCompanyStep(site, { index, redirects, isApplicable, needsProbe });
    }
    return { value: { records, resolution: describeResolution({ resolution, redirects }, path) } };
  };

  return {
    ranges: requests.flatMap(({ ranges }) => ranges),
    evaluateResults: (results) => {
      let endIndex = 0;
      for (const [index, { ranges, convertResults }] of requests.entries()) {
        const ownResults = results.slice(endIndex, (endIndex += ranges.length));
        if (!ownResults.some(hasRecords)) continue;
        return convertResults
          ? evaluateRecords(index, convertResults(ownResults))
          : createProbedStep(site, index);
      }
      return { value: {} };
    },
  };
}

/** Continues with the candidate in which a probe has found a record. */
function createProbedStep(site: Site, index: number): LookupStep<SiteMatch> {
  const isApplicable = site.candidates[index] === site.host;
  return createCompanyStep(site, { index, isApplicable, needsProbe: true });
}

/** Asks for a page of the company to which one candidate leads, and probes the nearer candidates. */
function createCompanyStep(site: Site, assumption: Assumption): LookupStep<SiteMatch> {
  const { host, candidates, path, isScoreOnly, allowsSellerId } = site;
  const { index, isApplicable, needsProbe, page } = assumption;
  const candidate = candidates[index] as string;
  const isParent = candidate !== host;
  const usesPath = isApplicable && allowsSellerId;
  const probes = candidates.slice(0, needsProbe ? index + 1 : index).map(createProbeRange);
  // A filtered page takes an index entry for each review.
  const maxLimit = Math.floor((MAX_RECORD_COUNT - MAX_NON_REVIEW_RECORD_COUNT - probes.length) / 2);
  const addressStep = createAddressStep(usesPath ? candidate + path : candidate, {
    reviewLimit: isScoreOnly ? 0 : Math.max(1, Math.min(DEFAULT_REVIEW_LIMIT, maxLimit)),
    includeCounts: !isScoreOnly,
    includeOwnerScore: isParent,
    cursor: page?.sortKey && Uint8Array.from(page.sortKey),
    filter: page?.filter,
    knownRedirects: assumption.redirects,
  });

  const evaluateRecords = (records: AddressRecords, isProbed: boolean): StepOutcome<SiteMatch> => {
    const { company, score, reviews, counts = [], redirects, ownerScore = null } = records;
    const isEmpty = score === null && reviews.length + counts.length + redirects.length === 0;
    if (isEmpty && !isProbed) return createCandidatesStep(site);
    if (isParent && !coversSubdomains(ownerScore)) return { value: {} };
    const resolution = describeResolution(records, path);
    if (!usesPath && resolution?.marketplace?.sellerId !== undefined) {
      if (!allowsSellerId) throw new ConsentRequiredError(`the page of ${host} names a seller`);
      return createCompanyStep(site, { index, redirects, isApplicable: true });
    }
    if (page && page.company !== company)
      return createCompanyStep(site, { index, redirects, isApplicable: true });
    return { value: { records, resolution, page } };
  };

  return extendStep(addressStep, probes, (results) => {
    const nearestIndex = results.findIndex(hasRecords);
    return nearestIndex >= 0 && nearestIndex < index
      ? createProbedStep(site, nearestIndex)
      : (records) => evaluateRecords(records, nearestIndex === index);
  });
}

/** Finds a record if `company` has any of a redirect record, reviews and a score, which sort in that order. */
function createProbeRange(company: string): Range {
  const encoder = new TextEncoder();
  const partitionHash = hashPartitionKey(company);
  return {
    partitionHash,
    low: encoder.encode('redirect'),
    high: encoder.encode('score'),
    limit: 1,
  };
}

function hasRecords({ records }: RangeResult): boolean {
  return records.length > 0;
}

function describeResolution(
  { resolution, redirects }: Pick<AddressRecords, 'resolution' | 'redirects'>,
  path: string,
): SiteResolution | undefined {
  const { requested, owner, sellerRules: rules } = resolution;
  if (!rules && owner === requested) return undefined;
  const marketplace = rules && { company: owner, rules, sellerId: findSellerId(rules, path) };
  return { host: requested, redirects, ...(marketplace && { marketplace }) };
}

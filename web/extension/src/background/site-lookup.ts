import {
  type AddressAnswer,
  type AnswerMetadata,
  type CompanyRecords,
  DEFAULT_REVIEW_LIMIT,
  type FinchpostClient,
  MAX_RECORD_COUNT,
  normalizeCompanyHost,
  NotIndexedError,
  type ReviewFilter,
} from '@finchpost/client';
import { getDomain } from 'tldts';
import {
  LOOKUP_TIMEOUT_MS,
  type PageCursor,
  type SiteAnswer,
  type SiteResolution,
} from '../messages.js';
import { coversSubdomains } from '../ui/record-format.js';
import {
  describeResolution,
  lookupApplicableAddress,
  lookupUnderParent,
  resolveRecords,
} from './redirect-lookup.js';

/** Each candidate needs a score, its counts and at least one review. */
const MAX_CANDIDATE_COUNT = Math.floor(MAX_RECORD_COUNT / 3);

export interface SiteResult {
  readonly answer: SiteAnswer;
  readonly metadata: AnswerMetadata;
}

/**
 * A normalised `host` and its parents down to the registrable domain, most specific first.
 */
export function listCandidateHosts(host: string): string[] {
  const domain = getDomain(host, { allowPrivateDomains: true, extractHostname: false }) ?? host;
  const candidates = host
    .split('.')
    .map((_label, index, labels) => labels.slice(index).join('.'))
    .flatMap((candidate) => normalizeCompanyHost(candidate) ?? [])
    // Normalisation shortens a registrable domain whose first label is `www` to its public suffix.
    .filter((candidate) => candidate.length >= domain.length);
  return [...new Set(candidates)].slice(-MAX_CANDIDATE_COUNT);
}

/**
 * Looks up `host`. A host without records gets those of its nearest parent that has any, but only
 * if that parent's score covers subdomains: a platform's tenants are other companies. Every page is
 * requested together with the scores, because the version usually changes between pages. A filter
 * applies to the company that is shown; if that has no index, the result is the unfiltered first page.
 * An alias, or a marketplace's rule that matches `path`, leads to another company in a further query.
 * With `isScoreOnly`, the answer has no reviews or counts, whose size would tell a relay companies apart.
 */
export async function lookupSite(
  client: FinchpostClient,
  host: string,
  page?: PageCursor,
  signal?: AbortSignal,
  path = '',
  isScoreOnly = false,
): Promise<SiteResult> {
  const options = {
    signal: AbortSignal.any([AbortSignal.timeout(LOOKUP_TIMEOUT_MS), ...(signal ? [signal] : [])]),
    cursor: page?.sortKey && Uint8Array.from(page.sortKey),
  };
  const candidates = listCandidateHosts(host);
  try {
    if (page?.resolution && candidates.includes(page.resolution.host)) {
      const isParent = page.resolution.host !== host;
      const { answer, isApplicable } = await lookupApplicableAddress(
        client,
        page.resolution.host + path,
        isParent,
        {
          ...options,
          filter: page.filter,
          includeCounts: true,
          knownRedirects: page.resolution.redirects,
        },
      );
      const isSameCompany = answer.company === page.company;
      return createResolvedResult(host, path, answer, isApplicable && isSameCompany, page.filter);
    }
    if (page?.filter && candidates.includes(page.company)) {
      const { company, score, reviews, cursor, counts, ...metadata } = await client.lookupFiltered(
        page.company,
        page.filter,
        options,
      );
      const isApplicable = company === host || coversSubdomains(score);
      const match = isApplicable ? { company, score, reviews, cursor, counts } : undefined;
      return createResult(host, match, metadata, page.filter);
    }
  } catch (error) {
    if (!(error instanceof NotIndexedError)) throw error;
    return lookupSite(client, host, undefined, signal, path);
  }
  const content = isScoreOnly ? { reviewLimit: 0 } : { includeCounts: true };
  const { companies, ...metadata } = await client.lookupCompanies(candidates, {
    ...options,
    reviewLimit: Math.min(
      DEFAULT_REVIEW_LIMIT,
      Math.floor(MAX_RECORD_COUNT / candidates.length) - 2,
    ),
    ...content,
    includeRedirect: !page,
  });
  const nearest = companies.find(
    ({ score, reviews, cursor, redirect }) =>
      score !== null || reviews.length > 0 || cursor !== undefined || redirect !== undefined,
  );
  if (!nearest) return createResult(host, undefined, metadata);
  const { company, score, reviews, cursor, counts, redirect } = nearest;
  const isApplicable = company === host || coversSubdomains(score);
  const resolved = resolveRecords(nearest, path);
  // Records that sort before the reviews can displace those that a page or the counts need.
  const isDisplaced = cursor && (reviews.length === 0 || (redirect !== undefined && !counts));
  const isAlias = resolved.resolution.owner !== company;
  if (isAlias || (isApplicable && (resolved.resolution.company !== company || isDisplaced))) {
    const addressOptions = { ...options, ...content, knownRedirects: resolved.redirects };
    const isParent = company !== host;
    const result =
      isAlias && isParent
        ? await lookupUnderParent(client, company, path, addressOptions)
        : await lookupApplicableAddress(client, company + path, isParent, addressOptions);
    return createResolvedResult(host, path, result.answer, result.isApplicable);
  }
  return isApplicable && (!page || page.company === company)
    ? createResult(host, nearest, metadata, undefined, describeResolution(resolved, path))
    : createResult(host, undefined, metadata);
}

function createResolvedResult(
  host: string,
  path: string,
  { company, score, reviews, cursor, counts, resolution, redirects, ...metadata }: AddressAnswer,
  isApplicable: boolean,
  filter?: ReviewFilter,
): SiteResult {
  if (!isApplicable) return createResult(host, undefined, metadata);
  const match = { company, score, reviews, cursor, counts };
  const siteResolution = describeResolution({ resolution, redirects }, path);
  return createResult(host, match, metadata, filter, siteResolution);
}

function createResult(
  host: string,
  match: CompanyRecords | undefined,
  metadata: AnswerMetadata,
  filter?: ReviewFilter,
  resolution?: SiteResolution,
): SiteResult {
  const answer: SiteAnswer = {
    kind: 'verified',
    company: match?.company ?? host,
    score: match?.score ?? null,
    reviews: match?.reviews ?? [],
    counts: match?.counts,
    filter,
    nextPage: match?.cursor && {
      company: match.company,
      sortKey: [...match.cursor],
      filter,
      ...(resolution && { resolution }),
    },
    ...(resolution && { resolution }),
    keyEpoch: String(metadata.keyEpoch),
    version: String(metadata.version),
    signedAt: metadata.signedAt,
    ageMs: metadata.ageMs,
  };
  return { answer, metadata };
}

import {
  type AnswerMetadata,
  DEFAULT_REVIEW_LIMIT,
  type FinchpostClient,
  MAX_RECORD_COUNT,
  normalizeCompanyHost,
} from '@finchpost/client';
import { getDomain } from 'tldts';
import { LOOKUP_TIMEOUT_MS, type PageCursor, type SiteAnswer } from '../messages.js';
import { coversSubdomains } from '../ui/record-format.js';

/** Each candidate needs a score and at least one review. */
const MAX_CANDIDATE_COUNT = MAX_RECORD_COUNT / 2;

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
 * requested together with the scores, because the version usually changes between pages.
 */
export async function lookupSite(
  client: FinchpostClient,
  host: string,
  page?: PageCursor,
  signal?: AbortSignal,
): Promise<SiteResult> {
  const candidates = listCandidateHosts(host);
  const { companies, ...metadata } = await client.lookupCompanies(candidates, {
    reviewLimit: Math.min(
      DEFAULT_REVIEW_LIMIT,
      Math.floor(MAX_RECORD_COUNT / candidates.length) - 1,
    ),
    signal: AbortSignal.any([AbortSignal.timeout(LOOKUP_TIMEOUT_MS), ...(signal ? [signal] : [])]),
    cursor: page && Uint8Array.from(page.sortKey),
  });
  const nearest = companies.find(({ score, reviews }) => score !== null || reviews.length > 0);
  const isApplicable =
    nearest &&
    (nearest.company === host || coversSubdomains(nearest.score)) &&
    (!page || page.company === nearest.company);
  const match = isApplicable ? nearest : undefined;
  const answer: SiteAnswer = {
    kind: 'verified',
    company: match?.company ?? host,
    score: match?.score ?? null,
    reviews: match?.reviews ?? [],
    nextPage: match?.cursor && { company: match.company, sortKey: [...match.cursor] },
    keyEpoch: String(metadata.keyEpoch),
    version: String(metadata.version),
    signedAt: metadata.signedAt,
    ageMs: metadata.ageMs,
  };
  return { answer, metadata };
}

import {
  type AnswerMetadata,
  type FinchpostClient,
  normalizeCompanyHost,
  NotIndexedError,
} from '@finchpost/client';
import { getDomain } from 'tldts';
import { LOOKUP_TIMEOUT_MS, type PageCursor, type SiteAnswer } from '../messages.js';
import { createFirstStep, type SiteMatch } from './site-steps.js';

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
  return [...new Set(candidates)];
}

/**
 * Looks up `host`. A host without records gets those of its nearest parent that has any, but only
 * if that parent's score covers subdomains: a platform's tenants are other companies. An alias, or a
 * marketplace's rule that matches `path`, leads to another company. If that is no longer the company
 * of `page`, or it has no index for the filter, the result is its unfiltered first page.
 *
 * @param isScoreOnly omits the reviews and counts, whose size would tell a relay companies apart
 * @throws ConsentRequiredError if the lookup needs a seller's id, and `allowsSellerId` is false
 */
export async function lookupSite(
  client: FinchpostClient,
  host: string,
  page?: PageCursor,
  signal?: AbortSignal,
  path = '',
  isScoreOnly = false,
  allowsSellerId = true,
): Promise<SiteResult> {
  const site = { host, candidates: listCandidateHosts(host), path, isScoreOnly, allowsSellerId };
  const timeout = AbortSignal.timeout(LOOKUP_TIMEOUT_MS);
  const lookupSignal = AbortSignal.any([timeout, ...(signal ? [signal] : [])]);
  const { value, metadata } = await client
    .lookupSteps(createFirstStep(site, page), lookupSignal)
    .catch((error: unknown) => {
      if (!(error instanceof NotIndexedError)) throw error;
      return client.lookupSteps(createFirstStep(site), lookupSignal);
    });
  return { answer: createAnswer(host, value, metadata), metadata };
}

function createAnswer(
  host: string,
  { records, resolution, page }: SiteMatch,
  metadata: AnswerMetadata,
): SiteAnswer {
  const filter = page?.filter;
  return {
    kind: 'verified',
    company: records?.company ?? host,
    score: records?.score ?? null,
    reviews: records?.reviews ?? [],
    counts: records?.counts,
    filter,
    followsCursor: page !== undefined,
    nextPage: records?.cursor && {
      company: records.company,
      sortKey: [...records.cursor],
      filter,
      ...(resolution && { resolution }),
    },
    ...(resolution && { resolution }),
    keyEpoch: String(metadata.keyEpoch),
    version: String(metadata.version),
    signedAt: metadata.signedAt,
    ageMs: metadata.ageMs,
  };
}

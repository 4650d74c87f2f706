/** The further queries for a host that is an alias or a marketplace (docs/guides/sellers.md). */
import {
  type AddressAnswer,
  type AddressOptions,
  type CompanyRecords,
  type FinchpostClient,
  findSellerId,
  type Resolution,
  resolveAddress,
} from '@finchpost/client';
import type { SiteResolution } from '../messages.js';
import { coversSubdomains } from '../ui/record-format.js';

type PageOptions = AddressOptions & { readonly signal: AbortSignal };

export function describeResolution(
  { resolution, redirects }: Pick<AddressAnswer, 'resolution' | 'redirects'>,
  path: string,
): SiteResolution | undefined {
  const { requested, owner, sellerRules: rules }: Resolution = resolution;
  if (!rules && owner === requested) return undefined;
  const marketplace = rules && { company: owner, rules, sellerId: findSellerId(rules, path) };
  return { host: requested, redirects, ...(marketplace && { marketplace }) };
}

/** Resolves `path` by the one redirect record that a first answer has for its company. */
export function resolveRecords(
  { company, redirect }: CompanyRecords,
  path: string,
): Pick<AddressAnswer, 'resolution' | 'redirects'> {
  const redirects = redirect === undefined ? [] : [[company, redirect] as const];
  return { resolution: resolveAddress(company, path, redirects), redirects };
}

export interface AddressResult {
  readonly answer: AddressAnswer;
  readonly isApplicable: boolean;
}

/** If `isParent`, the answer applies only if its owner covers subdomains at the same version. */
export async function lookupApplicableAddress(
  client: FinchpostClient,
  address: string,
  isParent: boolean,
  options: PageOptions,
): Promise<AddressResult> {
  const answer = await client.lookupAddress(address, { ...options, includeOwnerScore: isParent });
  return { answer, isApplicable: !isParent || coversSubdomains(answer.ownerScore ?? null) };
}

/**
 * Looks `path` up under a parent domain of the page's host. No seller's id is sent before the
 * company that owns the parent is known to cover subdomains.
 */
export async function lookupUnderParent(
  client: FinchpostClient,
  parent: string,
  path: string,
  options: PageOptions,
): Promise<AddressResult> {
  const owner = await client.lookupAddress(parent, options);
  const isApplicable = coversSubdomains(owner.score);
  const { sellerRules } = owner.resolution;
  if (!isApplicable || !sellerRules || findSellerId(sellerRules, path) === undefined)
    return { answer: owner, isApplicable };
  const knownRedirects = owner.redirects;
  return lookupApplicableAddress(client, parent + path, true, { ...options, knownRedirects });
}

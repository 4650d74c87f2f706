/** The further queries for a host that is an alias or a marketplace (docs/sellers.md). */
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

/**
 * Looks `path` up under a parent domain of the page's host. `isApplicable` is false unless the
 * company that owns the parent covers subdomains, and no seller's id is sent before that is known.
 */
export async function lookupUnderParent(
  client: FinchpostClient,
  parent: string,
  path: string,
  options: PageOptions,
): Promise<{ answer: AddressAnswer; isApplicable: boolean }> {
  const owner = await client.lookupAddress(parent, options);
  const isApplicable = coversSubdomains(owner.score);
  const { sellerRules } = owner.resolution;
  if (!isApplicable || !sellerRules || findSellerId(sellerRules, path) === undefined)
    return { answer: owner, isApplicable };
  const knownRedirects = owner.redirects;
  return {
    answer: await client.lookupAddress(parent + path, { ...options, knownRedirects }),
    isApplicable,
  };
}

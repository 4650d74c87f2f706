/** Finds the company to which an address belongs, from redirect records (docs/guides/sellers.md). */
import { utf8ToBytes } from './protocol/bytes.js';
import { hashPartitionKey, type Range } from './protocol/query.js';
import { canHaveSellers, createSellerName } from './seller-name.js';
import { findSellerId, parseSellerRules } from './seller-rules.js';

const ALIAS_PATTERN = /^alias (?=.{1,255}$)([a-z0-9_-]+\.[a-z0-9._-]+(?:~[a-z0-9._%-]+)?)$/;
export const MAX_DEPENDENCY_COUNT = 3;

/** Values of redirect records, as pairs with their company. A company without a pair has none. */
export type Redirects = readonly (readonly [company: string, value: string])[];

export interface Resolution {
  /** The address's normalised host or seller name. */
  readonly requested: string;
  /** `requested`, or the target of its alias. */
  readonly owner: string;
  /** The rules of `owner`, if it is a marketplace. */
  readonly sellerRules: readonly string[] | undefined;
  /** The seller that the rules find in the address, if any. */
  readonly seller: string | undefined;
  /** Whose records apply: `owner`, `seller` or the target of the seller's alias. */
  readonly company: string;
  /** The companies whose redirect record or its absence determines this result. */
  readonly dependencies: readonly string[];
}

export function createRedirectRange(company: string): Range {
  const key = utf8ToBytes('redirect');
  return { partitionHash: hashPartitionKey(company), low: key, high: key, limit: 1 };
}

/** An alias of an alias, which the origin refuses, is not followed. */
export function resolveAddress(requested: string, path: string, redirects: Redirects): Resolution {
  const valuesByCompany = new Map(redirects);
  const followAlias = (company: string) =>
    ALIAS_PATTERN.exec(valuesByCompany.get(company) ?? '')?.[1] ?? company;
  const owner = followAlias(requested);
  const sellerRules = canHaveSellers(owner)
    ? parseSellerRules(valuesByCompany.get(owner))
    : undefined;
  const sellerId = sellerRules && findSellerId(sellerRules, path);
  const seller = sellerId === undefined ? undefined : createSellerName(owner, sellerId);
  return {
    requested,
    owner,
    sellerRules,
    seller,
    company: seller === undefined ? owner : followAlias(seller),
    dependencies: [...new Set([requested, owner, seller ?? owner])],
  };
}

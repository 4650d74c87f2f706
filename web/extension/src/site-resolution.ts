import { findSellerId } from '@finchpost/client';
import type { SiteAnswer } from './messages.js';

/** On a marketplace, an answer applies only to the pages of the same seller, or to those of none. */
export function appliesToPath({ resolution }: SiteAnswer, path = ''): boolean {
  const marketplace = resolution?.marketplace;
  return !marketplace || findSellerId(marketplace.rules, path) === marketplace.sellerId;
}

/** Returns the host of a company, which for a seller is the marketplace. */
export function extractHost(company: string): string {
  return company.replace(/~.*/, '');
}

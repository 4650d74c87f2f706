/**
 * Decides from a page's own markup whether it sells. A false positive discloses a host name, so
 * evidence has three grades: the first counts on any page, the second on a page that is not declared
 * an article, and the third only there and together with a price.
 */
import {
  findCartLinks,
  hasPrice,
  hasPurchaseAction,
  hasPurchaseButtonClass,
  hasPurchaseButtonLabel,
} from './commerce-controls.js';
import { readOpenGraph, readSubjects } from './structured-data.js';

export function isShoppingPage(): boolean {
  const pageType = readOpenGraph('og:type') ?? '';
  if (/^(og:)?product/i.test(pageType) || hasPurchaseAction()) return true;
  const cartLinks = findCartLinks();
  if (cartLinks.has('top-level')) return true;

  // The markup that makes the page an article may not have been parsed yet.
  if (/^article/i.test(pageType) || document.readyState === 'loading') return false;
  const subjects = readSubjects();
  if (subjects.has('article')) return false;
  const hasOpenGraphPrice = ['product', 'og'].some((prefix) =>
    readOpenGraph(`${prefix}:price:amount`),
  );
  return (
    subjects.has('product') ||
    subjects.has('store') ||
    hasOpenGraphPrice ||
    cartLinks.has('nested') ||
    hasPurchaseButtonClass() ||
    ((cartLinks.has('ambiguous') || hasPurchaseButtonLabel()) && hasPrice())
  );
}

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

  // The markup that makes the page an article may not have been parsed yet.
  if (document.readyState === 'loading') return false;
  const subjects = readSubjects();
  const isArticle = /^article/i.test(pageType) || subjects.has('article');
  // Blog software declares a shop's product pages articles too. A shop's articles have no offer.
  if (isArticle) return subjects.has('product') && findCartLinks().has('top-level');
  const cartLinks = findCartLinks();
  const hasOpenGraphPrice = ['product', 'og'].some((prefix) =>
    readOpenGraph(`${prefix}:price:amount`),
  );
  return (
    subjects.has('product') ||
    subjects.has('store') ||
    hasOpenGraphPrice ||
    cartLinks.has('top-level') ||
    cartLinks.has('nested') ||
    hasPurchaseButtonClass() ||
    ((cartLinks.has('ambiguous') || hasPurchaseButtonLabel()) && hasPrice())
  );
}

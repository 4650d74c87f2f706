/**
 * Recognises shopping pages from their own markup, with no request. A page qualifies by selling:
 * the software that it runs on, or an offer of something other than a product, is not evidence.
 */
import { normalizeCompanyHost } from '@finchpost/client';
import { waitForTimeout } from '../timers.js';
import { classifyStructuredData } from './structured-data.js';

const PURCHASE_CONTROL_SELECTOR = [
  'form[action*="/cart/add" i]',
  'form[action*="/basket/add" i]',
  ':is(button, input):is([name*="add-to-cart" i], [id*="add-to-cart" i], [id*="addtocart" i])',
  'a[href*="?add-to-cart="]',
].join(',');

const CART_NAMES = ['cart', 'basket', 'shopping-bag', 'warenkorb', 'panier', 'carrito', 'carrello'];
const CART_LINK_SELECTOR = CART_NAMES.map((name) => `:is(header, nav) a[href*="${name}" i]`).join(
  ',',
);
/** A cart at the top level, optionally under a locale or `checkout`: not an article about carts. */
const CART_PATH_PATTERN = new RegExp(
  `^(/[a-z]{2}([-_][a-z]{2})?)?(/checkout)?/(${CART_NAMES.join('|')})(/|\\.\\w+)?$`,
  'i',
);

const PRODUCT_SELECTOR = [
  'meta[property="product:price:amount" i]',
  '[itemtype$="schema.org/Product" i] [itemprop="offers"]',
].join(',');

const PARSING_RECHECK_DELAY_MS = 50;
const RECHECK_DELAY_MS = 500;

/** A mail or an article may link to another site's cart. */
function targetsPageHost(control: Element): boolean {
  const target = control.getAttribute('href') ?? control.closest('form')?.getAttribute('action');
  const url = URL.parse(target ?? location.href, document.baseURI);
  return !url?.hostname || normalizeCompanyHost(url.href) === normalizeCompanyHost(location.href);
}

function hasCart(): boolean {
  return (
    [...document.querySelectorAll(PURCHASE_CONTROL_SELECTOR)].some(targetsPageHost) ||
    [...document.querySelectorAll<HTMLAnchorElement>(CART_LINK_SELECTOR)].some(
      (link) => link.hostname === location.hostname && CART_PATH_PATTERN.test(link.pathname),
    )
  );
}

/** An article may describe a product, or offer a subscription, without being a shop. */
function isProductPage(): boolean {
  const pageType = document.querySelector<HTMLMetaElement>('meta[property="og:type" i]')?.content;
  if (/^product/i.test(pageType ?? '')) return true;
  if (/^article/i.test(pageType ?? '')) return false;
  // The markup that makes it an article may not have been parsed yet.
  if (document.readyState === 'loading') return false;
  const kinds = [...document.querySelectorAll('script[type="application/ld+json"]')].map((script) =>
    classifyStructuredData(script.textContent),
  );
  return (
    (kinds.includes('shop') || document.querySelector(PRODUCT_SELECTOR) !== null) &&
    !kinds.includes('article') &&
    !document.querySelector('[itemtype$="Article" i], [itemtype$="BlogPosting" i]')
  );
}

/** Resolves after the next change. Observing stops there, so a busy page queues few records. */
function waitForMutation(): Promise<void> {
  return new Promise((resolve) => {
    new MutationObserver((_records, observer) => {
      observer.disconnect();
      resolve();
    }).observe(document, { childList: true, subtree: true, attributeFilter: ['href', 'content'] });
  });
}

/** A check costs more the larger the document is, so only the head is checked at every change. */
async function waitForNextCheck(): Promise<void> {
  await waitForMutation();
  if (!hasBody()) return;
  const delayMs = document.readyState === 'loading' ? PARSING_RECHECK_DELAY_MS : RECHECK_DELAY_MS;
  await waitForTimeout(delayMs);
}

function isShoppingPage(): boolean {
  return isProductPage() || hasCart();
}

function hasBody(): boolean {
  return (document.body as HTMLElement | null) !== null;
}

function waitForReadyStateChange(): Promise<unknown> {
  return new Promise((resolve) => {
    document.addEventListener('readystatechange', resolve, { once: true });
  });
}

export async function waitForParsedBody(): Promise<void> {
  // Polls as well, because `document.open()` removes the listener.
  while (document.readyState === 'loading' || !hasBody())
    await Promise.race([waitForReadyStateChange(), waitForTimeout(RECHECK_DELAY_MS)]);
}

/** Resolves once the page looks like a shop, while it is parsed or later; on other pages, never. */
export async function waitForShoppingPage(): Promise<void> {
  const parsingEnd = waitForReadyStateChange();
  while (!isShoppingPage()) {
    const isParsing = document.readyState === 'loading';
    await Promise.race([waitForNextCheck(), ...(isParsing ? [parsingEnd] : [])]);
  }
}

/** Resolves once a shop's page has stopped looking like one, for longer than it takes to redraw. */
export async function waitForNonShoppingPage(): Promise<void> {
  do {
    await waitForMutation();
    await waitForTimeout(RECHECK_DELAY_MS);
  } while (isShoppingPage() || (await waitForTimeout(RECHECK_DELAY_MS).then(isShoppingPage)));
}

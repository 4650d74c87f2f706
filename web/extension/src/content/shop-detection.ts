/** Recognises shopping pages from their own markup, with no request. */

const SHOP_SELECTOR = [
  'meta[property="og:type" i][content^="product" i]',
  'meta[property="product:price:amount" i]',
  '[itemtype$="schema.org/Offer" i]',
  '[itemtype$="schema.org/AggregateOffer" i]',
  'meta[name="shopify-digital-wallet"]',
  'meta[name="generator" i][content*="WooCommerce" i]',
  'meta[name="generator" i][content*="PrestaShop" i]',
  'form[action*="/cart/add" i]',
  'form[action*="/basket/add" i]',
  ':is(button, input):is([name*="add-to-cart" i], [id*="add-to-cart" i], [id*="addtocart" i])',
].join(',');

const SHOP_TYPE_PATTERN =
  /"@type"\s*:\s*(\[[^\]]{0,200})?"(https?:\/\/schema\.org\/)?(Offer|AggregateOffer|OnlineStore)"/;
const CART_NAMES = ['cart', 'basket', 'shopping-bag', 'warenkorb', 'panier', 'carrito', 'carrello'];
const CART_LINK_SELECTOR = CART_NAMES.map((name) => `:is(header, nav) a[href*="${name}" i]`).join(
  ',',
);
/** A cart at the top level, optionally under a locale or `checkout`: not an article about carts. */
const CART_PATH_PATTERN = new RegExp(
  `^(/[a-z]{2}([-_][a-z]{2})?)?(/checkout)?/(${CART_NAMES.join('|')})(/|\\.\\w+)?$`,
  'i',
);

function isShoppingPage(): boolean {
  return (
    document.querySelector(SHOP_SELECTOR) !== null ||
    [...document.querySelectorAll('script[type="application/ld+json"]')].some((script) =>
      SHOP_TYPE_PATTERN.test(script.textContent),
    ) ||
    [...document.querySelectorAll<HTMLAnchorElement>(CART_LINK_SELECTOR)].some(
      (link) => link.hostname === location.hostname && CART_PATH_PATTERN.test(link.pathname),
    )
  );
}

const RECHECK_DELAY_MS = 1000;

/**
 * Resolves once the page looks like a shop; on other pages, never. A single-page application
 * changes its title or metadata as it navigates, so observing the head is enough, and cheap.
 */
export function waitForShoppingPage(): Promise<void> {
  if (isShoppingPage()) return Promise.resolve();
  return new Promise((resolve) => {
    let timer: ReturnType<typeof setTimeout> | undefined;
    const scheduleCheck = () => {
      timer ??= setTimeout(() => {
        timer = undefined;
        if (!isShoppingPage()) return;
        observer.disconnect();
        resolve();
      }, RECHECK_DELAY_MS);
    };
    const observer = new MutationObserver(scheduleCheck);
    observer.observe(document.head, { childList: true, characterData: true, subtree: true });
    window.addEventListener('load', scheduleCheck);
  });
}

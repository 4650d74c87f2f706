/**
 * Finds the controls by which a page sells. Identifiers and routes are mostly English whatever
 * the page's language, so they come first; the vocabularies cover translated routes and labels.
 */
import { normalizeCompanyHost } from '@finchpost/client';
import { selectElements } from './element-query.js';

const MAX_ELEMENT_COUNT = 3000;
/** A longer attribute or text is no identifier, route or label, and is cut off. */
const MAX_VALUE_LENGTH = 300;
const MAX_LABEL_NODE_COUNT = 20;
const MAX_PRICE_NODE_COUNT = 20_000;
const MAX_PRICE_LENGTH = 16;

/** A shopping cart, as routes spell it. */
const ENGLISH_CART_NAMES =
  '(?:shopping|shop|my|view|show)?[-_]?(?:cart|basket)|(?:shopping|my)[-_]?bag';
const CART_NAMES = [
  ENGLISH_CART_NAMES,
  'warenkorb|winkelwagen|winkelmand(?:je)?|(?:mon-)?panier|carrito|cesta|carrello|carrinho',
  'varukorg|kundvagn|handlekurv|indkoebskurv|kurv|ostoskori|koszyk|kosik|kosar|kosarica',
  'korzina|sepet(?:im)?|cos-de-cumparaturi|gio-hang|keranjang',
].join('|');
const CART_NAME_PATTERN = new RegExp(CART_NAMES, 'i');
const ENGLISH_CART_NAME_PATTERN = new RegExp(ENGLISH_CART_NAMES, 'i');
/** These also mean basketball or a journey in some language, and so name sections of news sites. */
const HOMONYM_PATTERN = /\/(basket|cesta|kosar)\b/i;
/** A whole path segment or query value: not `/cart-history` or `/cartoons`. */
const CART_ROUTE_PATTERN = new RegExp(
  `(/|[?&](route|controller|main_page|page|view|cl)=)(${CART_NAMES})([/.?&]|$)`,
  'i',
);
/** A cart at the top level, optionally under a locale or `checkout`: not `/topics/cart`. */
const TOP_LEVEL_CART_PATTERN = new RegExp(
  `^(/[a-z]{2}([-_][a-z]{2})?)?(/checkout)?/(${CART_NAMES})(/|\\.\\w+)?$`,
  'i',
);

/** For example `add-to-cart`, `btnAddToBag`, `add2basket` and `/cart/add`. */
const PURCHASE_IDENTIFIER_PATTERN =
  /add[-_]?(to|2)?[-_]?(shopping)?[-_]?(cart|basket|bag(?![a-z]{2}))|(cart|basket)[-_/]?add(?!r)/i;
const PURCHASE_LABEL_PATTERN = new RegExp(
  [
    'add to (my |shopping )?(cart|basket|bag|trolley)',
    'in den (warenkorb|einkaufswagen)|ajouter au panier|(añadir|agregar) al? (la )?(carr|cesta|bolsa)',
    'aggiungi al carrello|adicionar (ao|à) (carrinho|cesto|sacola)|in (de |het )?winkel(wagen|mand)',
    'lägg i (varukorg|kundvagn)|læg i kurv|legg i handlekurv|lisää ostoskoriin|do koszyka|do košík',
    'kosárba|adaugă în coș|sepete ekle|в корзину|(в|до) кошик|στο καλάθι|カートに(入れる|追加)',
    '加入购物车|加入購物車|장바구니 담기|thêm vào giỏ|(إلى|الى) (السلة|العربة)|הוס(ף|פה) לסל',
  ].join('|'),
  'i',
);
const BUTTON_SELECTOR = [
  'button, [role="button"], input:is([type="submit" i], [type="button" i], [type="image" i])',
  'a:is([class*="cart" i], [class*="basket" i], [class*="btn" i], [class*="button" i], [id*="cart" i])',
].join(',');
const AMOUNT_PATTERN =
  /\p{Sc}\s?\d|CHF\s?\d|\d\s?(\p{Sc}|EUR|USD|CHF|TL|kr\b|zł|Kč|Ft|lei|руб|грн|円|元|원)/u;

/** `top-level` and `nested` describe the route of a link in the page's header or navigation. */
export type CartLink = 'top-level' | 'nested' | 'ambiguous';

export function findCartLinks(): Set<CartLink> {
  return new Set(
    selectElements('a[href]', MAX_ELEMENT_COUNT).flatMap((link) => classifyCartLink(link) ?? []),
  );
}

function classifyCartLink(link: Element): CartLink | undefined {
  const href = readAttribute(link, 'href');
  const url = CART_NAME_PATTERN.test(href) && URL.parse(href, document.baseURI);
  if (!url || !isPageHost(url)) return undefined;
  const route = url.pathname + url.search;
  const cartSegment = CART_ROUTE_PATTERN.exec(route)?.[0];
  if (!cartSegment) return undefined;
  if (!link.closest('header, nav') || HOMONYM_PATTERN.test(cartSegment)) return 'ambiguous';
  if (TOP_LEVEL_CART_PATTERN.test(url.pathname)) return 'top-level';
  const isBreadcrumb = (location.pathname + location.search).startsWith(route);
  // Shop software has English routes. A translated one may also be an order list for brochures.
  return !isBreadcrumb && ENGLISH_CART_NAME_PATTERN.test(cartSegment) ? 'nested' : 'ambiguous';
}

/** Whether a control submits a purchase under its `name`, `id` or URL. */
export function hasPurchaseAction(): boolean {
  const selector =
    'form[action*="add" i], a[href*="add-to-cart="], :is(button, input):is([name*="add" i], [id*="add" i])';
  return selectElements(selector, MAX_ELEMENT_COUNT).some(
    (control) =>
      ['action', 'href', 'name', 'id'].some((name) =>
        PURCHASE_IDENTIFIER_PATTERN.test(readAttribute(control, name)),
      ) && targetsPageHost(control),
  );
}

export function hasPurchaseButtonClass(): boolean {
  return hasButton((button) =>
    ['class', 'id'].some((name) => PURCHASE_IDENTIFIER_PATTERN.test(readAttribute(button, name))),
  );
}

export function hasPurchaseButtonLabel(): boolean {
  return hasButton((button) =>
    [readText(button), readAttribute(button, 'value'), readAttribute(button, 'aria-label')].some(
      (label) => PURCHASE_LABEL_PATTERN.test(label),
    ),
  );
}

function hasButton(isMatch: (button: Element) => boolean): boolean {
  return selectElements(BUTTON_SELECTOR, MAX_ELEMENT_COUNT).some(
    (button) => isMatch(button) && targetsPageHost(button),
  );
}

/** A price is an amount that is named as one, or that stands alone rather than in a sentence. */
export function hasPrice(): boolean {
  const elements = selectElements(
    '[class*="price" i], [id*="price" i], [itemprop="price"]',
    MAX_ELEMENT_COUNT,
  );
  if (elements.some((element) => /\d/.test(readText(element)))) return true;
  for (const text of iterateTexts(document.documentElement, MAX_PRICE_NODE_COUNT)) {
    if (text.trim().length <= MAX_PRICE_LENGTH && AMOUNT_PATTERN.test(text)) return true;
  }
  return false;
}

/** A mail or an article may link to another site's cart. */
function targetsPageHost(control: Element): boolean {
  const target =
    control.closest('a[href]')?.getAttribute('href') ??
    control.closest('form')?.getAttribute('action');
  const url = URL.parse(target ?? location.href, document.baseURI);
  return !url?.hostname || isPageHost(url);
}

function isPageHost(url: URL): boolean {
  return normalizeCompanyHost(url.hostname) === normalizeCompanyHost(location.hostname);
}

function readAttribute(element: Element, name: string): string {
  return element.getAttribute(name)?.slice(0, MAX_VALUE_LENGTH) ?? '';
}

function readText(element: Element): string {
  return [...iterateTexts(element, MAX_LABEL_NODE_COUNT)].join('').replace(/\s+/g, ' ');
}

/** Unlike `textContent`, this does not copy the whole subtree of each of many nested elements. */
function* iterateTexts(root: Element, maxNodeCount: number): Generator<string> {
  const walker = document.createTreeWalker(root);
  for (let nodeCount = 0; nodeCount < maxNodeCount && walker.nextNode(); nodeCount++) {
    const { nodeType, nodeValue } = walker.currentNode;
    if (nodeType === Node.TEXT_NODE) yield nodeValue?.slice(0, MAX_VALUE_LENGTH) ?? '';
  }
}

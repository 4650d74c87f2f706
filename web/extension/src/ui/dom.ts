/** Element construction. Strings only ever become text nodes or attribute values, never markup. */
import { formatDecimal, getMessage } from './localization.js';
import { MAX_RATING } from './record-format.js';
import styles from './styles.css';

export type Child = Node | string | undefined | false;

const SVG_NAMESPACE = 'http://www.w3.org/2000/svg';

/** Paths on a 24 by 24 grid. */
const ICON_PATHS = {
  finch:
    'M15.5 4a4 4 0 0 1 3.8 2.7L23 8.2l-3.5 1.5C19.5 15.5 16 19 11 19c-1.8 0-3.2-.4-4.4-1.1L2 19.5l-1-2.3C5.5 15 9 12 11.6 7.1A4 4 0 0 1 15.5 4zm.7 2.7a1 1 0 1 0 0 2 1 1 0 0 0 0-2zM7.5 15.6c4 .9 7-.8 7.3-4.6-1.8 2.6-4 4-7.3 4.6z',
  signature: 'M4 20h16M5 16l1-4 9.5-9 3.5 3.5L9.5 15z',
  warning: 'M12 4l9.5 16h-19zM12 10.5v4M12 17.3v.1',
  comment: 'M4 5h16v11.5h-8.5L7 20.5v-4H4z',
  spinner: 'M12 3a9 9 0 1 1-9 9',
  move: 'M12 3v18M3 12h18M9 6l3-3 3 3M9 18l3 3 3-3M6 9l-3 3 3 3M18 9l3 3-3 3',
  close: 'M6 6l12 12M18 6L6 18',
} as const;

export type IconName = keyof typeof ICON_PATHS;

let elementDocument = document;

/** In Firefox, an element's script object keeps the origin of the document that created it. */
export function setElementDocument(target: Document): void {
  elementDocument = target;
}

export function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  attributes: Readonly<Record<string, string>>,
  ...children: Child[]
): HTMLElementTagNameMap[Tag] {
  const element = elementDocument.createElement(tag);
  setAttributes(element, attributes);
  setChildren(element, ...children);
  return element;
}

export function setChildren(element: Element, ...children: Child[]): void {
  element.replaceChildren(...children.filter((child) => child !== undefined && child !== false));
}

export function createButton(
  attributes: Readonly<Record<string, string>>,
  onClick: () => void,
  ...children: Child[]
): HTMLButtonElement {
  const button = createElement('button', { type: 'button', ...attributes }, ...children);
  button.addEventListener('click', onClick);
  return button;
}

/** The operator's page opens in a new tab, and does not learn the shop's URL. */
export function createLink(className: string, url: string, text: string): HTMLElement {
  const attributes = { class: className, href: url, target: '_blank', rel: 'noopener noreferrer' };
  return createElement('a', attributes, text);
}

/** Firefox applies the page's content security policy to a style element, but not to this. */
export function adoptStyles(root: Document | ShadowRoot): void {
  // A document adopts only sheets of its own window.
  const view = (root.ownerDocument ?? root).defaultView ?? window;
  const sheet = new view.CSSStyleSheet();
  sheet.replaceSync(styles);
  root.adoptedStyleSheets = [sheet];
}

export function createIcon(name: IconName): SVGElement {
  const icon = elementDocument.createElementNS(SVG_NAMESPACE, 'svg');
  setAttributes(icon, { class: `icon icon-${name}`, viewBox: '0 0 24 24', 'aria-hidden': 'true' });
  icon
    .appendChild(elementDocument.createElementNS(SVG_NAMESPACE, 'path'))
    .setAttribute('d', ICON_PATHS[name]);
  return icon;
}

export function createHeader(...controls: Node[]): HTMLElement {
  const brand = createElement('span', { class: 'brand' }, createIcon('finch'), 'Finchpost');
  return createElement('div', { class: 'header' }, brand, ...controls);
}

export function createStars(rating: number): HTMLElement {
  const stars = Array.from({ length: MAX_RATING }, (_, index) => {
    const star = createElement('span', { class: 'star' });
    star.style.backgroundSize = `${100 * Math.min(Math.max(rating - index, 0), 1)}% 100%`;
    return star;
  });
  const label = getMessage('ratingLabel', { rating: formatDecimal(rating), maximum: MAX_RATING });
  return createElement('span', { class: 'stars', role: 'img', 'aria-label': label }, ...stars);
}

function setAttributes(element: Element, attributes: Readonly<Record<string, string>>): void {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
}

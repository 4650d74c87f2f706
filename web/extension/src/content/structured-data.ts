/** Reads what a page declares itself to be, in Open Graph and in schema.org's three syntaxes. */
import { selectElements } from './element-query.js';

type Item = Readonly<Record<string, unknown>>;
/** A `product` has an offer. */
export type Subject = 'article' | 'product' | 'store';

/** JSON-LD beyond this total length is not read. */
const MAX_JSON_LENGTH = 1_000_000;
const MAX_ELEMENT_COUNT = 200;
/** `@graph`, `mainEntity` and lists are followed to this depth. */
const MAX_SUBJECT_DEPTH = 4;

/** A type is a name, a prefixed name or a URL: `Product`, `schema:Product`, `https://schema.org/Product`. */
const createTypePattern = (names: string) => new RegExp(`(^|[\\s/:#])(${names})/?(\\s|$)`, 'i');
const ARTICLE_TYPE_PATTERN = /(Article|Posting)\/?(\s|$)/i;
const PRODUCT_TYPE_PATTERN = createTypePattern(
  'Product(Group|Model|Collection)?|IndividualProduct|SomeProducts|Vehicle|Car',
);
const STORE_TYPE_PATTERN = createTypePattern('Online(Store|Marketplace)');

/**
 * A string, or what templates put around and into JSON: comments, CDATA markers and trailing
 * separators. An unterminated string or comment ends with the text, so one pass takes linear time.
 */
const JSON_DEFECT_PATTERN =
  /("[^"\\]*(?:\\[^][^"\\]*)*"?)|\/\/.*|\/\*[^]*?(?:\*\/|$)|<!\[CDATA\[|\]\]>|<!--|-->|,(?=\s*[}\]])|;/g;

const OFFER_SELECTOR =
  '[itemprop~="offers" i], [itemprop~="price" i], [property$="offers" i], [rel$="offers" i]';

const jsonLdCache = new WeakMap<Element, { text: string; subjects: Subject[] }>();

/** Open Graph specifies `property`, and many pages use `name`. */
export function readOpenGraph(property: string): string | undefined {
  const selector = `meta:is([property="${property}" i], [name="${property}" i])`;
  return document.querySelector<HTMLMetaElement>(selector)?.content.trim();
}

/** Only the page's own subjects count, not what they mention, such as a publisher's offers. */
export function readSubjects(): Set<Subject> {
  return new Set([...readJsonLdSubjects(), ...readAttributeSubjects()]);
}

function readJsonLdSubjects(): Subject[] {
  let remainingLength = MAX_JSON_LENGTH;
  return selectElements('script[type*="ld+json" i]', MAX_ELEMENT_COUNT).flatMap((script) => {
    const text = script.textContent;
    if (text.length > remainingLength) return [];
    remainingLength -= text.length;
    let entry = jsonLdCache.get(script);
    if (entry?.text !== text)
      jsonLdCache.set(script, (entry = { text, subjects: classifyJsonLd(text) }));
    return entry.subjects;
  });
}

export function classifyJsonLd(text: string): Subject[] {
  const subjects = listSubjectItems(parseLenientJson(text), MAX_SUBJECT_DEPTH).flatMap((item) => {
    const types = [item['@type']].flat().filter((type) => typeof type === 'string');
    const hasOffer = () =>
      [item, ...listItems(item.hasVariant)].some(
        (product) => listItems(product.offers ?? product.Offers).length > 0,
      );
    return classifyType(types.join(' '), hasOffer) ?? [];
  });
  return [...new Set(subjects)];
}

/** Microdata and RDFa. */
function readAttributeSubjects(): Subject[] {
  const selector = ['Article', 'Posting', 'Product', 'Online', 'Vehicle', 'Car']
    .map((name) => `[itemtype*="${name}" i], [typeof*="${name}" i]`)
    .join(',');
  // One query for all items, since a query in each of many nested items takes quadratic time.
  const offers = selectElements(OFFER_SELECTOR, MAX_ELEMENT_COUNT);
  return selectElements(selector, MAX_ELEMENT_COUNT).flatMap((element) => {
    const types = element.getAttribute('itemtype') ?? element.getAttribute('typeof') ?? '';
    return classifyType(types, () => offers.some((offer) => element.contains(offer))) ?? [];
  });
}

function classifyType(types: string, hasOffer: () => boolean): Subject | undefined {
  if (ARTICLE_TYPE_PATTERN.test(types)) return 'article';
  if (STORE_TYPE_PATTERN.test(types)) return 'store';
  return PRODUCT_TYPE_PATTERN.test(types) && hasOffer() ? 'product' : undefined;
}

function parseLenientJson(text: string): unknown {
  const repairedText = text.replace(JSON_DEFECT_PATTERN, (_match, string?: string) =>
    // A string may hold raw line breaks and invalid escapes. A type has no escape but `\/`.
    (string ?? '').replace(/\\[^]|\p{Cc}/gu, (part) => (part === '\\/' ? '/' : ' ')),
  );
  try {
    // The brackets admit several comma-separated values.
    return JSON.parse(`[${repairedText}]`);
  } catch {
    return undefined;
  }
}

function listSubjectItems(value: unknown, depth: number): Item[] {
  if (depth === 0) return [];
  return listItems(value).flatMap((item) => [
    item,
    ...listSubjectItems([item['@graph'], item.mainEntity], depth - 1),
  ]);
}

function listItems(value: unknown): Item[] {
  return [value]
    .flat(3)
    .filter(
      (item): item is Item => typeof item === 'object' && item !== null && !Array.isArray(item),
    );
}

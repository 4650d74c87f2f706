/** A marketplace's URL rules (docs/guides/sellers.md). Each part is compared once, so matching never backtracks. */

const RULES_PREFIX = 'sellers ';
const PLACEHOLDER = '{seller}';
const MAX_RULE_COUNT = 32;
const MAX_RULE_LENGTH = 200;
/** Printable ASCII without `#`, `\` and braces. */
const RULE_PATTERN = /^\/[!"$-[\]-z|~]*\{seller\}[!"$-[\]-z|~]*$/;

/** The non-empty segments and query values of a URL. */
interface UrlPath {
  /** Still encoded, because only a literal semicolon starts a path parameter. */
  readonly segments: readonly string[];
  /** Results of `decodeComponent`. */
  readonly valuesByParameter: ReadonlyMap<string, ReadonlySet<string>>;
}

/** Returns the rules in the value of a redirect record, or undefined if it is not a valid list of them. */
export function parseSellerRules(value: string | undefined): string[] | undefined {
  if (!value?.startsWith(RULES_PREFIX)) return undefined;
  const rules = value.slice(RULES_PREFIX.length).split(' ', MAX_RULE_COUNT + 1);
  const isValid =
    rules.length <= MAX_RULE_COUNT &&
    rules.every((rule) => rule.length <= MAX_RULE_LENGTH && RULE_PATTERN.test(rule));
  return isValid ? rules : undefined;
}

/**
 * Returns the seller id that the first matching rule finds, as a result of `decodeComponent`.
 *
 * @param path a URL's part after its authority
 */
export function findSellerId(rules: readonly string[], path: string): string | undefined {
  const url = parsePath(path);
  return rules.map((rule) => matchRule(parsePath(rule), url)).find(Boolean);
}

/** Returns the percent-decoded UTF-8 bytes of a URL's component, one per character, with ASCII in lower case. */
export function decodeComponent(text: string): string {
  return Array.from(new TextEncoder().encode(text), (byte) => String.fromCharCode(byte))
    .join('')
    .replace(/%([0-9a-f]{2})/gi, (_match, hex: string) => String.fromCharCode(parseInt(hex, 16)))
    .replace(/[A-Z]+/g, (letters) => letters.toLowerCase());
}

function parsePath(path: string): UrlPath {
  const [pathname, query] = splitOnce(splitOnce(path, '#')[0], '?');
  const valuesByParameter = new Map<string, Set<string>>();
  for (const parameter of query.split('&')) {
    const [encodedName, value] = splitOnce(parameter.replaceAll('+', ' '), '=');
    if (!value) continue;
    const name = decodeComponent(encodedName);
    const values = valuesByParameter.get(name) ?? new Set();
    valuesByParameter.set(name, values.add(decodeComponent(value)));
  }
  const segments = pathname.split(/[/\\]/).filter(Boolean);
  return { segments, valuesByParameter };
}

function splitOnce(text: string, separator: string): [string, string] {
  const index = text.indexOf(separator);
  return index < 0 ? [text, ''] : [text.slice(0, index), text.slice(index + 1)];
}

/** Returns the empty string unless `url` matches. */
function matchRule(rule: UrlPath, url: UrlPath): string {
  const segments = url.segments.values();
  const captures = [
    ...rule.segments
      .map(decodeComponent)
      .map((expected) =>
        matchPart(expected, readSegment(segments, expected.split(';').length - 1)),
      ),
    ...[...rule.valuesByParameter].flatMap(([name, expectedValues]) => {
      // A marketplace may use any of a repeated parameter's values, so together they name no existing seller.
      const actual = [...(url.valuesByParameter.get(name) ?? [])].join(',');
      return [...expectedValues].map((expected) => matchPart(expected, actual));
    }),
  ];
  return captures.includes(undefined) ? '' : captures.join('');
}

/**
 * Returns the next non-empty decoded segment. Path parameters after the first `parameterCount`, such
 * as `;jsessionid=1`, do not select a page, and are removed.
 */
function readSegment(
  segments: Iterator<string, undefined>,
  parameterCount: number,
): string | undefined {
  for (let next = segments.next(); !next.done; next = segments.next()) {
    const segment = next.value.split(';', 1 + parameterCount).join(';');
    if (segment) return decodeComponent(segment);
  }
  return undefined;
}

/** Returns the text at the placeholder, if `expected` has one, or undefined for a mismatch. */
function matchPart(expected: string, actual: string | undefined): string | undefined {
  if (!actual) return undefined;
  const start = expected.indexOf(PLACEHOLDER);
  if (start < 0) return expected === '*' || expected === actual ? '' : undefined;
  const suffix = expected.slice(start + PLACEHOLDER.length);
  const end = actual.length - suffix.length;
  const isMatch =
    end > start && actual.startsWith(expected.slice(0, start)) && actual.endsWith(suffix);
  return isMatch ? actual.slice(start, end) : undefined;
}

/**
 * Response headers that make the browser contact an address of the server's choice. The origin's
 * audit has the same rule, and both follow test-vectors/tracking-headers.json.
 */

const DEFAULT_LIFETIME_SECONDS = 86_400;
/**
 * The consecutive parts of an `Alt-Svc` that names no host, as in `h3=":443"; ma=3600`. Browsers
 * accept more than the standard's syntax, so anything else may name one.
 */
const SAME_HOST_PARTS = /clear\b|[\w%.-]+=":\d+"|;[ \t]*[\w-]+=([\w.-]+|"[\w ,.-]*")|[ \t,;]/gy;
const RESOURCE_HINT = /pre(connect|fetch|load|render)|compression-dictionary/i;

/** Returns how long a tracking header has an effect, and undefined for any other header. */
export function getTrackingLifetimeSeconds(name: string, value: string): number | undefined {
  switch (name.toLowerCase()) {
    case 'nel':
    case 'report-to':
      return getPolicyLifetimeSeconds(value);
    case 'alt-svc':
      return value.replace(SAME_HOST_PARTS, '') ? getServiceLifetimeSeconds(value) : undefined;
    case 'link':
      return hasResourceHint(value) ? DEFAULT_LIFETIME_SECONDS : undefined;
    default:
      return undefined;
  }
}

function getPolicyLifetimeSeconds(header: string): number {
  try {
    const policies = JSON.parse(`[${header}]`) as { max_age?: unknown }[];
    return Math.max(0, ...policies.map((policy) => Number(policy.max_age) || 0));
  } catch {
    return Infinity; // The browser's parser may accept more than this one.
  }
}

/** The browser may read any lifetime from an `ma` that is no plain number. */
function getServiceLifetimeSeconds(header: string): number {
  return [...header.matchAll(/\bma\s*=\s*"?(\d+)?/gi)].reduce(
    (maxSeconds, [, seconds]) => Math.max(maxSeconds, Number(seconds ?? Infinity)),
    DEFAULT_LIFETIME_SECONDS,
  );
}

/** Parameters follow the first semicolon, and a quoted one may escape any character. */
function hasResourceHint(links: string): boolean {
  return RESOURCE_HINT.test(links.slice(links.indexOf(';') + 1).replaceAll('\\', ''));
}

const WHITESPACE = '\t\n\v\f\r \u00a0\ufeff';
const MAX_HOST_LENGTH = 253;

/**
 * Normalises a host name or pasted URL to a company's partition key.
 *
 * @returns undefined if `input` names no valid company host
 */
export function normalizeCompanyHost(input: string): string | undefined {
  const [authority = ''] = removeScheme(input).split(/[/\\?#]/, 1);
  const unicodeHost = authority.slice(authority.lastIndexOf('@') + 1).replace(/:[0-9]*$/, '');

  // The URL parser supplies UTS #46. It would also drop control characters, decode
  // percent-encoding and parse a port, none of which is part of the rule.
  // Engines from before Unicode 15.1 map the capital sharp s to "ss", which is another company.
  const url = `http://${unicodeHost.replaceAll('\u1e9e', '\u00df')}/`;
  if (/[\p{Cc}%:]/u.test(unicodeHost)) return undefined;
  let hostname;
  try {
    // Not URL.canParse: once V8 optimises that call, Node 20 misreads Latin-1 strings.
    ({ hostname } = new URL(url));
  } catch {
    return undefined;
  }
  const labels = hostname.replace(/\.$/, '').split('.');

  const firstIndex = labels.findIndex(
    (label, index) => label !== 'www' || labels.length - index <= 2,
  );
  const host = labels.slice(firstIndex).join('.');
  const isValid =
    host.length <= MAX_HOST_LENGTH &&
    labels.every((label) => /^[a-z0-9_-]{1,63}$/.test(label)) &&
    !/(^|\.)([0-9]+|0x[0-9a-f]*)$/.test(host);
  return isValid ? host : undefined;
}

/** Returns the part of a URL after its authority. */
export function extractPath(input: string): string {
  return removeScheme(input).replace(/^[^/\\?#]*/, '');
}

function removeScheme(input: string): string {
  return trimWhitespace(input).replace(/^(https?:?[/\\]+|([a-z][a-z0-9+.-]*:)?\/\/)/i, '');
}

export function trimWhitespace(text: string): string {
  let start = 0;
  let end = text.length;
  while (start < end && WHITESPACE.includes(text.charAt(start))) start++;
  while (start < end && WHITESPACE.includes(text.charAt(end - 1))) end--;
  return text.slice(start, end);
}

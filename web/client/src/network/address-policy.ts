import ipaddr from 'ipaddr.js';

const PRIVATE_NAME_PATTERN = /^[^.]*$|\.(localhost|local|internal|home\.arpa)$/;

/** Whether `text` is a base URL that uses HTTPS, or HTTP on loopback. */
export function isValidNodeUrl(text: string): boolean {
  if (!URL.canParse(text) || /[\s?#@\\]|\/$/.test(text)) return false;
  const { protocol } = new URL(text);
  return protocol === 'https:' || (protocol === 'http:' && isLoopbackHost(getHost(text)));
}

/** Whether the host of `url` is a non-public address, or a name reserved for local use. */
export function isPrivateUrl(url: string): boolean {
  const host = getHost(url);
  return isAddressLiteral(host) ? isPrivateAddress(host) : PRIVATE_NAME_PATTERN.test(host);
}

export function isPrivateAddress(address: string): boolean {
  const parsed = ipaddr.process(address);
  // NAT64 forwards it to the IPv4 address in its last 32 bits.
  if (parsed.range() === 'rfc6052')
    return isPrivateAddress(parsed.toByteArray().slice(-4).join('.'));
  return (
    parsed.range() !== 'unicast' ||
    (parsed.kind() === 'ipv6' && !parsed.match(ipaddr.parseCIDR('2000::/3')))
  );
}

function isLoopbackHost(host: string): boolean {
  return isAddressLiteral(host)
    ? ipaddr.process(host).range() === 'loopback'
    : /(^|\.)localhost$/.test(host);
}

/** The URL parser has already rewritten octal, hexadecimal and short IPv4 forms. */
function isAddressLiteral(host: string): boolean {
  return /^\d+\.\d+\.\d+\.\d+$|:/.test(host) && ipaddr.isValid(host);
}

function getHost(url: string): string {
  return new URL(url).hostname.replace(/^\[|\]$|\.$/g, '');
}

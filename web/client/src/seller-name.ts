/** The company name of a marketplace's seller: `HOST~ID`. */
import { hex } from '@scure/base';
import { normalizeCompanyHost, trimWhitespace } from './protocol/company-host.js';
import { sha256 } from './protocol/hash.js';
import { MAX_KEY_LENGTH } from './protocol/query.js';
import { decodeComponent } from './seller-rules.js';

const MAX_ID_LENGTH = 128;
/** A longer host leaves too little of a partition key for an id. */
const MAX_HOST_LENGTH = MAX_KEY_LENGTH - 1 - MAX_ID_LENGTH;

export function canHaveSellers(company: string): boolean {
  return company.length <= MAX_HOST_LENGTH && !company.includes('~');
}

/** Normalises a seller's name, a host name or a URL. Returns undefined if `input` is none of them. */
export function normalizeCompanyName(input: string): string | undefined {
  const [, hostInput, id] = /^([^/\\?#@:~]+)~([^/\\?#@]+)$/.exec(trimWhitespace(input)) ?? [];
  const host = normalizeCompanyHost(hostInput ?? input);
  if (host === undefined || id === undefined) return host;
  return canHaveSellers(host) ? createSellerName(host, decodeComponent(id)) : undefined;
}

/** Returns the name for a result of `decodeComponent`. An id that is too long is replaced by its digest. */
export function createSellerName(marketplace: string, decodedId: string): string {
  const toBytes = (text: string) => Uint8Array.from(text, (character) => character.charCodeAt(0));
  const id = decodedId
    .slice(0, MAX_ID_LENGTH + 1)
    .replace(/[^a-z0-9._-]/g, (character) => `%${hex.encode(toBytes(character))}`);
  return `${marketplace}~${id.length <= MAX_ID_LENGTH ? id : hex.encode(sha256(toBytes(decodedId)))}`;
}

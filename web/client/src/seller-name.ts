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
  // Input with a tilde in its host is meant as a seller's name. As a URL, it would denote the host after an `@`.
  if (!/^[^/\\?#~]*~/.test(input)) return normalizeCompanyHost(input);
  const [, hostInput, id] = /^([^/\\?#@:~]+)~([^/\\?#@]+)$/.exec(trimWhitespace(input)) ?? [];
  const host = hostInput && normalizeCompanyHost(hostInput);
  return host && id && canHaveSellers(host) ? encodeName(host, decodeComponent(id)) : undefined;
}

/**
 * Returns the name for an id from a URL, which is a result of `decodeComponent`. An id that has the
 * form of a digest is replaced by its own digest, because it would otherwise name the seller of a long id.
 */
export function createSellerName(marketplace: string, decodedId: string): string {
  return /^[0-9a-f]{64}$/.test(decodedId)
    ? `${marketplace}~${digestId(decodedId)}`
    : encodeName(marketplace, decodedId);
}

/** An id that is too long is replaced by its digest. A digest is kept, so a normalised name is a fixed point. */
function encodeName(marketplace: string, decodedId: string): string {
  const id = decodedId
    .slice(0, MAX_ID_LENGTH + 1)
    .replace(/[^a-z0-9._-]/g, (character) => `%${hex.encode(toBytes(character))}`);
  return `${marketplace}~${id.length <= MAX_ID_LENGTH ? id : digestId(decodedId)}`;
}

function digestId(decodedId: string): string {
  return hex.encode(sha256(toBytes(decodedId)));
}

function toBytes(text: string): Uint8Array {
  return Uint8Array.from(text, (character) => character.charCodeAt(0));
}

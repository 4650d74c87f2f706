import { getErrorMessage } from './errors.js';
import { isValidNodeUrl } from './network/address-policy.js';
import { utf8ToBytes } from './protocol/bytes.js';
import { parseTrustRoot, type TrustRoot, verifyThreshold } from './protocol/trust-root.js';

export interface NodeAddress {
  readonly id: string;
  readonly url: string;
  readonly region: string;
  readonly weight: number;
}

/** The contents of `client.json`. */
export interface ClientConfig {
  readonly format: 1;
  readonly trust_root: string;
  readonly verifier_key: string;
  readonly origins: readonly NodeAddress[];
  readonly mirrors: readonly NodeAddress[];
  readonly region?: string | null;
  readonly ca_certificate?: string | null;
  readonly allow_private_addresses?: boolean;
}

type MemberRules = Readonly<
  Record<string, readonly [expected: string, (value: unknown) => boolean]>
>;

const isString = (value: unknown) => typeof value === 'string';
const isName = (value: unknown) => isString(value) && /^[a-z0-9][a-z0-9-]{0,62}$/.test(value);

const NODE_RULES: MemberRules = {
  id: ['a lowercase name', isName],
  region: ['a lowercase name', isName],
  url: [
    'an HTTPS or loopback HTTP URL without a trailing slash',
    (value) => isString(value) && isValidNodeUrl(value),
  ],
  weight: ['a non-negative number', (value) => Number.isFinite(value) && Number(value) >= 0],
};

const CONFIG_RULES: MemberRules = {
  format: ['1', (value) => value === 1],
  trust_root: ['a signed note', isString],
  verifier_key: ['a verifier key', isString],
  origins: ['an array', Array.isArray],
  mirrors: ['an array', Array.isArray],
  region: ['a lowercase name', (value) => value == null || isName(value)],
  ca_certificate: ['PEM text', (value) => value == null || isString(value)],
  allow_private_addresses: [
    'a boolean',
    (value) => value === undefined || typeof value === 'boolean',
  ],
};

/**
 * Validates parsed `client.json` contents, including the trust root's signatures.
 * The result omits each mirror whose international host name this runtime rejects.
 *
 * @throws TypeError naming the invalid or unknown member
 */
export async function parseClientConfig(
  json: unknown,
): Promise<{ config: ClientConfig; trustRoot: TrustRoot }> {
  checkMembers('config', json, CONFIG_RULES);
  const listed = json as ClientConfig;
  listed.origins.forEach((node, index) =>
    checkMembers(`config.origins[${index}]`, node, NODE_RULES),
  );
  const mirrors = listed.mirrors.filter((node, index) => {
    if (hasUnparsableHost(node)) return false;
    checkMembers(`config.mirrors[${index}]`, node, NODE_RULES);
    return true;
  });
  const config = { ...listed, mirrors };
  if (config.origins.length + config.mirrors.length === 0) {
    throw new TypeError('config.origins and config.mirrors are both empty');
  }
  let trustRoot;
  try {
    trustRoot = parseTrustRoot(utf8ToBytes(config.trust_root));
    await verifyThreshold(trustRoot, trustRoot);
  } catch (cause) {
    throw new TypeError(`config.trust_root is invalid: ${getErrorMessage(cause)}`, { cause });
  }
  if (config.verifier_key !== trustRoot.onlineKey.encoded) {
    throw new TypeError('config.verifier_key is not the online key of config.trust_root');
  }
  return { config, trustRoot };
}

/** Unknown members are allowed here, as in a directory entry. */
export function isNodeAddress(value: unknown): value is NodeAddress & Record<string, unknown> {
  return (
    isObject(value) && Object.entries(NODE_RULES).every(([key, [, isValid]]) => isValid(value[key]))
  );
}

/** Volunteers choose these hosts, and which Punycode is valid depends on the runtime's Unicode version. */
function hasUnparsableHost(node: unknown): boolean {
  const url = isObject(node) ? node['url'] : undefined;
  return isString(url) && /^https:\/\/[^/]*xn--/.test(url) && !URL.canParse(url);
}

function checkMembers(path: string, value: unknown, rules: MemberRules): void {
  if (!isObject(value)) throw new TypeError(`${path} is not a JSON object`);
  const unknownKey = Object.keys(value).find((key) => !Object.hasOwn(rules, key));
  if (unknownKey !== undefined) throw new TypeError(`${path} has the unknown key "${unknownKey}"`);
  for (const [key, [expected, isValid]] of Object.entries(rules)) {
    if (!isValid(value[key])) {
      throw new TypeError(`${path}.${key} is ${JSON.stringify(value[key])}, expected ${expected}`);
    }
  }
}

function isObject(value: unknown): value is Record<string, unknown> {
  return typeof value === 'object' && value !== null && !Array.isArray(value);
}

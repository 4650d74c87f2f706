import type { CompactMirrors } from './compact-config.js';
import { getErrorMessage } from './errors.js';
import { isValidNodeUrl } from './network/address-policy.js';
import { utf8ToBytes } from './protocol/bytes.js';
import { parseTrustRoot, type TrustRoot, verifyThreshold } from './protocol/trust-root.js';
import { checkWitnessPolicy, type WitnessPolicy } from './root-log/witness-policy.js';

export interface NodeAddress {
  readonly id: string;
  readonly url: string;
  readonly region: string;
  readonly weight: number;
}

/** A point on the earth, in degrees north and east. */
export interface Coordinates {
  readonly latitude: number;
  readonly longitude: number;
}

/** A mirror's `operator` and `gateway_key` when `client.json` was exported. */
export interface ConfiguredGateway {
  readonly operator: string;
  readonly key: string;
}

/** The contents of `client.json`. */
export interface ClientConfig {
  readonly format: 1 | 2;
  readonly trust_root: string;
  readonly verifier_key: string;
  readonly origins: readonly NodeAddress[];
  readonly mirrors: readonly NodeAddress[];
  /** Only in format 2. `mirrors` does not repeat them. */
  readonly shields?: readonly NodeAddress[] | null;
  /** Only in format 2: the located regions by name. */
  readonly regions?: Readonly<Record<string, Coordinates>> | null;
  /** Only in format 2: by mirror id. They spare a new client a round trip before its first private lookup. */
  readonly gateways?: Readonly<Record<string, ConfiguredGateway>> | null;
  /** Only in format 2: who cosigns the public log. Without it, a client does not check its roots. */
  readonly witnesses?: WitnessPolicy | null;
  readonly region?: string | null;
  readonly ca_certificate?: string | null;
  readonly allow_private_addresses?: boolean;
  /** No member of the file. `decodeCompactConfig` sets it, so that a client need not read `mirrors`. */
  readonly compactMirrors?: CompactMirrors;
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

const COORDINATE_RULES: MemberRules = {
  latitude: ['-90 to 90', (value) => typeof value === 'number' && Math.abs(value) <= 90],
  longitude: ['-180 to 180', (value) => typeof value === 'number' && Math.abs(value) <= 180],
};

const GATEWAY_RULES: MemberRules = { operator: ['text', isString], key: ['text', isString] };

const WITNESS_POLICY_RULES: MemberRules = {
  quorum: ['an integer', Number.isInteger],
  members: ['an array', Array.isArray],
};
const WITNESS_RULES: MemberRules = { key: ['a verifier key', isString], url: ['a URL', isString] };
const CONFIG_RULES: MemberRules = {
  format: ['1 or 2', (value) => value === 1 || value === 2],
  trust_root: ['a signed note', isString],
  verifier_key: ['a verifier key', isString],
  origins: ['an array', Array.isArray],
  mirrors: ['an array', Array.isArray],
  shields: ['an array', (value) => value == null || Array.isArray(value)],
  regions: ['an object', (value) => value == null || isObject(value)],
  gateways: ['an object', (value) => value == null || isObject(value)],
  witnesses: ['an object', (value) => value == null || isObject(value)],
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
  if (listed.format === 1 && (listed.shields ?? listed.regions)) {
    throw new TypeError('config.format is 1, but shields and regions need format 2');
  }
  if (listed.witnesses) checkWitnesses(listed.format, listed.witnesses);
  for (const member of ['origins', 'shields'] as const) {
    listed[member]?.forEach((node, index) =>
      checkMembers(`config.${member}[${index}]`, node, NODE_RULES),
    );
  }
  for (const [name, coordinates] of Object.entries(listed.regions ?? {})) {
    if (!isName(name)) {
      throw new TypeError(
        `config.regions has the key ${JSON.stringify(name)}, expected a lowercase name`,
      );
    }
    checkMembers(`config.regions.${name}`, coordinates, COORDINATE_RULES);
  }
  if (listed.format === 1 && listed.gateways)
    throw new TypeError('config.format is 1, but gateways need format 2');
  for (const [id, gateway] of Object.entries(listed.gateways ?? {}))
    checkMembers(`config.gateways.${id}`, gateway, GATEWAY_RULES);
  const shieldUrls = new Set(listed.shields?.map(({ url }) => url));
  const mirrors = listed.mirrors.filter((node, index) => {
    if (hasUnparsableHost(node)) return false;
    checkMembers(`config.mirrors[${index}]`, node, NODE_RULES);
    if (shieldUrls.has(node.url)) {
      throw new TypeError(`${node.url} is listed in both config.mirrors and config.shields`);
    }
    return true;
  });
  const config = { ...listed, mirrors };
  if (config.origins.length + config.mirrors.length + shieldUrls.size === 0) {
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

function checkWitnesses(format: number, policy: WitnessPolicy): void {
  if (format === 1) throw new TypeError('config.format is 1, but witnesses needs format 2');
  checkMembers('config.witnesses', policy, WITNESS_POLICY_RULES);
  policy.members.forEach((member, index) =>
    checkMembers(`config.witnesses.members[${index}]`, member, WITNESS_RULES),
  );
  try {
    checkWitnessPolicy(policy);
  } catch (cause) {
    throw new TypeError(`config.witnesses is invalid: ${getErrorMessage(cause)}`, { cause });
  }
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

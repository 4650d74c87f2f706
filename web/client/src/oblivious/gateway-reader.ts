/** Finds a relay's gateways in the configuration, or in signed entries. The client names those, so the relay cannot add any. */
import { type ClientConfig, isNodeAddress, type NodeAddress } from '../config.js';
import { TransportError } from '../errors.js';
import type { NodeDirectory, NodeEntry } from '../policy/node-directory.js';
import { decodeUtf8, utf8ToBytes } from '../protocol/bytes.js';
import { createPrefixRange, hashPartitionKey, MAX_RECORD_COUNT, Query } from '../protocol/query.js';
import type { AuthenticAnswer } from '../protocol/verifier.js';
import type { Gateway, RelayEntry } from './gateway-cache.js';
import { GATEWAY_COUNT, rankGateways } from './gateway-ranking.js';

type SignedEntry = NodeAddress & Record<string, unknown>;

/** An operator in the directory is newer than one in `configured`. */
export function findOperator(
  mirror: NodeEntry,
  configured: ClientConfig['gateways'],
): string | undefined {
  return mirror.operator ?? findConfigured(mirror, configured)?.operator;
}

/** Returns undefined if `configured` lacks the relay or a gateway for it. */
export function findConfiguredGateways(
  relay: NodeEntry,
  directory: NodeDirectory,
  configured: ClientConfig['gateways'],
  day: number,
  keyEpoch: bigint,
): RelayEntry | undefined {
  const operator = findOperator(relay, configured);
  if (operator === undefined || !findConfigured(relay, configured)) return undefined;
  const usable = rankKnownMirrors(relay, directory, day).flatMap((mirror) => {
    const key = findConfigured(mirror, configured)?.key;
    const gatewayOperator = findOperator(mirror, configured) ?? operator;
    return key !== undefined && gatewayOperator !== operator
      ? [{ ...mirror, operator: gatewayOperator, key }]
      : [];
  });
  if (usable.length === 0) return undefined;
  return {
    relayUrl: relay.url,
    operator,
    day,
    keyEpoch: String(keyEpoch),
    gateways: shuffleGateways(relay, usable),
  };
}

/** If the known mirrors are few or yield no gateway, their list may be old, so the last query is for the directory's first page. */
export function createGatewayQueries(
  relay: NodeEntry,
  directory: NodeDirectory,
  day: number,
): Query[] {
  const partitionHash = hashPartitionKey('mirror');
  const createEntryRange = ({ region, id }: NodeAddress) => {
    const key = utf8ToBytes(`${region}/${id}`);
    return { partitionHash, low: key, high: key, limit: 1 };
  };
  const ranked = rankKnownMirrors(relay, directory, day);
  return [
    ...(ranked.length < GATEWAY_COUNT ? [] : [ranked.map(createEntryRange)]),
    [createPrefixRange(partitionHash, '', MAX_RECORD_COUNT - 1)],
  ].map((ranges) => new Query([createEntryRange(relay), ...ranges]));
}

/** @throws TransportError if `answer` does not list `relay` as a relay */
export function selectGateways(
  relay: NodeEntry,
  { root, results }: Pick<AuthenticAnswer, 'root' | 'results'>,
  day: number,
): RelayEntry {
  const entries = results.flatMap(({ records }) =>
    records.flatMap(({ value }) => parseEntry(value) ?? []),
  );
  const own = entries.find(({ id, url }) => id === relay.id && url === relay.url);
  const operator = own?.['operator'];
  if (typeof operator !== 'string' || !(own?.['gateway_key'] ?? own?.['shield'])) {
    throw new TransportError(
      'unreachable',
      'the signed directory does not list this node as a relay',
    );
  }
  const usable = entries.flatMap(
    ({ id, url, region, weight, gateway_key: key, ...entry }): Gateway[] =>
      typeof key === 'string' &&
      entry['status'] === 'online' &&
      !entry['shield'] &&
      typeof entry['operator'] === 'string' &&
      entry['operator'] !== operator
        ? [
            {
              id,
              url,
              region,
              weight,
              role: 'mirror',
              status: 'online',
              operator: entry['operator'],
              key,
            },
          ]
        : [],
  );
  const gateways = shuffleGateways(relay, rankGateways(relay, usable, day));
  return { relayUrl: relay.url, operator, day, keyEpoch: String(root.keyEpoch), gateways };
}

function findConfigured({ id }: NodeEntry, configured: ClientConfig['gateways']) {
  return configured && Object.hasOwn(configured, id) ? configured[id] : undefined;
}

function rankKnownMirrors(relay: NodeEntry, directory: NodeDirectory, day: number): NodeEntry[] {
  const rankActive = (mirrors: readonly NodeEntry[]) =>
    rankGateways(
      relay,
      mirrors.filter((mirror) => !directory.isInactive(mirror)),
      day,
    );
  const nearby = rankActive(directory.getMirrorsIn(relay.region));
  return nearby.length < GATEWAY_COUNT ? rankActive(directory.mirrors) : nearby;
}

/** Those of the relay's region stay first. */
function shuffleGateways(relay: NodeEntry, gateways: readonly Gateway[]): Gateway[] {
  return gateways
    .map((gateway) => ({ gateway, order: Number(gateway.region !== relay.region) + Math.random() }))
    .sort((left, right) => left.order - right.order)
    .map(({ gateway }) => gateway);
}

function parseEntry(value: Uint8Array): SignedEntry | undefined {
  try {
    const json: unknown = JSON.parse(decodeUtf8(value));
    return isNodeAddress(json) ? json : undefined;
  } catch {
    return undefined;
  }
}

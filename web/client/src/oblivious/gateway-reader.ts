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

/** Returns undefined if `configured` lacks the relay or a gateway for it. An operator in `directory` is newer. */
export function findConfiguredGateways(
  relay: NodeEntry,
  directory: NodeDirectory,
  configured: ClientConfig['gateways'],
  day: number,
  keyEpoch: bigint,
): RelayEntry | undefined {
  const findGateway = ({ id }: NodeEntry) =>
    configured && Object.hasOwn(configured, id) ? configured[id] : undefined;
  const own = findGateway(relay);
  if (!own) return undefined;
  const operator = relay.operator ?? own.operator;
  const usable = rankKnownMirrors(relay, directory, day).flatMap((mirror) => {
    const gateway = findGateway(mirror);
    return gateway && (mirror.operator ?? gateway.operator) !== operator
      ? [{ ...mirror, key: gateway.key }]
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

/** A client that knows few mirrors may have an old list, so it reads the directory's first page instead. */
export function createGatewayQuery(relay: NodeEntry, directory: NodeDirectory, day: number): Query {
  const partitionHash = hashPartitionKey('mirror');
  const createEntryRange = ({ region, id }: NodeAddress) => {
    const key = utf8ToBytes(`${region}/${id}`);
    return { partitionHash, low: key, high: key, limit: 1 };
  };
  const ranked = rankKnownMirrors(relay, directory, day);
  return new Query([
    createEntryRange(relay),
    ...(ranked.length < GATEWAY_COUNT
      ? [createPrefixRange(partitionHash, '', MAX_RECORD_COUNT - 1)]
      : ranked.map(createEntryRange)),
  ]);
}

/** @throws TransportError if `answer` gives `relay` no online gateway of another operator */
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
      entry['operator'] !== operator
        ? [{ id, url, region, weight, role: 'mirror', status: 'online', key }]
        : [],
  );
  const gateways = shuffleGateways(relay, rankGateways(relay, usable, day));
  if (gateways.length === 0) {
    throw new TransportError('unreachable', 'this relay has no online gateway of another operator');
  }
  return { relayUrl: relay.url, operator, day, keyEpoch: String(root.keyEpoch), gateways };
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

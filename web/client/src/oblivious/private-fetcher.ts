import { base64, base64urlnopad } from '@scure/base';
import type { ClientConfig } from '../config.js';
import { GatewayError, getErrorMessage, TransportError } from '../errors.js';
import { convertStatus, type NodeResponse } from '../network/node-connection.js';
import {
  type AcceptedAnswer,
  acceptResponse,
  type QueryContext,
  verifyResponse,
} from '../network/query-attempt.js';
import { isTemporary } from '../policy/failure.js';
import type { NodeDirectory, NodeEntry } from '../policy/node-directory.js';
import type { PolicyParameters } from '../policy/policy-parameters.js';
import type { Query } from '../protocol/query.js';
import { UnknownEpochError, VerificationError } from '../protocol/verification-error.js';
import { MAX_ROOT_AGE_MS } from '../protocol/verifier.js';
import { classifyFailure, isAttemptError } from '../selection/attempt-error.js';
import type { Attempt, Searcher } from '../selection/searcher.js';
import type { Gateway, GatewayCache, RelayEntry } from './gateway-cache.js';
import { computeDay } from './gateway-ranking.js';
import { createGatewayQuery, findConfiguredGateways, selectGateways } from './gateway-reader.js';

/** 4 MiB, the nonce and the tag. */
const MAX_RESPONSE_BYTES = (4 << 20) + 32;
/** A gateway that is a version behind has usually caught up by the second request. */
const MAX_REQUEST_COUNT = 2;

/** What a private client loads when it opens. */
export interface PrivateResources {
  readonly cache: GatewayCache;
  readonly encapsulation: typeof import('./encapsulation.js');
}

export interface PrivateFetcherOptions extends PrivateResources {
  readonly configuredGateways: ClientConfig['gateways'];
  readonly searcher: Searcher;
  readonly getDirectory: () => NodeDirectory;
  /** Starts a refresh from `source` if one is due. */
  readonly refreshDirectory: (source: NodeEntry) => void;
}

/** An attempt takes two round trips instead of one. */
export function adaptParameters(direct: PolicyParameters): PolicyParameters {
  return {
    ...direct,
    nearbyMillis: 2 * direct.nearbyMillis,
    minHedgeMillis: 2 * direct.minHedgeMillis,
  };
}

/** Everything that a gateway is told. It must not ask `relayOperator`'s nodes, which would see the query. */
export function createInnerRequest(query: Query, relayOperator: string): Request {
  return new Request(
    `https://gateway.invalid/v1/lookup?q=${base64urlnopad.encode(query.toBytes())}`,
    {
      headers: { 'Finchpost-Relay-Operator': relayOperator },
    },
  );
}

/**
 * Runs a lookup's attempt through its node as the relay. The query leaves only encrypted.
 *
 * What a response decrypts to is the gateway's doing, so the relay keeps its standing and gets
 * another gateway. Any other failure counts against both. A relay that could fail its gateways at
 * no cost would steer clients to its own.
 */
export class PrivateFetcher {
  /** The relays whose gateways must come from the signed directory, because the configuration may be outdated. */
  readonly #failedRelayUrls = new Set<string>();

  constructor(private readonly options: PrivateFetcherOptions) {}

  /** @returns undefined if a concurrent lookup has overtaken the answer */
  async runAttempt(context: QueryContext, attempt: Attempt): Promise<AcceptedAnswer | undefined> {
    const { cache, searcher } = this.options;
    const entry = await this.#findGateways(context, attempt);
    const gateway = searcher.selectHealthiest(entry.gateways);
    try {
      return await this.#fetchAnswer(context, attempt, entry, gateway);
    } catch (error) {
      if (!isAttemptError(error) || attempt.connection.isCancelled) throw error;
      if (error instanceof GatewayError) {
        searcher.recordIndirectFailure(gateway, classifyFailure(error.fault));
        cache.demoteGateway(entry, gateway);
      } else if (error.reason !== 'clock' && !isTemporary(classifyFailure(error))) {
        searcher.recordIndirectFailure(gateway, classifyFailure(error));
        // The gateway may have left the directory.
        cache.removeEntry(entry.relayUrl);
        this.#failedRelayUrls.add(entry.relayUrl);
      }
      throw error;
    }
  }

  async #findGateways(context: QueryContext, attempt: Attempt): Promise<RelayEntry> {
    const { cache, configuredGateways, getDirectory, refreshDirectory } = this.options;
    const { time, trustStore } = context;
    const { node: relay } = attempt;
    if (relay.role === 'origin') {
      // The known mirrors have failed, and may all be gone.
      refreshDirectory(relay);
      throw new TransportError('unreachable', 'an origin node relays no private lookups');
    }
    const day = computeDay(time.estimateNow());
    const { keyEpoch } = trustStore.verifier.trustRoot;
    const cached = cache.findEntry(relay.url, day, keyEpoch);
    if (cached) return cached;
    const configured = this.#failedRelayUrls.has(relay.url) ? undefined : configuredGateways;
    const entry =
      findConfiguredGateways(relay, getDirectory(), configured, day, keyEpoch) ??
      (await this.#readGateways(context, attempt, day));
    cache.putEntry(entry);
    return entry;
  }

  async #readGateways(context: QueryContext, attempt: Attempt, day: number): Promise<RelayEntry> {
    const { node: relay, connection } = attempt;
    const query = createGatewayQuery(relay, this.options.getDirectory(), day);
    const directoryContext: QueryContext = { ...context, query, tree: 'directory' };
    const parameters = { q: base64urlnopad.encode(query.toBytes()) };
    const sent = context.clock();
    const response = await connection.fetchResponse('/v1/directory', parameters, query.sizeCap);
    const verified = await verifyResponse(directoryContext, attempt, response, sent);
    // Entries rarely change, so a root that looks fresh does not wait for a time proof. The lookup's answer does.
    if (context.time.estimateAgeMs(verified.answer.root.timestamp) > MAX_ROOT_AGE_MS) {
      await acceptResponse(directoryContext, attempt, verified, 0n);
    }
    return selectGateways(relay, verified.answer, day);
  }

  async #fetchAnswer(
    context: QueryContext,
    attempt: Attempt,
    entry: RelayEntry,
    gateway: Gateway,
  ): Promise<AcceptedAnswer | undefined> {
    // The relay supplies trust roots, so only the answer's own defects are the gateway's.
    const blameGateway = (error: unknown) =>
      error instanceof VerificationError && !(error instanceof UnknownEpochError)
        ? new GatewayError(gateway.id, error)
        : error;
    for (let count = 1; ; count++) {
      const requestedVersion = context.trustStore.verifier.floor?.version ?? 0n;
      const request = createInnerRequest(context.query, entry.operator);
      const sent = context.clock();
      const response = await this.#exchangeMessages(attempt, gateway, request);
      const verified = await verifyResponse(
        context,
        attempt,
        response,
        sent,
        undefined,
        blameGateway,
      );
      const { version } = verified.answer.root;
      // A recovery in the trust chain voids the floor.
      if (
        version >= requestedVersion ||
        version >= (verified.signer.verifier.floor?.version ?? 0n)
      ) {
        attempt.reportVerified(response.queueMs);
        return acceptResponse(context, attempt, verified, 0n);
      }
      if (count === MAX_REQUEST_COUNT) {
        // The gateway cannot know the floor, so an older version is no misbehaviour.
        const message = `version ${version} is below the floor ${requestedVersion}`;
        throw new GatewayError(gateway.id, new TransportError('behind', message));
      }
    }
  }

  /** Returns the relay's headers with the gateway's answer. */
  async #exchangeMessages(
    { connection }: Attempt,
    gateway: Gateway,
    request: Request,
  ): Promise<NodeResponse> {
    const { sealRequest } = this.options.encapsulation;
    let outer, inner;
    try {
      const exchange = await sealRequest(base64.decode(gateway.key), request, MAX_RESPONSE_BYTES);
      // Without Content-Type, which would cost a browser a CORS preflight for each lookup.
      outer = await connection.fetchResponse(
        `/v1/relay/${gateway.id}`,
        exchange.request,
        MAX_RESPONSE_BYTES,
      );
      inner = await exchange.openResponse(outer.body);
    } catch (error) {
      if (error instanceof TransportError && error.reason !== 'behind') throw error;
      throw new TransportError(
        'unreachable',
        `through gateway ${gateway.id}: ${getErrorMessage(error)}`,
      );
    }
    if (inner.status === 200) return { ...outer, body: new Uint8Array(await inner.arrayBuffer()) };
    const refusal = convertStatus(inner);
    // Every gateway would refuse an answer that is too large, so that must not prolong the search.
    throw isTemporary(classifyFailure(refusal)) ? new GatewayError(gateway.id, refusal) : refusal;
  }
}

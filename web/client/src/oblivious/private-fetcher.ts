import { base64, base64urlnopad } from '@scure/base';
import type { ClientConfig } from '../config.js';
import { ClockError, GatewayError, getErrorMessage, TransportError } from '../errors.js';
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
import { type AttemptError, classifyFailure, isAttemptError } from '../selection/attempt-error.js';
import type { Attempt, Searcher } from '../selection/searcher.js';
import type { Gateway, GatewayCache, RelayEntry } from './gateway-cache.js';
import { computeDay } from './gateway-ranking.js';
import {
  createGatewayQueries,
  findConfiguredGateways,
  findOperator,
  selectGateways,
} from './gateway-reader.js';
import type { PairSelector } from './pair-selector.js';

/** 4 MiB, the nonce and the tag. */
const MAX_RESPONSE_BYTES = (4 << 20) + 32;
/** This many reviews of the largest size fit a response, beside a score, redirect records and the proof. */
export const MAX_PRIVATE_FILTERED_LIMIT = 25;
/** A gateway that is a version behind has usually caught up by the second request. */
const MAX_REQUEST_COUNT = 2;
/** A search that this many relays have failed, or all, reads the directory at the origin: the known ones may be gone. */
const MIN_RELAYS_BEFORE_REFRESH = 8;

/** What an attempt has learned about a failure. */
interface FailureScope {
  /** Whether another gateway could do better. */
  isPairSpecific: boolean;
}

/** What a private client loads when it opens. */
export interface PrivateResources {
  readonly cache: GatewayCache;
  readonly encapsulation: typeof import('./encapsulation.js');
}

export interface PrivateFetcherOptions extends PrivateResources {
  readonly configuredGateways: ClientConfig['gateways'];
  readonly searcher: Searcher;
  readonly getDirectory: () => NodeDirectory;
  /** Starts a refresh from `source`, at most once a minute. */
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
 * no cost would steer clients to its own. Yet while a relay responds and has untried gateways, the
 * search does not end.
 */
export class PrivateFetcher {
  /** The relays whose gateways must come from the signed directory, because the configuration may be outdated. */
  readonly #failedRelayUrls = new Set<string>();

  constructor(private readonly options: PrivateFetcherOptions) {}

  /**
   * @param pairs shared by all attempts of one search
   * @returns undefined if a concurrent lookup has overtaken the answer
   */
  async runAttempt(
    context: QueryContext,
    attempt: Attempt,
    pairs: PairSelector,
  ): Promise<AcceptedAnswer | undefined> {
    const { searcher } = this.options;
    const entry = await this.#findGateways(context, attempt, pairs);
    const scope = { isPairSpecific: false };
    const gateway = pairs.acquirePair(
      entry,
      (candidates) => searcher.selectHealthiest(candidates),
      context.clock().monotonicMs,
    );
    try {
      return await this.#fetchAnswer(context, attempt, entry, gateway, scope);
    } catch (error) {
      if (error instanceof ClockError) throw error;
      const retryAfterMs = isAttemptError(error) ? classifyFailure(error).retryAfterMillis : 0;
      const hasUntriedGateway = pairs.recordFailure(
        entry,
        gateway,
        scope.isPairSpecific,
        retryAfterMs,
      );
      if (!isAttemptError(error) || attempt.connection.isCancelled) throw error;
      this.#recordFailure(entry, gateway, error, hasUntriedGateway);
      const failure = classifyFailure(error);
      if (
        hasUntriedGateway &&
        scope.isPairSpecific &&
        (error instanceof TransportError || error instanceof VerificationError) &&
        (failure.kind === 'unreachable' || failure.kind === 'rejected')
      ) {
        // The relay keeps its penalty, but the search regards the failure as temporary.
        searcher.recordIndirectFailure(attempt.node, failure);
        throw new GatewayError(gateway.id, error);
      }
      throw error;
    } finally {
      pairs.releasePair(entry, gateway, context.clock().monotonicMs);
    }
  }

  #recordFailure(
    entry: RelayEntry,
    gateway: Gateway,
    error: AttemptError,
    hasUntriedGateway: boolean,
  ): void {
    const { cache, searcher } = this.options;
    if (error instanceof GatewayError)
      searcher.recordIndirectFailure(gateway, classifyFailure(error.fault));
    const failure = classifyFailure(error);
    if (!isTemporary(failure)) searcher.recordIndirectFailure(gateway, failure);
    if (isTemporary(failure) && hasUntriedGateway) {
      // The relay's refusal may be the gateway's too, which admission control sends before decryption.
      cache.demoteGateway(entry, gateway);
    } else {
      // The gateway may have left the directory, or another may have joined it.
      cache.removeEntry(entry.relayUrl);
      this.#failedRelayUrls.add(entry.relayUrl);
    }
  }

  async #findGateways(
    context: QueryContext,
    attempt: Attempt,
    pairs: PairSelector,
  ): Promise<RelayEntry> {
    const { cache, configuredGateways, getDirectory, refreshDirectory } = this.options;
    const { time, trustStore } = context;
    const { node: relay } = attempt;
    if (relay.role === 'origin') {
      const relayCount = pairs.countFailedRelays();
      if (relayCount >= MIN_RELAYS_BEFORE_REFRESH || relayCount >= getDirectory().mirrors.length)
        refreshDirectory(relay);
      throw new TransportError('unreachable', 'an origin node relays no private lookups');
    }
    pairs.checkRelay(
      relay.url,
      findOperator(relay, configuredGateways),
      context.clock().monotonicMs,
    );
    const day = computeDay(time.estimateNow());
    const { keyEpoch } = trustStore.verifier.trustRoot;
    const cached = cache.findEntry(relay.url, day, keyEpoch);
    if (cached) return cached;
    let entry = this.#failedRelayUrls.has(relay.url)
      ? pairs.findSignedEntry(relay.url)
      : findConfiguredGateways(relay, getDirectory(), configuredGateways, day, keyEpoch);
    if (!entry || BigInt(entry.keyEpoch) < keyEpoch) {
      pairs.startDirectoryRead(relay.url);
      entry = await this.#readGateways(context, attempt, day);
      pairs.putSignedEntry(entry);
    }
    cache.putEntry(entry);
    return entry;
  }

  async #readGateways(context: QueryContext, attempt: Attempt, day: number): Promise<RelayEntry> {
    const { node: relay, connection } = attempt;
    for (const query of createGatewayQueries(relay, this.options.getDirectory(), day)) {
      const directoryContext: QueryContext = { ...context, query, tree: 'directory' };
      const parameters = { q: base64urlnopad.encode(query.toBytes()) };
      const sent = context.clock();
      const response = await connection.fetchResponse('/v1/directory', parameters, query.sizeCap);
      const verified = await verifyResponse(directoryContext, attempt, response, sent);
      // Entries rarely change, so a root that looks fresh does not wait for a time proof. The lookup's answer does.
      if (context.time.estimateAgeMs(verified.answer.root.timestamp) > MAX_ROOT_AGE_MS) {
        await acceptResponse(directoryContext, attempt, verified, 0n);
      }
      const entry = selectGateways(relay, verified.answer, day);
      if (entry.gateways.length > 0) return entry;
    }
    throw new TransportError('unreachable', 'this relay has no online gateway of another operator');
  }

  async #fetchAnswer(
    context: QueryContext,
    attempt: Attempt,
    entry: RelayEntry,
    gateway: Gateway,
    scope: FailureScope,
  ): Promise<AcceptedAnswer | undefined> {
    // The relay supplies trust roots, so only the answer's own defects are the gateway's.
    const blameGateway = (error: unknown) =>
      error instanceof VerificationError && !(error instanceof UnknownEpochError)
        ? new GatewayError(gateway.id, error)
        : error;
    for (let count = 1; ; count++) {
      const requestedVersion = context.trustStore.verifier.floor?.version ?? 0n;
      const sent = context.clock();
      const response = await this.#exchangeMessages(attempt, entry, gateway, context.query, scope);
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
    entry: RelayEntry,
    gateway: Gateway,
    query: Query,
    scope: FailureScope,
  ): Promise<NodeResponse> {
    const { sealRequest } = this.options.encapsulation;
    const request = createInnerRequest(query, entry.operator);
    let outer, inner;
    try {
      const exchange = await sealRequest(base64.decode(gateway.key), request, MAX_RESPONSE_BYTES);
      // Without Content-Type, which would cost a browser a CORS preflight for each lookup.
      outer = await connection.fetchResponse(
        `/v1/relay/${gateway.id}`,
        exchange.request,
        MAX_RESPONSE_BYTES,
      );
      scope.isPairSpecific = true;
      inner = await exchange.openResponse(outer.body);
    } catch (error) {
      scope.isPairSpecific ||= error instanceof TransportError && error.status > 0;
      if (error instanceof TransportError && error.reason !== 'behind') throw error;
      throw new TransportError(
        'unreachable',
        `through gateway ${gateway.id}: ${getErrorMessage(error)}`,
      );
    }
    if (inner.status === 200) return { ...outer, body: new Uint8Array(await inner.arrayBuffer()) };
    const refusal = convertStatus(inner);
    // Every gateway would refuse an answer that is too large, so that must not prolong the search.
    scope.isPairSpecific = query.sizeCap <= MAX_RESPONSE_BYTES;
    throw isTemporary(classifyFailure(refusal)) ? new GatewayError(gateway.id, refusal) : refusal;
  }
}

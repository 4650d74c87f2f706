import { ExpiryTable } from './expiry-table.js';
import { type Failure, isTemporary } from './failure.js';
import { LatencyEstimator } from './latency-estimator.js';
import type { NodeDirectory, NodeEntry } from './node-directory.js';
import type { PolicyAction } from './policy-action.js';
import type { PolicyParameters } from './policy-parameters.js';
import { RetryBudget } from './retry-budget.js';
import { type Attempt, NEVER, type Search } from './search.js';
import { SeededRandom } from './seeded-random.js';

/** What the schedules of one client share: its knowledge of the nodes, its searches, and the actions of the present event. */
export class PolicyContext {
  readonly random: SeededRandom;
  readonly latency: LatencyEstimator;
  readonly budget: RetryBudget;
  /** The last mirrors that won, newest first. */
  preferredUrls: readonly string[] = [];
  /** When each mirror last won. An attempt that starts later and finds the mirror unreachable removes the entry. */
  readonly winMillisByUrl = new Map<string, number>();
  readonly connections: ExpiryTable;
  readonly penalties: ExpiryTable;
  /** Oldest first. */
  readonly searchesById = new Map<number, Search>();
  // Thousands of refused lookups can be waiting for their timers, so a common event must not visit them all.
  readonly lookups = new Set<Search>();
  readonly timeSearches = new Set<Search>();
  /** Includes every lookup with a pending attempt. */
  readonly #activeLookups = new Set<Search>();
  /** Includes every lookup that awaits a mirror. Thousands of refused ones can await a silent origin alone. */
  readonly #mirrorLookups = new Set<Search>();
  readonly actions: PolicyAction[] = [];

  constructor(
    readonly parameters: PolicyParameters,
    public directory: NodeDirectory,
    configuredRegion: string | undefined,
    seed: number,
    public nowMillis: number,
  ) {
    this.random = new SeededRandom(seed);
    this.latency = new LatencyEstimator(parameters, configuredRegion);
    this.budget = new RetryBudget(parameters, nowMillis);
    this.connections = new ExpiryTable(parameters.preferredCount);
    this.penalties = new ExpiryTable(parameters.penaltyCount);
  }

  isConnected({ url }: NodeEntry): boolean {
    return this.connections.getRemainingMillis(url, this.nowMillis) > 0;
  }

  needsConnection(node: NodeEntry): boolean {
    return !this.isConnected(node) && !this.budget.isConnecting(node);
  }

  computeCost(node: NodeEntry): number {
    return this.needsConnection(node) ? this.parameters.connectionTokens : 1;
  }

  getPenaltyMillis({ url }: NodeEntry): number {
    return this.penalties.getRemainingMillis(url, this.nowMillis);
  }

  /** Records the end of a request that was not cancelled. */
  recordResponse(node: NodeEntry, hasResponded: boolean): void {
    this.budget.recordConnectionEnd(node, this.nowMillis);
    if (!hasResponded) this.connections.removeExpiry(node.url);
    else this.connections.setExpiry(node.url, this.nowMillis + this.parameters.keepAliveMillis);
  }

  extendPenalty(node: NodeEntry, durationMillis: number): void {
    const millis = Math.max(durationMillis, this.getPenaltyMillis(node));
    this.penalties.setExpiry(node.url, this.nowMillis + millis);
  }

  /** A mirror that is busy, behind or unreachable stays preferred, since leaving each one adds handshakes to an overload. */
  penalizeMirror(mirror: NodeEntry, failure: Failure): void {
    const { penaltyMillis, demotionMillis } = this.parameters;
    if (isTemporary(failure)) {
      this.extendPenalty(mirror, Math.min(failure.retryAfterMillis, penaltyMillis));
    } else if (failure.kind === 'unreachable') {
      this.extendPenalty(mirror, penaltyMillis);
    } else if (failure.kind !== 'unjudged') {
      this.extendPenalty(mirror, failure.kind === 'forged' ? demotionMillis : penaltyMillis);
      this.preferredUrls = this.preferredUrls.filter((url) => url !== mirror.url);
    }
  }

  isDemoted(mirror: NodeEntry): boolean {
    return this.getPenaltyMillis(mirror) > this.parameters.penaltyMillis;
  }

  /** One valid answer ends a penalty, but not a demotion. */
  preferMirror(mirror: NodeEntry): void {
    if (!this.isDemoted(mirror)) this.penalties.removeExpiry(mirror.url);
    this.winMillisByUrl.set(mirror.url, this.nowMillis);
    const urls = new Set([mirror.url, ...this.preferredUrls]);
    this.preferredUrls = [...urls].slice(0, this.parameters.preferredCount);
  }

  /** The preferred mirrors of the region in which a search looks first. */
  listPreferred(): NodeEntry[] {
    return this.preferredUrls
      .flatMap((url) => this.directory.findMirror(url) ?? [])
      .filter(({ region }) => region === this.latency.getSearchRegion());
  }

  addSearch(search: Search): void {
    this.searchesById.set(search.id, search);
    (search.isLookup ? this.lookups : this.timeSearches).add(search);
  }

  removeSearch(search: Search): void {
    this.searchesById.delete(search.id);
    (search.isLookup ? this.lookups : this.timeSearches).delete(search);
    this.#activeLookups.delete(search);
    this.#mirrorLookups.delete(search);
  }

  /** The lookups with a pending attempt, oldest first. */
  listActiveLookups(): Search[] {
    for (const search of this.#activeLookups) {
      if (search.attemptsByUrl.size === 0) this.#activeLookups.delete(search);
    }
    return [...this.#activeLookups].sort((left, right) => left.id - right.id);
  }

  /** The nodes that lookups are waiting for. */
  listLookupNodes(): NodeEntry[] {
    return this.listActiveLookups().flatMap((search) =>
      search.listAttempts().map(({ node }) => node),
    );
  }

  /** The mirrors that lookups are waiting for, oldest lookup first. */
  listLookupMirrors(): NodeEntry[] {
    const mirrors: NodeEntry[] = [];
    for (const search of [...this.#mirrorLookups].sort((left, right) => left.id - right.id)) {
      const attempts = search.listAttempts().filter(({ node }) => !this.directory.isOrigin(node));
      if (attempts.length === 0) this.#mirrorLookups.delete(search);
      mirrors.push(...attempts.map(({ node }) => node));
    }
    return mirrors;
  }

  /** Starts an attempt without consulting the budget. */
  startAttempt(search: Search, node: NodeEntry): void {
    const { nowMillis, parameters } = this;
    const timeoutMillis =
      search.isLookup && search.countFailures(node) === 0
        ? parameters.attemptTimeoutMillis
        : parameters.repeatTimeoutMillis;
    if (this.needsConnection(node)) {
      this.budget.recordConnectionStart(node, nowMillis + timeoutMillis);
    } else if (!this.isConnected(node)) {
      search.joinedUrls.add(node.url);
    }
    const needsPreflight =
      search.isLookup &&
      !this.isConnected(node) &&
      parameters.preflightThreshold > 0 &&
      search.attemptsByUrl.size >= parameters.preflightThreshold;
    if (needsPreflight) search.preflightUrls.add(node.url);
    else search.preflightUrls.delete(node.url);
    search.attemptsByUrl.set(node.url, {
      node,
      startMillis: nowMillis,
      wasConnected: this.isConnected(node),
      verifiedMillis: NEVER,
    });
    if (this.isConnected(node)) search.connectedUrls.add(node.url);
    else search.connectedUrls.delete(node.url);
    search.attemptCount++;
    if (search.isLookup) this.#activeLookups.add(search);
    if (search.isLookup && !this.directory.isOrigin(node)) this.#mirrorLookups.add(search);
    this.actions.push({
      type: 'StartAttempt',
      searchId: search.id,
      node,
      timeoutMillis,
      needsPreflight,
    });
  }

  /** A cancelled node counts as untried. */
  cancelAttempts(search: Search, filter: (attempt: Attempt) => boolean): void {
    for (const { node } of search.listAttempts().filter(filter)) {
      search.attemptsByUrl.delete(node.url);
      this.actions.push({ type: 'CancelAttempt', searchId: search.id, node });
    }
  }
}

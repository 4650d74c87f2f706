import { CircuitBreaker } from './circuit-breaker.js';
import type { Failure } from './failure.js';
import { HealthTable } from './health-table.js';
import type { LatencyEstimator } from './latency-estimator.js';
import type { NodeDirectory, NodeEntry } from './node-directory.js';
import { FAILOVER_ROUND, SECOND_FAILOVER_ROUND } from './lookup-schedule.js';
import { NodeSelector } from './node-selector.js';
import type { PolicyAction } from './policy-action.js';
import type { PolicyParameters } from './policy-parameters.js';
import { RetryBudget } from './retry-budget.js';
import { RetryTimeout } from './retry-timeout.js';
import type { Attempt, Search } from './search.js';
import { SeededRandom } from './seeded-random.js';

/** A repeated attempt, or one after a preflight, gets this many timeouts: its node or the link may be slow. */
const SLOW_TIMEOUT_FACTOR = 4;
/** This many silent attempts outweigh the refusals of earlier lookups, and twice as many the lookup's own. */
const OUTAGE_SILENT_COUNT = 2;

/** What the schedules of one client share: its knowledge of the nodes, its attempts, and the actions of the present event. */
export class PolicyContext {
  readonly random: SeededRandom;
  readonly table: HealthTable;
  readonly selector: NodeSelector;
  readonly budget: RetryBudget;
  readonly breaker: CircuitBreaker;
  readonly retryTimeout: RetryTimeout;
  readonly actions: PolicyAction[] = [];
  /** The number of lookups that await each node, in the order of the first. */
  readonly pendingByUrl = new Map<string, { readonly node: NodeEntry; count: number }>();
  lookupCount = 0;
  /** For how long lookups have been pending since one was answered. */
  stallMillis = 0;
  /** The response time of the last authentic answer, which may still wait for a time proof. */
  verifiedResponseMillis = 0;
  /** When a mirror or shield last said "busy" to any lookup, or closed its connection. */
  refusedMillis = 0;
  /** From when a client that the origin has answered starts its lookups there. */
  originPreferenceMillis = 0;

  constructor(
    readonly parameters: PolicyParameters,
    public directory: NodeDirectory,
    readonly latency: LatencyEstimator,
    seed: number,
    public nowMillis: number,
  ) {
    this.random = new SeededRandom(seed);
    this.table = new HealthTable(this);
    this.selector = new NodeSelector(this);
    this.budget = new RetryBudget(this);
    this.breaker = new CircuitBreaker(this);
    this.retryTimeout = new RetryTimeout(this);
  }

  needsConnection(node: NodeEntry): boolean {
    return !this.table.isConnected(node) && !this.budget.isConnecting(node);
  }

  /** Whether the client may spend the capacity of the mirrors and of its link on hedges and probes. */
  hasSpareCapacity(): boolean {
    const { latency, breaker, retryTimeout } = this;
    return (
      !latency.isLoaded() &&
      !retryTimeout.isRaised() &&
      !breaker.wasRecentlyRefused() &&
      !breaker.isOverloaded()
    );
  }

  /** Whether a late answer is no sign of an outage. */
  expectsLateAnswers(): boolean {
    return this.latency.isOftenLate() || this.retryTimeout.isRaised();
  }

  /** Whether refusals, rather than lost nodes, explain why `search` has no answer. */
  isRefused(search: Search): boolean {
    return search.refusedRound > 0
      ? this.countSilentAttempts(search) < 2 * OUTAGE_SILENT_COUNT
      : this.breaker.isOverloaded() && this.countSilentAttempts(search) < OUTAGE_SILENT_COUNT;
  }

  /** Counts the attempts that are late without any response, and have started since the client's last refusal. */
  countSilentAttempts(search: Search): number {
    const maxStartMillis = this.nowMillis - this.parameters.roundMillis;
    return search
      .listAttempts()
      .filter(
        ({ isResponding, startMillis }) =>
          !isResponding && startMillis >= this.refusedMillis && startMillis <= maxStartMillis,
      ).length;
  }

  computeStallMillis(search: Search): number {
    return Math.max(this.stallMillis, this.nowMillis - search.startMillis);
  }

  prefersOrigin(): boolean {
    return (
      this.latency.usesOrigin() &&
      this.nowMillis >= this.originPreferenceMillis &&
      !this.breaker.isOverloaded()
    );
  }

  listPendingNodes(): NodeEntry[] {
    return Array.from(this.pendingByUrl.values(), ({ node }) => node);
  }

  /** Returns the preferred nodes in the search region. A shield or origin node counts only while it is first and connected. */
  listPreferred(): NodeEntry[] {
    const { directory, latency, table } = this;
    return table.preferredUrls
      .flatMap((url) => directory.findNode(url) ?? [])
      .filter((node) =>
        directory.isMirror(node)
          ? node.region === latency.getSearchRegion()
          : node.url === table.preferredUrls[0] &&
            table.isConnected(node) &&
            (directory.isShield(node) || this.prefersOrigin()),
      );
  }

  /** Starts an attempt without consulting the budget. */
  startAttempt(search: Search, node: NodeEntry): void {
    const { nowMillis } = this;
    const { preflightThreshold, attemptTimeoutMillis } = this.parameters;
    const wasConnected = this.table.isConnected(node);
    const needsPreflight =
      search.isLookup &&
      !wasConnected &&
      !this.directory.isShield(node) &&
      preflightThreshold > 0 &&
      search.attemptsByUrl.size >= preflightThreshold &&
      !this.#isFailoverOnFastLink(search);
    const isRepeat = search.countFailures(node) > 0 || search.hasBeenOvertaken;
    // A browser sees no progress in the handshakes of a lookup's first attempts.
    const hasHiddenHandshake =
      search.isLookup &&
      !wasConnected &&
      preflightThreshold > 0 &&
      search.roundCount <= FAILOVER_ROUND;
    const timeoutMillis = Math.max(
      (hasHiddenHandshake ? 2 : 1) * attemptTimeoutMillis,
      2 * this.retryTimeout.getMillis(),
    );
    const slowMillis = Math.max(SLOW_TIMEOUT_FACTOR * attemptTimeoutMillis, timeoutMillis);
    const needsConnection = this.needsConnection(node);
    if (needsConnection) this.budget.recordConnectionStart(node);
    search.attemptsByUrl.set(node.url, {
      node,
      wasConnected,
      opensConnection: needsConnection && !needsPreflight,
      hasPreflight: needsPreflight,
      timeoutMillis: isRepeat || needsPreflight ? slowMillis : timeoutMillis,
      startMillis: nowMillis,
      deadlineMillis: nowMillis + (isRepeat ? slowMillis : timeoutMillis),
    });
    search.attemptCount++;
    if (search.isLookup) {
      this.table.recordAttempt(node);
      const count = (this.pendingByUrl.get(node.url)?.count ?? 0) + 1;
      this.pendingByUrl.set(node.url, { node, count });
    }
    this.actions.push({ type: 'StartAttempt', searchId: search.id, node, needsPreflight });
  }

  removeAttempt(search: Search, { node }: Attempt): void {
    search.attemptsByUrl.delete(node.url);
    const pending = search.isLookup && this.pendingByUrl.get(node.url);
    if (pending && --pending.count === 0) this.pendingByUrl.delete(node.url);
  }

  /** A cancelled node counts as untried in `search`. */
  cancelAttempts(search: Search, filter: (attempt: Attempt) => boolean): void {
    const { scanDelayMillis, roundMillis } = this.parameters;
    for (const attempt of search.listAttempts().filter(filter)) {
      this.removeAttempt(search, attempt);
      this.actions.push({ type: 'CancelAttempt', searchId: search.id, node: attempt.node });
      if (
        search.isLookup &&
        this.stallMillis >= scanDelayMillis &&
        !attempt.verified &&
        this.nowMillis - attempt.startMillis < 2 * roundMillis
      ) {
        this.table.recordInconclusiveAttempt(attempt.node);
      }
    }
  }

  recordFailure(search: Search, attempt: Attempt, failure: Failure): void {
    const { node } = attempt;
    const failureCount = search.countFailures(node) + 1;
    const earlier = search.failuresByUrl.get(node.url);
    this.removeAttempt(search, attempt);
    search.failuresByUrl.delete(node.url);
    search.failuresByUrl.set(node.url, {
      node,
      // A deferral must not prolong the search for a node that has already failed it.
      failure: failure.kind === 'deferred' && earlier ? earlier.failure : failure,
      failureCount,
      failedMillis: this.nowMillis,
    });
    if (failure.kind === 'deferred') {
      this.table.recordDeferral(node);
      return;
    }
    this.table.recordConnection(node, failure.kind !== 'unreachable');
    // A node that cannot get the time signed may still serve lookups.
    if (search.isLookup || failure.kind === 'forged')
      this.table.recordFailure(node, failure, attempt.startMillis);
  }

  /** A preflight protects a slow link from surplus downloads, and costs a round trip to another region. */
  #isFailoverOnFastLink(search: Search): boolean {
    return (
      search.roundCount <= SECOND_FAILOVER_ROUND + 1 &&
      this.latency.samplesMillis.length > 0 &&
      this.latency.getRoundTripMillis() <= this.parameters.nearbyMillis &&
      !this.retryTimeout.wasRecentlyLate() &&
      !search.listAttempts().some(({ isResponding }) => isResponding)
    );
  }
}

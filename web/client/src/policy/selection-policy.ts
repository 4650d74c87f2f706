import { createFailure, type Failure, isTemporary } from './failure.js';
import {
  HANDSHAKE_ROUND_TRIPS,
  LatencyEstimator,
  ORIGIN_REGION,
  SAMPLE_COUNT,
} from './latency-estimator.js';
import { FAILOVER_ROUND, HEDGE_ROUND, LookupSchedule } from './lookup-schedule.js';
import type { NodeDirectory, NodeEntry } from './node-directory.js';
import { OriginSchedule } from './origin-schedule.js';
import type { PolicyAction } from './policy-action.js';
import { PolicyContext } from './policy-context.js';
import type { AttemptEvent, PolicyEvent, ProbeEvent, SearchEvent } from './policy-event.js';
import type { PolicyParameters } from './policy-parameters.js';
import type { PolicyState } from './policy-state.js';
import { MAX_INTERVAL_MILLIS, MIN_INTERVAL_MILLIS, ProbeSchedule } from './probe-schedule.js';
import { type Attempt, NEVER, Search } from './search.js';
import { TimeSchedule } from './time-schedule.js';

/** One failure may be a lost packet or a shed connection. */
const PASS_COUNT = 2;
/** From this multiple of `loadedQueueMillis`, a node is about to refuse, so the next lookups go to another. */
const OVERFLOW_FACTOR = 8;
const OUTAGE_SILENT_COUNT = 3;
const MAX_STORED_STALL_MILLIS = 3_600_000;

/** One client's choice of nodes, as a function from its state and an event to actions. It equals the Java class of this name. */
export class SelectionPolicy {
  readonly #context: PolicyContext;
  readonly #origins: OriginSchedule;
  readonly #lookups: LookupSchedule;
  readonly #time: TimeSchedule;
  readonly #probes: ProbeSchedule;
  readonly #searchesById = new Map<number, Search>();
  readonly #timeSearches = new Set<Search>();
  /** When the client last moved to another region. */
  #movedMillis = 0;

  /**
   * All times are integer milliseconds on one clock that does not run backwards.
   *
   * @param regionPrior a guess of the nearest region, which `state` and measurements override
   */
  constructor(
    parameters: PolicyParameters,
    directory: NodeDirectory,
    configuredRegion: string | undefined,
    regionPrior: string | undefined,
    state: PolicyState | undefined,
    seed: number,
    nowMillis: number,
  ) {
    const latency = new LatencyEstimator(parameters, configuredRegion, regionPrior);
    const context = new PolicyContext(parameters, directory, latency, seed, nowMillis);
    this.#context = context;
    this.#origins = new OriginSchedule(context);
    this.#lookups = new LookupSchedule(context, this.#origins);
    this.#time = new TimeSchedule(context);
    this.#probes = new ProbeSchedule(context);
    if (state) this.#importState(state);
  }

  handleEvent(event: PolicyEvent, nowMillis: number): PolicyAction[] {
    const context = this.#context;
    const elapsedMillis = Math.max(0, nowMillis - context.nowMillis);
    context.nowMillis += elapsedMillis;
    // A longer gap between the events of pending lookups is a pause of the client.
    if (context.lookupCount > 0)
      context.stallMillis += Math.min(elapsedMillis, context.parameters.maxDelayMillis);
    context.budget.advanceTime();
    if (event.type === 'LookupStarted') {
      const search = this.#addSearch(event.searchId, true);
      search.roundDueMillis = context.nowMillis;
      this.#advanceSearch(search);
    } else if (event.type === 'TimeSearchStarted') {
      const search = this.#addSearch(event.searchId, false);
      for (const node of context.listPendingNodes()) this.#time.followLookup(search, node);
    } else if (event.type === 'ProbeAnswered' || event.type === 'ProbeFailed') {
      this.#handleProbeEvent(event);
    } else {
      const search = this.#searchesById.get(event.searchId);
      if (search) this.#handleSearchEvent(search, event);
    }
    this.#advanceTimeSearches(event);
    return context.actions.splice(0);
  }

  setDirectory(directory: NodeDirectory): void {
    this.#context.directory = directory;
  }

  /** Returns the configured or nearest region, if one is known. */
  getHomeRegion(): string | undefined {
    return this.#context.latency.homeRegion;
  }

  getPreferredUrls(): string[] {
    return [...this.#context.table.preferredUrls];
  }

  /** The first of `nodes` that is healthy, or else the one whose penalty ends first. */
  selectHealthiest<T extends NodeEntry>(nodes: readonly T[]): T {
    const { nowMillis, table } = this.#context;
    const getEndMillis = (node: T) => Math.max(table.getHealth(node).penaltyEndMillis, nowMillis);
    return nodes.reduce((best, node) => (getEndMillis(node) < getEndMillis(best) ? node : best));
  }

  /** Records the failure of a node to which the client has no connection: the gateway of a private lookup. */
  recordIndirectFailure(node: NodeEntry, failure: Failure): void {
    this.#context.table.recordFailure(node, failure, this.#context.nowMillis);
  }

  exportState(): PolicyState {
    const { latency, stallMillis, table } = this.#context;
    return {
      preferredUrls: this.getPreferredUrls(),
      connections: table.exportConnections(),
      penalties: table.exportPenalties(),
      homeRegion: latency.homeRegion,
      homeRoundTripMillis: latency.homeRoundTripMillis,
      currentRegion: latency.currentRegion,
      samplesMillis: [...latency.samplesMillis],
      scanIndex: table.scanIndex,
      failedMillis: stallMillis,
      probedRegions: [...this.#probes.probedRegions],
      probeIntervalMillis: this.#probes.intervalMillis,
      probeDueMillis: this.#probes.dueMillis,
    };
  }

  #importState(state: PolicyState): void {
    const context = this.#context;
    const probes = this.#probes;
    const { latency, parameters } = context;
    context.table.importState(state);
    if (!latency.isHomeConfigured && state.homeRegion !== undefined) {
      latency.homeRegion = state.homeRegion;
      latency.homeRoundTripMillis = state.homeRoundTripMillis;
    }
    latency.currentRegion = state.currentRegion;
    latency.samplesMillis = state.samplesMillis
      .slice(0, SAMPLE_COUNT)
      .map((sample) => clamp(sample, 0, parameters.maxDelayMillis));
    context.stallMillis = clamp(state.failedMillis, 0, MAX_STORED_STALL_MILLIS);
    probes.intervalMillis = clamp(
      state.probeIntervalMillis,
      MIN_INTERVAL_MILLIS,
      MAX_INTERVAL_MILLIS,
    );
    probes.dueMillis = Math.min(state.probeDueMillis, context.nowMillis + probes.intervalMillis);
    for (const region of state.probedRegions) probes.probedRegions.add(region);
  }

  #addSearch(searchId: number, isLookup: boolean): Search {
    const search = new Search(searchId, isLookup, this.#context.nowMillis);
    this.#searchesById.set(searchId, search);
    if (isLookup) this.#context.lookupCount++;
    else this.#timeSearches.add(search);
    return search;
  }

  #handleProbeEvent(event: ProbeEvent): void {
    const { breaker, directory, latency, nowMillis, table } = this.#context;
    const { node } = event;
    if (event.type === 'ProbeAnswered') {
      const region = latency.currentRegion;
      table.recordConnection(node, true);
      if (
        this.#probes.recordAnswer(node, event.roundTripMillis, event.rootAgeMillis) &&
        node.region !== region
      ) {
        this.#movedMillis = nowMillis;
        this.#probes.restartProbes();
      }
      return;
    }
    table.recordConnection(node, event.failure.kind !== 'unreachable');
    if (!directory.isOrigin(node)) table.recordFailure(node, event.failure, nowMillis);
    if (event.failure.kind === 'busy' && latency.usesOrigin()) breaker.recordRefusal(true, false);
  }

  #handleSearchEvent(search: Search, event: SearchEvent): void {
    const { nowMillis } = this.#context;
    // The client did not run while its timer was overdue, so that time is no evidence against any node.
    if (nowMillis > search.timerMillis) {
      search.excludeTime(nowMillis - search.timerMillis);
      search.timerMillis = nowMillis;
    }
    if (event.type === 'TimerFired') {
      search.timerMillis = NEVER;
    } else if (event.type === 'ProofAwaited') {
      this.#time.recordWaitingAnswer(search, event.node);
    } else if (event.type !== 'Cancelled') {
      const attempt = search.attemptsByUrl.get(event.node.url);
      if (attempt) this.#handleAttemptEvent(search, attempt, event);
    }
    if (event.type === 'Cancelled' || event.type === 'Accepted') this.#endSearch(search);
    else this.#advanceSearch(search);
  }

  #handleAttemptEvent(search: Search, attempt: Attempt, event: AttemptEvent): void {
    const context = this.#context;
    switch (event.type) {
      case 'Connected':
        this.#recordConnection(search, attempt);
        return;
      case 'Progressed':
        this.#recordProgress(attempt);
        if (context.nowMillis - attempt.startMillis >= 2 * context.parameters.roundMillis)
          this.#tryMakeExclusive(search, attempt);
        return;
      case 'Verified':
        this.#recordVerified(search, attempt, event.queueMillis);
        return;
      case 'Accepted':
        context.removeAttempt(search, attempt);
        if (search.isLookup) this.#recordWinner(search, attempt, event.rootAgeMillis);
        return;
      case 'Overtaken':
        context.removeAttempt(search, attempt);
        search.endAcceptance(context.nowMillis);
        search.hasBeenOvertaken = true;
        context.startAttempt(search, attempt.node);
        search.roundDueMillis = context.nowMillis + context.latency.getWarmDelayMillis();
        return;
      case 'Failed':
        this.#recordFailure(search, attempt, event.failure, false);
        return;
    }
  }

  /** Starts what is due, and sets the timer. */
  #advanceSearch(search: Search): void {
    const dueMillis = search.isLookup
      ? this.#advanceLookup(search)
      : this.#time.advanceSearch(search);
    if (search.hasReportedNoSigner && search.attemptsByUrl.size === 0) {
      this.#failSearch(search);
    } else if (dueMillis !== search.timerMillis && dueMillis !== NEVER) {
      search.timerMillis = dueMillis;
      this.#context.actions.push({ type: 'SetTimer', searchId: search.id, dueMillis });
    }
  }

  /** Returns when the lookup must be advanced again. */
  #advanceLookup(search: Search): number {
    const { actions, nowMillis, parameters } = this.#context;
    if (search.acceptingMillis !== NEVER) {
      // An answer that still waits after the time search needs a proof that its node may be withholding.
      const resumeMillis =
        search.acceptingMillis + 2 * parameters.roundMillis + parameters.minHedgeMillis;
      if (nowMillis < resumeMillis) return resumeMillis;
      if ([...this.#timeSearches].some((other) => other.isAwaited && !other.hasReportedNoSigner))
        return nowMillis + parameters.roundMillis;
      search.endAcceptance(nowMillis);
    }
    this.#timeOutAttempts(search);
    if (nowMillis >= search.roundDueMillis) {
      if (!this.#isExhausted(search)) {
        this.#lookups.startRound(search);
      } else if (!this.#lookups.advanceFinalAttempt(search)) {
        this.#failSearch(search);
        return NEVER;
      }
    }
    if (!search.hasReportedStall && this.#isStalled(search)) {
      search.hasReportedStall = true;
      actions.push({ type: 'ReportStalled', searchId: search.id });
    }
    return search
      .listAttempts()
      .filter(({ verified }) => !verified)
      .reduce(
        (dueMillis, { deadlineMillis }) => Math.min(dueMillis, deadlineMillis),
        search.roundDueMillis,
      );
  }

  /** Downloads that share a slow link can all be late although each would be quick alone, so one continues alone. */
  #tryMakeExclusive(search: Search, attempt: Attempt): boolean {
    if (
      this.#context.parameters.preflightThreshold > 0 ||
      search.exclusiveAttempt ||
      !attempt.isResponding ||
      !this.#lookups.isCongested(search)
    )
      return false;
    search.exclusiveAttempt = attempt;
    this.#recordProgress(attempt);
    this.#context.cancelAttempts(search, (other) => other !== attempt && !other.verified);
    return true;
  }

  #timeOutAttempts(search: Search): void {
    const { actions, nowMillis } = this.#context;
    for (const attempt of search.listAttempts()) {
      if (attempt.verified || nowMillis < attempt.deadlineMillis) continue;
      if (this.#tryMakeExclusive(search, attempt)) return;
      const { node, timeoutMillis } = attempt;
      actions.push({ type: 'TimeOutAttempt', searchId: search.id, node, timeoutMillis });
      this.#recordFailure(search, attempt, createFailure('unreachable'), true);
    }
  }

  #isStalled(search: Search): boolean {
    return (
      !search.listAttempts().some(({ node }) => this.#context.table.isConnected(node)) &&
      search.listFailures().some(({ failure }) => isTemporary(failure))
    );
  }

  #recordProgress(attempt: Attempt): void {
    attempt.isResponding = true;
    attempt.deadlineMillis = Math.max(
      attempt.deadlineMillis,
      this.#context.nowMillis + attempt.timeoutMillis,
    );
  }

  #recordConnection(search: Search, attempt: Attempt): void {
    const context = this.#context;
    const { latency } = context;
    const wasCongested = this.#lookups.isCongested(search);
    this.#recordProgress(attempt);
    if (attempt.opensConnection) attempt.connectMillis = context.nowMillis - attempt.startMillis;
    if (latency.getSearchRegion() === undefined && search.responderRegion === undefined) {
      // The first connection of a race shows the nearest region, so the others are spared their downloads.
      search.responderRegion = attempt.node.region;
      context.cancelAttempts(search, ({ node }) => node.region !== attempt.node.region);
    } else if (attempt.wasConnected && search.roundCount === HEDGE_ROUND) {
      // The connection had closed unnoticed, so the response is not late yet.
      search.roundDueMillis = attempt.startMillis + latency.getColdDelayMillis();
    } else if (!this.#lookups.isCongested(search)) {
      this.#lookups.postponeRound(search, attempt);
    } else if (!wasCongested) {
      // A browser cannot stop a download, but it can keep a preflight from starting one.
      context.cancelAttempts(search, (other) => other.hasPreflight && !other.isResponding);
    }
  }

  /**
   * Only the first authentic answer cancels the other attempts. If each did, mirrors that quickly
   * return an expired root would keep a slower honest one from ever finishing.
   */
  #recordVerified(search: Search, attempt: Attempt, queueMillis: number): void {
    const { latency, nowMillis, table } = this.#context;
    table.recordConnection(attempt.node, true);
    attempt.verified = { atMillis: nowMillis, queueMillis };
    if (search.isLookup) {
      this.#context.verifiedResponseMillis = nowMillis - attempt.startMillis;
      this.#context.retryTimeout.recordVerified(attempt.startMillis);
    }
    if (search.hasVerifiedAnswer) return;
    search.hasVerifiedAnswer = true;
    search.acceptingMillis = nowMillis;
    for (const other of search.listAttempts()) {
      if (attempt.startMillis - other.startMillis >= latency.getColdDelayMillis())
        table.recordLateAttempt(other.node);
      else if (other !== attempt) search.losers.push(other);
    }
    this.#context.cancelAttempts(search, (other) => !other.verified);
  }

  #recordWinner(search: Search, winner: Attempt, rootAgeMillis: number): void {
    const context = this.#context;
    const { breaker, budget, directory, latency, nowMillis, parameters, table } = context;
    const { node } = winner;
    const { atMillis, queueMillis } = winner.verified ?? { atMillis: nowMillis, queueMillis: 0 };
    const isNearlyFull = queueMillis >= OVERFLOW_FACTOR * parameters.loadedQueueMillis;
    context.stallMillis = 0;
    this.#lookups.scannedCount = 0;
    budget.refillTokens(1);
    // The queue time is unsigned, so it may delay a hedge only by two rounds.
    latency.queueMillis = Math.min(queueMillis, Math.floor(parameters.roundMillis / 2));
    if (!directory.isOrigin(node))
      breaker.recordAnswer(
        isNearlyFull,
        search.refusedRound > 0 && winner.startMillis <= search.startMillis,
      );
    const region = directory.isOrigin(node) ? ORIGIN_REGION : node.region;
    const hasMoved = region !== latency.currentRegion;
    latency.recordLateness(!hasMoved && search.roundCount > FAILOVER_ROUND);
    if (!hasMoved && directory.isShield(node) && this.#keepsMirror(search)) {
      table.recordAnswer(node, Infinity);
      return;
    }
    if (
      hasMoved &&
      winner.startMillis < this.#movedMillis &&
      region !== latency.homeRegion &&
      !latency.usesOrigin()
    ) {
      // An answer that was requested before the client moved must not undo that.
      table.recordAnswer(node, Infinity);
      return;
    }
    if (hasMoved || (!directory.isMirror(node) && table.preferredUrls[0] !== node.url)) {
      this.#movedMillis = nowMillis;
      this.#probes.restartProbes();
    }
    if (hasMoved) {
      // Mirrors that close connections may be shedding them, so the client stays on the origin only if that continues.
      context.originPreferenceMillis =
        nowMillis + (search.refusedRound > 0 ? parameters.overloadMillis : 0);
    }
    table.recordAnswer(node, 0);
    if (isNearlyFull) {
      table.extendPenalty(node, 2 * parameters.roundMillis);
      breaker.recordOverload();
    }
    const roundTripCount = winner.wasConnected
      ? 1
      : HANDSHAKE_ROUND_TRIPS + (winner.hasPreflight ? 2 : 1);
    // A queue must not look like distance. It delays no TCP handshake, and the reported time is at least half of it.
    let sampleMillis = Math.min(
      Math.floor((atMillis - winner.startMillis) / roundTripCount),
      winner.connectMillis ?? NEVER,
    );
    sampleMillis = Math.max(
      sampleMillis - 2 * queueMillis,
      Math.min(sampleMillis, latency.getRoundTripMillis()),
    );
    latency.addSample(region, Math.min(sampleMillis, parameters.maxDelayMillis));
    context.retryTimeout.recordResponse(atMillis - winner.startMillis);
    const losers = search.losers.filter(
      (loser) =>
        loser.node.region === region &&
        directory.isMirror(loser.node) &&
        table.isHealthy(loser.node),
    );
    for (const loser of losers) if (loser.isResponding) table.preferNode(loser.node, Infinity);
    this.#probes.startDueProbes(
      node,
      rootAgeMillis,
      losers.map((loser) => loser.node),
    );
  }

  /** A shield that has only been quicker does not replace a mirror that may still serve the client. */
  #keepsMirror(search: Search): boolean {
    const context = this.#context;
    const first = context.listPreferred().find((node) => context.table.isHealthy(node));
    return search.refusedRound === 0 && !!first && context.directory.isMirror(first);
  }

  #recordFailure(search: Search, attempt: Attempt, failure: Failure, hasTimedOut: boolean): void {
    const { directory, latency, nowMillis } = this.#context;
    const { node } = attempt;
    this.#context.recordFailure(search, attempt, failure);
    const isBusy = failure.kind === 'busy';
    const isRefusal = isBusy || (failure.kind === 'unreachable' && !hasTimedOut);
    if (!search.isLookup) {
      if (isBusy) search.responderRegion ??= node.region;
      return;
    }
    if (attempt.verified) search.endAcceptance(nowMillis);
    if (directory.isOrigin(node)) {
      if (isRefusal) this.#origins.recordRefusal(isBusy);
    } else if (!hasTimedOut && failure.kind !== 'deferred') {
      search.responderRegion ??= node.region;
      // The first to respond serves as a prior, so that the race is not repeated.
      latency.homeRegion ??= search.responderRegion;
      if (isRefusal) this.#recordRefusal(search, attempt, isBusy);
    }
    // An attempt that was already late when this one started is not worth waiting for.
    if (
      search
        .listAttempts()
        .every(
          ({ startMillis }) =>
            startMillis + this.#context.parameters.roundMillis <= attempt.startMillis,
        ) &&
      (search.roundCount <= FAILOVER_ROUND || search.finalNode || !this.#lookups.isScanning(search))
    ) {
      search.roundDueMillis = nowMillis;
    }
  }

  #recordRefusal(search: Search, attempt: Attempt, isBusy: boolean): void {
    const { breaker, directory, latency, nowMillis } = this.#context;
    this.#context.refusedMillis = nowMillis;
    // The attempts of one round meet the same overload, so they count once.
    if (search.refusedRound >= search.roundCount) return;
    search.refusedRound = search.roundCount;
    // A node that accepts a connection and then closes it is shedding load.
    if (attempt.connectMillis !== undefined) breaker.recordOverload();
    const isRegional =
      isBusy &&
      directory.isMirror(attempt.node) &&
      directory.regions.length > 1 &&
      attempt.node.region === latency.getSearchRegion();
    // Overloaded nodes refuse, so a refusal among silent attempts shows an outage rather than an overload.
    const maxStartMillis = attempt.startMillis - this.#context.parameters.roundMillis;
    const silentCount = search
      .listAttempts()
      .filter(
        ({ isResponding, startMillis }) => !isResponding && startMillis <= maxStartMillis,
      ).length;
    breaker.recordRefusal(
      isBusy,
      attempt.startMillis > search.startMillis && !isRegional && silentCount < OUTAGE_SILENT_COUNT,
    );
  }

  /** Whether a lookup has lasted as long as its failures warrant, and no node remains to be asked. */
  #isExhausted(search: Search): boolean {
    const { directory, nowMillis, parameters, table } = this.#context;
    const ageMillis = nowMillis - search.startMillis;
    if (ageMillis < Math.min(parameters.attemptTimeoutMillis, parameters.unreachableSearchMillis))
      return false;
    const mayRecover = search.listFailures().some(({ node, failure }) => {
      const retryMillis = table.getHealth(node).eligibleMillis - search.startMillis;
      return isTemporary(failure)
        ? Math.max(ageMillis, failure.retryAfterMillis > 0 ? retryMillis : 0) <
            parameters.busySearchMillis
        : failure.kind === 'unreachable' && ageMillis < parameters.unreachableSearchMillis;
    });
    return (
      !mayRecover &&
      [directory.origins, directory.shields, directory.mirrors].every((nodes) =>
        nodes.every((node) => this.#hasFinallyFailed(search, node)),
      )
    );
  }

  /** The failures of concurrent lookups count too, except refusals, which may depend on the query. */
  #hasFinallyFailed(search: Search, node: NodeEntry): boolean {
    const failed = search.failuresByUrl.get(node.url);
    const { confirmedFailureMillis, failureCount, failedMillis, failureKind } =
      this.#context.table.getHealth(node);
    // A mirror that the scan reaches late could otherwise fail twice within one short interruption.
    if (
      (failed?.failure.kind ?? failureKind) === 'unreachable' &&
      !this.#context.directory.isOrigin(node) &&
      confirmedFailureMillis < search.startMillis
    )
      return false;
    if (failed && (failed.failureCount >= PASS_COUNT || isTemporary(failed.failure))) return true;
    return (
      !search.attemptsByUrl.get(node.url)?.isResponding &&
      failureCount >= PASS_COUNT &&
      failedMillis >= search.startMillis &&
      failureKind !== 'busy' &&
      failureKind !== 'behind'
    );
  }

  #failSearch(search: Search): void {
    this.#endSearch(search);
    this.#context.actions.push({ type: 'FailSearch', searchId: search.id });
  }

  #endSearch(search: Search): void {
    this.#context.cancelAttempts(search, () => true);
    this.#searchesById.delete(search.id);
    if (search.isLookup) this.#context.lookupCount--;
    else this.#timeSearches.delete(search);
  }

  /** Lets each time search follow the lookup attempts of the present event, and ends those that have nothing to follow. */
  #advanceTimeSearches(event: PolicyEvent): void {
    const { actions, lookupCount } = this.#context;
    for (const search of [...this.#timeSearches]) {
      for (const action of [...actions]) {
        if (action.type === 'StartAttempt' && action.searchId !== search.id)
          this.#time.followLookup(search, action.node);
      }
      if (
        lookupCount === 0 &&
        event.type !== 'TimeSearchStarted' &&
        !search.isAwaited &&
        search.attemptsByUrl.size === 0
      )
        this.#failSearch(search);
    }
  }
}

function clamp(value: number, min: number, max: number): number {
  return Math.min(Math.max(value, min), max);
}

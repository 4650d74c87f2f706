/**
 * Decides which node a client asks, and when (docs/client.md). It performs no I/O, reads no clock
 * and draws its random numbers from a seed. This directory has the same classes as the Java package
 * `com.finchpost.client.policy`, and test-vectors/decisions.json holds the two together: change both.
 */
import { CongestionControl } from './congestion-control.js';
import { type Failure, isTemporary } from './failure.js';
import { HedgeSchedule } from './hedge-schedule.js';
import { HANDSHAKE_ROUND_TRIPS, ORIGIN_REGION } from './latency-estimator.js';
import { MirrorSelector } from './mirror-selector.js';
import type { NodeDirectory, NodeEntry } from './node-directory.js';
import { OriginSchedule } from './origin-schedule.js';
import type { PolicyAction } from './policy-action.js';
import { PolicyContext } from './policy-context.js';
import type { PolicyEvent, SearchEvent } from './policy-event.js';
import type { PolicyParameters } from './policy-parameters.js';
import type { PolicyState } from './policy-state.js';
import { ProbeSchedule } from './probe-schedule.js';
import { ScanSchedule } from './scan-schedule.js';
import { type Attempt, NEVER, Search } from './search.js';
import { TimeSchedule } from './time-schedule.js';

/** One failure may be a lost packet or a shed connection. */
const PASS_COUNT = 2;

/** One client's choice of nodes, as a function from its state and an event to actions. */
export class SelectionPolicy {
  readonly #context: PolicyContext;
  readonly #selector: MirrorSelector;
  readonly #scan: ScanSchedule;
  readonly #hedges: HedgeSchedule;
  readonly #congestion: CongestionControl;
  readonly #origins: OriginSchedule;
  readonly #time: TimeSchedule;
  readonly #probes: ProbeSchedule;
  #failedMillis = 0;

  /** All times are whole milliseconds on one clock that does not run backwards. */
  constructor(
    parameters: PolicyParameters,
    directory: NodeDirectory,
    configuredRegion: string | undefined,
    state: PolicyState | undefined,
    seed: number,
    nowMillis: number,
  ) {
    const context = new PolicyContext(parameters, directory, configuredRegion, seed, nowMillis);
    this.#context = context;
    this.#selector = new MirrorSelector(context);
    this.#scan = new ScanSchedule(context, this.#selector);
    this.#hedges = new HedgeSchedule(context, this.#selector, this.#scan);
    this.#congestion = new CongestionControl(context, this.#scan);
    this.#origins = new OriginSchedule(context);
    this.#time = new TimeSchedule(context, this.#selector, this.#origins);
    this.#probes = new ProbeSchedule(context, this.#selector);
    if (state) this.#importState(state);
  }

  handleEvent(event: PolicyEvent, nowMillis: number): PolicyAction[] {
    const context = this.#context;
    context.nowMillis = Math.max(context.nowMillis, nowMillis);
    context.budget.advanceTime(context.nowMillis);
    switch (event.type) {
      case 'LookupStarted':
        this.#startLookup(event.searchId);
        break;
      case 'TimeSearchStarted':
        this.#startTimeSearch(event.searchId);
        break;
      case 'ProbeAnswered':
        context.budget.recordConnectionEnd(event.node, context.nowMillis);
        this.#probes.recordAnswer(event.node, event.roundTripMillis, event.rootAgeMillis);
        break;
      case 'ProbeFailed':
        context.budget.recordConnectionEnd(event.node, context.nowMillis);
        if (!context.directory.isOrigin(event.node)) {
          this.#probes.recordFailure(event.node, event.failure);
        }
        break;
      default: {
        const search = context.searchesById.get(event.searchId);
        if (search) this.#handleSearchEvent(search, event);
      }
    }
    this.#followLookups();
    if (event.type !== 'TimeSearchStarted') this.#endUnneededTimeSearches();
    return context.actions.splice(0);
  }

  setDirectory(directory: NodeDirectory): void {
    this.#context.directory = directory;
  }

  /** The configured or nearest region. */
  getHomeRegion(): string | undefined {
    return this.#context.latency.homeRegion;
  }

  exportState(): PolicyState {
    const { connections, latency, nowMillis, penalties, preferredUrls } = this.#context;
    return {
      preferredUrls,
      connections: connections.exportExpiries(nowMillis),
      penalties: penalties.exportExpiries(nowMillis),
      homeRegion: latency.homeRegion,
      homeRoundTripMillis: latency.homeRoundTripMillis,
      currentRegion: latency.currentRegion,
      samplesMillis: latency.samplesMillis,
      scanIndex: this.#selector.scanIndex,
      failedMillis: this.#failedMillis,
      probedRegions: [...this.#probes.probedRegions],
      probeIntervalMillis: this.#probes.intervalMillis,
      probeDueMillis: this.#probes.dueMillis,
    };
  }

  /** The upper bounds apply if the clock has been set back since the export. */
  #importState(state: PolicyState): void {
    const context = this.#context;
    const { directory, latency, nowMillis, parameters } = context;
    context.preferredUrls = state.preferredUrls.slice(0, parameters.preferredCount);
    context.connections.importExpiries(state.connections, nowMillis + parameters.keepAliveMillis);
    context.penalties.importExpiries(state.penalties, nowMillis + parameters.demotionMillis);
    for (const origin of directory.origins) {
      // Unlike a mirror, an origin node is not asked at all during its penalty.
      if (context.getPenaltyMillis(origin) > parameters.maxDelayMillis) {
        context.penalties.removeExpiry(origin.url);
      }
    }
    if (!latency.isHomeConfigured) {
      latency.homeRegion = state.homeRegion;
      latency.homeRoundTripMillis = state.homeRoundTripMillis;
    }
    latency.currentRegion = state.currentRegion;
    latency.samplesMillis = state.samplesMillis
      .slice(0, parameters.sampleCount)
      .map((sample) => clampValue(sample, parameters.repeatTimeoutMillis));
    this.#selector.scanIndex = Math.max(0, state.scanIndex);
    this.#failedMillis = clampValue(state.failedMillis, parameters.scanDelayMillis);
    const { probeIntervalMillis, maxProbeIntervalMillis } = parameters;
    this.#probes.intervalMillis = Math.max(state.probeIntervalMillis, probeIntervalMillis);
    this.#probes.dueMillis = Math.min(state.probeDueMillis, nowMillis + maxProbeIntervalMillis);
    for (const region of state.probedRegions) this.#probes.probedRegions.add(region);
  }

  #startLookup(searchId: number): void {
    const { nowMillis } = this.#context;
    const search = new Search(searchId, true, nowMillis);
    this.#context.addSearch(search);
    search.earlierFailedMillis = this.#failedMillis;
    search.hedgeDueMillis = nowMillis;
    search.originDueMillis = nowMillis + this.#origins.computeDelayMillis();
    this.#advanceSearch(search);
  }

  #startTimeSearch(searchId: number): void {
    const search = new Search(searchId, false, this.#context.nowMillis);
    this.#context.addSearch(search);
    for (const node of this.#context.listLookupNodes()) this.#time.followLookup(search, node);
  }

  #handleSearchEvent(search: Search, event: SearchEvent): void {
    const context = this.#context;
    search.hasDelayedTimer ||=
      context.nowMillis - context.parameters.maxDelayMillis > search.timerMillis;
    switch (event.type) {
      case 'TimerFired':
        search.timerMillis = NEVER;
        break;
      case 'Connected':
        this.#recordConnection(search, event.node);
        return;
      case 'ResponseStarted':
        search.connectedUrls.add(event.node.url);
        this.#congestion.recordResponseStart(search, event.node);
        return;
      case 'Verified':
        this.#recordVerified(search, event.node);
        break;
      case 'Accepted': {
        const winner = search.attemptsByUrl.get(event.node.url);
        search.attemptsByUrl.delete(event.node.url);
        this.#endSearch(search);
        if (winner && search.isLookup) this.#recordWinner(search, winner, event.rootAgeMillis);
        return;
      }
      case 'Overtaken':
        if (this.#removeAttempt(search, event.node)) {
          context.startAttempt(search, event.node);
          search.hedgeDueMillis = context.nowMillis + context.latency.getWarmDelayMillis();
        }
        break;
      case 'Failed':
        this.#handleFailure(search, event.node, event.failure);
        break;
      case 'ProofAwaited':
        this.#time.recordWaitingAnswer(search, event.node);
        break;
      case 'Cancelled':
        this.#abandonSearch(search);
        return;
    }
    this.#advanceSearch(search);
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
    const { nowMillis, parameters } = this.#context;
    if (search.isPaused()) {
      // An answer that still waits after the time search needs a proof that its node may be withholding.
      const resumeMillis =
        Math.max(
          search.pausedMillis + parameters.timeSearchMillis,
          this.#time.computeWaitEndMillis(),
        ) + parameters.minHedgeMillis;
      if (nowMillis < resumeMillis) return resumeMillis;
      search.resumeSearch(nowMillis);
    }
    this.#congestion.expireExclusiveAttempt();
    if (this.#congestion.hasExclusiveAttempt() && search.attemptCount > 0) {
      return nowMillis + parameters.laterHedgeMillis;
    }
    if (this.#isExhausted(search)) {
      if (this.#hedges.advanceRecoveryRound(search) || this.#advanceFinalRound(search)) {
        return nowMillis + parameters.maxDelayMillis;
      }
      this.#failSearch(search);
      return NEVER;
    }
    if (nowMillis >= search.originDueMillis) this.#origins.askOrigin(search);
    if (nowMillis >= search.hedgeDueMillis) this.#hedges.startRound(search);
    return Math.min(search.hedgeDueMillis, search.originDueMillis);
  }

  /** Repeats a delayed lookup's refused attempts once, because the refusals may be outdated. Returns whether any is pending. */
  #advanceFinalRound(search: Search): boolean {
    const wasRefused = search.listFailures().some(({ failure }) => isTemporary(failure));
    if (search.hasDelayedTimer && wasRefused && !search.hasStartedFinalRound) {
      search.hasStartedFinalRound = true;
      this.#hedges.startFinalRound(search);
      this.#origins.askOrigin(search);
    }
    return search.hasStartedFinalRound && search.attemptsByUrl.size > 0;
  }

  #recordConnection(search: Search, node: NodeEntry): void {
    const { directory, latency, nowMillis } = this.#context;
    const attempt = search.attemptsByUrl.get(node.url);
    if (!attempt) return;
    // An attempt that has joined a handshake in progress would understate the round trip.
    if (!directory.isOrigin(node) && !search.joinedUrls.has(node.url)) {
      this.#hedges.recordConnection(search, node);
      latency.recordConnectTime(node.region, nowMillis - attempt.startMillis);
    }
    search.connectedUrls.add(node.url);
    this.#congestion.limitDownloads(search, node);
  }

  /**
   * Only the first authentic answer cancels the other attempts and pauses the search. If each did,
   * mirrors that quickly return an expired root would keep a slower honest one from ever finishing.
   */
  #recordVerified(search: Search, node: NodeEntry): void {
    const context = this.#context;
    const attempt = search.attemptsByUrl.get(node.url);
    if (!attempt) return;
    context.recordResponse(node, true);
    // Winners alone would understate an overload, in which the client must hedge less.
    const startMillis = Math.min(
      ...search
        .listAttempts()
        .filter((other) => other.wasConnected && other.node.region === node.region)
        .map((other) => other.startMillis),
    );
    search.attemptsByUrl.set(node.url, {
      ...attempt,
      ...(startMillis < attempt.startMillis && { startMillis, wasConnected: true }),
      verifiedMillis: context.nowMillis,
    });
    if (search.hasVerifiedAnswer) return;
    search.hasVerifiedAnswer = true;
    search.pausedMillis = context.nowMillis;
    if (context.directory.isOrigin(node)) this.#penalizePendingMirrors(search);
    this.#scan.requeueRecentAttempts(search);
    context.cancelAttempts(search, ({ verifiedMillis }) => verifiedMillis === NEVER);
  }

  /** Directs the first probes to other mirrors than those that were slower than the origin. */
  #penalizePendingMirrors(search: Search): void {
    const context = this.#context;
    for (const { node } of search.listAttempts()) {
      if (context.directory.isOrigin(node) || search.connectedUrls.has(node.url)) continue;
      context.extendPenalty(node, context.parameters.originPreferenceMillis);
    }
  }

  #recordWinner(search: Search, winner: Attempt, rootAgeMillis: number): void {
    const context = this.#context;
    const { node, wasConnected } = winner;
    const responseMillis = Math.min(winner.verifiedMillis, context.nowMillis) - winner.startMillis;
    const requestCount = search.preflightUrls.has(node.url) ? 2 : 1;
    const sampleMillis = Math.floor(
      responseMillis / (wasConnected ? 1 : HANDSHAKE_ROUND_TRIPS + requestCount),
    );
    const region = context.directory.isOrigin(node) ? ORIGIN_REGION : node.region;
    const hasChangedRegion = region !== context.latency.currentRegion;
    if (context.directory.isOrigin(node)) this.#origins.recordAnswer();
    else context.preferMirror(node);
    context.latency.addSample(region, sampleMillis);
    context.budget.refillTokens(1);
    this.#failedMillis = 0;
    this.#scan.recordAnswer();
    this.#congestion.recordAnswer(search);
    this.#probes.startDueProbes(rootAgeMillis, hasChangedRegion, search.suspectsOverload);
  }

  #handleFailure(search: Search, node: NodeEntry, failure: Failure): void {
    const { nowMillis, parameters } = this.#context;
    const attempt = search.attemptsByUrl.get(node.url);
    if (!attempt) return;
    const isUnreachable = failure.kind === 'unreachable';
    // The margin allows for a timer that fires early.
    const hasTimedOut =
      isUnreachable &&
      nowMillis - attempt.startMillis + parameters.hedgeMarginMillis >=
        parameters.attemptTimeoutMillis;
    const suspectsCongestion = hasTimedOut && this.#congestion.suspectsCongestion(search, node);
    this.#removeAttempt(search, node);
    this.#recordFailure(search, node, failure);
    const { winMillisByUrl } = this.#context;
    if (isUnreachable && attempt.startMillis >= (winMillisByUrl.get(node.url) ?? NEVER)) {
      winMillisByUrl.delete(node.url);
    }
    // A node can refuse one query, such as for a shard without a holder, and answer another.
    const mayDependOnQuery =
      isTemporary(failure) || (isUnreachable && !hasTimedOut && search.connectedUrls.has(node.url));
    if (search.isLookup && !mayDependOnQuery && hasFinallyFailed(search, node)) {
      for (const other of this.#context.lookups) other.sharedFailureUrls.add(node.url);
    }
    if (suspectsCongestion) this.#congestion.startExclusiveAttempt(search, node);
  }

  #recordFailure(search: Search, node: NodeEntry, failure: Failure): void {
    const context = this.#context;
    const { directory, latency, nowMillis, parameters } = context;
    const ageMillis = Math.floor((nowMillis - search.startMillis) / parameters.backoffDivisor);
    const backoffMillis = Math.max(
      Math.min(latency.getWarmDelayMillis() + ageMillis, parameters.maxDelayMillis),
      Math.min(failure.retryAfterMillis, parameters.penaltyMillis),
    );
    search.failuresByUrl.set(node.url, {
      node,
      failure,
      failureCount: search.countFailures(node) + 1,
      retryMillis: nowMillis + backoffMillis,
      failedMillis: nowMillis,
    });
    const isUnreachable = failure.kind === 'unreachable';
    context.recordResponse(node, !isUnreachable);
    if (directory.isOrigin(node)) {
      // An origin node that cannot sign the time still serves lookups.
      if (search.isLookup || isUnreachable) {
        this.#origins.recordFailure(node, failure, backoffMillis);
      }
    } else if (search.isLookup || failure.kind === 'forged') {
      context.penalizeMirror(node, failure);
    }
    if (!search.isLookup) {
      if (failure.kind === 'busy') this.#time.recordResponder(search, node);
      return;
    }
    search.responderRegion ??= node.region;
    const wasShed = isUnreachable ? search.connectedUrls.has(node.url) : failure.kind === 'busy';
    if (wasShed && !search.hasPostponedOrigin && !directory.isOrigin(node)) {
      // Rounds are narrow from now on, so mirrors with spare capacity take longer to find.
      search.hasPostponedOrigin = true;
      search.originDueMillis += parameters.laterHedgeMillis;
    }
    if (isUnreachable || failure.kind === 'busy') {
      search.suspectsOverload = true;
      this.#origins.postponeAfterRefusal(search);
    }
    if (search.attemptsByUrl.size > 0) return;
    search.hedgeDueMillis = nowMillis;
    if (!directory.mirrors.some((mirror) => search.isUntried(mirror))) {
      search.originDueMillis = nowMillis;
    }
  }

  /** Returns whether the attempt was pending. */
  #removeAttempt(search: Search, node: NodeEntry): boolean {
    const wasPending = search.attemptsByUrl.delete(node.url);
    if (wasPending) search.resumeSearch(this.#context.nowMillis);
    return wasPending;
  }

  /** Whether a lookup has lasted as long as its failures warrant, and no node remains to be asked. */
  #isExhausted(search: Search): boolean {
    const { directory, nowMillis, parameters } = this.#context;
    const elapsedMillis = nowMillis - search.startMillis;
    const isAccepting = ({ node, verifiedMillis }: Attempt) =>
      verifiedMillis !== NEVER && !hasFinallyFailed(search, node);
    if (
      elapsedMillis <
        Math.min(parameters.attemptTimeoutMillis, parameters.unreachableSearchMillis) ||
      search.listAttempts().some(isAccepting)
    ) {
      return false;
    }
    const mayRecover = search
      .listFailures()
      .some(
        ({ failure, retryMillis }) =>
          (isTemporary(failure) &&
            Math.max(elapsedMillis, retryMillis - search.startMillis) <
              parameters.busySearchMillis) ||
          (failure.kind === 'unreachable' && elapsedMillis < parameters.unreachableSearchMillis),
      );
    if (mayRecover) return false;
    return [...directory.origins, ...directory.mirrors].every(
      (node) => hasFinallyFailed(search, node) || search.sharedFailureUrls.has(node.url),
    );
  }

  #failSearch(search: Search): void {
    this.#abandonSearch(search);
    this.#context.actions.push({ type: 'FailSearch', searchId: search.id });
  }

  #abandonSearch(search: Search): void {
    const { nowMillis, parameters } = this.#context;
    this.#scan.recordAbandonedSearch(search);
    this.#endSearch(search);
    this.#congestion.expireExclusiveAttempt();
    if (!search.isLookup) return;
    const totalMillis =
      search.earlierFailedMillis + Math.min(nowMillis, search.pausedMillis) - search.startMillis;
    this.#failedMillis = Math.min(
      Math.max(this.#failedMillis, totalMillis),
      parameters.scanDelayMillis,
    );
  }

  #endSearch(search: Search): void {
    this.#context.cancelAttempts(search, () => true);
    this.#context.removeSearch(search);
  }

  /** Lets each time search follow the lookup attempts of the present event. */
  #followLookups(): void {
    for (const action of [...this.#context.actions]) {
      if (action.type !== 'StartAttempt') continue;
      for (const search of this.#context.timeSearches) {
        if (search.id !== action.searchId) {
          this.#time.followLookup(search, action.node);
        }
      }
    }
  }

  /** No lookup has had an answer, which shows only that the device may be offline. */
  #endUnneededTimeSearches(): void {
    if (this.#context.lookups.size > 0) return;
    for (const search of this.#context.timeSearches) {
      if (!search.isAwaited() && search.attemptsByUrl.size === 0) this.#failSearch(search);
    }
  }
}

function hasFinallyFailed(search: Search, { url }: NodeEntry): boolean {
  const failed = search.failuresByUrl.get(url);
  return !!failed && (failed.failureCount >= PASS_COUNT || isTemporary(failed.failure));
}

function clampValue(value: number, max: number): number {
  return Math.max(0, Math.min(value, max));
}

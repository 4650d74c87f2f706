import { isTemporary } from './failure.js';
import type { MirrorSelector } from './mirror-selector.js';
import type { NodeEntry } from './node-directory.js';
import type { PolicyContext } from './policy-context.js';
import type { ScanSchedule } from './scan-schedule.js';
import { type Attempt, type FailedNode, NEVER, type Search } from './search.js';

const FIRST_ROUND = 0;
const NEARBY_ROUND = 1;
const FAILOVER_ROUND = 2;

/** The rounds in which a lookup asks mirrors. A round starts when the last one is late, or when all its attempts have failed. */
export class HedgeSchedule {
  #racingSearch: Search | undefined;

  constructor(
    private readonly context: PolicyContext,
    private readonly selector: MirrorSelector,
    private readonly scan: ScanSchedule,
  ) {}

  startRound(search: Search): void {
    const { latency, nowMillis } = this.context;
    const roundIndex = search.roundCount++;
    const earlierAttemptCount = search.attemptCount;
    const region = latency.getSearchRegion();
    let delayMillis = latency.getLaterDelayMillis();
    if (roundIndex > FIRST_ROUND) {
      this.#followWinner(search);
      this.#retryRecoveredMirror(search);
    }
    if (region === undefined && roundIndex < FAILOVER_ROUND) {
      this.#raceRegions(search);
      if (roundIndex === FIRST_ROUND) {
        // The many handshakes of a race delay each other.
        delayMillis = Math.max(
          latency.getColdDelayMillis() + latency.getHandshakeMillis(),
          this.context.parameters.raceHedgeMillis,
        );
      }
    } else if (roundIndex === FIRST_ROUND) {
      delayMillis = this.#startFirstRound(search, region);
    } else if (roundIndex === NEARBY_ROUND) {
      // A response that is late for an open connection may be on time for one that has closed unnoticed.
      const [pending] = search.listAttempts();
      if (!pending) this.#tryStartAttempt(search, this.selector.selectInside(search, region));
      else if (this.context.parameters.tailProbeCount > 0) this.#sendTailProbe(pending);
      delayMillis = latency.getColdDelayMillis() - latency.getNearbyDelayMillis();
    } else if (roundIndex > FAILOVER_ROUND && this.scan.tryAcquireScan(search)) {
      this.#rescanRefusingMirrors(search, this.scan.startRound(search));
    } else {
      // The region of the first node that failed is reachable, which the usual region may not be.
      this.#widenSearch(search, search.responderRegion ?? region, roundIndex === FAILOVER_ROUND);
    }
    const isRoundIdle =
      search.attemptCount === earlierAttemptCount && this.context.budget.allowsConnectionStart();
    this.#repeatAttempts(search, isRoundIdle);
    search.hedgeDueMillis = nowMillis + delayMillis;
  }

  /** The first connection of a race shows the nearest region, so the others are spared their TLS handshakes. */
  recordConnection(search: Search, { region }: NodeEntry): void {
    const isRacing =
      this.context.latency.getSearchRegion() === undefined && search.roundCount === NEARBY_ROUND;
    if (!isRacing || search.connectedUrls.size > 0) return;
    search.responderRegion = region;
    this.context.cancelAttempts(search, ({ node }) => node.region !== region);
  }

  /** Returns the delay before the next round. */
  #startFirstRound(search: Search, region: string | undefined): number {
    const { context, selector } = this;
    if (search.attemptsByUrl.size === 0) {
      const preferred = context.listPreferred();
      const first = preferred.find((mirror) => !context.getPenaltyMillis(mirror)) ?? preferred[0];
      this.#tryStartAttempt(search, first ?? selector.selectInside(search, region));
    }
    if (search.listAttempts().some(({ wasConnected }) => wasConnected)) {
      return context.latency.getNearbyDelayMillis();
    }
    // The mirror may have gone offline since the connection closed, so the nearby hedge does not wait.
    for (let count = 1; count < context.parameters.coldWidth; count++) {
      this.#tryStartAttempt(search, selector.selectInside(search, region));
      search.roundCount = FAILOVER_ROUND;
    }
    return context.latency.getColdDelayMillis();
  }

  /** Only without recent hedges and queues is the delay probably a lost packet. Otherwise probes would add to an overload. */
  #sendTailProbe({ node, wasConnected, verifiedMillis }: Attempt): void {
    const { actions, budget, latency, parameters } = this.context;
    const hasTokens = budget.hasTokens(parameters.budgetTokens);
    if (!wasConnected || verifiedMillis !== NEVER || !hasTokens || latency.hasQueueingDelay())
      return;
    actions.push({ type: 'SendTailProbe', node });
  }

  /** Asks the mirror that has answered a concurrent lookup. That is free, like a first attempt. */
  #followWinner(search: Search): void {
    const { context } = this;
    const [mirror] = context.listPreferred();
    if (!mirror || !search.isUntried(mirror)) return;
    if (context.isConnected(mirror) && !context.getPenaltyMillis(mirror)) {
      context.startAttempt(search, mirror);
    }
  }

  /** Repeats, without tokens, the attempt at one recovered mirror whose backoff and penalty have ended. */
  #retryRecoveredMirror(search: Search): void {
    const { context } = this;
    const mirror = this.#listRecoveredMirrors(search).find(
      (node) => search.isCandidate(node, context.nowMillis) && !context.getPenaltyMillis(node),
    );
    if (mirror) context.startAttempt(search, mirror);
  }

  /**
   * Asks the recovered mirrors before an exhausted lookup fails, and returns whether one is pending. The round runs once, because
   * a mirror may drop the connection for one query and answer all others.
   */
  advanceRecoveryRound(search: Search): boolean {
    const mirrors = this.#listRecoveredMirrors(search);
    if (!search.hasStartedRecoveryRound && mirrors.length > 0) {
      search.hasStartedRecoveryRound = true;
      for (const mirror of mirrors) {
        if (!search.isPending(mirror)) this.context.startAttempt(search, mirror);
      }
    }
    return mirrors.some((mirror) => search.isPending(mirror));
  }

  /** Returns the preferred mirrors that have won since they were unreachable for this lookup, or since they failed a concurrent one. */
  #listRecoveredMirrors(search: Search): NodeEntry[] {
    return this.context.listPreferred().filter(({ url }) => {
      const winMillis = this.context.winMillisByUrl.get(url);
      if (winMillis === undefined) return false;
      const failed = search.failuresByUrl.get(url);
      return failed
        ? failed.failure.kind === 'unreachable' && failed.failedMillis < winMillis
        : search.sharedFailureUrls.has(url);
    });
  }

  /** A client's first race is free. If it is repeated after a failure, the node that failed first shows the nearest region. */
  #raceRegions(search: Search): void {
    const { directory, parameters } = this.context;
    this.#racingSearch ??= search;
    const regions =
      search.responderRegion === undefined
        ? this.context.random.drawSample(directory.regions, parameters.raceRegionCount)
        : [search.responderRegion];
    for (let count = 0; count < parameters.raceWidth; count++) {
      for (const region of regions) {
        const mirror = this.selector.selectInside(search, region);
        this.#tryStartAttempt(search, mirror, search === this.#racingSearch);
      }
    }
  }

  /** A wide round finds a working mirror behind silent ones sooner, but it would add to an overload. */
  #widenSearch(search: Search, region: string | undefined, isFailoverRound: boolean): void {
    const { raceWidth, failoverWidth, laterWidth, overloadWidth } = this.context.parameters;
    // A mirror that has answered recently is probably only slow.
    const awaitsKnownMirror = search
      .listAttempts()
      .some(({ node, wasConnected }) => wasConnected && !this.context.directory.isOrigin(node));
    let nearbyCount = isFailoverRound && !awaitsKnownMirror ? raceWidth : 1;
    let distantCount = isFailoverRound ? failoverWidth : laterWidth;
    if (search.suspectsOverload) {
      // With an odd overloadWidth, the remaining attempt alternates between nearby and distant mirrors.
      nearbyCount = Math.floor((overloadWidth + (search.roundCount % 2)) / 2);
      distantCount = overloadWidth - nearbyCount;
    }
    for (let count = 0; count < nearbyCount + distantCount; count++) {
      const mirror =
        count < nearbyCount
          ? this.selector.selectInside(search, region)
          : this.selector.selectOutside(search, region);
      if (!this.#tryStartAttempt(search, mirror)) return;
    }
  }

  /** Asks up to `laterWidth` mirrors again that were busy or behind, beginning with those that have answered other lookups. */
  startFinalRound(search: Search): void {
    const { context } = this;
    const isPreferred = ({ node }: FailedNode) => context.preferredUrls.includes(node.url);
    const due = this.#listDueRepeats(search).sort(
      (left, right) => Number(isPreferred(right)) - Number(isPreferred(left)),
    );
    for (const { node } of due.slice(0, context.parameters.laterWidth))
      context.startAttempt(search, node);
  }

  #listDueRepeats(search: Search): FailedNode[] {
    const { context } = this;
    return search
      .listFailures()
      .filter(
        ({ node, failure, retryMillis }) =>
          isTemporary(failure) &&
          retryMillis <= context.nowMillis &&
          !search.isPending(node) &&
          !context.directory.isOrigin(node),
      )
      .sort((left, right) => left.failureCount - right.failureCount);
  }

  /**
   * Spends the `unusedWidth` of a scan round on mirrors that were busy or behind, because one repeat per idle round would let
   * hundreds of liars hide an honest one. Each waits `scanDelayMillis`, which bounds the load on an overloaded fleet.
   */
  #rescanRefusingMirrors(search: Search, unusedWidth: number): void {
    const { context } = this;
    const due = this.#listDueRepeats(search).filter(
      ({ failedMillis }) => context.nowMillis - failedMillis >= context.parameters.scanDelayMillis,
    );
    for (const { node } of due.slice(0, unusedWidth)) {
      if (!context.budget.allowsScanConnection()) return;
      search.repeatCount++;
      context.startAttempt(search, node);
    }
  }

  /** Asks mirrors again that were busy or behind. A liar can say either, so they get a share of the attempts or an idle round. */
  #repeatAttempts(search: Search, isRoundIdle: boolean): void {
    const { context } = this;
    for (const [index, { node }] of this.#listDueRepeats(search).entries()) {
      const exceedsShare =
        (search.repeatCount + 1) * context.parameters.repeatDivisor > search.attemptCount + 1;
      if (exceedsShare && !(isRoundIdle && index === 0)) return;
      search.repeatCount++;
      context.startAttempt(search, node);
    }
  }

  /** The first attempt of a search is exempt from the budget. */
  #tryStartAttempt(search: Search, mirror: NodeEntry | undefined, isFree = false): boolean {
    const { context } = this;
    const { budget } = context;
    if (!mirror) return false;
    if (search.attemptCount > 0) {
      const cost = isFree ? 0 : context.computeCost(mirror);
      if (!budget.hasTokens(cost)) return false;
      if (context.needsConnection(mirror) && !budget.allowsConnectionStart()) return false;
      budget.spendTokens(cost);
    }
    context.startAttempt(search, mirror);
    return true;
  }
}

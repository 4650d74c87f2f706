import type { NodeFilter } from './health-table.js';
import type { NodeEntry } from './node-directory.js';
import type { OriginSchedule } from './origin-schedule.js';
import type { PolicyContext } from './policy-context.js';
import type { Attempt, Search } from './search.js';

const FIRST_ROUND = 0;
export const HEDGE_ROUND = 1;
export const FAILOVER_ROUND = 2;
export const SECOND_FAILOVER_ROUND = 3;
const MIN_SCAN_WIDTH = 2;
const SCAN_REPEAT_PERIOD = 8;
/** Lengthens and spreads the rounds of thousands of pending lookups. */
const ROUND_MILLIS_PER_LOOKUP = 10;

/** The rounds in which a lookup asks nodes. A round starts when the last one is late, or when all its attempts have failed. */
export class LookupSchedule {
  /** The scan's attempts since the last answer. */
  scannedCount = 0;

  constructor(
    private readonly context: PolicyContext,
    private readonly origins: OriginSchedule,
  ) {}

  startRound(search: Search): void {
    const { context } = this;
    const { breaker, latency, parameters, random, selector } = context;
    const roundIndex = search.roundCount++;
    const coldMillis = latency.getColdDelayMillis();
    let delayMillis = Math.max(
      parameters.roundMillis,
      // One slow response must not stretch every round.
      Math.min(coldMillis, 2 * parameters.roundMillis),
      random.drawInteger(
        Math.min(ROUND_MILLIS_PER_LOOKUP * context.lookupCount, 2 * parameters.maxDelayMillis),
      ),
    );
    if (roundIndex === FIRST_ROUND) {
      delayMillis = Math.max(
        this.#startFirstRound(search),
        Math.min(
          context.retryTimeout.getMillis(),
          context.retryTimeout.computeMaxWaitMillis(search),
        ),
      );
    } else if (roundIndex === HEDGE_ROUND) {
      if (search.attemptsByUrl.size === 0) this.#startRetries(search, 1, 0);
      else if (context.hasSpareCapacity() && !latency.isAway())
        this.#tryRetry(search, selector.selectProven(search));
      delayMillis = coldMillis - latency.getWarmDelayMillis();
    } else if (!this.#awaitsDownloads(search)) {
      if (this.#needsDistantRetry(search))
        this.#tryRetry(search, context.selector.selectDistant(search));
      if (roundIndex > FAILOVER_ROUND && this.isScanning(search)) {
        this.#startScanRound(search);
      } else if (
        roundIndex <= SECOND_FAILOVER_ROUND &&
        search.refusedRound === 0 &&
        !breaker.isOverloaded()
      ) {
        const isFirstPart = roundIndex === FAILOVER_ROUND;
        this.#startFailover(search, isFirstPart);
        delayMillis = isFirstPart
          ? Math.min(coldMillis, delayMillis)
          : Math.max(coldMillis, delayMillis - coldMillis);
      } else {
        // The region may be lost, unless one of its mirrors has responded.
        const nearbyCount = roundIndex % 2 === 1 || search.responderRegion !== undefined ? 1 : 0;
        this.#startRetries(search, nearbyCount, parameters.distantWidth + 1 - nearbyCount);
      }
    }
    this.origins.askIfDue(search, this.#awaitsDownloads(search));
    // An overloaded node's answer or refusal comes late, and another request would not speed it up.
    search.roundDueMillis =
      context.nowMillis +
      Math.max(delayMillis, breaker.isOverloaded() ? parameters.roundMillis : 0);
  }

  /** A failover attempt that has connected is about to answer, so the next round would only add handshakes. */
  postponeRound(search: Search, attempt: Attempt): void {
    const { nowMillis, parameters } = this.context;
    const elapsedMillis = nowMillis - attempt.startMillis;
    // A preflight ends after 3 of 4 round trips, and a TCP handshake after 1 of 3. A forward may add another.
    const remainingMillis = attempt.hasPreflight
      ? Math.floor(elapsedMillis / 2)
      : 3 * elapsedMillis + parameters.hedgeMarginMillis;
    if (search.roundCount > FAILOVER_ROUND && !attempt.wasConnected && !this.isScanning(search)) {
      search.roundDueMillis = Math.max(
        search.roundDueMillis,
        nowMillis + Math.min(remainingMillis, parameters.roundMillis),
      );
    }
  }

  /**
   * Whether enough downloads are pending to fill a slow link. Mirrors that stall look the same, so
   * this holds for at most a third of the time without an answer.
   */
  isCongested(search: Search): boolean {
    const { scanDelayMillis, maxDownloadCount } = this.context.parameters;
    const periodMillis = 2 * scanDelayMillis;
    const downloads = search
      .listAttempts()
      .filter(({ isResponding, verified }) => isResponding && !verified);
    return (
      (downloads.length >= maxDownloadCount ||
        downloads.length + this.#countPresumedDownloads(search) >= 2 * maxDownloadCount ||
        search.hasExclusiveAttempt()) &&
      this.context.computeStallMillis(search) % (3 * periodMillis) < periodMillis
    );
  }

  isScanning(search: Search): boolean {
    return this.context.computeStallMillis(search) >= this.#computeScanDelayMillis();
  }

  /**
   * Before an exhausted lookup fails, it asks its best mirror once more, whose backoff may have
   * hidden a recovery. Returns whether that attempt is still to come or pending.
   */
  advanceFinalAttempt(search: Search): boolean {
    const { context } = this;
    search.roundDueMillis = context.nowMillis + context.parameters.roundMillis;
    if (search.finalNode) return search.isPending(search.finalNode);
    const node = context
      .listPreferred()
      .find((preferred) => !context.directory.isOrigin(preferred));
    if (node && (search.isPending(node) || context.selector.hasFreeSlot(node))) {
      search.finalNode = node;
      if (!search.isPending(node)) context.startAttempt(search, node);
    }
    return !!node;
  }

  /** A preflight's response shows that its region is reachable, so the recent lookups that were sent there may be downloading. */
  #countPresumedDownloads(search: Search): number {
    const { nowMillis, parameters } = this.context;
    const attempts = search.listAttempts();
    const regions = attempts
      .filter(({ hasPreflight, isResponding }) => hasPreflight && isResponding)
      .map(({ node }) => node.region);
    return attempts.filter(
      ({ hasPreflight, isResponding, node, startMillis }) =>
        !hasPreflight &&
        !isResponding &&
        regions.includes(node.region) &&
        nowMillis - startMillis < 4 * parameters.roundMillis,
    ).length;
  }

  /** A browser cannot stop a download, so it starts no more. Other clients wait only after they have stopped all but one. */
  #awaitsDownloads(search: Search): boolean {
    return (
      (this.context.parameters.preflightThreshold > 0 || search.hasExclusiveAttempt()) &&
      this.isCongested(search)
    );
  }

  /** Returns the delay before the next round. The first attempt needs no tokens. */
  #startFirstRound(search: Search): number {
    const { context } = this;
    const { breaker, directory, latency, parameters, selector, table } = context;
    const preferred = context
      .listPreferred()
      .filter((node) => !directory.isOrigin(node) || table.isEligible(node));
    let first = preferred.find((node) => table.isHealthy(node));
    if (!first && breaker.isOverloaded()) {
      // A busy node can refuse a request more cheaply than a handshake.
      first = table
        .listConnected()
        .find((node) => !directory.isOrigin(node) && !table.isDemoted(node));
    }
    first ??=
      preferred[0] ??
      selector.selectNearby(search) ??
      selector.selectMirror(latency.getSearchRegion(), () => true);
    this.#startIfPresent(search, first);
    if (first && table.isConnected(first)) {
      const skipsHedge = directory.isOrigin(first) || breaker.isOverloaded();
      search.roundCount = skipsHedge ? FAILOVER_ROUND : HEDGE_ROUND;
      return latency.getWarmDelayMillis();
    }
    // A mirror may have gone offline since its connection closed, so the hedges do not wait.
    search.roundCount = FAILOVER_ROUND;
    if (latency.getSearchRegion() === undefined) {
      this.#raceRegions(search);
    } else {
      for (let count = 1; count < parameters.coldWidth && context.hasSpareCapacity(); count++) {
        this.#tryRetry(search, selector.selectNearby(search));
      }
    }
    return latency.getColdDelayMillis();
  }

  /** The first connection of the race shows the nearest region. Concurrent lookups join these connections. */
  #raceRegions(search: Search): void {
    const { context } = this;
    for (let count = 1; count <= context.parameters.raceWidth; count++) {
      for (const region of context.directory.regions) {
        const pendingCount = search
          .listAttempts()
          .filter(({ node }) => node.region === region).length;
        const mirror = pendingCount < count ? context.selector.selectIn(search, region) : undefined;
        if (mirror?.region !== region || !context.budget.allowsConnectionStart()) continue;
        if (context.lookupCount === 1 && context.stallMillis === 0)
          context.startAttempt(search, mirror);
        else this.#tryRetry(search, mirror);
      }
    }
  }

  /**
   * Connects to no distant shield, because the handshakes of a lost region's clients would saturate
   * the shields, which new clients need for their time proofs. Where answers are often late, the first
   * part has a single attempt, which usually spares the others.
   */
  #startFailover(search: Search, isFirstPart: boolean): void {
    const { latency, parameters, selector, table } = this.context;
    const region = latency.getSearchRegion();
    const isNarrow = isFirstPart && this.context.expectsLateAnswers();
    const earlierCount = search.attemptCount;
    if (!isNarrow) this.#tryRetry(search, selector.selectProven(search));
    const shield = selector.selectShield(search);
    const hasShield =
      !!shield &&
      (shield.region === region || table.isConnected(shield)) &&
      this.#tryRetry(search, shield);
    if (isNarrow && hasShield) return;
    // Following a concurrent lookup's handshake is free, so without this limit each pending lookup would do so twice.
    if (isFirstPart || this.context.budget.hasTokens())
      this.#tryRetry(search, selector.selectNearby(search));
    let distantCount = search.listAttempts().filter(({ node }) => node.region !== region).length;
    // Without shields, later rounds succeed less often, so the second part adds one.
    const extraCount = isFirstPart || this.context.directory.shields.length > 0 ? 0 : 1;
    const width = isNarrow ? 0 : parameters.failoverWidth + extraCount;
    while (distantCount < width && this.#tryRetry(search, selector.selectDistant(search)))
      distantCount++;
    if (search.attemptCount === earlierCount) this.#tryRetry(search, selector.selectAny(search));
  }

  /** A wide round finds a working mirror behind silent ones sooner, but after a refusal it would add to an overload. */
  #startRetries(search: Search, nearbyCount: number, distantCount: number): void {
    const { latency, selector } = this.context;
    if (search.refusedRound > 0 || this.context.isRefused(search)) {
      this.#startSingleRetry(search);
      return;
    }
    const earlierCount = search.attemptCount;
    this.#tryRetry(search, selector.selectProven(search));
    // A distant shield replaces a distant mirror, because it needs neither a preflight nor a forward.
    let hasDistantShield = false;
    for (let count = 0; count < 2 && distantCount > 0 && !hasDistantShield; count++) {
      const shield = selector.selectShield(search);
      hasDistantShield =
        this.#tryRetry(search, shield) && shield?.region !== latency.getSearchRegion();
    }
    for (let count = hasDistantShield ? 1 : 0; count < distantCount + nearbyCount; count++) {
      const mirror =
        selector.selectRepeat(search, search.attemptCount) ??
        (count < distantCount ? selector.selectDistant(search) : selector.selectNearby(search));
      if (!this.#tryRetry(search, mirror)) break;
    }
    if (search.attemptCount === earlierCount) this.#tryRetry(search, selector.selectAny(search));
  }

  #startSingleRetry(search: Search): void {
    const { breaker, selector, table } = this.context;
    // After one standby, and while the breaker allows few retries, they go beyond the mirrors that are known to be overloaded.
    const known = selector.selectProven(search);
    const isKnownTurn =
      !!known &&
      !breaker.isOpen() &&
      (search.attemptCount < 2 || table.getHealth(known).answeredMillis > search.startMillis);
    let node = isKnownTurn ? known : undefined;
    if (search.roundCount <= FAILOVER_ROUND + 1 || search.roundCount % 2 === 1)
      node ??= selector.selectShield(search);
    if (!breaker.awaitsFailover()) node ??= selector.selectRepeat(search, search.attemptCount);
    // Other regions may be silent. One refusal does not show that the whole region is busy, but only a response shows that it is not lost.
    const isNearbyTurn =
      search.roundCount % 2 === 0 ||
      (search.responderRegion !== undefined && this.context.countSilentAttempts(search) % 3 !== 0);
    node ??=
      isNearbyTurn && !breaker.isOpen()
        ? selector.selectNearby(search)
        : selector.selectDistant(search);
    this.#tryRetry(search, node ?? selector.selectAny(search));
  }

  /**
   * A scan needs no tokens, because one honest mirror must suffice. Its rate doubles until the
   * connection limit applies, and slowly if the network may be overloaded. A mirror whose answer was
   * unacceptable, as all are in a long origin outage, is asked again only at the minimum width,
   * unless the caller has waited for `scanDelayMillis`.
   */
  #startScanRound(search: Search): void {
    const { context } = this;
    const { budget, directory, nowMillis, parameters, selector, table } = context;
    const doublingMillis = Math.max(
      parameters.roundMillis,
      Math.floor((this.#computeScanDelayMillis() - parameters.scanDelayMillis) / 4),
    );
    const doublingCount = Math.floor(
      (context.computeStallMillis(search) - this.#computeScanDelayMillis()) / doublingMillis,
    );
    const allowedCount =
      parameters.distantWidth * 2 ** Math.min(doublingCount, 20) - this.scannedCount;
    if (allowedCount <= 0) return;
    const earlierCount = search.attemptCount;
    this.#startIfPresent(search, selector.selectProven(search));
    this.#startIfPresent(search, selector.selectShield(search));
    this.#startIfPresent(search, selector.selectRepeat(search, search.roundCount));
    const width = Math.min(allowedCount, budget.countScanConnections());
    if (width > 0) {
      const isLongLookup = nowMillis - search.startMillis >= parameters.scanDelayMillis;
      const isDue: NodeFilter = (node) => {
        const { attemptedMillis, failureKind } = table.getHealth(node);
        return (
          nowMillis - attemptedMillis >= parameters.scanDelayMillis &&
          (isLongLookup || (failureKind !== 'rejected' && failureKind !== 'unjudged')) &&
          selector.isCandidate(search, node)
        );
      };
      // An honest mirror that was busy need not wait for the end of a long pass.
      const repeats = selector.hasAskedAll(search)
        ? []
        : selector.listRepeats(search, Math.floor(width / SCAN_REPEAT_PERIOD));
      for (const node of repeats) context.startAttempt(search, node);
      for (const mirror of table.listLeastRecent(
        directory.mirrors,
        isDue,
        search,
        width - repeats.length,
      ))
        context.startAttempt(search, mirror);
      table.advanceScanIndex();
    }
    const minWidth = Math.min(
      width,
      Math.ceil((MIN_SCAN_WIDTH - (search.roundCount % 2)) / context.lookupCount),
    );
    for (let count = search.attemptCount - earlierCount; count < minWidth; count++) {
      this.#startIfPresent(search, selector.selectAny(search));
    }
    this.scannedCount += search.attemptCount - earlierCount;
  }

  /** A raised `RetryTimeout` allows few retries before a deadline, so one of them must leave a region that may be lost. */
  #needsDistantRetry(search: Search): boolean {
    const { directory, latency, parameters, retryTimeout } = this.context;
    return (
      retryTimeout.isRaised() &&
      this.context.computeStallMillis(search) >= parameters.maxDelayMillis &&
      !search
        .listAttempts()
        .some(({ node }) => directory.isMirror(node) && node.region !== latency.getSearchRegion())
    );
  }

  #computeScanDelayMillis(): number {
    const { breaker, parameters, retryTimeout } = this.context;
    return Math.max(
      parameters.scanDelayMillis + 2 * retryTimeout.getMillis(),
      breaker.wasRecentlyRefused() ? parameters.overloadMillis : 0,
    );
  }

  #startIfPresent(search: Search, node: NodeEntry | undefined): void {
    if (node) this.context.startAttempt(search, node);
  }

  #tryRetry(search: Search, node: NodeEntry | undefined): boolean {
    const { context } = this;
    // A lookup that has asked every node can open no further connections, so the nodes' own backoffs pace it.
    if (
      !node ||
      !context.retryTimeout.allowsRetry(search) ||
      !(context.breaker.allowsRetry(search) || context.selector.hasAskedAll(search))
    )
      return false;
    // Following a concurrent lookup costs no tokens, whether that still awaits the handshake or has had its answer.
    // Nor does an open connection to a shield outside an overload, because silent mirrors can take every token.
    const isOpenShield =
      context.directory.isShield(node) &&
      context.table.isConnected(node) &&
      !context.breaker.wasRecentlyRefused();
    const isFree =
      context.budget.isConnecting(node) ||
      (search.isUntried(node) &&
        (isOpenShield || context.table.getHealth(node).answeredMillis > search.startMillis));
    if (!isFree && !context.budget.trySpendTokens(context.needsConnection(node))) return false;
    context.breaker.recordRetry();
    context.retryTimeout.recordRetry();
    context.startAttempt(search, node);
    return true;
  }
}

import { createFailure } from './failure.js';
import type { NodeEntry } from './node-directory.js';
import type { PolicyContext } from './policy-context.js';

export const MIN_INTERVAL_MILLIS = 1000;
export const MAX_INTERVAL_MILLIS = 1_800_000;
/** The longest interval of a client whose nearby region is lost. */
const AWAY_INTERVAL_MILLIS = 8000;
/** The interval while the `RetryTimeout` stays raised. */
const SLOW_INTERVAL_MILLIS = 20_000;
/** While the origin is stopped, every comparison of roots is a handshake that gains nothing. */
const RECHECK_FACTOR = 3;
const MAX_WIDTH = 3;
/** A probed mirror must be nearer by this much. */
const MIN_GAIN_MILLIS = 15;

/** Looks for a nearer mirror, a more current one, or a standby. Probes start only after a lookup, so an idle client sends nothing. */
export class ProbeSchedule {
  /** The regions that were no nearer than the current one, the least recently probed first. */
  readonly probedRegions = new Set<string>();
  intervalMillis = MIN_INTERVAL_MILLIS;
  dueMillis = 0;
  /** Differs between clients, so that they do not all connect at once when the origin stops. */
  readonly #suspectAgeMillis: number;
  #rootAgeMillis = 0;
  #lagDueMillis = 0;
  #slowDueMillis = 0;
  #slowProbeCount = 0;
  #wasProbeAsOld = false;
  #hasLeftOverload = false;
  #roundCount = 0;
  #lastProbed: readonly NodeEntry[] = [];

  constructor(private readonly context: PolicyContext) {
    const { suspectAgeMillis } = context.parameters;
    this.#suspectAgeMillis = suspectAgeMillis + context.random.drawInteger(suspectAgeMillis);
  }

  /** Called when the client has moved to another region, or to a shield. */
  restartProbes(): void {
    const { breaker } = this.context;
    this.#hasLeftOverload = breaker.isOverloaded() || breaker.wasRecentlyRefused();
    this.intervalMillis = (this.#hasLeftOverload ? 8 : 1) * MIN_INTERVAL_MILLIS;
    this.dueMillis = this.context.nowMillis;
    this.#roundCount = 0;
    this.#lastProbed = [];
    this.probedRegions.clear();
  }

  /** Called after `winner` has been recorded. `losers` are the mirrors of its region that were pending beside it. */
  startDueProbes(winner: NodeEntry, rootAgeMillis: number, losers: readonly NodeEntry[]): void {
    const { context } = this;
    const { directory, latency, nowMillis } = context;
    this.#rootAgeMillis = rootAgeMillis;
    if (rootAgeMillis < this.#suspectAgeMillis) {
      this.#wasProbeAsOld = false;
    } else if (nowMillis >= this.#lagDueMillis && !latency.usesOrigin()) {
      // Age alone does not tell a lagging mirror from an origin that has stopped. A whole region may lag too.
      this.#lagDueMillis = nowMillis + MIN_INTERVAL_MILLIS;
      this.#startProbe(this.#selectIn(this.#wasProbeAsOld ? undefined : latency.currentRegion));
    }
    if (!context.retryTimeout.isRaised()) {
      this.#slowDueMillis = 0;
    } else if (nowMillis >= this.#slowDueMillis) {
      // Without hedges, only a probe tells a slow mirror or region from a slow link.
      if (this.#slowDueMillis > 0)
        this.#startProbe(
          this.#selectIn(this.#slowProbeCount++ % 2 === 0 ? latency.homeRegion : undefined),
        );
      this.#slowDueMillis = nowMillis + SLOW_INTERVAL_MILLIS;
    }
    // Probes would add handshakes to an overload, and an early return would renew it. The origin must
    // be left anyway, and one refusal does not keep a client on a shield.
    const mayProbe =
      context.hasSpareCapacity() ||
      context.prefersOrigin() ||
      (directory.isShield(winner) &&
        !latency.isLoaded() &&
        !context.retryTimeout.isRaised() &&
        !context.breaker.isOverloaded());
    if (nowMillis < this.dueMillis || !mayProbe) return;
    if (this.intervalMillis >= MAX_INTERVAL_MILLIS) this.probedRegions.clear();
    if (latency.usesOrigin() && this.#lastProbed.some((mirror) => this.#wasSilent(mirror)))
      this.#hasLeftOverload = false;
    const mirrors = this.#selectMirrors(winner, losers);
    this.#lastProbed = mirrors;
    if (mirrors.length === 0 && this.probedRegions.size === 0) return;
    mirrors.forEach((mirror) => this.#startProbe(mirror));
    this.#roundCount++;
    this.dueMillis = nowMillis + this.intervalMillis;
    // Silent mirrors pay nothing for a probe, and a shield or the origin must be relieved as soon as they return.
    const urgentMillis = (this.#hasLeftOverload ? 16 : 2) * MIN_INTERVAL_MILLIS;
    const mirrorMillis =
      latency.isAway() && latency.homeRoundTripMillis <= context.parameters.nearbyMillis
        ? AWAY_INTERVAL_MILLIS
        : MAX_INTERVAL_MILLIS;
    this.intervalMillis = Math.min(
      2 * this.intervalMillis,
      directory.isMirror(winner) ? mirrorMillis : urgentMillis,
    );
  }

  /** Returns whether the client has moved to `mirror`. */
  recordAnswer(mirror: NodeEntry, roundTripMillis: number, probedAgeMillis: number): boolean {
    const { directory, latency, nowMillis, parameters, table } = this.context;
    const maxLagMillis = Math.floor(parameters.suspectAgeMillis / 2);
    const leadMillis = this.#rootAgeMillis - probedAgeMillis;
    if (-leadMillis > maxLagMillis) {
      table.recordFailure(mirror, createFailure('rejected'), nowMillis);
      this.#recordNoGain(mirror);
      return false;
    }
    const [current] = this.context.listPreferred();
    const usesMirror = !!current && directory.isMirror(current);
    const isHome = mirror.region === latency.homeRegion;
    const isCurrentRegion = mirror.region === latency.currentRegion;
    const isNearer =
      roundTripMillis + MIN_GAIN_MILLIS < latency.getRoundTripMillis() ||
      (isHome && latency.isHomeConfigured && !isCurrentRegion);
    // One timely answer keeps the least sample low, however late the current mirror's others are.
    const isFaster =
      (isHome || isCurrentRegion) && this.context.retryTimeout.exceedsRoundTrip(roundTripMillis);
    const isCurrentLagging =
      this.#rootAgeMillis >= this.#suspectAgeMillis && leadMillis > maxLagMillis;
    if (isCurrentLagging && current)
      table.recordFailure(current, createFailure('rejected'), nowMillis);
    if (
      isCurrentLagging ||
      isNearer ||
      isFaster ||
      latency.usesOrigin() ||
      (!usesMirror && (isHome || isCurrentRegion))
    ) {
      table.recordAnswer(mirror, 0);
      latency.addSample(mirror.region, roundTripMillis);
      this.#rootAgeMillis = probedAgeMillis;
      return true;
    }
    if (isCurrentRegion) {
      table.recordAnswer(mirror, mirror.url === current?.url ? 0 : 1);
    } else if (isHome && !latency.isHomeConfigured) {
      // The device has moved, or the prior was wrong.
      latency.adoptCurrentRegion();
      this.restartProbes();
    }
    this.#recordNoGain(mirror);
    return false;
  }

  /** An overloaded mirror refuses a probe at once, so one that times out is no reason to probe slowly. */
  #wasSilent(mirror: NodeEntry): boolean {
    const { failureKind, failedMillis, attemptedMillis } = this.context.table.getHealth(mirror);
    return (
      failureKind === 'unreachable' &&
      failedMillis - attemptedMillis >= this.context.parameters.maxDelayMillis
    );
  }

  #recordNoGain(mirror: NodeEntry): void {
    if (mirror.region !== this.context.latency.currentRegion) this.probedRegions.add(mirror.region);
    if (this.#rootAgeMillis >= this.#suspectAgeMillis) {
      this.#wasProbeAsOld = true;
      this.#lagDueMillis = this.context.nowMillis + RECHECK_FACTOR * this.#suspectAgeMillis;
    }
  }

  #selectMirrors(winner: NodeEntry, losers: readonly NodeEntry[]): NodeEntry[] {
    const { directory, latency, parameters, table } = this.context;
    const { currentRegion } = latency;
    const mirrors: NodeEntry[] = [];
    const addSelected = (region: string | undefined, width: number) => {
      for (let count = 0; count < width; count++) {
        const mirror = this.#selectIn(region);
        if (mirror && !mirrors.some(({ url }) => url === mirror.url)) mirrors.push(mirror);
      }
    };
    const usesMirror = directory.isMirror(winner);
    if (latency.isAway() || !usesMirror) {
      // A client on a shield or the origin takes a mirror that is no farther, if its home region has none.
      const isHomeTurn = this.#roundCount % 2 === (this.#hasLeftOverload ? 0 : 1) || usesMirror;
      const otherRegion = latency.usesOrigin() ? undefined : currentRegion;
      const width = this.#roundCount === 0 && !usesMirror && !this.#hasLeftOverload ? MAX_WIDTH : 1;
      addSelected(isHomeTurn ? latency.homeRegion : otherRegion, width);
    }
    const isFar =
      !latency.isHomeConfigured &&
      !latency.usesOrigin() &&
      Math.min(latency.getRoundTripMillis(), latency.homeRoundTripMillis) > parameters.nearbyMillis;
    // A queue on the client's link looks like distance.
    for (const region of isFar && !this.context.retryTimeout.wasRecentlyLate()
      ? directory.regions
      : []) {
      if (region !== currentRegion && !this.probedRegions.has(region)) {
        // A region that has not answered when others have gets several probes.
        addSelected(region, this.probedRegions.size === 0 ? 1 : MAX_WIDTH);
      }
    }
    const healthyCount = this.context
      .listPreferred()
      .filter((node) => table.isHealthy(node)).length;
    if (
      mirrors.length === 0 &&
      !latency.isAway() &&
      parameters.preflightThreshold > 0 &&
      healthyCount < 2
    ) {
      // The hedge needs a second live mirror, and a browser cannot see that a loser has connected.
      mirrors.push(...losers);
      if (losers.length === 0) addSelected(currentRegion, 1);
    }
    const [oldestRegion] = this.probedRegions;
    if (isFar && oldestRegion !== undefined) {
      // A delayed probe looks like distance too, so each round measures one of these regions again.
      this.probedRegions.delete(oldestRegion);
      this.probedRegions.add(oldestRegion);
      addSelected(oldestRegion, 1);
    }
    return mirrors;
  }

  /** A probe of a mirror whose handshake is unanswered would wait for the same handshake. */
  #selectIn(region: string | undefined): NodeEntry | undefined {
    const { budget, directory, latency, table } = this.context;
    const mirrors = region === undefined ? directory.mirrors : directory.getMirrorsIn(region);
    const currentUrl = latency.usesOrigin() ? undefined : this.context.listPreferred()[0]?.url;
    const isAllowed = (node: NodeEntry) => !table.isDemoted(node) && node.url !== currentUrl;
    return (
      table.selectNode(mirrors, (node) => isAllowed(node) && !budget.isConnecting(node)) ??
      table.selectNode(mirrors, isAllowed)
    );
  }

  #startProbe(node: NodeEntry | undefined): void {
    const { actions, budget, table } = this.context;
    if (!node || !budget.allowsConnectionStart()) return;
    if (this.context.needsConnection(node)) budget.recordConnectionStart(node);
    table.recordAttempt(node);
    actions.push({ type: 'StartProbe', node });
  }
}

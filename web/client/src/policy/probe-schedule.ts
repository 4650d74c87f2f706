import { createFailure, type Failure } from './failure.js';
import type { MirrorSelector } from './mirror-selector.js';
import type { NodeEntry } from './node-directory.js';
import type { PolicyContext } from './policy-context.js';

/** While the origin is stopped, every comparison is a handshake that gains nothing. */
const RECHECK_FACTOR = 3;

/** Looks for a nearer or a more current mirror. Probes start only after a lookup, so an idle client sends nothing. */
export class ProbeSchedule {
  /** The regions that were no nearer than the current one. */
  readonly probedRegions = new Set<string>();
  intervalMillis: number;
  dueMillis = 0;
  /** Differs between clients, so that they do not all connect at once when the origin stops. */
  readonly #suspectAgeMillis: number;
  #rootAgeMillis = 0;
  #lagDueMillis = 0;
  #wasProbeAsOld = false;
  /** A client on the origin probes its home region and any region in turn. */
  #hasProbedHome = false;
  #hasLeftOverload = false;

  constructor(
    private readonly context: PolicyContext,
    private readonly selector: MirrorSelector,
  ) {
    const { probeIntervalMillis, suspectAgeMillis } = context.parameters;
    this.intervalMillis = probeIntervalMillis;
    this.#suspectAgeMillis = suspectAgeMillis + context.random.drawInteger(suspectAgeMillis);
  }

  /** Called after a lookup whose winner has been recorded. */
  startDueProbes(
    rootAgeMillis: number,
    hasChangedRegion: boolean,
    suspectsOverload: boolean,
  ): void {
    const { latency, nowMillis, parameters } = this.context;
    this.#rootAgeMillis = rootAgeMillis;
    if (hasChangedRegion) {
      this.#hasLeftOverload = this.#hasProbedHome = suspectsOverload;
      // An early return from another region would renew the overload.
      const delayMillis = suspectsOverload && !latency.usesOrigin() ? parameters.maxDelayMillis : 0;
      this.intervalMillis = Math.max(2 * delayMillis, parameters.probeIntervalMillis);
      this.dueMillis = nowMillis + delayMillis;
      this.probedRegions.clear();
    }
    if (suspectsOverload && !latency.usesOrigin()) {
      this.dueMillis = Math.max(this.dueMillis, nowMillis + parameters.overloadProbeMillis);
    }
    if (rootAgeMillis < this.#suspectAgeMillis) {
      this.#wasProbeAsOld = false;
    } else if (nowMillis >= this.#lagDueMillis && !latency.usesOrigin()) {
      // Age alone does not tell a lagging mirror from an origin that has stopped. A whole region may lag too.
      this.#lagDueMillis = nowMillis + parameters.probeIntervalMillis;
      const mirrors = this.#wasProbeAsOld ? [] : this.#selectIn(latency.currentRegion);
      this.#tryStartProbes(mirrors.length > 0 ? mirrors : this.#selectIn(undefined));
    }
    if (nowMillis >= this.dueMillis) this.#probeNearerMirrors();
  }

  recordFailure(mirror: NodeEntry, failure: Failure): void {
    this.context.penalizeMirror(mirror, failure);
    this.#hasLeftOverload ||= failure.kind === 'busy';
  }

  recordAnswer(mirror: NodeEntry, roundTripMillis: number, probedAgeMillis: number): void {
    const { context } = this;
    const { latency, parameters } = context;
    const leadMillis = this.#rootAgeMillis - probedAgeMillis;
    const isHome = mirror.region === latency.homeRegion;
    const isNearer =
      roundTripMillis + parameters.hedgeMarginMillis < latency.getRoundTripMillis() ||
      (isHome && latency.isHomeConfigured && mirror.region !== latency.currentRegion);
    const isCurrentOld = this.#rootAgeMillis >= this.#suspectAgeMillis;
    const isCurrentLagging = isCurrentOld && leadMillis > parameters.maxLagMillis;
    const [current] = context.listPreferred();
    if (current && isCurrentLagging && !latency.usesOrigin()) {
      context.penalizeMirror(current, createFailure('rejected'));
    }
    if (-leadMillis > parameters.maxLagMillis) {
      context.penalizeMirror(mirror, createFailure('rejected'));
    } else if (isCurrentLagging || isNearer || latency.usesOrigin()) {
      context.preferMirror(mirror);
      latency.addSample(mirror.region, roundTripMillis);
      this.#rootAgeMillis = probedAgeMillis;
      return;
    } else if (isHome && !latency.isHomeConfigured && !latency.isHomeNearby()) {
      // The device has moved, or the earlier measurement was wrong.
      latency.adoptCurrentRegion();
    }
    this.probedRegions.add(mirror.region);
    if (isCurrentOld) {
      this.#wasProbeAsOld = true;
      this.#lagDueMillis = context.nowMillis + RECHECK_FACTOR * this.#suspectAgeMillis;
    }
  }

  /** Regions that have not answered are probed ever more rarely, and at the longest interval all are probed anew. */
  #probeNearerMirrors(): void {
    const { nowMillis, parameters } = this.context;
    const maxMillis = parameters.maxProbeIntervalMillis;
    if (this.intervalMillis >= maxMillis) this.probedRegions.clear();
    const mirrors = this.#selectNearerMirrors();
    if (
      this.#tryStartProbes(mirrors, this.probedRegions.size > 0) ||
      (mirrors.length === 0 && (this.probedRegions.size > 0 || this.#defersRegionProbes()))
    ) {
      this.dueMillis = nowMillis + Math.min(this.intervalMillis, maxMillis);
      // Silent mirrors pay nothing for a probe, and the origin must be relieved as soon as they return.
      const awaitsMirrors = this.context.latency.usesOrigin() && !this.#hasLeftOverload;
      this.intervalMillis = Math.min(
        2 * this.intervalMillis,
        awaitsMirrors ? 2 * parameters.probeIntervalMillis : maxMillis,
      );
    }
  }

  #selectNearerMirrors(): NodeEntry[] {
    const { directory, latency, parameters } = this.context;
    if (latency.usesOrigin()) {
      const mirrors = this.#hasProbedHome ? [] : this.#selectIn(latency.homeRegion);
      this.#hasProbedHome = mirrors.length > 0;
      return mirrors.length > 0 ? mirrors : this.#selectIn(undefined);
    }
    if (latency.homeRegion !== latency.currentRegion) {
      const mirrors = this.#selectIn(latency.homeRegion);
      const isListed = mirrors.some((mirror) => !directory.isInactive(mirror));
      if (latency.isHomeConfigured || isListed) return mirrors;
    }
    const isNearby = latency.getRoundTripMillis() <= parameters.nearbyMillis;
    if (latency.isHomeConfigured || isNearby || this.#defersRegionProbes()) return [];
    const regions = directory.regions.filter(
      (region) => region !== latency.currentRegion && !this.probedRegions.has(region),
    );
    // Each answer widens the next round, so the width doubles unless mirrors shed the probes.
    const width = parameters.probeWidth + this.probedRegions.size;
    // Once some regions have answered, the last probe of each other one has failed, unless width excluded it.
    const isRepeat = this.probedRegions.size > 0 && 2 * regions.length <= width;
    const mirrors = this.context.random
      .drawSample(regions, width)
      .flatMap((region) => (isRepeat ? [region, region] : [region]))
      .flatMap((region) => this.#selectIn(region));
    return [...new Set(mirrors)];
  }

  /**
   * Slow responses of a nearby region show queues, and probes of all regions would spread that overload.
   * They still run at the longest interval, because a proxy may have answered the TCP handshake.
   */
  #defersRegionProbes(): boolean {
    const { latency, parameters } = this.context;
    return latency.isHomeNearby() && this.intervalMillis < parameters.maxProbeIntervalMillis;
  }

  /** Returns at most one mirror. */
  #selectIn(region: string | undefined): NodeEntry[] {
    const { directory } = this.context;
    const mirror = this.selector.selectProbed(
      region === undefined ? directory.mirrors : directory.getMirrorsIn(region),
    );
    return mirror ? [mirror] : [];
  }

  #tryStartProbes(mirrors: readonly NodeEntry[], isRepeat = false): boolean {
    const { context } = this;
    const { budget, parameters } = context;
    const cost = mirrors.reduce((sum, mirror) => sum + context.computeCost(mirror), 0);
    // Probes leave tokens for hedges. Those that relieve the origin or repeat failed ones are free.
    const requiredCount =
      context.latency.usesOrigin() || isRepeat
        ? 0
        : Math.min(cost + Math.floor(parameters.budgetTokens / 4), parameters.budgetTokens);
    if (mirrors.length === 0 || !budget.hasTokens(requiredCount)) return false;
    if (!budget.allowsConnectionStart()) return false;
    budget.spendTokens(requiredCount === 0 ? 0 : cost);
    for (const node of mirrors) {
      if (context.needsConnection(node)) {
        budget.recordConnectionStart(node, context.nowMillis + parameters.attemptTimeoutMillis);
      }
      context.actions.push({ type: 'StartProbe', node });
    }
    return true;
  }
}

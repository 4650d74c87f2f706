import type { PolicyParameters } from './policy-parameters.js';

/** The region of every origin node, which no mirror's region can equal. */
export const ORIGIN_REGION = '';
/** TCP and TLS. */
export const HANDSHAKE_ROUND_TRIPS = 2;
export const SAMPLE_COUNT = 16;
const INITIAL_ROUND_TRIP_MILLIS = 40;

/** The recent response times in the region that the client uses, the delays that follow from them, and the nearest region. */
export class LatencyEstimator {
  samplesMillis: number[] = [];
  readonly isHomeConfigured: boolean;
  /** The region of the first preferred node, and of the samples. */
  currentRegion: string | undefined;
  /** The configured region, or else the nearest one that has been measured, or else the prior. */
  homeRegion: string | undefined;
  homeRoundTripMillis: number;
  /** The queue time that the last winner reported. */
  queueMillis = 0;
  /** Each failover that the region itself answered adds `SAMPLE_COUNT`, and each answer subtracts 1. */
  #lateScore = 0;

  constructor(
    private readonly parameters: PolicyParameters,
    configuredRegion: string | undefined,
    regionPrior: string | undefined,
  ) {
    this.isHomeConfigured = configuredRegion !== undefined;
    this.homeRegion = configuredRegion ?? regionPrior;
    // A prior counts as distant until it has been measured.
    this.homeRoundTripMillis = parameters.nearbyMillis + 1;
  }

  /** `sampleMillis` is a response time without a handshake. */
  addSample(region: string, sampleMillis: number): void {
    if (region !== this.currentRegion) this.samplesMillis = [];
    this.currentRegion = region;
    this.samplesMillis = [...this.samplesMillis, sampleMillis].slice(-SAMPLE_COUNT);
    const isNearest =
      this.homeRegion === undefined ||
      region === this.homeRegion ||
      this.getRoundTripMillis() < this.homeRoundTripMillis;
    if (!this.isHomeConfigured && !this.usesOrigin() && isNearest) this.adoptCurrentRegion();
  }

  recordLateness(wasLate: boolean): void {
    const score = this.#lateScore + (wasLate ? SAMPLE_COUNT : 0) - 1;
    this.#lateScore = Math.max(0, Math.min(score, 4 * SAMPLE_COUNT));
  }

  /** Whether the region's answers are often late, so that a late one is no sign of an outage. */
  isOftenLate(): boolean {
    return this.#lateScore >= SAMPLE_COUNT;
  }

  adoptCurrentRegion(): void {
    this.homeRegion = this.currentRegion;
    this.homeRoundTripMillis = this.getRoundTripMillis();
  }

  usesOrigin(): boolean {
    return this.currentRegion === ORIGIN_REGION;
  }

  isAway(): boolean {
    return this.homeRegion !== this.currentRegion;
  }

  isLoaded(): boolean {
    return this.queueMillis >= this.parameters.loadedQueueMillis;
  }

  /** Returns the region in which a search looks first, if one is known. */
  getSearchRegion(): string | undefined {
    return this.usesOrigin() ? this.homeRegion : (this.currentRegion ?? this.homeRegion);
  }

  /** Forwarding, queues and lost packets only ever add to a response time, so the least is the round trip. */
  getRoundTripMillis(): number {
    return this.samplesMillis.length === 0
      ? INITIAL_ROUND_TRIP_MILLIS
      : Math.min(...this.samplesMillis);
  }

  /**
   * Returns the time after which a response on an open connection is late: the median, and one more
   * round trip for a mirror that forwards the query. Queues count several times, so a client hedges
   * less as they grow.
   */
  getWarmDelayMillis(): number {
    const { hedgeMarginMillis, minHedgeMillis, maxDelayMillis } = this.parameters;
    const roundTripMillis = this.getRoundTripMillis();
    const sorted = [...this.samplesMillis].sort((first, second) => first - second);
    const medianMillis = sorted[Math.floor((sorted.length - 1) / 2)] ?? roundTripMillis;
    const delayMillis =
      medianMillis +
      Math.max(roundTripMillis, medianMillis - roundTripMillis) +
      4 * this.queueMillis +
      hedgeMarginMillis;
    return Math.max(minHedgeMillis, Math.min(delayMillis, maxDelayMillis));
  }

  /** Returns the time after which a response on a new connection is late. */
  getColdDelayMillis(): number {
    const handshakeMillis = HANDSHAKE_ROUND_TRIPS * this.getRoundTripMillis();
    return this.getWarmDelayMillis() + Math.min(handshakeMillis, this.parameters.maxDelayMillis);
  }
}

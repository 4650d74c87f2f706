import type { PolicyParameters } from './policy-parameters.js';

/** The region of every origin node, which no mirror's region can equal. */
export const ORIGIN_REGION = '';
/** TCP and TLS. */
export const HANDSHAKE_ROUND_TRIPS = 2;
/** A mirror that forwards the query to a holder needs a second round trip. */
const FORWARDED_ROUND_TRIPS = 2;

/** The recent response times in the region that the client uses, the delays that follow, and the nearest region. */
export class LatencyEstimator {
  samplesMillis: number[] = [];
  /** The region of the last winner, and of the samples. */
  currentRegion: string | undefined;
  homeRoundTripMillis = 0;
  readonly isHomeConfigured: boolean;

  /** @param homeRegion the configured region, or else the nearest one that has been measured */ /** The home region, while its last TCP handshake took at most `nearbyMillis`. A mirror's queue does not delay one. */
  #nearbyRegion: string | undefined;

  constructor(
    private readonly parameters: PolicyParameters,
    public homeRegion: string | undefined,
  ) {
    this.isHomeConfigured = homeRegion !== undefined;
  }

  /** @param sampleMillis a response time without a handshake */
  addSample(region: string, sampleMillis: number): void {
    const earlierMillis = region === this.currentRegion ? this.samplesMillis : [];
    this.currentRegion = region;
    if (this.homeRegion === undefined && this.#nearbyRegion !== undefined) {
      this.homeRegion = this.#nearbyRegion;
      this.homeRoundTripMillis = this.parameters.nearbyMillis;
    }
    this.samplesMillis = [...earlierMillis, sampleMillis].slice(-this.parameters.sampleCount);
    if (
      !this.isHomeConfigured &&
      region !== ORIGIN_REGION &&
      ((this.homeRegion ?? region) === region ||
        this.getRoundTripMillis() < this.homeRoundTripMillis)
    ) {
      this.adoptCurrentRegion();
    }
  }

  recordConnectTime(region: string, connectMillis: number): void {
    if (region === this.homeRegion || (this.homeRegion ?? this.#nearbyRegion) === undefined) {
      this.#nearbyRegion = connectMillis <= this.parameters.nearbyMillis ? region : undefined;
    }
  }

  isHomeNearby(): boolean {
    return this.#nearbyRegion !== undefined && this.#nearbyRegion === this.homeRegion;
  }

  adoptCurrentRegion(): void {
    this.homeRegion = this.currentRegion;
    this.homeRoundTripMillis = this.getRoundTripMillis();
  }

  usesOrigin(): boolean {
    return this.currentRegion === ORIGIN_REGION;
  }

  /** The region in which a search looks first. */
  getSearchRegion(): string | undefined {
    return this.usesOrigin() ? this.homeRegion : (this.currentRegion ?? this.homeRegion);
  }

  /** Forwarding, queues and lost packets only add to a response time, so the least is the round trip. */
  getRoundTripMillis(): number {
    return this.samplesMillis.length === 0
      ? this.parameters.initialRoundTripMillis
      : Math.min(...this.samplesMillis);
  }

  /** The delay of the nearby round after a request on an open connection. A tail probe needs it early. */
  getNearbyDelayMillis(): number {
    const { tailProbeCount, hedgeMarginMillis } = this.parameters;
    const warmMillis = this.getWarmDelayMillis();
    return tailProbeCount === 0
      ? warmMillis
      : Math.min(this.getRoundTripMillis() + hedgeMarginMillis, warmMillis);
  }

  /** Without queues, the fastest quarter of the responses takes one round trip. */
  hasQueueingDelay(): boolean {
    return (
      this.#getPercentileMillis(25) > this.getRoundTripMillis() + this.parameters.hedgeMarginMillis
    );
  }

  /** The time after which a response on an open connection is late. */
  getWarmDelayMillis(): number {
    const { hedgeMarginMillis, minHedgeMillis, maxDelayMillis } = this.parameters;
    const delayMillis = FORWARDED_ROUND_TRIPS * this.#getPercentileMillis() + hedgeMarginMillis;
    return Math.max(minHedgeMillis, Math.min(delayMillis, maxDelayMillis));
  }

  /** The time after which a response on a new connection is late. */
  getColdDelayMillis(): number {
    return this.getWarmDelayMillis() + this.getHandshakeMillis();
  }

  getHandshakeMillis(): number {
    const millis = HANDSHAKE_ROUND_TRIPS * this.#getPercentileMillis();
    return Math.min(millis, this.parameters.maxDelayMillis);
  }

  /** The time after which a response from another region on a new connection is late. */
  getLaterDelayMillis(): number {
    return Math.max(this.parameters.laterHedgeMillis, this.getColdDelayMillis());
  }

  /** Unlike the round trip, this rises with the mirrors' queues, so a client hedges less in an overload. */
  #getPercentileMillis(percentile = this.parameters.hedgePercentile): number {
    const sorted = this.samplesMillis.toSorted((left, right) => left - right);
    const index = Math.floor(((sorted.length - 1) * percentile) / 100);
    return sorted[index] ?? this.parameters.initialRoundTripMillis;
  }
}

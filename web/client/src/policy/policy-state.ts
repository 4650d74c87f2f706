/** A property of the node at `url` that ends at `untilMillis`. */
export interface Expiry {
  readonly url: string;
  readonly untilMillis: number;
}

/**
 * What a policy has learned, for the next process or worker. Its size does not grow with the
 * network, and losing it costs only time. Times are on the policy's clock.
 */
export interface PolicyState {
  readonly preferredUrls: readonly string[];
  /** Until when each connection is assumed to be open. */
  readonly connections: readonly Expiry[];
  readonly penalties: readonly Expiry[];
  readonly homeRegion?: string;
  readonly homeRoundTripMillis: number;
  readonly currentRegion?: string;
  readonly samplesMillis: readonly number[];
  /** The next mirror of a full scan. */
  readonly scanIndex: number;
  /** The time that lookups have lasted since one succeeded. */
  readonly failedMillis: number;
  /** The regions that a probe has found to be no nearer than the current one. */
  readonly probedRegions: readonly string[];
  readonly probeIntervalMillis: number;
  readonly probeDueMillis: number;
}

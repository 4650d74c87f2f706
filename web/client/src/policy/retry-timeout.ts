import type { PolicyContext } from './policy-context.js';
import type { Search } from './search.js';

/** A lookup on a new connection passes the queue this many times. */
const RESPONSE_FACTOR = 3;
/** A late answer is remembered for this multiple of its response time, and at most `MAX_MEMORY_MILLIS`. */
const MEMORY_FACTOR = 60;
const MAX_MEMORY_MILLIS = 60_000;

/**
 * The least time between a client's retries, like TCP's retransmission timeout. Silence does not
 * tell a lost node from a queue on the client's own link, but an answer that arrives late does: the
 * retries beside it only lengthened that queue. So a late answer raises the timeout, and timely
 * ones lower it to 0, where the `LookupSchedule` alone applies.
 */
export class RetryTimeout {
  #timeoutMillis = 0;
  #memoryEndMillis = 0;
  #retriedMillis = 0;
  /** The latest start of an attempt that was answered within `roundMillis`. */
  #timelyStartMillis = 0;

  constructor(private readonly context: PolicyContext) {}

  /** Returns 0 after a refusal, because the `CircuitBreaker` then paces the retries. */
  getMillis(): number {
    return this.wasRecentlyLate() && !this.context.breaker.wasRecentlyRefused()
      ? this.#timeoutMillis
      : 0;
  }

  isRaised(): boolean {
    return this.getMillis() > 0;
  }

  /**
   * Returns the time until `search` or the client has had no answer for the maximum timeout. No wait
   * for the timeout lasts longer, or every lookup with a deadline of 10 s would end before it.
   */
  computeMaxWaitMillis(search: Search): number {
    const { context } = this;
    return Math.max(0, 2 * context.parameters.maxDelayMillis - context.computeStallMillis(search));
  }

  /** Whether one of the recent answers was late. */
  wasRecentlyLate(): boolean {
    return this.context.nowMillis < this.#memoryEndMillis;
  }

  /** Whether the timeout rests on answers that took over twice `roundTripMillis`. */
  exceedsRoundTrip(roundTripMillis: number): boolean {
    return this.getMillis() > 2 * RESPONSE_FACTOR * roundTripMillis;
  }

  /** Records the authentic answer of an attempt that started at `startMillis`. */
  recordVerified(startMillis: number): void {
    if (this.context.nowMillis - startMillis <= this.context.parameters.roundMillis)
      this.#timelyStartMillis = Math.max(this.#timelyStartMillis, startMillis);
  }

  /** Records the response time of a winning attempt, whose sample the `LatencyEstimator` already has. */
  recordResponse(responseMillis: number): void {
    const { latency, nowMillis, parameters } = this.context;
    const loweredMillis = Math.floor((this.getMillis() * 3) / 4);
    this.#timeoutMillis = 2 * loweredMillis < parameters.roundMillis ? 0 : loweredMillis;
    // The cold delay grows with a lasting queue, but no distance explains two rounds.
    if (responseMillis > Math.min(latency.getColdDelayMillis(), 2 * parameters.roundMillis)) {
      // A single short delay is usually a lost packet or a slow forward.
      if (this.wasRecentlyLate() || responseMillis > parameters.roundMillis) {
        this.#timeoutMillis = Math.min(
          Math.max(this.#timeoutMillis, RESPONSE_FACTOR * responseMillis),
          2 * parameters.maxDelayMillis,
        );
      }
      this.#memoryEndMillis = Math.max(
        this.#memoryEndMillis,
        nowMillis + Math.min(MEMORY_FACTOR * responseMillis, MAX_MEMORY_MILLIS),
      );
    }
  }

  /**
   * Allows one round per timeout for all lookups together, and from three times `roundMillis` one
   * attempt.
   */
  allowsRetry(search: Search): boolean {
    const { breaker, nowMillis, parameters } = this.context;
    const intervalMillis = Math.max(this.getMillis(), this.#computeInitialMillis());
    if (intervalMillis === 0 || search.attemptsByUrl.size === 0 || breaker.wasRecentlyRefused())
      return true;
    // No queue on the link explains a silence that a later request has overtaken.
    const overtakenMillis = this.#timelyStartMillis - parameters.roundMillis;
    if (search.listAttempts().every(({ startMillis }) => startMillis <= overtakenMillis))
      return true;
    if (this.#retriedMillis === nowMillis) return this.getMillis() < 3 * parameters.roundMillis;
    const latestMillis = nowMillis - intervalMillis;
    return (
      this.#retriedMillis <= latestMillis &&
      (this.computeMaxWaitMillis(search) === 0 ||
        search.listAttempts().every(({ startMillis }) => startMillis <= latestMillis))
    );
  }

  recordRetry(): void {
    this.#retriedMillis = this.context.nowMillis;
  }

  /** A client that has never had an answer knows nothing about its link, so after the failover it backs off exponentially. */
  #computeInitialMillis(): number {
    const { latency, parameters, stallMillis } = this.context;
    return latency.samplesMillis.length === 0 && stallMillis >= 2 * parameters.roundMillis
      ? Math.min(Math.floor((stallMillis * 3) / 4), 2 * parameters.maxDelayMillis)
      : 0;
  }
}

import type { PolicyContext } from './policy-context.js';
import type { Search } from './search.js';

/** A closed connection may be a shed one, but also an offline host, so it counts half, and only up to `OPEN_SCORE`. */
const BUSY_SCORE = 2;
const OPEN_SCORE = 3 * BUSY_SCORE;
const MAX_SCORE = 6 * BUSY_SCORE;
const MAX_BACKOFF_MILLIS = 30_000;

/**
 * Paces the retries of all lookups of a client while nodes refuse them. Refusals raise a score, and
 * answers lower it. From `OPEN_SCORE` on, each retry suspends the others for a backoff. A lookup's
 * first attempt is always sent, and its refusal suspends the retries of older lookups, so that an
 * overloaded network spends its capacity on answers that are still timely.
 */
export class CircuitBreaker {
  #score = 0;
  #retryScore = 0;
  #retryMillis = 0;
  #lateRetryMillis = 0;
  #refusalEndMillis = 0;
  #busyEndMillis = 0;

  constructor(private readonly context: PolicyContext) {}

  isOpen(): boolean {
    const { nowMillis, parameters } = this.context;
    return (
      this.#score >= OPEN_SCORE && nowMillis < this.#refusalEndMillis + parameters.overloadMillis
    );
  }

  /** Whether a node was busy or closed the connection within `overloadMillis`. */
  wasRecentlyRefused(): boolean {
    return this.context.nowMillis < this.#refusalEndMillis;
  }

  /** Whether a node has said that it is busy or nearly so, and refusals have continued since. */
  isOverloaded(): boolean {
    return this.context.nowMillis < this.#busyEndMillis;
  }

  allowsRetry(search: Search): boolean {
    const { nowMillis, parameters } = this.context;
    // A lookup may replace one failover attempt whose node is silent.
    if (!this.isOpen() || search.listAttempts().filter(({ isFailover }) => isFailover).length === 1)
      return true;
    const isLate = nowMillis - search.startMillis > parameters.roundMillis;
    return nowMillis >= Math.max(this.#retryMillis, isLate ? this.#lateRetryMillis : 0);
  }

  recordRetry(): void {
    if (!this.isOpen()) {
      this.#retryScore = 0;
      return;
    }
    // Refused first attempts show only that the same mirrors are still busy, so they do not lengthen this backoff.
    this.#retryScore = Math.min(Math.max(this.#retryScore + BUSY_SCORE, OPEN_SCORE), this.#score);
    this.#retryMillis = this.context.nowMillis + this.#drawBackoffMillis(this.#retryScore);
  }

  recordRefusal(isBusy: boolean): void {
    const { nowMillis, parameters } = this.context;
    if (nowMillis >= this.#refusalEndMillis + parameters.overloadMillis) this.#score = 0;
    this.#score = isBusy
      ? Math.min(this.#score + BUSY_SCORE, MAX_SCORE)
      : Math.max(this.#score, Math.min(this.#score + 1, OPEN_SCORE));
    this.#refusalEndMillis = nowMillis + parameters.overloadMillis;
    if (isBusy || this.isOverloaded()) this.recordOverload();
    if (this.isOpen()) this.#lateRetryMillis = nowMillis + this.#drawBackoffMillis(this.#score);
  }

  recordOverload(): void {
    this.#busyEndMillis = this.context.nowMillis + this.context.parameters.overloadMillis;
  }

  /**
   * An answer from a long queue does not show that the overload has ended.
   *
   * @param hasWonRace whether a node that was asked at the same time has refused, which by itself shows only a faulty node
   */
  recordAnswer(isLoaded: boolean, hasWonRace: boolean): void {
    if (hasWonRace && !isLoaded && this.#score <= BUSY_SCORE) {
      this.#refusalEndMillis = 0;
      this.#busyEndMillis = 0;
    }
    this.#score = isLoaded ? Math.max(0, this.#score - BUSY_SCORE) : Math.floor(this.#score / 4);
  }

  #drawBackoffMillis(score: number): number {
    const { parameters, random } = this.context;
    const backoffMillis = Math.min(
      2 * parameters.roundMillis * 2 ** (score - OPEN_SCORE),
      MAX_BACKOFF_MILLIS,
    );
    return Math.floor(backoffMillis / 2) + random.drawInteger(backoffMillis);
  }
}

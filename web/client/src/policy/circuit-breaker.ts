import type { PolicyContext } from './policy-context.js';
import type { Search } from './search.js';

/** A closed connection may be a shed one, but also an offline host, so outside an overload it counts half. */
const BUSY_SCORE = 2;
/** One refusal may come from a faulty mirror, or concern only its query. */
const OVERLOAD_SCORE = 2 * BUSY_SCORE;
const OPEN_SCORE = 3 * BUSY_SCORE;
const MAX_SCORE = 6 * BUSY_SCORE;
const MAX_BACKOFF_MILLIS = 8000;
/** A client that no node has told "busy" may lack any connection, so only this many refusals double its backoff. */
const STEPS_PER_DOUBLING = 2;
/** Once its own mirror and a failover have refused it in a confirmed overload, a lookup cannot be timely anyway. */
const CONFIRMED_DOUBLING_COUNT = 2;
const MAX_STEP_COUNT = 4 * STEPS_PER_DOUBLING;
/** This many consecutive silent retries are each replaced after one round, unless queues or closed connections show a real overload. */
const PROMPT_RETRY_COUNT = 8;

/**
 * Paces the retries of all lookups of a client while nodes refuse them. Refusals raise a score, and
 * answers lower it. From `OPEN_SCORE` on, the client retries once per round, and each refused retry
 * suspends the others for a backoff. A request to a lost node costs the network nothing, so only a
 * series of silent retries starts a backoff. A lookup's first attempt is always sent.
 */
export class CircuitBreaker {
  #score = 0;
  #backoffStepCount = 0;
  /** The retries since the breaker opened or one was refused. */
  #silentRetryCount = 0;
  /** Whether a node has said "busy" since the last answer. */
  #wasBusy = false;
  /** Whether a node has closed a connection since the last answer. */
  #wasClosed = false;
  /** Whether the last answer came from a long queue. */
  #wasNearlyFull = false;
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

  /** Whether the breaker is open although no failover has been refused, so that only the region may be busy. */
  awaitsFailover(): boolean {
    return this.isOpen() && this.#backoffStepCount === 0;
  }

  /** Whether a node was busy or closed the connection within `overloadMillis`. */
  wasRecentlyRefused(): boolean {
    return this.context.nowMillis < this.#refusalEndMillis;
  }

  /** Whether nodes have said that they are busy or nearly so, and refusals have continued since. */
  isOverloaded(): boolean {
    return this.context.nowMillis < this.#busyEndMillis;
  }

  /** Whether the overload rests on more than closed connections since an answer that had no long queue. */
  isOverloadConfirmed(): boolean {
    return this.isOverloaded() && (this.#wasBusy || this.#wasNearlyFull);
  }

  /** An old lookup waits longer, so that an overloaded network spends its capacity on answers that are still timely. */
  allowsRetry(search: Search): boolean {
    const { nowMillis, parameters } = this.context;
    const ageMillis = nowMillis - search.startMillis;
    // An overloaded node would have refused the lookup by now.
    if (
      !this.isOpen() ||
      (this.context.refusedMillis < search.startMillis &&
        search.attemptsByUrl.size > 0 &&
        ageMillis >= 2 * parameters.roundMillis)
    )
      return true;
    const isLate = ageMillis > parameters.roundMillis;
    return nowMillis >= Math.max(this.#retryMillis, isLate ? this.#lateRetryMillis : 0);
  }

  recordRetry(): void {
    const { latency, nowMillis, parameters } = this.context;
    this.#silentRetryCount = this.isOpen() ? this.#silentRetryCount + 1 : 0;
    if (!this.isOpen()) return;
    // A client that sees handshakes can tell a shed connection from a refused one, as while it was offline.
    const wasShed = this.#wasClosed && (this.isOverloaded() || parameters.preflightThreshold > 0);
    const doublingCount = Math.max(
      0,
      this.#silentRetryCount - (latency.isLoaded() || wasShed ? 1 : PROMPT_RETRY_COUNT),
    );
    this.#retryMillis =
      nowMillis +
      Math.min(parameters.roundMillis * 2 ** Math.min(doublingCount, 4), MAX_BACKOFF_MILLIS);
  }

  /** @param startsBackoff whether the refusal shows more than that the client's own mirrors are still busy */
  recordRefusal(isBusy: boolean, startsBackoff: boolean): void {
    const { nowMillis, parameters, random } = this.context;
    if (nowMillis >= this.#refusalEndMillis + parameters.overloadMillis) {
      this.#score = 0;
      this.#backoffStepCount = 0;
    }
    this.#wasBusy ||= isBusy;
    this.#wasClosed ||= !isBusy;
    this.#score = Math.min(
      this.#score + (isBusy || this.isOverloaded() ? BUSY_SCORE : 1),
      MAX_SCORE,
    );
    this.#refusalEndMillis = nowMillis + parameters.overloadMillis;
    if (this.isOverloaded() || (isBusy && this.#score >= OVERLOAD_SCORE)) this.recordOverload();
    const isConfirmed = this.isOverloadConfirmed();
    if (!startsBackoff || !(this.isOpen() || isConfirmed)) return;
    this.#score = Math.max(this.#score, OPEN_SCORE);
    const doublingCount =
      Math.floor(this.#backoffStepCount / STEPS_PER_DOUBLING) +
      (isConfirmed ? CONFIRMED_DOUBLING_COUNT : 0);
    const backoffMillis = Math.min(
      2 * parameters.roundMillis * 2 ** doublingCount,
      MAX_BACKOFF_MILLIS,
    );
    const halfMillis = Math.floor(backoffMillis / 2);
    this.#backoffStepCount = Math.min(
      this.#backoffStepCount + (isConfirmed ? STEPS_PER_DOUBLING : 1),
      MAX_STEP_COUNT,
    );
    this.#retryMillis = nowMillis + halfMillis + random.drawInteger(backoffMillis);
    this.#silentRetryCount = 0;
    this.#lateRetryMillis = this.#retryMillis + (this.#wasBusy ? halfMillis : 0);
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
    this.#backoffStepCount = isLoaded
      ? Math.max(0, this.#backoffStepCount - STEPS_PER_DOUBLING)
      : 0;
    this.#wasBusy = false;
    this.#wasClosed = false;
    this.#wasNearlyFull = isLoaded;
  }
}

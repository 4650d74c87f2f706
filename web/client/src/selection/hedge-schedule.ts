import type { RetryLimiter } from './retry-limiter.js';

const SECOND_HEDGE_SIZE = 6;
/** From this time, hedges double until they cover every mirror. */
const SWEEP_START_MS = 10_000;
const MAX_SWEEP_SIZE = 64;
/** A failure before this time is a refusal or a rejected answer, never a timeout. */
const FAST_FAILURE_MS = 2000;
const MAX_UNBUDGETED_REPLACEMENTS = 32;
const CONGESTED_BUSY_COUNT = 2;
const NEW_MIRROR_HEDGE_PERIOD = 5;
const MAX_FOLLOWING_MS = 10_000;
const MAX_TIME_HEDGE_SIZE = 16;

export interface Hedge {
  readonly index: number;
  readonly elapsedMs: number;
  readonly firstHedgeSize: number;
}

/** When one search may start further attempts (docs/client.md). */
export interface HedgeSchedule {
  takeHedgeSize(hedge: Hedge): number;
  /** Whether another mirror is asked at once after a failure. */
  takeReplacement(elapsedMs: number, isBusy: boolean): boolean;
  allowsOrigin(): boolean;
  /** Whether a hedge asks the first preferred mirror again, which saves a handshake in an overload. */
  repeatsPreferred?(hedgeCount: number): boolean;
  close?(): void;
}

/** A dead mirror and an overloaded one can look alike, so extra attempts need budget or the permit. */
export class LookupSchedule implements HedgeSchedule {
  #busyCount = 0;
  #unbudgetedCount = 0;
  #sweepSize = 1;

  constructor(private readonly limiter: RetryLimiter) {}

  takeHedgeSize({ index, elapsedMs, firstHedgeSize }: Hedge): number {
    const earlySize = [firstHedgeSize, SECOND_HEDGE_SIZE][index];
    if (earlySize)
      return this.#busyCount < CONGESTED_BUSY_COUNT ? this.limiter.takeTokens(earlySize) : 0;
    if (!this.limiter.tryAcquirePermit(this)) return this.limiter.takeTokens(1);
    if (elapsedMs >= SWEEP_START_MS)
      this.#sweepSize = Math.min(2 * this.#sweepSize, MAX_SWEEP_SIZE);
    return this.#sweepSize;
  }

  takeReplacement(elapsedMs: number, isBusy: boolean): boolean {
    if (isBusy) return ++this.#busyCount < CONGESTED_BUSY_COUNT && this.limiter.takeTokens(1) > 0;
    const isUnbudgeted =
      elapsedMs < FAST_FAILURE_MS &&
      this.limiter.tryAcquirePermit(this) &&
      this.#unbudgetedCount++ < MAX_UNBUDGETED_REPLACEMENTS;
    return isUnbudgeted || this.limiter.takeTokens(1) > 0;
  }

  allowsOrigin(): boolean {
    return this.limiter.tryAcquirePermit(this);
  }

  repeatsPreferred(hedgeCount: number): boolean {
    return (
      this.#busyCount >= CONGESTED_BUSY_COUNT &&
      this.#sweepSize === 1 &&
      hedgeCount % NEW_MIRROR_HEDGE_PERIOD !== 0
    );
  }

  close(): void {
    this.limiter.finishSearch(this);
  }
}

/**
 * A time search follows the lookup to each node, so it needs attempts of its own only once an answer
 * waits for it, or the lookup has probably ended.
 */
export class TimeSchedule implements HedgeSchedule {
  searchesAlone = false;
  #hedgeSize = 1;

  takeHedgeSize({ elapsedMs }: Hedge): number {
    this.searchesAlone ||= elapsedMs >= MAX_FOLLOWING_MS;
    if (!this.searchesAlone) return 0;
    this.#hedgeSize = Math.min(2 * this.#hedgeSize, MAX_TIME_HEDGE_SIZE);
    return this.#hedgeSize;
  }

  takeReplacement(_elapsedMs: number, isBusy: boolean): boolean {
    return this.searchesAlone && !isBusy;
  }

  allowsOrigin(): boolean {
    return this.searchesAlone;
  }
}

import type { DeviceClock } from '../time/clock.js';

const EARLY_HEDGE_SIZES = [2, 6];
const LATER_HEDGE_SIZES = [2, 2, 2, 2, 4, 4, 8, 8, 16, 16, 32, 32];
const MAX_HEDGE_SIZE = 64;
const MAX_TOKEN_COUNT = 16;
const TOKENS_PER_MS = 1 / 2000;
const TOKENS_PER_SEARCH = 1 / 10;

/**
 * Keeps slow responses from multiplying one client's load. It slows searches but never ends one:
 * every later hedge gets at least one attempt.
 */
export class RetryLimiter {
  #tokenCount = MAX_TOKEN_COUNT;
  #refilledMs = -Infinity;
  /** The one search whose later hedges grow. */
  #growing: { readonly search: object; hedgeCount: number } | undefined;

  constructor(private readonly clock: DeviceClock) {}

  /** Takes up to `count` attempts from the retry budget, and returns how many it granted. */
  takeTokens(count: number): number {
    const { monotonicMs } = this.clock();
    const refill = (monotonicMs - this.#refilledMs) * TOKENS_PER_MS;
    const available = Math.min(this.#tokenCount + refill, MAX_TOKEN_COUNT);
    const grantedCount = Math.min(count, Math.floor(available));
    this.#tokenCount = available - grantedCount;
    this.#refilledMs = monotonicMs;
    return grantedCount;
  }

  takeHedgeSize(search: object, hedgeIndex: number): number {
    const earlySize = EARLY_HEDGE_SIZES[hedgeIndex];
    if (earlySize) return this.takeTokens(earlySize);
    this.#growing ??= { search, hedgeCount: 0 };
    if (this.#growing.search !== search) return 1;
    return LATER_HEDGE_SIZES[this.#growing.hedgeCount++] ?? MAX_HEDGE_SIZE;
  }

  finishSearch(search: object): void {
    this.#tokenCount += TOKENS_PER_SEARCH;
    if (this.#growing?.search === search) this.#growing = undefined;
  }
}

import type { DeviceClock } from '../time/clock.js';

const MAX_TOKEN_COUNT = 16;
const TOKENS_PER_MS = 1 / 2000;
const TOKENS_PER_SEARCH = 1 / 10;

/** One client's retry budget and its one permit, which keep slow responses from multiplying its load. */
export class RetryLimiter {
  #tokenCount = MAX_TOKEN_COUNT;
  #refilledMs = -Infinity;
  #permitHolder: object | undefined;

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

  /** Whether `search` is the one that may go beyond the budget. */
  tryAcquirePermit(search: object): boolean {
    return (this.#permitHolder ??= search) === search;
  }

  finishSearch(search: object): void {
    this.#tokenCount += TOKENS_PER_SEARCH;
    if (this.#permitHolder === search) this.#permitHolder = undefined;
  }
}

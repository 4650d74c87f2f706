import type { DeviceClock } from '../time/clock.js';

/** `fetch` reports a shed connection like a refused one, so this many also cover other regions. */
const MIN_FAILURE_COUNT = 10;
const FIRST_DELAY_MS = 500;
const MAX_DOUBLINGS = 3;
const IDLE_RESET_MS = 10_000;

/**
 * Spaces one client's new connections to mirrors once several have failed. Even a refused connection
 * costs a mirror about as many packets as an answer (journal/admission-control.md).
 */
export class ConnectionBackoff {
  #failureCount = 0;
  #delayEndMs = -Infinity;

  constructor(private readonly clock: DeviceClock) {}

  /** Whether a connection may start now. If so, the next must wait, even while this one is pending. */
  tryStartConnection(): boolean {
    if (this.clock().monotonicMs < this.#delayEndMs) return false;
    if (this.clock().monotonicMs - this.#delayEndMs > IDLE_RESET_MS) this.#failureCount = 0;
    this.#startDelay();
    return true;
  }

  recordFailure(): void {
    this.#failureCount = Math.min(this.#failureCount + 1, MIN_FAILURE_COUNT + MAX_DOUBLINGS);
    this.#startDelay();
  }

  /** Counts a probe in advance, because a silent mirror fails only after seconds. */
  tryStartProbe(): boolean {
    if (!this.tryStartConnection()) return false;
    this.#failureCount = Math.max(this.#failureCount, MIN_FAILURE_COUNT - 1);
    this.recordFailure();
    return true;
  }

  recordSuccess(): void {
    this.#failureCount = 0;
    this.#startDelay();
  }

  #startDelay(): void {
    const doublings = this.#failureCount - MIN_FAILURE_COUNT;
    const delayMs = doublings < 0 ? 0 : FIRST_DELAY_MS * 2 ** doublings * (0.5 + Math.random());
    this.#delayEndMs = this.clock().monotonicMs + delayMs;
  }
}

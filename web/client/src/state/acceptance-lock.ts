import type { DeviceClock } from '../time/clock.js';
import { KeyedMutex } from './keyed-mutex.js';
import type { ReleaseLock, StateStore } from './state-store.js';

/** After the first and the second overtaken answer. Later ones have the maximum. */
const RETENTION_MS = [0, 1000];
const MAX_RETENTION_MS = 5000;

const mutex = new KeyedMutex<StateStore | AcceptanceLock>();

/**
 * One search's use of a store's lock. A search whose answers are overtaken repeatedly retains the
 * lock until its next response or a timeout, so that no other search can raise the floor meanwhile.
 */
export class AcceptanceLock {
  #heldLocks: (ReleaseLock | undefined)[] = [];
  #timer: ReturnType<typeof setTimeout> | undefined;
  #retentionEndMs = -Infinity;
  #overtakenCount = 0;

  constructor(
    private readonly store: StateStore,
    private readonly clock: DeviceClock,
  ) {}

  /**
   * Runs `tryCommit`, which returns false for an overtaken answer, under the lock. After a commit,
   * the lock is held until the search ends, so that none of its other answers raises the floor.
   *
   * @param searchSignal aborted when the search ends
   */
  async runLocked(searchSignal: AbortSignal, tryCommit: () => Promise<boolean>): Promise<boolean> {
    const releaseSearch = await mutex.acquireLock(this);
    clearTimeout(this.#timer);
    searchSignal.removeEventListener('abort', this.#releaseLocks);
    let isCommitted = false;
    try {
      searchSignal.throwIfAborted();
      if (this.#heldLocks.length === 0) await this.#acquireStoreLocks();
      searchSignal.throwIfAborted();
      isCommitted = await tryCommit();
      if (!isCommitted) {
        const retentionMs = RETENTION_MS[this.#overtakenCount++] ?? MAX_RETENTION_MS;
        this.#retentionEndMs = this.clock().monotonicMs + retentionMs;
      }
      return isCommitted;
    } finally {
      if (isCommitted) this.#heldLocks.push(releaseSearch);
      else void releaseSearch();
      const delayMs = isCommitted ? Infinity : this.#retentionEndMs - this.clock().monotonicMs;
      this.#scheduleRelease(searchSignal, Math.min(delayMs, MAX_RETENTION_MS));
    }
  }

  async #acquireStoreLocks(): Promise<void> {
    this.#heldLocks = [
      await mutex.acquireLock(this.store),
      // The floor's safety rests on updateValue alone, which also reports an unusable store.
      await this.store.acquireLock?.().catch(() => undefined),
    ];
  }

  #scheduleRelease(searchSignal: AbortSignal, delayMs: number): void {
    if (searchSignal.aborted || delayMs <= 0) {
      this.#releaseLocks();
    } else {
      this.#timer = setTimeout(this.#releaseLocks, delayMs);
      searchSignal.addEventListener('abort', this.#releaseLocks, { once: true });
    }
  }

  readonly #releaseLocks = (): void => {
    clearTimeout(this.#timer);
    for (const releaseLock of this.#heldLocks.splice(0)) void releaseLock?.();
  };
}

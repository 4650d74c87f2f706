/** Grants permits in arrival order. */
export class Semaphore {
  readonly #waiters = new Set<() => void>();

  constructor(private permitCount: number) {}

  /** Runs `task` with a permit. Rejects with the reason of `signal` if that ends the wait. */
  async runTask<T>(task: () => Promise<T>, signal?: AbortSignal): Promise<T> {
    signal?.throwIfAborted();
    if (this.permitCount > 0) this.permitCount--;
    else await this.#awaitPermit(signal);
    try {
      return await task();
    } finally {
      const [grantPermit] = this.#waiters;
      if (grantPermit) grantPermit();
      else this.permitCount++;
    }
  }

  #awaitPermit(signal: AbortSignal | undefined): Promise<void> {
    return new Promise((resolve, reject) => {
      const cancelWait = () => {
        this.#waiters.delete(grantPermit);
        reject(signal?.reason as Error);
      };
      const grantPermit = () => {
        this.#waiters.delete(grantPermit);
        signal?.removeEventListener('abort', cancelWait);
        resolve();
      };
      this.#waiters.add(grantPermit);
      signal?.addEventListener('abort', cancelWait, { once: true });
    });
  }
}

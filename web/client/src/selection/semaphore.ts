/** Grants permits in arrival order. */
export class Semaphore {
  readonly #waiters = new Set<() => void>();

  constructor(private permitCount: number) {}

  /** Runs `task` with a permit, which it may release early. Rejects with the reason of `signal` if that ends the wait. */
  async runTask<T>(
    task: (releasePermit: () => void) => Promise<T>,
    signal?: AbortSignal,
  ): Promise<T> {
    signal?.throwIfAborted();
    if (this.permitCount > 0) this.permitCount--;
    else await this.#awaitPermit(signal);
    let holdsPermit = true;
    const releasePermit = () => {
      if (!holdsPermit) return;
      holdsPermit = false;
      const [grantPermit] = this.#waiters;
      if (grantPermit) grantPermit();
      else this.permitCount++;
    };
    try {
      return await task(releasePermit);
    } finally {
      releasePermit();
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

import type { ReleaseLock } from './state-store.js';

/** One mutex per key, granted in arrival order. */
export class KeyedMutex<K> {
  readonly #lastReleaseByKey = new Map<K, Promise<void>>();

  async acquireLock(key: K): Promise<ReleaseLock> {
    const previous = this.#lastReleaseByKey.get(key);
    let resolveRelease: () => void;
    const released = new Promise<void>((resolve) => (resolveRelease = resolve));
    this.#lastReleaseByKey.set(key, released);
    await previous;
    return () => {
      if (this.#lastReleaseByKey.get(key) === released) this.#lastReleaseByKey.delete(key);
      resolveRelease();
    };
  }
}

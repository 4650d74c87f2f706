import type { StateStore } from './state-store.js';

const HINT_FORMAT = 1;

/** Stores state that can be recomputed. Losing it costs only time, so storage errors are ignored. */
export class HintStore {
  /** At most one queued write per key, so that a busy client cannot outrun its disk. */
  readonly #queuedTexts = new Map<string, string>();
  #pendingWrites = Promise.resolve();

  constructor(private readonly store: StateStore) {}

  async loadHint<T>(key: string): Promise<T | undefined> {
    try {
      const stored = JSON.parse((await this.store.readValue(key)) ?? '{}') as {
        format?: number;
        value?: T;
      };
      return stored.format === HINT_FORMAT ? stored.value : undefined;
    } catch {
      return undefined;
    }
  }

  saveHint(key: string, value: unknown): void {
    const text = JSON.stringify({ format: HINT_FORMAT, value });
    const isQueued = this.#queuedTexts.has(key);
    this.#queuedTexts.set(key, text);
    if (isQueued) return;
    this.#pendingWrites = this.#pendingWrites
      .then(() => {
        const newestText = this.#queuedTexts.get(key);
        this.#queuedTexts.delete(key);
        return this.store.updateValue(key, () => newestText);
      })
      .catch(() => undefined);
  }

  waitForWrites(): Promise<void> {
    return this.#pendingWrites;
  }
}

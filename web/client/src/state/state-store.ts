/** Text values by key. Several clients, also in other tabs or processes, may share one store. */
export interface StateStore {
  /** Identifies the store in error messages, such as by its path. */
  readonly name?: string;

  readValue(key: string): Promise<string | undefined>;

  /**
   * Atomically replaces the value of `key` with `update`'s result, or leaves it if the result is
   * undefined. Resolves only when the value is durable. `update` may be called again with a newer value.
   */
  updateValue(key: string, update: ValueUpdate): Promise<void>;

  /**
   * Takes an exclusive lock among all tabs or processes that share the store, which must not block
   * `updateValue`. Without it, a lookup can fail because theirs keep overtaking it.
   */
  acquireLock?(): Promise<ReleaseLock>;
}

/** Never fails. */
export type ReleaseLock = () => void | Promise<void>;

export type ValueUpdate = (current: string | undefined) => string | undefined;

/** Keeps the version floor for the life of the object only. */
export class MemoryStateStore implements StateStore {
  readonly #values = new Map<string, string>();

  readValue(key: string): Promise<string | undefined> {
    return Promise.resolve(this.#values.get(key));
  }

  updateValue(key: string, update: ValueUpdate): Promise<void> {
    const value = update(this.#values.get(key));
    if (value !== undefined) this.#values.set(key, value);
    return Promise.resolve();
  }
}

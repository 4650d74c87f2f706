import { KeyedMutex } from './keyed-mutex.js';
import { type MarkerKey, StateDatabase, type Store } from './state-database.js';
import type { ReleaseLock, StateStore, ValueUpdate } from './state-store.js';

/** Above the longest time for which a running tab holds the lock. */
const LOCK_TIMEOUT_MS = 5500;
const MAX_RETRY_DELAY_MS = 50;

/** Updates within one page take turns, instead of revoking each other. */
const pageMutex = new KeyedMutex<string>();

/**
 * A browser's store. A transaction that waited for its page would block all tabs while that page is
 * paused, so an update is a compare-and-swap over several transactions.
 *
 * A writer adds a `pending` marker, gives every other pending writer a `revoked` marker, and reads
 * the value. Its write adds its own `revoked` marker, and so fails if another writer has added it.
 */
export class IndexedDbStateStore implements StateStore {
  readonly #database: StateDatabase;

  constructor(private readonly databaseName: string) {
    this.#database = new StateDatabase(databaseName);
  }

  readValue(key: string): Promise<string | undefined> {
    return this.#database.readValue(key);
  }

  async updateValue(key: string, update: ValueUpdate): Promise<void> {
    const releaseMutex = await pageMutex.acquireLock(`${this.databaseName}/${key}`);
    try {
      if (update(await this.readValue(key)) !== undefined) await this.#replaceValue(key, update);
    } finally {
      await releaseMutex();
    }
  }

  /** Takes the lock from a paused tab after a timeout. The floor's safety does not rest on it. */
  async acquireLock(): Promise<ReleaseLock> {
    const signal = AbortSignal.timeout(LOCK_TIMEOUT_MS);
    try {
      return await this.#requestLock({ signal });
    } catch (error) {
      if (!signal.aborted) throw error;
      return this.#requestLock({ steal: true });
    }
  }

  #requestLock(options: LockOptions): Promise<ReleaseLock> {
    return new Promise((resolve, reject) => {
      navigator.locks
        .request(
          `finchpost:${this.databaseName}`,
          options,
          () => new Promise<void>((release) => resolve(release)),
        )
        .catch(reject);
    });
  }

  async #replaceValue(key: string, update: ValueUpdate): Promise<void> {
    const writerId = crypto.getRandomValues(new Uint32Array(4)).join('-');
    const pending: MarkerKey = [key, 'pending', writerId];
    const revoked: MarkerKey = [key, 'revoked', writerId];
    const deleteMarkers = (store: Store<'readwrite'>) =>
      Promise.all([store.delete(pending), store.delete(revoked)]);
    try {
      const value = update(await this.#registerWriter(pending));
      // Strict durability, because the default reports a commit before fsync.
      await this.#database.runTransaction('readwrite', 'strict', (store) =>
        Promise.all([
          value === undefined ? undefined : store.put(value, key),
          store.delete(pending),
          // Firefox aborts a committing transaction only if its last request fails.
          store.add('', revoked).catch(() => undefined),
        ]),
      );
      this.#database.runTransaction('readwrite', 'relaxed', deleteMarkers).catch(() => undefined);
    } catch (error) {
      const [revokedCount] = await this.#database.runTransaction('readwrite', 'relaxed', (store) =>
        Promise.all([store.count(revoked), deleteMarkers(store)]),
      );
      if (revokedCount === 0) throw error;
      await new Promise((resolve) => setTimeout(resolve, Math.random() * MAX_RETRY_DELAY_MS));
      return this.#replaceValue(key, update);
    }
  }

  /** Returns the value, which no earlier writer can change any more. */
  async #registerWriter(pending: MarkerKey): Promise<string | undefined> {
    const [key] = pending;
    const [others, current] = await this.#database.runTransaction('readwrite', 'relaxed', (store) =>
      Promise.all([
        store.getAllKeys(IDBKeyRange.bound([key, 'pending'], [key, 'pending', []])),
        store.get(key),
        store.put('', pending),
      ]),
    );
    if (others.length === 0) return current;
    const [latest] = await this.#database.runTransaction('readwrite', 'relaxed', (store) =>
      Promise.all([
        store.get(key),
        ...(others as MarkerKey[]).flatMap((other) => [
          store.put('', [key, 'revoked', other[2]]),
          store.delete(other),
        ]),
      ]),
    );
    return latest;
  }
}

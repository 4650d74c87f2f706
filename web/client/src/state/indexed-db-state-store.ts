import { type DBSchema, type IDBPDatabase, type IDBPObjectStore, openDB } from 'idb';
import { KeyedMutex } from './keyed-mutex.js';
import type { ReleaseLock, StateStore, ValueUpdate } from './state-store.js';

/** Above the longest time for which a running tab holds the lock. */
const LOCK_TIMEOUT_MS = 5500;
const MAX_RETRY_DELAY_MS = 50;

/** The value's key, the kind of marker, and the writer's id. */
type MarkerKey = [string, 'pending' | 'revoked', string];

interface Schema extends DBSchema {
  state: { key: string | MarkerKey; value: string };
}

type Store<Mode extends IDBTransactionMode> = IDBPObjectStore<Schema, ['state'], 'state', Mode>;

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
  #database: Promise<IDBPDatabase<Schema>> | undefined;

  constructor(private readonly databaseName: string) {}

  readValue(key: string): Promise<string | undefined> {
    return this.#runTransaction('readonly', 'relaxed', (store) => store.get(key));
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
    let current, value: string | undefined, replaced: string | undefined;
    try {
      current = await this.#registerWriter(pending);
      value = update(current);
      // Strict durability, because the default reports a commit before fsync.
      [replaced] = await this.#runTransaction('readwrite', 'strict', (store) =>
        Promise.all([
          store.get(key),
          value === undefined ? undefined : store.put(value, key),
          store.delete(pending),
          // Firefox aborts a committing transaction only if its last request fails.
          store.add('', revoked).catch(() => undefined),
        ]),
      );
      this.#runTransaction('readwrite', 'relaxed', deleteMarkers).catch(() => undefined);
    } catch (error) {
      const [revokedCount] = await this.#runTransaction('readwrite', 'relaxed', (store) =>
        Promise.all([store.count(revoked), deleteMarkers(store)]),
      );
      if (revokedCount === 0) throw error;
      await new Promise((resolve) => setTimeout(resolve, Math.random() * MAX_RETRY_DELAY_MS));
      return this.#replaceValue(key, update);
    }
    if (value === undefined || replaced === current) return;
    // A tab of release 0.5.0 revokes no writer, so its update is restored.
    await this.#replaceValue(key, (latest) =>
      latest === value ? (update(replaced) ?? replaced) : update(latest),
    );
  }

  /** Returns the value, which no earlier writer can change any more. */
  async #registerWriter(pending: MarkerKey): Promise<string | undefined> {
    const [key] = pending;
    const [others, current] = await this.#runTransaction('readwrite', 'relaxed', (store) =>
      Promise.all([
        store.getAllKeys(IDBKeyRange.bound([key, 'pending'], [key, 'pending', []])),
        store.get(key),
        store.put('', pending),
      ]),
    );
    if (others.length === 0) return current;
    const [latest] = await this.#runTransaction('readwrite', 'relaxed', (store) =>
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

  /** `sendRequests` must make all its requests before it returns. */
  async #runTransaction<Mode extends 'readonly' | 'readwrite', T>(
    mode: Mode,
    durability: IDBTransactionDurability,
    sendRequests: (store: Store<Mode>) => Promise<T>,
  ): Promise<T> {
    const transaction = (await this.#openDatabase()).transaction('state', mode, { durability });
    const outcome = Promise.all([sendRequests(transaction.store), transaction.done]);
    transaction.commit();
    return (await outcome)[0];
  }

  #openDatabase(): Promise<IDBPDatabase<Schema>> {
    if (!this.#database) {
      const resetConnection = () => (this.#database = undefined);
      this.#database = openDB<Schema>(this.databaseName, 1, {
        upgrade: (database) => database.createObjectStore('state'),
        terminated: resetConnection,
      });
      this.#database.catch(resetConnection);
    }
    return this.#database;
  }
}

import { type DBSchema, type IDBPDatabase, openDB } from 'idb';
import type { ReleaseLock, StateStore, ValueUpdate } from './state-store.js';

interface Schema extends DBSchema {
  state: { key: string; value: string };
}

/** A browser's store. Updates use strict durability: the default reports a commit before fsync. */
export class IndexedDbStateStore implements StateStore {
  #database: Promise<IDBPDatabase<Schema>> | undefined;

  constructor(private readonly databaseName: string) {}

  async readValue(key: string): Promise<string | undefined> {
    return (await this.#openDatabase()).get('state', key);
  }

  async updateValue(key: string, update: ValueUpdate): Promise<void> {
    const database = await this.#openDatabase();
    const { store, done } = database.transaction('state', 'readwrite', { durability: 'strict' });
    const writeValue = async () => {
      const value = update(await store.get(key));
      if (value !== undefined) await store.put(value, key);
    };
    await Promise.all([writeValue(), done]);
  }

  acquireLock(): Promise<ReleaseLock> {
    return new Promise((resolve, reject) => {
      navigator.locks
        .request(
          `finchpost:${this.databaseName}`,
          () => new Promise<void>((release) => resolve(release)),
        )
        .catch(reject);
    });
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

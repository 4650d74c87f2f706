import { StateDatabase } from './state-database.js';
import type { StateStore, ValueUpdate } from './state-store.js';

/**
 * The data of an `IndexedDbStateStore`, for a database that only one worker uses. An update is one
 * transaction instead of four, and takes no Web Lock. It is atomic all the same, but a context that
 * is paused in an update would block any other.
 */
export class WorkerStateStore implements StateStore {
  readonly #database: StateDatabase;

  constructor(databaseName: string) {
    this.#database = new StateDatabase(databaseName);
  }

  readValue(key: string): Promise<string | undefined> {
    return this.#database.readValue(key);
  }

  async updateValue(key: string, update: ValueUpdate): Promise<void> {
    const connection = await this.#database.openConnection();
    // Strict durability, because the default reports a commit before fsync.
    const transaction = connection.transaction('state', 'readwrite', { durability: 'strict' });
    const replaceValue = async () => {
      const value = update(await transaction.store.get(key));
      const write = value === undefined ? undefined : transaction.store.put(value, key);
      transaction.commit();
      await write;
    };
    await Promise.all([replaceValue(), transaction.done]);
  }
}

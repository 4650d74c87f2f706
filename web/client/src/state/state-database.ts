import { type DBSchema, type IDBPDatabase, type IDBPObjectStore, openDB } from 'idb';

/** The value's key, the kind of marker, and the writer's id. */
export type MarkerKey = [string, 'pending' | 'revoked', string];

interface Schema extends DBSchema {
  state: { key: string | MarkerKey; value: string };
}

export type Store<Mode extends IDBTransactionMode> = IDBPObjectStore<
  Schema,
  ['state'],
  'state',
  Mode
>;

/** The connection to a browser's state. It opens at the first use, and again after the browser has closed it. */
export class StateDatabase {
  #connection: Promise<IDBPDatabase<Schema>> | undefined;

  constructor(private readonly name: string) {}

  readValue(key: string): Promise<string | undefined> {
    return this.runTransaction('readonly', 'relaxed', (store) => store.get(key));
  }

  /** `sendRequests` must make all its requests before it returns. */
  async runTransaction<Mode extends 'readonly' | 'readwrite', T>(
    mode: Mode,
    durability: IDBTransactionDurability,
    sendRequests: (store: Store<Mode>) => Promise<T>,
  ): Promise<T> {
    const transaction = (await this.openConnection()).transaction('state', mode, { durability });
    const outcome = Promise.all([sendRequests(transaction.store), transaction.done]);
    transaction.commit();
    return (await outcome)[0];
  }

  openConnection(): Promise<IDBPDatabase<Schema>> {
    if (!this.#connection) {
      const resetConnection = () => (this.#connection = undefined);
      this.#connection = openDB<Schema>(this.name, 1, {
        upgrade: (database) => database.createObjectStore('state'),
        terminated: resetConnection,
      });
      this.#connection.catch(resetConnection);
    }
    return this.#connection;
  }
}

import { mkdir, open, readFile, rename, writeFile } from 'node:fs/promises';
import { dirname } from 'node:path';
import { lock, type LockOptions } from 'proper-lockfile';
import { KeyedMutex } from './keyed-mutex.js';
import type { ReleaseLock, StateStore, ValueUpdate } from './state-store.js';

const FILE_FORMAT = 1;
/** The retries outlast the 10 s after which the lock of a killed process counts as stale. */
const LOCK_RETRIES = { retries: 300, minTimeout: 2, maxTimeout: 50, randomize: true };

/** A file lock is polled and so unfair. Within a process, it is granted in arrival order. */
const processMutex = new KeyedMutex<string>();

async function lockPath(path: string, options: LockOptions = {}): Promise<ReleaseLock> {
  const releaseMutex = await processMutex.acquireLock(path);
  try {
    await mkdir(dirname(path), { recursive: true });
    const releaseFile = await lock(path, { realpath: false, retries: LOCK_RETRIES, ...options });
    // A lock that cannot be removed becomes stale.
    return () => releaseFile().then(releaseMutex, releaseMutex);
  } catch (error) {
    await releaseMutex();
    throw error;
  }
}

/** A JSON file, replaced atomically under a lock that other processes respect. */
export class FileStateStore implements StateStore {
  constructor(private readonly path: string) {}

  async readValue(key: string): Promise<string | undefined> {
    return (await this.#readValues())[key];
  }

  async updateValue(key: string, update: ValueUpdate): Promise<void> {
    const releaseLock = await lockPath(this.path);
    try {
      const values = await this.#readValues();
      const value = update(values[key]);
      if (value !== undefined) await this.#writeValues({ ...values, [key]: value });
    } finally {
      await releaseLock();
    }
  }

  acquireLock(): Promise<ReleaseLock> {
    // A paused process loses this lock, which costs at most a repeated request.
    return lockPath(`${this.path}.acceptance`, { onCompromised: () => undefined });
  }

  async #readValues(): Promise<Record<string, string>> {
    let text;
    try {
      text = await readFile(this.path, 'utf8');
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code === 'ENOENT') return {};
      throw error;
    }
    const { format, values } = JSON.parse(text) as {
      format?: number;
      values?: Record<string, string>;
    };
    if (format !== FILE_FORMAT || !values) {
      throw new Error(`${this.path} is not a state file of format ${FILE_FORMAT}`);
    }
    return values;
  }

  async #writeValues(values: Record<string, string>): Promise<void> {
    const temporaryPath = `${this.path}.tmp`;
    await writeFile(temporaryPath, JSON.stringify({ format: FILE_FORMAT, values }), {
      mode: 0o600,
      flush: true,
    });
    await rename(temporaryPath, this.path);
    const directory = await open(dirname(this.path));
    await directory.sync().finally(() => directory.close());
  }
}

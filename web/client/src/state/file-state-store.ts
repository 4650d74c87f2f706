import { mkdir, open, readFile, rename, writeFile } from 'node:fs/promises';
import { dirname } from 'node:path';
import { lock } from 'proper-lockfile';
import type { StateStore, ValueUpdate } from './state-store.js';

const FILE_FORMAT = 1;
/** The retries outlast the 10 s after which the lock of a killed process counts as stale. */
const LOCK_RETRIES = { retries: 300, minTimeout: 2, maxTimeout: 50, randomize: true };

/** The file lock is polled and so unfair. Within a process, updates of one path run in arrival order. */
const lastUpdateByPath = new Map<string, Promise<unknown>>();

/** A JSON file, replaced atomically under a lock that other processes respect. */
export class FileStateStore implements StateStore {
  constructor(private readonly path: string) {}

  async readValue(key: string): Promise<string | undefined> {
    return (await this.#readValues())[key];
  }

  async updateValue(key: string, update: ValueUpdate): Promise<void> {
    const result = Promise.resolve(lastUpdateByPath.get(this.path)).then(() =>
      this.#updateUnderLock(key, update),
    );
    const settled = result.catch(() => undefined);
    lastUpdateByPath.set(this.path, settled);
    await settled;
    if (lastUpdateByPath.get(this.path) === settled) lastUpdateByPath.delete(this.path);
    return result;
  }

  async #updateUnderLock(key: string, update: ValueUpdate): Promise<void> {
    await mkdir(dirname(this.path), { recursive: true });
    const releaseLock = await lock(this.path, { realpath: false, retries: LOCK_RETRIES });
    try {
      const values = await this.#readValues();
      const value = update(values[key]);
      if (value !== undefined) await this.#writeValues({ ...values, [key]: value });
    } finally {
      await releaseLock();
    }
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

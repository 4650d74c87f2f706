import { createHash, randomUUID } from 'node:crypto';
import { mkdir, open, readdir, readFile, readlink, realpath, rename, rm } from 'node:fs/promises';
import { basename, dirname, isAbsolute, join, sep } from 'node:path';
import { acquireAdvisoryLock } from './advisory-lock.js';
import { KeyedMutex } from './keyed-mutex.js';
import type { ReleaseLock, StateStore, ValueUpdate } from './state-store.js';

const FILE_FORMAT = 1;

/** A file lock is polled and so unfair. Within a process, it is granted in arrival order. */
const processMutex = new KeyedMutex<string>();

/**
 * A JSON file that processes update by compare-and-swap, so that no pause of any of them can undo
 * another's update.
 *
 * A writer creates a file with a unique name in `FILE.pending`, deletes all others there, reads
 * `FILE`, and renames its file over it. Of two writers, the later to create its file thus either
 * reads what the earlier one wrote, or makes the earlier one's rename fail.
 */
export class FileStateStore implements StateStore {
  /** The contents that this object last knew to be durable. */
  #durableText: string | undefined;

  #realPath: string | undefined;
  /** The absolute path, with its symbolic links. */
  readonly name: string;

  constructor(path: string) {
    this.name = joinPath(process.cwd(), path);
  }

  async readValue(key: string): Promise<string | undefined> {
    return this.#parseValues(await this.#readText())[key];
  }

  async updateValue(key: string, update: ValueUpdate): Promise<void> {
    const releaseMutex = await processMutex.acquireLock(this.name);
    try {
      const path = await this.#resolvePath();
      let text = await this.#readText();
      if (update(this.#parseValues(text)[key]) !== undefined) {
        const releaseLock = await acquireAdvisoryLock(path);
        text = await this.#replaceValue(key, update).finally(releaseLock);
      }
      // Also without a change: the process that wrote the value may be paused before its own fsync.
      if (text !== undefined && text !== this.#durableText) {
        const directory = await open(dirname(path));
        await directory.sync().finally(() => directory.close());
        this.#durableText = text;
      }
    } finally {
      await releaseMutex();
    }
  }

  async acquireLock(): Promise<ReleaseLock> {
    const releaseMutex = await processMutex.acquireLock(`${this.name}.acceptance`);
    const releaseLock = await this.#resolvePath()
      .then((path) => acquireAdvisoryLock(`${path}.acceptance`))
      .catch(() => undefined);
    return async () => {
      await releaseLock?.();
      await releaseMutex();
    };
  }

  /** Returns the file's new contents. */
  async #replaceValue(key: string, update: ValueUpdate): Promise<string | undefined> {
    const path = await this.#resolvePath();
    const directory = `${path}.pending`;
    await mkdir(directory, { recursive: true });
    const ownName = randomUUID();
    const pendingPath = join(directory, ownName);
    // Written only through this handle, so that a deleted file does not come back.
    const file = await open(pendingPath, 'wx', 0o600);
    try {
      for (const name of await readdir(directory)) {
        if (name !== ownName) await rm(join(directory, name), { force: true });
      }
      const currentText = await this.#readText();
      const values = this.#parseValues(currentText);
      const value = update(values[key]);
      if (value === undefined) return currentText;
      const newValues = { ...values, [key]: value };
      const checksum = computeChecksum(newValues);
      const text = JSON.stringify({ format: FILE_FORMAT, values: newValues, checksum });
      await file.writeFile(text);
      await file.sync();
      await rename(pendingPath, path);
      return text;
    } catch (error) {
      if (!isMissingFile(error)) throw error;
    } finally {
      await file.close();
      await rm(pendingPath, { force: true });
    }
    return this.#replaceValue(key, update);
  }

  /** All names of the file must share its locks, and a rename must not replace a symbolic link. */
  async #resolvePath(): Promise<string> {
    return (this.#realPath ??= await resolveLinks(this.name));
  }

  async #readText(): Promise<string | undefined> {
    return readFile(await this.#resolvePath(), 'utf8').catch((error: unknown) => {
      if (isMissingFile(error)) return undefined;
      throw error;
    });
  }

  #parseValues(text: string | undefined): Record<string, string> {
    if (text === undefined) return {};
    const { format, values, checksum } = JSON.parse(text) as {
      format?: number;
      values?: Record<string, string>;
      checksum?: string;
    };
    if (format !== FILE_FORMAT || !values) {
      throw new Error(`${this.name} is not a state file of format ${FILE_FORMAT}`);
    }
    // Files of releases before 0.6.0 have no checksum.
    if (checksum !== undefined && checksum !== computeChecksum(values)) {
      throw new Error(`${this.name} is corrupt: its checksum does not match its values`);
    }
    return values;
  }
}

function computeChecksum(values: Record<string, string>): string {
  return createHash('sha256').update(JSON.stringify(values)).digest('base64url');
}

/** Unlike `resolve`, keeps `..`, whose meaning depends on the symbolic links before it. */
function joinPath(directory: string, path: string): string {
  return isAbsolute(path) ? path : directory + sep + path;
}

/** Like `realpath`, but the file, its directories or the target of a link may be missing. */
async function resolveLinks(path: string): Promise<string> {
  try {
    return await realpath(path);
  } catch (error) {
    if (!isMissingFile(error) || dirname(path) === path) throw error;
  }
  const directory = await resolveLinks(dirname(path));
  const target = await readlink(path).catch(() => undefined);
  return target === undefined
    ? join(directory, basename(path))
    : resolveLinks(joinPath(directory, target));
}

function isMissingFile(error: unknown): boolean {
  return (error as NodeJS.ErrnoException).code === 'ENOENT';
}

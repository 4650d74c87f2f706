import fs from 'node:fs';
import { dirname } from 'node:path';
import { lock } from 'proper-lockfile';
import type { ReleaseLock } from './state-store.js';

/** proper-lockfile rounds a new lock's modification time up to the next second. */
const MAX_LEAD_MS = 1010;

/** The retries outlast the time after which the lock of a paused or killed process is taken over. */
const LOCK_OPTIONS = {
  realpath: false,
  stale: 5000,
  retries: { retries: 300, minTimeout: 2, maxTimeout: 50, randomize: true },
  onCompromised: () => undefined,
  fs: { ...fs, stat: statLock },
};

/** Takes a lock that only avoids conflicts between processes. A paused process loses it unawares. */
export async function acquireAdvisoryLock(path: string): Promise<ReleaseLock> {
  await fs.promises.mkdir(dirname(path), { recursive: true });
  const releaseLock = await lock(path, LOCK_OPTIONS).catch(() => undefined);
  // A lock that cannot be removed becomes stale.
  return () => releaseLock?.().catch(() => undefined);
}

/** Reports a lock from the future as stale. The wall clock was set back, so its age is unknown. */
function statLock(path: string, callback: (error: Error | null, stats: fs.Stats) => void): void {
  fs.stat(path, (error, stats) => {
    if (!error && stats.mtimeMs > Date.now() + MAX_LEAD_MS) stats.mtime = new Date(0);
    callback(error, stats);
  });
}

import type { HintStore } from '../state/hint-store.js';
import { type DeviceClock, isWithinInterval } from '../time/clock.js';
import type { NodeEntry } from './directory.js';

const STATE_KEY = 'connections';
const MAX_STORED_COUNT = 8;
/** Chromium keeps an idle connection for at least this long, and nodes for twice as long. */
export const KEEP_ALIVE_MS = 290_000;

/** `fetch` hides its connection pool, so a node counts as connected for some time after any response. */
export class ConnectionTracker {
  /** Oldest response first. */
  #respondedAtByUrl = new Map<string, number>();

  /** @param sessionHints outlive a worker but not the browser, as its connections do */
  constructor(
    private readonly clock: DeviceClock,
    private readonly sessionHints: HintStore,
  ) {}

  async loadState(): Promise<void> {
    this.#respondedAtByUrl = new Map(
      await this.sessionHints.loadHint<[string, number][]>(STATE_KEY),
    );
  }

  isConnected({ url }: NodeEntry): boolean {
    return isWithinInterval(
      this.clock,
      this.#respondedAtByUrl.get(url) ?? -Infinity,
      KEEP_ALIVE_MS,
    );
  }

  recordOutcome({ url }: NodeEntry, hasResponded: boolean): void {
    this.#respondedAtByUrl.delete(url);
    if (hasResponded) this.#respondedAtByUrl.set(url, this.clock().wallMs);
    const newest = [...this.#respondedAtByUrl].slice(-MAX_STORED_COUNT);
    this.#respondedAtByUrl = new Map(newest);
    this.sessionHints.saveHint(STATE_KEY, newest);
  }
}

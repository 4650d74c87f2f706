import type { ClientConfig, NodeAddress } from '../config.js';
import type { HintStore } from '../state/hint-store.js';
import { awaitWithTimeout } from '../wait.js';
import { type ClockReading, getElapsedMs, HOUR_MS } from './clock.js';
import type { ReadingCodec, StoredReading } from './stored-reading.js';

/** Not the key of release 0.5.0, whose clients record a mirror's root as a success. */
const STATE_KEY = 'key-epoch-timer';
const CHECK_INTERVAL_MS = HOUR_MS;
const RETRY_INTERVAL_MS = 300_000;
const HEDGE_DELAY_MS = 1000;

interface Check<Reading> {
  readonly checkedAt: Reading;
  /** The proven time at the check. */
  readonly timestamp: number;
  /** The time until the next check. */
  readonly intervalMs: number;
  readonly hasSucceeded: boolean;
}

/**
 * Asks an origin node and a second mirror for their key epoch, on a stored timer. They come from the
 * configuration, because whoever has stolen the online key also signs the directory and the time.
 * Only an origin node's root completes a check, because the thief can run any number of mirrors.
 */
export class KeyEpochMonitor {
  #lastCheck: Check<ClockReading> | undefined;
  #runningCheck: Promise<void> | undefined;

  /** @param adoptKeyEpoch stores the key epoch of `node`'s root, or throws if that is not authentic */
  constructor(
    private readonly config: ClientConfig,
    private readonly readings: ReadingCodec,
    private readonly readProvenTime: () => number,
    private readonly hints: HintStore,
    private readonly adoptKeyEpoch: (node: NodeAddress) => Promise<void>,
    private readonly closeSignal: AbortSignal,
  ) {}

  async loadState(): Promise<void> {
    const stored = await this.hints.loadHint<Check<StoredReading>>(STATE_KEY);
    this.#lastCheck = stored && {
      ...stored,
      checkedAt: this.readings.restoreReading(stored.checkedAt),
    };
  }

  /** Starts a check if one is due. `source` has just answered a lookup, and is not asked. */
  checkIfDue(source: NodeAddress): void {
    const last = this.#lastCheck;
    if (last && isRecent(last, this.readings.clock(), this.readProvenTime())) return;
    this.#runningCheck ??= this.#runCheck(source).finally(() => (this.#runningCheck = undefined));
  }

  /** Lets a short-lived process complete its check. */
  async awaitCheck(timeoutMs: number): Promise<void> {
    await awaitWithTimeout(this.#runningCheck, timeoutMs);
  }

  async #runCheck(source: NodeAddress): Promise<void> {
    if (this.config.origins.some(({ url }) => url === source.url)) {
      this.#recordCheck(true);
      return;
    }
    const origins = shuffleNodes(this.config.origins);
    // A mirror reveals the recovery if no origin node is reachable, or if the thief controls the one that is asked.
    const mirrors = shuffleNodes(this.config.mirrors.filter(({ url }) => url !== source.url));
    let mirrorOutcome = this.#askNodes(mirrors.slice(0, 1));
    const originOutcome = this.#askNodes(origins.slice(0, 1));
    const hasSucceeded = (await awaitWithTimeout(originOutcome, HEDGE_DELAY_MS)) ?? false;
    if (this.closeSignal.aborted) return;
    // A failure is recorded now, so that a process that exits before the timeouts also backs off.
    this.#recordCheck(hasSucceeded);
    if (!hasSucceeded) {
      mirrorOutcome = awaitSuccess([mirrorOutcome, this.#askNodes(mirrors.slice(1, 2))]);
      if (await awaitSuccess([originOutcome, this.#askNodes(origins.slice(1))]))
        this.#recordCheck(true);
    }
    await awaitWithTimeout(mirrorOutcome, HEDGE_DELAY_MS);
  }

  /** Resolves with whether one of `nodes` served an authentic root. */
  #askNodes(nodes: readonly NodeAddress[]): Promise<boolean> {
    return awaitSuccess(nodes.map((node) => this.adoptKeyEpoch(node).then(() => true)));
  }

  /** The interval doubles with each failure, so that an outage does not multiply the origin's load. */
  #recordCheck(hasSucceeded: boolean): void {
    const last = this.#lastCheck;
    const retryMs = Math.max(
      RETRY_INTERVAL_MS,
      !last || last.hasSucceeded ? 0 : 2 * last.intervalMs,
    );
    const intervalMs = hasSucceeded ? CHECK_INTERVAL_MS : Math.min(retryMs, CHECK_INTERVAL_MS);
    const now = this.readings.clock();
    this.#lastCheck = {
      checkedAt: now,
      timestamp: this.readProvenTime(),
      intervalMs,
      hasSucceeded,
    };
    this.hints.saveHint(STATE_KEY, {
      ...this.#lastCheck,
      checkedAt: this.readings.encodeReading(now),
    });
  }
}

/**
 * A wall clock that was set back to before the check ends the interval. A smaller set-back shows as a
 * difference from the proven time. Either sign counts as elapsed, because a thief can also sign a
 * time that stands still.
 */
function isRecent(
  { checkedAt, timestamp, intervalMs }: Check<ClockReading>,
  now: ClockReading,
  nowTimestamp: number,
): boolean {
  const elapsedMs = getElapsedMs(checkedAt, now);
  const differenceMs = Math.abs(nowTimestamp - timestamp - elapsedMs);
  return (
    now.wallMs >= checkedAt.wallMs &&
    elapsedMs + differenceMs < Math.min(intervalMs, CHECK_INTERVAL_MS)
  );
}

/** Resolves with true once one of `outcomes` does, or with false when all have ended otherwise. */
function awaitSuccess(outcomes: readonly Promise<boolean>[]): Promise<boolean> {
  return new Promise((resolve) => {
    const handled = outcomes.map(async (outcome) => (await outcome) && resolve(true));
    void Promise.allSettled(handled).then(() => resolve(false));
  });
}

function shuffleNodes(nodes: readonly NodeAddress[]): NodeAddress[] {
  return nodes
    .map((node) => ({ node, key: Math.random() }))
    .sort((left, right) => left.key - right.key)
    .map(({ node }) => node);
}

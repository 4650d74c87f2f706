import type { ClientConfig, NodeAddress } from '../config.js';
import type { HintStore } from '../state/hint-store.js';
import { awaitWithTimeout } from '../wait.js';
import { type ClockReading, getElapsedMs, HOUR_MS } from './clock.js';
import type { ReadingCodec, StoredReading } from './stored-reading.js';

/** Not the key of release 0.5.0, whose clients record a mirror's root as a success. */
const STATE_KEY = 'key-epoch-timer';
const MIRROR_STATE_KEY = 'key-epoch-mirror-timer';
const MIN_INTERVAL_MS = 300_000;
const MAX_INTERVAL_MS = HOUR_MS;
/** The number of clients grows with the number of mirrors, so this keeps the origin's request rate constant. */
const ORIGIN_INTERVAL_MS_PER_MIRROR = 3000;
const HEDGE_DELAY_MS = 1000;
/** Covers `HEDGE_DELAY_MS`, and 5 s each for the root and the trust chain. */
const CHECK_TIMEOUT_MS = 11_000;

interface Check<Reading> {
  readonly checkedAt: Reading;
  /** The proven time at the check. */
  readonly timestamp: number;
  /** The time until the next check. */
  readonly intervalMs: number;
  readonly hasSucceeded: boolean;
}

/**
 * Asks origin nodes and a second mirror for their key epoch, each on a stored timer. They come from the
 * configuration, because whoever has stolen the online key also signs the directory and the time.
 * Only a majority of the origin nodes completes a check, because the thief can run any number of
 * mirrors, and a minority can have missed the recovery.
 */
export class KeyEpochMonitor {
  #lastCheck: Check<ClockReading> | undefined;
  #lastMirrorCheck: Check<ClockReading> | undefined;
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
    [this.#lastCheck, this.#lastMirrorCheck] = await Promise.all(
      [STATE_KEY, MIRROR_STATE_KEY].map(async (key) => {
        const stored = await this.hints.loadHint<Check<StoredReading>>(key);
        return stored && { ...stored, checkedAt: this.readings.restoreReading(stored.checkedAt) };
      }),
    );
  }

  /** Starts a check if one is due. `source` has just answered a lookup, and is not asked. */
  checkIfDue(source: NodeAddress): void {
    const includesOrigin = this.#isDue(this.#lastCheck);
    if (includesOrigin || this.#isDue(this.#lastMirrorCheck))
      this.#startCheck(source, includesOrigin);
  }

  /** Lets a short-lived process complete its check. Otherwise a slow origin would never reveal a recovery to it. */
  async awaitCheck(): Promise<void> {
    await awaitWithTimeout(this.#runningCheck, CHECK_TIMEOUT_MS);
  }

  #isDue(last: Check<ClockReading> | undefined): boolean {
    return !last || !isRecent(last, this.readings.clock(), this.readProvenTime());
  }

  #startCheck(source: NodeAddress, includesOrigin: boolean): void {
    this.#runningCheck ??= this.#runCheck(source, includesOrigin).finally(
      () => (this.#runningCheck = undefined),
    );
  }

  async #runCheck(source: NodeAddress, includesOrigin: boolean): Promise<void> {
    this.#lastMirrorCheck = this.#saveCheck(MIRROR_STATE_KEY, MIN_INTERVAL_MS, true);
    if (
      this.config.origins.length === 1 &&
      this.config.origins.some(({ url }) => url === source.url)
    ) {
      this.#recordCheck(true);
      return;
    }
    // A mirror reveals the recovery between the origin's checks, or if no honest origin node is reachable.
    const mirrors = shuffleNodes(this.config.mirrors.filter(({ url }) => url !== source.url));
    const mirrorOutcomes = [this.#askNodes(mirrors.slice(0, 1))];
    const askSecondMirror = () => mirrorOutcomes.push(this.#askNodes(mirrors.slice(1, 2)));
    const awaitMirror = (timeoutMs: number) =>
      awaitWithTimeout(awaitSuccess(mirrorOutcomes), timeoutMs);
    if (includesOrigin) await this.#askOrigins(askSecondMirror);
    else if (!(await awaitMirror(HEDGE_DELAY_MS))) askSecondMirror();
    await awaitMirror(
      includesOrigin && this.#lastCheck?.hasSucceeded ? HEDGE_DELAY_MS : CHECK_TIMEOUT_MS,
    );
  }

  async #askOrigins(onHedge: () => void): Promise<void> {
    const origins = shuffleNodes(this.config.origins);
    const quorumSize = Math.floor(origins.length / 2) + 1;
    const askOrigin = (node: NodeAddress) => this.#askNodes([node]);
    const outcomes = origins.slice(0, quorumSize).map(askOrigin);
    const firstOutcome = awaitSuccess(outcomes, quorumSize);
    const hasSucceeded = (await awaitWithTimeout(firstOutcome, HEDGE_DELAY_MS)) ?? false;
    // A failure is recorded now, so that a process that exits before the timeouts also backs off.
    this.#recordCheck(hasSucceeded);
    if (hasSucceeded) return;
    onHedge();
    outcomes.push(...origins.slice(quorumSize).map(askOrigin));
    if (await awaitSuccess(outcomes, quorumSize)) this.#recordCheck(true);
  }

  /** Resolves with whether one of `nodes` served an authentic root. */
  #askNodes(nodes: readonly NodeAddress[]): Promise<boolean> {
    return awaitSuccess(nodes.map((node) => this.adoptKeyEpoch(node).then(() => true)));
  }

  /** The interval doubles with each failure, so that an outage does not multiply the origin's load. */
  #recordCheck(hasSucceeded: boolean): void {
    const last = this.#lastCheck;
    const retryMs = !last || last.hasSucceeded ? 0 : 2 * last.intervalMs;
    const unclampedMs = hasSucceeded
      ? ORIGIN_INTERVAL_MS_PER_MIRROR * this.config.mirrors.length
      : retryMs;
    const intervalMs = Math.min(Math.max(unclampedMs, MIN_INTERVAL_MS), MAX_INTERVAL_MS);
    this.#lastCheck = this.#saveCheck(STATE_KEY, intervalMs, hasSucceeded);
  }

  #saveCheck(key: string, intervalMs: number, hasSucceeded: boolean): Check<ClockReading> {
    const checkedAt = this.readings.clock();
    const outcome = { timestamp: this.readProvenTime(), intervalMs, hasSucceeded };
    // After `closeSignal`, cancellation causes the outcome.
    if (!this.closeSignal.aborted) {
      this.hints.saveHint(key, { ...outcome, checkedAt: this.readings.encodeReading(checkedAt) });
    }
    return { ...outcome, checkedAt };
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
    elapsedMs + differenceMs < Math.min(intervalMs, MAX_INTERVAL_MS)
  );
}

/** Resolves with true once `requiredCount` of `outcomes` do, or with false when all have ended otherwise. */
function awaitSuccess(outcomes: readonly Promise<boolean>[], requiredCount = 1): Promise<boolean> {
  let successCount = 0;
  return new Promise((resolve) => {
    const handled = outcomes.map(
      async (outcome) => (await outcome) && ++successCount === requiredCount && resolve(true),
    );
    void Promise.allSettled(handled).then(() => resolve(false));
  });
}

function shuffleNodes(nodes: readonly NodeAddress[]): NodeAddress[] {
  return nodes
    .map((node) => ({ node, key: Math.random() }))
    .sort((left, right) => left.key - right.key)
    .map(({ node }) => node);
}

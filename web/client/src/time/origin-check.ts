import type { ClientConfig, NodeAddress } from '../config.js';
import type { HintStore } from '../state/hint-store.js';
import { awaitWithTimeout } from '../wait.js';
import { type CheckTimer, computeOverdueMs } from './check-timer.js';
import { type ClockReading, HOUR_MS } from './clock.js';
import type { ReadingCodec, StoredReading } from './stored-reading.js';

const STATE_KEY = 'key-epoch-timer';
const MIRROR_STATE_KEY = 'key-epoch-mirror-timer';
export const MIN_INTERVAL_MS = 300_000;
const MAX_INTERVAL_MS = HOUR_MS;
/** The number of clients grows with the number of mirrors, so this keeps the origin's request rate constant. */
const ORIGIN_INTERVAL_MS_PER_MIRROR = 3000;
const HEDGE_DELAY_MS = 1000;
/** Covers `HEDGE_DELAY_MS`, and 5 s each for the root and the trust chain. */
export const CHECK_TIMEOUT_MS = 11_000;

interface Check<Reading> extends CheckTimer<Reading> {
  /** The time until the next check. */
  readonly intervalMs: number;
  readonly hasSucceeded: boolean;
  readonly nextOriginIndex?: number;
}

/**
 * The key-epoch check without a shield. It asks origin nodes and a second mirror, each on a stored timer. They come from the
 * configuration, because whoever has stolen the online key also signs the directory and the time.
 * The checks of one period ask a majority of the origin nodes in turn, because the thief can run any
 * number of mirrors, and a minority can have missed the recovery.
 */
export class OriginCheck {
  #lastCheck: Check<ClockReading> | undefined;
  #lastMirrorCheck: Check<ClockReading> | undefined;
  #nextOriginIndex = Math.floor(Math.random() * 2 ** 31);

  /** @param adoptKeyEpoch stores the key epoch of `node`'s root, or throws if that is not authentic */
  constructor(
    private readonly config: ClientConfig,
    private readonly readings: ReadingCodec,
    private readonly readProvenTime: () => number,
    private readonly hints: HintStore,
    private readonly adoptKeyEpoch: (node: NodeAddress) => Promise<unknown>,
    private readonly closeSignal: AbortSignal,
  ) {}

  async loadState(): Promise<void> {
    [this.#lastCheck, this.#lastMirrorCheck] = await Promise.all(
      [STATE_KEY, MIRROR_STATE_KEY].map(async (key) => {
        const stored = await this.hints.loadHint<Check<StoredReading>>(key);
        return stored && { ...stored, checkedAt: this.readings.restoreReading(stored.checkedAt) };
      }),
    );
    this.#nextOriginIndex = this.#lastCheck?.nextOriginIndex ?? this.#nextOriginIndex;
  }

  isDue(): boolean {
    return this.#isDue(this.#lastCheck) || this.#isDue(this.#lastMirrorCheck);
  }

  #isDue(last: Check<ClockReading> | undefined): boolean {
    return !last || this.#computeOverdueMs(last) >= 0;
  }

  #computeOverdueMs(last: Check<ClockReading>): number {
    const intervalMs = Math.min(last.intervalMs, MAX_INTERVAL_MS);
    return computeOverdueMs(last, intervalMs, this.readings.clock(), this.readProvenTime());
  }

  /** `source` has just answered a lookup, and is not asked. */
  async runCheck(source: NodeAddress): Promise<void> {
    const includesOrigin = this.#isDue(this.#lastCheck);
    this.#lastMirrorCheck = this.#saveCheck(MIRROR_STATE_KEY, MIN_INTERVAL_MS, true);
    if (
      this.config.origins.length === 1 &&
      this.config.origins.some(({ url }) => url === source.url)
    ) {
      this.#recordCheck(true, this.#planCheck().intervalMs);
      return;
    }
    // A mirror reveals the recovery between the origin's checks, or if no honest origin node is reachable.
    const mirrors = shuffleNodes(this.config.mirrors.filter(({ url }) => url !== source.url));
    const mirrorOutcomes = [this.#askNodes(mirrors.slice(0, 1))];
    const askSecondMirror = () => mirrorOutcomes.push(this.#askNodes(mirrors.slice(1, 2)));
    // Every mirror is awaited, because the first to respond may be the thief's.
    const awaitMirror = (timeoutMs: number) =>
      awaitWithTimeout(awaitSuccess(mirrorOutcomes, mirrorOutcomes.length), timeoutMs);
    if (includesOrigin) await this.#askOrigins(askSecondMirror);
    else if (!(await awaitMirror(HEDGE_DELAY_MS))) askSecondMirror();
    await awaitMirror(
      includesOrigin && this.#lastCheck?.hasSucceeded ? HEDGE_DELAY_MS : CHECK_TIMEOUT_MS,
    );
  }

  async #askOrigins(onHedge: () => void): Promise<void> {
    const { quorumSize, nodeCount, intervalMs } = this.#planCheck();
    const origins = [...this.config.origins];
    origins.push(...origins.splice(0, this.#nextOriginIndex % origins.length));
    this.#nextOriginIndex += nodeCount;
    const askOrigin = (node: NodeAddress) => this.#askNodes([node]);
    const outcomes = origins.slice(0, nodeCount).map(askOrigin);
    const firstOutcome = awaitSuccess(outcomes, nodeCount);
    const hasSucceeded = (await awaitWithTimeout(firstOutcome, HEDGE_DELAY_MS)) ?? false;
    // A failure is recorded now, so that a process that exits before the timeouts also backs off.
    this.#recordCheck(hasSucceeded, intervalMs);
    if (hasSucceeded) return;
    onHedge();
    outcomes.push(...origins.slice(nodeCount).map(askOrigin));
    if (await awaitSuccess(outcomes, quorumSize)) this.#recordCheck(true, intervalMs);
  }

  /**
   * Spreads the `quorumSize` requests of a period evenly over it. Returns the `nodeCount` of those that are
   * due, and the `intervalMs` until the next.
   */
  #planCheck(): { quorumSize: number; nodeCount: number; intervalMs: number } {
    const quorumSize = Math.floor(this.config.origins.length / 2) + 1;
    const periodMs = clampInterval(ORIGIN_INTERVAL_MS_PER_MIRROR * this.config.mirrors.length);
    const spacingMs = Math.floor(periodMs / quorumSize);
    if (spacingMs < MIN_INTERVAL_MS)
      return { quorumSize, nodeCount: quorumSize, intervalMs: periodMs };
    const overdueMs = this.#lastCheck?.hasSucceeded
      ? Math.max(0, this.#computeOverdueMs(this.#lastCheck))
      : Infinity;
    const nodeCount = Math.min(quorumSize, 1 + Math.floor(overdueMs / spacingMs));
    const intervalMs = nodeCount === quorumSize ? spacingMs : nodeCount * spacingMs - overdueMs;
    return { quorumSize, nodeCount, intervalMs };
  }

  /** Resolves with whether one of `nodes` served an authentic root. */
  #askNodes(nodes: readonly NodeAddress[]): Promise<boolean> {
    return awaitSuccess(nodes.map((node) => this.adoptKeyEpoch(node).then(() => true)));
  }

  /** The interval doubles with each failure, so that an outage does not multiply the origin's load. */
  #recordCheck(hasSucceeded: boolean, successIntervalMs: number): void {
    const last = this.#lastCheck;
    const retryMs = !last || last.hasSucceeded ? 0 : 2 * last.intervalMs;
    const intervalMs = hasSucceeded ? successIntervalMs : clampInterval(retryMs);
    this.#lastCheck = this.#saveCheck(STATE_KEY, intervalMs, hasSucceeded);
  }

  #saveCheck(key: string, intervalMs: number, hasSucceeded: boolean): Check<ClockReading> {
    const checkedAt = this.readings.clock();
    const outcome = {
      timestamp: this.readProvenTime(),
      intervalMs,
      hasSucceeded,
      nextOriginIndex: this.#nextOriginIndex,
    };
    // After `closeSignal`, cancellation causes the outcome.
    if (!this.closeSignal.aborted) {
      this.hints.saveHint(key, { ...outcome, checkedAt: this.readings.encodeReading(checkedAt) });
    }
    return { ...outcome, checkedAt };
  }
}

function clampInterval(intervalMs: number): number {
  return Math.min(Math.max(intervalMs, MIN_INTERVAL_MS), MAX_INTERVAL_MS);
}

/** Resolves with true once `requiredCount` of `outcomes` do, or with false when all have ended otherwise. */
export function awaitSuccess(
  outcomes: readonly Promise<boolean>[],
  requiredCount = 1,
): Promise<boolean> {
  let successCount = 0;
  return new Promise((resolve) => {
    const handled = outcomes.map(
      async (outcome) => (await outcome) && ++successCount === requiredCount && resolve(true),
    );
    void Promise.allSettled(handled).then(() => resolve(false));
  });
}

export function shuffleNodes<T extends NodeAddress>(nodes: readonly T[]): T[] {
  return nodes
    .map((node) => ({ node, key: Math.random() }))
    .sort((left, right) => left.key - right.key)
    .map(({ node }) => node);
}

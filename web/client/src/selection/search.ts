import { type AttemptFailure, LookupError, TransportError } from '../errors.js';
import { type FetchFunction, NodeConnection } from '../network/node-connection.js';
import { VerificationError } from '../protocol/verification-error.js';
import type { DeviceClock } from '../time/clock.js';
import { CandidateQueue } from './candidate-queue.js';
import type { Directory, NodeEntry } from './directory.js';
import type { HedgeSchedule } from './hedge-schedule.js';
import { isBusy, isForgery, type NodeSelector } from './node-selector.js';

const MAX_IN_FLIGHT = 128;
const LATER_HEDGE_MIN_MS = 500;
const HEDGE_MARGIN_MS = 15;
const MIN_HEDGE_MS = 50;
const MAX_HEDGE_MS = 2000;
const MIN_ORIGIN_DELAY_MS = 2000;
const MAX_ORIGIN_DELAY_MS = 4000;
const COLD_RESPONSES_BEFORE_ORIGIN = 6;
const ORIGIN_DELAY_JITTER_MS = 1000;
const ORIGIN_FAILOVER_JITTER_MS = 250;
const ORIGIN_INTERVAL_MS = 500;
const ORIGIN_HEDGE_MS = 2000;
const FIRST_TIMEOUT_MS = 5000;
const RETRY_TIMEOUT_MS = 20_000;

export interface SearchPolicy {
  /** The search fails once every node has failed `passCount` times and `minDurationMs` has passed. */
  readonly passCount: number;
  readonly minDurationMs: number;
  readonly maxMirrorCount: number;
  /** Allows for the time that a node spends batching nonces. */
  readonly extraHedgeDelayMs: number;
  /** Whether wins and honest failures of mirrors affect later searches. Forgeries always do. */
  readonly ranksMirrors: boolean;
  /** Restricts the search to one mirror. */
  readonly onlyMirror?: NodeEntry;
}

export const LOOKUP_SEARCH: SearchPolicy = {
  passCount: 2,
  minDurationMs: 5000,
  maxMirrorCount: Infinity,
  extraHedgeDelayMs: 0,
  ranksMirrors: true,
};
export const TIME_SEARCH: SearchPolicy = {
  passCount: 1,
  minDurationMs: 0,
  maxMirrorCount: 32,
  extraHedgeDelayMs: 200,
  ranksMirrors: false,
};

export interface SearchContext {
  readonly directory: Pick<Directory, 'listNodes'>;
  readonly selector: NodeSelector;
  readonly clock: DeviceClock;
  readonly fetch: FetchFunction;
  /** Aborted when the client closes. */
  readonly closeSignal: AbortSignal;
  /** Closing aborts these too. (In Node 20, `AbortSignal.any` on a long-lived signal leaks.) */
  readonly activeSearches: Set<AbortController>;
  readonly onAttemptFailure?: (failure: AttemptFailure) => void;
}

export interface Attempt {
  readonly node: NodeEntry;
  readonly connection: NodeConnection;
  /** Aborted when the search ends. */
  readonly signal: AbortSignal;
  /** Runs local work on a received answer. More requests would not speed it up, so hedging waits. */
  readonly suspendHedging: <R>(work: () => Promise<R>) => Promise<R>;
}

interface AttemptProgress {
  readonly hedgeIndex: number;
  readonly startedMs: number;
  respondedMs?: number;
}

/** Runs attempts on nodes, on the schedule of docs/client.md, until the first one succeeds. */
export class Search<T> {
  readonly #mirrors: readonly NodeEntry[];
  readonly #origins: readonly NodeEntry[];
  readonly #inFlight = new Map<NodeEntry, AttemptProgress>();
  readonly #failures = new Map<NodeEntry, { count: number; last: AttemptFailure }>();
  /** Aborted when the search ends, with the error as its reason if it failed. */
  readonly #controller = new AbortController();
  readonly #signal: AbortSignal;
  readonly #startedMs: number;
  #candidates: CandidateQueue;
  #hedgeCount = 0;
  #firstHedgeSize = 2;
  #mirrorAttemptCount = 0;
  #failedMirrorCount = 0;
  #suspendedCount = 0;
  #hedgeTimer: ReturnType<typeof setTimeout> | undefined;
  #originTimer: ReturnType<typeof setTimeout> | undefined;
  #resolve: ((result: T) => void) | undefined;

  /** @param runAttempt throws VerificationError or TransportError; other errors end the search */
  constructor(
    private readonly context: SearchContext,
    private readonly policy: SearchPolicy,
    private readonly schedule: HedgeSchedule,
    private readonly runAttempt: (attempt: Attempt) => Promise<T>,
    callerSignal?: AbortSignal,
  ) {
    const { onlyMirror } = policy;
    this.#mirrors = onlyMirror ? [onlyMirror] : context.directory.listNodes('mirror');
    this.#origins = onlyMirror
      ? []
      : context.selector.orderByWeight(context.directory.listNodes('origin'));
    this.#candidates = new CandidateQueue(this.#mirrors, context.selector);
    this.#signal = callerSignal
      ? AbortSignal.any([callerSignal, this.#controller.signal])
      : this.#controller.signal;
    this.#startedMs = context.clock().monotonicMs;
  }

  /** @throws LookupError if every node fails */
  async run(): Promise<T> {
    this.context.closeSignal.throwIfAborted();
    this.#signal.throwIfAborted();
    this.context.activeSearches.add(this.#controller);
    try {
      return await new Promise<T>((resolve, reject) => {
        this.#resolve = resolve;
        this.#signal.addEventListener('abort', () => reject(this.#signal.reason as Error), {
          once: true,
        });
        this.#startFirstAttempts();
      });
    } finally {
      clearTimeout(this.#hedgeTimer);
      clearTimeout(this.#originTimer);
      this.context.activeSearches.delete(this.#controller);
      this.schedule.close?.();
      this.context.selector.saveState();
    }
  }

  /** Asks `node` out of turn in a running search, unless that was done already. */
  addAttempt(node: NodeEntry): void {
    if (this.#canAttempt(node)) this.#startAttempt(node);
  }

  #startFirstAttempts(): void {
    const { selector } = this.context;
    const [firstPreferred, backup] = selector.listPreferred(this.#mirrors);
    const isConnected = !!firstPreferred && selector.isConnected(firstPreferred);
    if (firstPreferred && selector.ownRegion) this.#startMirrorAttempts(isConnected ? 1 : 2);
    else this.#startMirrorAttempts(Math.max(3, 2 * this.#candidates.rotatingRegionCount));
    const hasConnectedBackup = isConnected && !!backup && selector.isConnected(backup);
    this.#firstHedgeSize = Math.max(
      hasConnectedBackup ? 1 : 2,
      this.#candidates.rotatingRegionCount,
    );
    this.#scheduleHedge(this.#getHedgeDelayMs(isConnected ? 2 : 4));
    this.#scheduleOrigin(this.#mirrors.length === 0 ? 0 : this.#drawOriginDelayMs());
  }

  #getHedgeDelayMs(latencyFactor: number): number {
    const delayMs = latencyFactor * this.context.selector.latencyMs + HEDGE_MARGIN_MS;
    return Math.min(Math.max(delayMs, MIN_HEDGE_MS), MAX_HEDGE_MS) + this.policy.extraHedgeDelayMs;
  }

  #drawOriginDelayMs(): number {
    const delayMs = COLD_RESPONSES_BEFORE_ORIGIN * this.#getHedgeDelayMs(4);
    return (
      Math.min(Math.max(delayMs, MIN_ORIGIN_DELAY_MS), MAX_ORIGIN_DELAY_MS) +
      Math.random() * ORIGIN_DELAY_JITTER_MS
    );
  }

  #scheduleHedge(delayMs: number): void {
    this.#hedgeTimer = setTimeout(() => {
      this.#failIfExhausted();
      if (this.#suspendedCount === 0) this.#startHedge();
      this.#scheduleHedge(
        Math.max(this.#getHedgeDelayMs(4), this.#hedgeCount < 2 ? 0 : LATER_HEDGE_MIN_MS),
      );
    }, delayMs);
  }

  #startHedge(): void {
    if (this.#candidates.isEmpty) {
      const mirrors = this.#mirrors.filter((node) => this.#canAttempt(node));
      this.#candidates = new CandidateQueue(mirrors, this.context.selector);
    }
    const size = this.schedule.takeHedgeSize({
      index: this.#hedgeCount++,
      elapsedMs: this.#elapsedMs,
      firstHedgeSize: this.#firstHedgeSize,
    });
    const [preferred] = this.context.selector.listPreferred(this.#mirrors);
    if (size > 0 && preferred && this.schedule.repeatsPreferred?.(this.#hedgeCount)) {
      this.addAttempt(preferred);
    } else {
      this.#startMirrorAttempts(size);
    }
    if (this.#hedgeCount === 2 && this.context.selector.hasNeededOrigin) this.#scheduleOrigin(0);
  }

  #scheduleOrigin(delayMs: number): void {
    clearTimeout(this.#originTimer);
    this.#originTimer = setTimeout(() => {
      const [origin] = this.#origins
        .filter((node) => this.#canAttempt(node) && !this.#getOriginDelayMs(node))
        .sort((left, right) => this.#getFailureCount(left) - this.#getFailureCount(right));
      const isOriginPending = [...this.#inFlight].some(
        ([{ role }, { startedMs }]) =>
          role === 'origin' && this.#elapsedMs - startedMs < ORIGIN_HEDGE_MS,
      );
      if (origin && !isOriginPending && this.#suspendedCount === 0 && this.#isOriginAllowed()) {
        this.#startAttempt(origin);
      }
      this.#scheduleOrigin(ORIGIN_INTERVAL_MS);
    }, delayMs);
  }

  #isOriginAllowed(): boolean {
    return (
      this.#mirrors.length === 0 ||
      this.context.selector.hasNeededOrigin ||
      this.schedule.allowsOrigin()
    );
  }

  #startMirrorAttempts(count: number, failedRegion?: string): void {
    const allowedCount = Math.min(
      count,
      MAX_IN_FLIGHT - this.#inFlight.size,
      this.policy.maxMirrorCount - this.#mirrorAttemptCount,
    );
    for (let index = 0; index < allowedCount; index++) {
      const node = this.#candidates.takeCandidate(this.#hedgeCount >= 2, failedRegion);
      if (!node) return;
      this.#mirrorAttemptCount++;
      this.addAttempt(node);
    }
  }

  #startAttempt(node: NodeEntry): void {
    const signal = this.#signal;
    if (signal.aborted) return;
    const progress: AttemptProgress = { hedgeIndex: this.#hedgeCount, startedMs: this.#elapsedMs };
    const timeoutMs = this.#failures.has(node) ? RETRY_TIMEOUT_MS : FIRST_TIMEOUT_MS;
    const connection = new NodeConnection(this.context.fetch, node.url, timeoutMs, signal);
    const suspendHedging: Attempt['suspendHedging'] = (work) => {
      progress.respondedMs ??= this.#elapsedMs;
      this.#suspendedCount++;
      return work().finally(() => this.#suspendedCount--);
    };
    this.#inFlight.set(node, progress);
    this.runAttempt({ node, connection, signal, suspendHedging })
      .then(
        (result) => this.#handleSuccess(node, progress, result),
        (error: unknown) => this.#handleFailure(node, error),
      )
      .catch((error: unknown) => this.#controller.abort(error));
  }

  #handleSuccess(winner: NodeEntry, progress: AttemptProgress, result: T): void {
    if (this.#signal.aborted) return;
    if (this.policy.ranksMirrors) {
      const { selector } = this.context;
      for (const [node, { hedgeIndex, respondedMs }] of this.#inFlight) {
        if (hedgeIndex < progress.hedgeIndex && respondedMs === undefined)
          selector.recordFailure(node, 'timeout');
      }
      const responseMs = (progress.respondedMs ?? this.#elapsedMs) - progress.startedMs;
      const isRegionRace = this.#candidates.rotatingRegionCount > 1;
      selector.recordWinner(
        winner,
        responseMs,
        isRegionRace && responseMs > this.#getHedgeDelayMs(4),
      );
    }
    this.#resolve?.(result);
    this.#controller.abort();
  }

  #handleFailure(node: NodeEntry, error: unknown): void {
    if (this.#signal.aborted) return;
    if (!(error instanceof VerificationError || error instanceof TransportError)) throw error;
    const { reason, message } = error;
    const failure = { nodeId: node.id, reason, message };
    const count = this.#getFailureCount(node) + 1;
    this.#inFlight.delete(node);
    this.#failures.set(node, { count, last: failure });
    this.context.onAttemptFailure?.(failure);

    const retryAfterMs = error instanceof TransportError ? error.retryAfterMs : 0;
    if (this.policy.ranksMirrors || node.role === 'origin' || isForgery(reason)) {
      this.context.selector.recordFailure(node, reason, retryAfterMs);
    }
    if (
      node.role === 'mirror' &&
      count === 1 &&
      ++this.#failedMirrorCount === this.#requiredMirrorCount
    ) {
      this.#scheduleOrigin(Math.random() * ORIGIN_FAILOVER_JITTER_MS);
    }
    if (
      count === 1 &&
      !this.#candidates.isEmpty &&
      this.schedule.takeReplacement(this.#elapsedMs, isBusy(retryAfterMs))
    ) {
      this.#startMirrorAttempts(1, node.region);
    }
    this.#failIfExhausted();
  }

  #failIfExhausted(): void {
    const isExhausted = (node: NodeEntry) => this.#getFailureCount(node) >= this.policy.passCount;
    const hasLongRetryAfter = (node: NodeEntry) => this.#getOriginDelayMs(node) > RETRY_TIMEOUT_MS;
    if (
      this.#suspendedCount === 0 &&
      this.#elapsedMs >= this.policy.minDurationMs &&
      [...this.#inFlight.keys()].every(isExhausted) &&
      this.#mirrors.filter(isExhausted).length >= this.#requiredMirrorCount &&
      this.#origins.every((node) => isExhausted(node) || hasLongRetryAfter(node))
    ) {
      this.#controller.abort(new LookupError([...this.#failures.values()].map(({ last }) => last)));
    }
  }

  /** Retries go on while the search waits for a stalled node, because another may have recovered. */
  #canAttempt(node: NodeEntry): boolean {
    return !this.#inFlight.has(node) && (this.policy.passCount > 1 || !this.#failures.has(node));
  }

  /** A time search ignores `Retry-After`, because its failure makes the client trust its own clock. */
  #getOriginDelayMs(origin: NodeEntry): number {
    return this.policy.ranksMirrors ? this.context.selector.getRemainingPenaltyMs(origin) : 0;
  }

  #getFailureCount(node: NodeEntry): number {
    return this.#failures.get(node)?.count ?? 0;
  }

  get #requiredMirrorCount(): number {
    return Math.min(this.#mirrors.length, this.policy.maxMirrorCount);
  }

  get #elapsedMs(): number {
    return this.context.clock().monotonicMs - this.#startedMs;
  }
}

import { base64urlnopad } from '@scure/base';

import type { ClientConfig, NodeAddress } from '../config.js';
import { type FetchFunction, NodeConnection } from '../network/node-connection.js';
import { utf8ToBytes } from '../protocol/bytes.js';
import { parseSignedRoot, type SignedRoot } from '../protocol/signed-root.js';
import { parseTrustRoot, type TrustRoot } from '../protocol/trust-root.js';
import type { AuthenticAnswer } from '../protocol/verifier.js';
import type { HintStore } from '../state/hint-store.js';
import type { DeviceClock } from '../time/clock.js';
import { awaitWithTimeout } from '../wait.js';
import {
  containsRoot,
  encodeLogQuery,
  findFork,
  type ForkProof,
  type LogProof,
  MAX_QUERY_ROOT_COUNT,
  verifyLogProof,
} from './log-proof.js';
import { hasQuorum, type WitnessPolicy } from './witness-policy.js';

const QUEUE_KEY = 'log-queue';
const FORK_KEY = 'log-fork';
const MAX_QUEUE_LENGTH = 256;
const MINUTE_MS = 60_000;
const FIRST_DELAY_MS = 4 * MINUTE_MS;
/** The delay before each attempt. Two attempts fit into 10 minutes, and a long outage adds little load. */
const DELAYS_MS = [FIRST_DELAY_MS, ...[3, 15, 60, 240, 960].map((minutes) => minutes * MINUTE_MS)];

/** A check includes the roots that are due within this time, which are old enough to be in every mirror's log. */
const BATCH_ADVANCE_MS = 3 * MINUTE_MS;
/** Keeps an overdue check from competing with the first lookup of a restarted client. */
const MIN_TIMER_DELAY_MS = 10_000;
const OTHER_MIRROR_COUNT = 3;
const REQUEST_TIMEOUT_MS = 5000;
const MAX_RESPONSE_LENGTH = 128 << 10;
const CLOSE_TIMEOUT_MS = 1000;

export interface RootLogStatus {
  /** Accepted roots for which the client has no cosigned proof yet. */
  readonly pendingRootCount: number;
  /** Evidence that an accepted root conflicts with the log. It stays until a key recovery. */
  readonly fork: ForkProof | undefined;
}

interface PendingRoot {
  readonly root: string;
  readonly keyEpoch: string;
  readonly dueMs: number;
  readonly attemptCount: number;
}

interface StoredQueue {
  /** The node of the last lookup. */
  readonly sourceUrl: string;
  /** The trust root of each key epoch in `roots`. */
  readonly trustRoots: Readonly<Record<string, string>>;
  /** In order of acceptance. */
  readonly roots: readonly PendingRoot[];
}

export interface AuditorContext {
  readonly config: ClientConfig;
  readonly witnesses: WitnessPolicy;
  readonly isPrivate: boolean;
  readonly hints: HintStore;
  readonly clock: DeviceClock;
  readonly fetch: FetchFunction;
  readonly closeSignal: AbortSignal;
  readonly getRecoveryEpoch: () => bigint;
  readonly scheduleCheck: ((delayMs: number) => void) | undefined;
  readonly onFork: ((fork: ForkProof) => void) | undefined;
}

/**
 * Queues every accepted root until a cosigned checkpoint includes it, because a forged root can
 * precede an honest one. Such a proof needs no trust in its sender, so the mirror of the last lookup
 * is asked first. A missing proof can be an outage or a restore, and is never reported as a fork.
 */
export class RootAuditor {
  #queue: StoredQueue = { sourceUrl: '', trustRoots: {}, roots: [] };
  #fork: ForkProof | undefined;
  #lastRoot = '';
  #loading: Promise<void> | undefined;
  /** Each change of the queue, and each check, follows the earlier ones of its kind. */
  #lastRecord = Promise.resolve();
  #lastCheck = Promise.resolve();
  #scheduledDueMs: number | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly context: AuditorContext) {}

  /** Idempotent. Never fails. */
  loadState(): Promise<void> {
    const { hints } = this.context;
    return (this.#loading ??= Promise.all([
      hints.loadHint<StoredQueue>(QUEUE_KEY),
      hints.loadHint<ForkProof>(FORK_KEY),
    ]).then(([queue, fork]) => {
      if (Array.isArray(queue?.roots)) this.#queue = queue;
      this.#fork = fork;
      this.#scheduleCheck();
    }));
  }

  /** Queues the root of `answer` after the caller has used it, and starts a check if one is due. */
  recordAnswer({ root, trustRoot }: AuthenticAnswer, source: NodeAddress): void {
    this.#lastRecord = this.#lastRecord.then(async () => {
      await Promise.all([this.loadState(), new Promise((resolve) => setTimeout(resolve))]);
      this.#enqueueRoot(root, trustRoot, source.url);
      void this.#appendCheck(() => this.#selectDueAdvanceMs());
    });
  }

  /** For the timer. Resolves when no check is running. */
  checkIfDue(): Promise<void> {
    this.#scheduledDueMs = undefined;
    return this.#appendCheck(() => this.#selectDueAdvanceMs());
  }

  async checkAllRoots(): Promise<void> {
    await this.#lastRecord;
    await this.#appendCheck(() => Infinity);
  }

  async getStatus(): Promise<RootLogStatus> {
    await this.loadState();
    return { pendingRootCount: this.#queue.roots.length, fork: this.#findCurrentFork() };
  }

  /** Lets a short-lived process store its roots, and waits briefly for a running check. */
  async awaitCheck(): Promise<void> {
    await awaitWithTimeout(
      this.#lastRecord.then(() => this.#lastCheck),
      CLOSE_TIMEOUT_MS,
    );
    clearTimeout(this.#timer);
  }

  #enqueueRoot({ note, keyEpoch }: SignedRoot, trustRoot: TrustRoot, sourceUrl: string): void {
    const { roots, trustRoots } = this.#queue;
    if (note.encoded === this.#lastRoot || roots.some(({ root }) => root === note.encoded)) return;
    this.#lastRoot = note.encoded;
    const dueMs = this.context.clock().wallMs + FIRST_DELAY_MS;
    const pending = { root: note.encoded, keyEpoch: String(keyEpoch), dueMs, attemptCount: 0 };
    this.#queue = {
      sourceUrl,
      roots,
      trustRoots: { ...trustRoots, [pending.keyEpoch]: trustRoot.note.encoded },
    };
    this.#saveRoots(limitQueue([...roots, pending]));
  }

  /** `selectAdvanceMs` returns within how much time a root must be due, or undefined for no check. */
  #appendCheck(selectAdvanceMs: () => number | undefined): Promise<void> {
    return (this.#lastCheck = this.#lastCheck.then(async () => {
      await this.loadState();
      const advanceMs = selectAdvanceMs();
      // Only a damaged queue throws.
      if (advanceMs !== undefined)
        await this.#checkRoots(advanceMs).catch(() => this.#saveRoots([]));
      this.#scheduleCheck();
    }));
  }

  #selectDueAdvanceMs(): number | undefined {
    const isDue = this.#queue.roots.some(
      (pending) => this.#computeRemainingMs(pending) <= MIN_TIMER_DELAY_MS,
    );
    return isDue ? BATCH_ADVANCE_MS : undefined;
  }

  async #checkRoots(advanceMs: number): Promise<void> {
    const { trustRoots, roots } = this.#queue;
    const current = roots.filter(
      ({ keyEpoch }) => BigInt(keyEpoch) >= this.context.getRecoveryEpoch(),
    );
    const claimed = current.filter((pending) => this.#computeRemainingMs(pending) <= advanceMs);
    this.#saveRoots(current.flatMap((pending) => this.#postponeIfDue(pending)));
    for (const [keyEpoch, text] of Object.entries(trustRoots)) {
      const ofEpoch = claimed
        .filter((pending) => pending.keyEpoch === keyEpoch)
        .map(({ root }) => parseSignedRoot(utf8ToBytes(root)));
      while (ofEpoch.length > 0) {
        await this.#checkBatch(
          parseTrustRoot(utf8ToBytes(text)),
          ofEpoch.splice(0, MAX_QUERY_ROOT_COUNT),
          claimed.some(({ attemptCount }) => attemptCount > 0),
        );
      }
    }
  }

  /** Counts an attempt, and drops the root after its last. */
  #postponeIfDue(pending: PendingRoot): PendingRoot[] {
    if (this.#computeRemainingMs(pending) > BATCH_ADVANCE_MS) return [pending];
    const attemptCount = pending.attemptCount + 1;
    const delayMs = DELAYS_MS[attemptCount];
    return delayMs
      ? [{ ...pending, attemptCount, dueMs: this.context.clock().wallMs + delayMs }]
      : [];
  }

  async #checkBatch(
    trustRoot: TrustRoot,
    roots: readonly SignedRoot[],
    isRetry: boolean,
  ): Promise<void> {
    const { sourceUrl } = this.#queue;
    for (const url of this.#selectNodes(sourceUrl, isRetry)) {
      const proof = await this.#fetchProof(url, trustRoot, roots).catch(() => undefined);
      if (!proof) continue;
      const fork = findFork(trustRoot, roots, proof);
      if (fork) {
        this.#recordFork(fork);
        this.#removeRoots(roots);
        return;
      }
      const logged = roots.filter((root) => containsRoot(proof, root));
      const isCosigned = await hasQuorum(this.context.witnesses, proof.checkpoint);
      if (isCosigned) this.#removeRoots(logged);
      // While the witnesses are down, a second node's agreement ends the attempt.
      if (logged.length === roots.length && (isCosigned || url !== sourceUrl)) return;
    }
  }

  /** The other nodes come from the configuration, because the origin signs the directory. No origin node is asked. */
  *#selectNodes(sourceUrl: string, isRetry: boolean): Generator<string> {
    const { config } = this.context;
    const sourceUrls = config.origins.some(({ url }) => url === sourceUrl) ? [] : [sourceUrl];
    // A source that stalls for CLOSE_TIMEOUT_MS would otherwise use up every attempt of a short-lived process.
    if (!isRetry) yield* sourceUrls;
    // The gateway of a private lookup would recognise a version that it has served.
    if (!this.context.isPrivate) yield* sampleUrls(config.mirrors, sourceUrl, OTHER_MIRROR_COUNT);
    yield* sampleUrls(config.shields ?? [], sourceUrl, 1);
    if (isRetry) yield* sourceUrls;
  }

  async #fetchProof(
    url: string,
    trustRoot: TrustRoot,
    roots: readonly SignedRoot[],
  ): Promise<LogProof> {
    const { fetch, closeSignal } = this.context;
    const body = await new NodeConnection(fetch, url, REQUEST_TIMEOUT_MS, closeSignal).fetchBody(
      '/v1/log-proof',
      { q: base64urlnopad.encode(encodeLogQuery(trustRoot.keyEpoch, roots)) },
      MAX_RESPONSE_LENGTH,
    );
    return verifyLogProof(body, trustRoot, roots);
  }

  #recordFork(fork: ForkProof): void {
    if (this.#findCurrentFork()) return;
    this.#fork = fork;
    this.context.hints.saveHint(FORK_KEY, fork);
    queueMicrotask(() => this.context.onFork?.(fork));
  }

  #findCurrentFork(): ForkProof | undefined {
    const trustRoot = this.#fork?.trust_roots.at(-1);
    const isCurrent =
      trustRoot &&
      parseTrustRoot(utf8ToBytes(trustRoot)).keyEpoch >= this.context.getRecoveryEpoch();
    return isCurrent ? this.#fork : undefined;
  }

  #removeRoots(roots: readonly SignedRoot[]): void {
    const notes = new Set(roots.map(({ note }) => note.encoded));
    this.#saveRoots(this.#queue.roots.filter(({ root }) => !notes.has(root)));
  }

  #saveRoots(roots: readonly PendingRoot[]): void {
    const trustRoots = Object.entries(this.#queue.trustRoots).filter(([keyEpoch]) =>
      roots.some((pending) => pending.keyEpoch === keyEpoch),
    );
    this.#queue = { ...this.#queue, trustRoots: Object.fromEntries(trustRoots), roots };
    this.context.hints.saveHint(QUEUE_KEY, this.#queue);
  }

  #scheduleCheck(): void {
    const { roots } = this.#queue;
    const dueMs = Math.min(...roots.map((pending) => pending.dueMs));
    if (roots.length === 0 || dueMs === this.#scheduledDueMs || this.context.closeSignal.aborted)
      return;
    this.#scheduledDueMs = dueMs;
    const remainingMs = Math.min(...roots.map((pending) => this.#computeRemainingMs(pending)));
    const delayMs = Math.max(MIN_TIMER_DELAY_MS, remainingMs);
    if (this.context.scheduleCheck) {
      this.context.scheduleCheck(delayMs);
      return;
    }
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => void this.checkIfDue(), delayMs);
    // The timer must not keep a Node process alive. The next process continues with the stored queue.
    (this.#timer as { unref?: () => void }).unref?.();
  }

  /** A clock that was set back makes the root due. */
  #computeRemainingMs({ dueMs, attemptCount }: PendingRoot): number {
    const remainingMs = dueMs - this.context.clock().wallMs;
    return remainingMs <= (DELAYS_MS[attemptCount] ?? 0) ? remainingMs : 0;
  }
}

/** Keeps the oldest roots until their first attempt, because in a busy client none would otherwise become due. */
function limitQueue(roots: readonly PendingRoot[]): readonly PendingRoot[] {
  if (roots.length <= MAX_QUEUE_LENGTH) return roots;
  const evictedIndex = roots[0]?.attemptCount
    ? 0
    : Math.floor(((1 + Math.random()) * roots.length) / 2);
  return roots.filter((_, index) => index !== evictedIndex);
}

function sampleUrls(nodes: readonly NodeAddress[], excludedUrl: string, count: number): string[] {
  const urls = nodes.map(({ url }) => url).filter((url) => url !== excludedUrl);
  return Array.from({ length: count }).flatMap(() =>
    urls.splice(Math.floor(Math.random() * urls.length), 1),
  );
}

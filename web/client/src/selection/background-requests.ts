import type { AttemptFailure } from '../errors.js';
import { type FetchFunction, NodeConnection } from '../network/node-connection.js';
import type { AcceptedAnswer } from '../network/query-attempt.js';
import { createFailure } from '../policy/failure.js';
import type { NodeEntry } from '../policy/node-directory.js';
import type { ProbeEvent } from '../policy/policy-event.js';
import { createPrefixRange, hashPartitionKey, Query } from '../protocol/query.js';
import { awaitWithTimeout } from '../wait.js';
import { classifyFailure, isAttemptError } from './attempt-error.js';
import type { Attempt } from './searcher.js';

const REFRESH_DRAIN_TIMEOUT_MS = 2500;

export interface BackgroundOptions {
  readonly fetch: FetchFunction;
  readonly timeoutMs: number;
  /** Returns an authentic and fresh answer from the directory tree, without raising the floor. */
  readonly queryDirectory: (query: Query, attempt: Attempt) => Promise<AcceptedAnswer>;
  readonly estimateAgeMs: (signedAt: number) => number;
  readonly reportProbe: (outcome: ProbeEvent) => void;
  readonly onAttemptFailure?: (failure: AttemptFailure) => void;
}

/** A small verifiable query that reveals nothing about the user's lookups. */
export function createProbeQuery(): Query {
  return new Query([createPrefixRange(hashPartitionKey('origin'), '', 1)]);
}

/** The requests that go to one given node, outside any search. */
export class BackgroundRequests {
  readonly #controllers = new Set<AbortController>();
  readonly #probes = new Set<Promise<unknown>>();
  readonly #refreshes = new Set<Promise<unknown>>();
  #isClosed = false;

  constructor(private readonly options: BackgroundOptions) {}

  startProbe(node: NodeEntry): void {
    trackTask(this.#probes, this.#probeMirror(node));
  }

  /** Makes `closeRequests` wait for a refresh of the directory. */
  trackRefresh(refresh: Promise<unknown>): void {
    trackTask(this.#refreshes, refresh);
  }

  /** A failure moves the client to another mirror, so that one mirror cannot withhold the directory for ever. */
  async readDirectory(node: NodeEntry, query: Query): Promise<AcceptedAnswer> {
    try {
      return await this.#queryNode(node, query);
    } catch (error) {
      const failure = this.#reportError(node, error);
      this.options.reportProbe({
        type: 'ProbeFailed',
        node,
        failure: failure.kind === 'busy' ? failure : createFailure('rejected'),
      });
      throw error;
    }
  }

  /** Lets a short-lived process complete a refresh and, for at most `timeoutMs`, its probes. Aborts the rest. */
  async closeRequests(timeoutMs: number): Promise<void> {
    await Promise.all([
      awaitWithTimeout(Promise.all(this.#probes), timeoutMs),
      awaitWithTimeout(Promise.all(this.#refreshes), REFRESH_DRAIN_TIMEOUT_MS),
    ]);
    this.#isClosed = true;
    for (const controller of this.#controllers) controller.abort();
  }

  async #probeMirror(node: NodeEntry): Promise<void> {
    const { estimateAgeMs, reportProbe } = this.options;
    try {
      await this.#queryNode(node, createProbeQuery());
      const startedMs = performance.now();
      const { signedAt, verificationMs } = await this.#queryNode(node, createProbeQuery());
      const roundTripMillis = Math.floor(performance.now() - startedMs - verificationMs);
      reportProbe({
        type: 'ProbeAnswered',
        node,
        roundTripMillis,
        rootAgeMillis: Math.floor(estimateAgeMs(signedAt)),
      });
    } catch (error) {
      reportProbe({ type: 'ProbeFailed', node, failure: this.#reportError(node, error) });
    }
  }

  #queryNode(node: NodeEntry, query: Query): Promise<AcceptedAnswer> {
    const reportVerified = () => undefined;
    return this.#useConnection(node, (connection, searchSignal) =>
      this.options.queryDirectory(query, { node, connection, searchSignal, reportVerified }),
    );
  }

  /** Each request has its own controller, because in Node 20 `AbortSignal.any` on a long-lived signal leaks. */
  async #useConnection<T>(
    node: NodeEntry,
    sendRequests: (connection: NodeConnection, signal: AbortSignal) => Promise<T>,
  ): Promise<T> {
    if (this.#isClosed) throw new Error('client is closed');
    const { fetch, timeoutMs } = this.options;
    const controller = new AbortController();
    const { signal } = controller;
    this.#controllers.add(controller);
    try {
      return await sendRequests(new NodeConnection(fetch, node.url, timeoutMs, signal), signal);
    } finally {
      this.#controllers.delete(controller);
    }
  }

  /** Rethrows an error that says nothing about `node`. */
  #reportError(node: NodeEntry, error: unknown) {
    if (this.#isClosed || !isAttemptError(error)) throw error;
    const { reason, message } = error;
    this.options.onAttemptFailure?.({ nodeId: node.id, reason, message });
    return classifyFailure(error);
  }
}

/** Keeps `task` in `tasks` until it ends. Its failure has already reached `onAttemptFailure`. */
function trackTask(tasks: Set<Promise<unknown>>, task: Promise<unknown>): void {
  const tracked = task.catch(() => undefined).finally(() => tasks.delete(tracked));
  tasks.add(tracked);
}

import {
  type AttemptFailure,
  DeferralError,
  GatewayError,
  LookupError,
  TransportError,
} from '../errors.js';
import { type FetchFunction, NodeConnection } from '../network/node-connection.js';
import { createFailure, type Failure } from '../policy/failure.js';
import type { NodeDirectory, NodeEntry } from '../policy/node-directory.js';
import type { SearchAction } from '../policy/policy-action.js';
import type { PolicyEvent, ProbeEvent } from '../policy/policy-event.js';
import type { PolicyParameters } from '../policy/policy-parameters.js';
import type { PolicyState } from '../policy/policy-state.js';
import { SelectionPolicy } from '../policy/selection-policy.js';
import type { DeviceClock } from '../time/clock.js';
import { type AttemptError, classifyFailure, isAttemptError } from './attempt-error.js';

/** While the same mirrors keep answering, only the samples change, and those are not worth a write per lookup. */
const SAVE_INTERVAL_MS = 10_000;
/** A time request stays open after its search has found no signer, because a late proof is still useful. */
export const TIME_TIMEOUT_MS = 20_000;

/** One request to one node. */
export interface Attempt {
  readonly node: NodeEntry;
  readonly connection: NodeConnection;
  /** Aborted when the search ends. */
  readonly searchSignal: AbortSignal;
  /** Reports that the response is authentic, before any wait for a time proof or the disk. */
  readonly reportVerified: (queueMs: number) => void;
}

/**
 * Fetches, verifies and accepts one node's response. Resolves with undefined to ask the same node
 * again, without a penalty. An error that is no `AttemptError` ends the search.
 */
export type SearchTask<R> = (
  attempt: Attempt,
) => Promise<{ result: R; rootAgeMs: number } | undefined>;

export interface SearcherOptions {
  readonly parameters: PolicyParameters;
  readonly configuredRegion: string | undefined;
  readonly regionPrior: string | undefined;
  readonly clock: DeviceClock;
  readonly fetch: FetchFunction;
  readonly saveState: (state: PolicyState) => void;
  /** Later passes its outcome to `reportProbe`. */
  readonly startProbe: (mirror: NodeEntry) => void;
  readonly onAttemptFailure?: (failure: AttemptFailure) => void;
}

export interface TimeSearch {
  /** Resolves with true if an answer waited and no node gave a proof in time. */
  readonly ended: Promise<boolean>;
  /** Reports that an authentic answer from `node` waits for the proof. */
  readonly markAwaited: (node: NodeEntry) => void;
  readonly cancelSearch: () => void;
}

interface RunningSearch {
  readonly id: number;
  readonly isLookup: boolean;
  readonly task: SearchTask<unknown>;
  /** Aborted when the search ends. */
  readonly controller: AbortController;
  readonly attemptsByUrl: Map<string, AbortController>;
  readonly failuresByUrl: Map<string, AttemptFailure>;
  /** Receives undefined if a time search has found no signer. */
  readonly resolve: (accepted: { result: unknown } | undefined) => void;
  readonly reject: (error: unknown) => void;
  readonly onStalled: (() => void) | undefined;
  timer?: ReturnType<typeof setTimeout>;
}

/** Runs the decisions of the selection policy with requests and timers. */
export class Searcher {
  readonly #policy: SelectionPolicy;
  readonly #searchesById = new Map<number, RunningSearch>();
  /** Makes the monotonic clock comparable with the times that other workers have stored. */
  readonly #wallOffsetMs: number;
  #savedPreferredUrls = '';
  #nextSaveMs = 0;
  #searchCount = 0;
  #closeReason: Error | undefined;

  constructor(
    private readonly options: SearcherOptions,
    directory: NodeDirectory,
    state: PolicyState | undefined,
  ) {
    const { wallMs, monotonicMs } = options.clock();
    this.#wallOffsetMs = wallMs - monotonicMs;
    const seed = Math.floor(Math.random() * 2 ** 32);
    const { parameters, configuredRegion: region, regionPrior } = options;
    this.#policy = new SelectionPolicy(
      parameters,
      directory,
      region,
      regionPrior,
      state,
      seed,
      this.#readMs(),
    );
  }

  setDirectory(directory: NodeDirectory): void {
    this.#policy.setDirectory(directory);
  }

  getHomeRegion(): string | undefined {
    return this.#policy.getHomeRegion();
  }

  selectHealthiest<T extends NodeEntry>(nodes: readonly T[]): T {
    return this.#policy.selectHealthiest(nodes);
  }

  recordIndirectFailure(node: NodeEntry, failure: Failure): void {
    this.#policy.recordIndirectFailure(node, failure);
  }

  /**
   * @param onStalled called once when a node has refused the query and no answer is expected
   * @throws LookupError when the policy gives up
   */
  async runLookup<R>(
    task: SearchTask<R>,
    signal?: AbortSignal,
    onStalled?: () => void,
  ): Promise<R> {
    signal?.throwIfAborted();
    const { id, outcome } = this.#startSearch('LookupStarted', task, onStalled);
    const cancelSearch = () => this.#cancelSearch(id, signal?.reason);
    signal?.addEventListener('abort', cancelSearch);
    let isAccepted = false;
    try {
      const accepted = await outcome;
      isAccepted = true;
      return accepted?.result as R;
    } finally {
      signal?.removeEventListener('abort', cancelSearch);
      if (!this.#closeReason) this.#saveState(!isAccepted);
    }
  }

  /** Starts a search that follows the lookups. */
  startTimeSearch(requestProof: (connection: NodeConnection) => Promise<void>): TimeSearch {
    const { id, outcome } = this.#startSearch('TimeSearchStarted', async ({ connection }) => {
      await requestProof(connection);
      return { result: undefined, rootAgeMs: 0 };
    });
    return {
      ended: outcome.then(
        (accepted) => !accepted,
        () => false,
      ),
      markAwaited: (node) => this.#dispatchEvent({ type: 'ProofAwaited', searchId: id, node }),
      cancelSearch: () => this.#cancelSearch(id, undefined),
    };
  }

  reportProbe(outcome: ProbeEvent): void {
    this.#dispatchEvent(outcome);
    this.#saveState(true);
  }

  /** Rejects every search with `reason`, and stores the policy's state. */
  closeSearches(reason: Error): void {
    this.#closeReason = reason;
    for (const id of this.#searchesById.keys()) this.#cancelSearch(id, reason);
    if (this.#searchCount > 0) this.#saveState(true);
  }

  #startSearch(
    type: 'LookupStarted' | 'TimeSearchStarted',
    task: SearchTask<unknown>,
    onStalled?: () => void,
  ) {
    const id = ++this.#searchCount;
    const outcome = new Promise<{ result: unknown } | undefined>((resolve, reject) => {
      if (this.#closeReason) throw this.#closeReason;
      this.#searchesById.set(id, {
        id,
        isLookup: type === 'LookupStarted',
        task,
        controller: new AbortController(),
        attemptsByUrl: new Map(),
        failuresByUrl: new Map(),
        onStalled,
        resolve,
        reject,
      });
      this.#dispatchEvent({ type, searchId: id });
    });
    return { id, outcome };
  }

  #cancelSearch(searchId: number, reason: unknown): void {
    const search = this.#searchesById.get(searchId);
    if (!search) return;
    search.reject(reason);
    this.#dispatchEvent({ type: 'Cancelled', searchId });
    this.#endSearch(search);
  }

  #endSearch(search: RunningSearch): void {
    clearTimeout(search.timer);
    this.#searchesById.delete(search.id);
    search.controller.abort();
  }

  #dispatchEvent(event: PolicyEvent): void {
    for (const action of this.#policy.handleEvent(event, this.#readMs())) {
      if (action.type === 'StartProbe') this.options.startProbe(action.node);
      else this.#executeAction(action);
    }
  }

  #executeAction(action: SearchAction): void {
    const { searchId } = action;
    const search = this.#searchesById.get(searchId);
    if (!search) return;
    switch (action.type) {
      case 'StartAttempt':
        this.#runAttempt(search, action).catch((error: unknown) =>
          this.#cancelSearch(searchId, error),
        );
        break;
      case 'CancelAttempt':
        search.attemptsByUrl.get(action.node.url)?.abort();
        search.attemptsByUrl.delete(action.node.url);
        break;
      case 'TimeOutAttempt': {
        const { node, timeoutMillis } = action;
        // The reason's name makes Node close the connection.
        search.attemptsByUrl.get(node.url)?.abort(new DOMException('timeout', 'TimeoutError'));
        const error = new TransportError('timeout', `no progress within ${timeoutMillis} ms`);
        this.#reportFailure(search, node, error);
        break;
      }
      case 'ReportStalled':
        search.onStalled?.();
        break;
      case 'SetTimer':
        clearTimeout(search.timer);
        search.timer = setTimeout(
          () => this.#dispatchEvent({ type: 'TimerFired', searchId }),
          action.dueMillis - this.#readMs(),
        );
        break;
      case 'ReportNoSigner':
        search.resolve(undefined);
        break;
      case 'FailSearch':
        search.reject(new LookupError([...search.failuresByUrl.values()]));
        this.#endSearch(search);
    }
  }

  #reportFailure(search: RunningSearch, node: NodeEntry, error: AttemptError): void {
    const nodeId = error instanceof GatewayError ? error.gatewayId : node.id;
    const failure: AttemptFailure = { nodeId, reason: error.reason, message: error.message };
    search.attemptsByUrl.delete(node.url);
    search.failuresByUrl.set(node.url, failure);
    this.options.onAttemptFailure?.(failure);
  }

  /** The outcome of a cancelled attempt is dropped. */
  async #runAttempt(
    search: RunningSearch,
    { node, needsPreflight }: Extract<SearchAction, { type: 'StartAttempt' }>,
  ): Promise<void> {
    const { id: searchId, attemptsByUrl } = search;
    const controller = new AbortController();
    const { signal } = controller;
    attemptsByUrl.set(node.url, controller);
    const { fetch } = this.options;
    const reportProgress = (type: 'Connected' | 'Progressed') => {
      if (search.isLookup && !signal.aborted) this.#dispatchEvent({ type, searchId, node });
    };
    // The policy ends a lookup's attempt that makes no progress.
    const timeoutMs = search.isLookup ? undefined : TIME_TIMEOUT_MS;
    const attempt: Attempt = {
      node,
      connection: new NodeConnection(fetch, node.url, timeoutMs, signal, reportProgress),
      searchSignal: search.controller.signal,
      reportVerified: (queueMillis) => {
        signal.throwIfAborted();
        this.#dispatchEvent({ type: 'Verified', searchId, node, queueMillis });
      },
    };
    let accepted;
    try {
      if (needsPreflight) {
        await new NodeConnection(fetch, node.url, timeoutMs, signal).sendPreflight();
        signal.throwIfAborted();
        reportProgress('Connected');
      }
      accepted = await search.task(attempt);
    } catch (error) {
      if (signal.aborted) return;
      if (error instanceof DeferralError) {
        attemptsByUrl.delete(node.url);
        this.#dispatchEvent({ type: 'Failed', searchId, node, failure: createFailure('deferred') });
        return;
      }
      if (!isAttemptError(error)) throw error;
      this.#reportFailure(search, node, error);
      this.#dispatchEvent({ type: 'Failed', searchId, node, failure: classifyFailure(error) });
      return;
    }
    if (signal.aborted) return;
    attemptsByUrl.delete(node.url);
    if (!accepted) {
      this.#dispatchEvent({ type: 'Overtaken', searchId, node });
      return;
    }
    search.resolve(accepted);
    const rootAgeMillis = Math.floor(accepted.rootAgeMs);
    this.#dispatchEvent({ type: 'Accepted', searchId, node, rootAgeMillis });
    this.#endSearch(search);
  }

  #saveState(isForced: boolean): void {
    const preferredUrls = this.#policy.getPreferredUrls().join(' ');
    const isDue = this.#readMs() >= this.#nextSaveMs || preferredUrls !== this.#savedPreferredUrls;
    if (!isForced && !isDue) return;
    this.#savedPreferredUrls = preferredUrls;
    this.#nextSaveMs = this.#readMs() + SAVE_INTERVAL_MS;
    this.options.saveState(this.#policy.exportState());
  }

  #readMs(): number {
    return Math.floor(this.options.clock().monotonicMs + this.#wallOffsetMs);
  }
}

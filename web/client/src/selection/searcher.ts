import { type AttemptFailure, LookupError } from '../errors.js';
import { type FetchFunction, NodeConnection } from '../network/node-connection.js';
import { isTemporary } from '../policy/failure.js';
import type { NodeDirectory, NodeEntry } from '../policy/node-directory.js';
import type { SearchAction } from '../policy/policy-action.js';
import type { PolicyEvent, ProbeEvent } from '../policy/policy-event.js';
import type { PolicyParameters } from '../policy/policy-parameters.js';
import type { PolicyState } from '../policy/policy-state.js';
import { SelectionPolicy } from '../policy/selection-policy.js';
import type { DeviceClock } from '../time/clock.js';
import { classifyFailure, isAttemptError } from './attempt-error.js';
import { RetryPermits } from './retry-permits.js';

/** While the same mirrors keep answering, only the samples change, and those are not worth a write per lookup. */
const SAVE_INTERVAL_MS = 10_000;
/** Refused searches hold no permit between their retries, so this spacing of their timers bounds the retry rate. */
const REFUSED_TIMER_SPACING_MS = 10;

/** One request to one node. */
export interface Attempt {
  readonly node: NodeEntry;
  readonly connection: NodeConnection;
  /** Aborted when the search ends. */
  readonly searchSignal: AbortSignal;
  /** Reports that the response is authentic, before any wait for a time proof or the disk. */
  readonly reportVerified: () => void;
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
  readonly clock: DeviceClock;
  readonly fetch: FetchFunction;
  readonly saveState: (state: PolicyState) => void;
  /** Later passes its outcome to `reportProbe`. */
  readonly startProbe: (mirror: NodeEntry) => void;
  readonly sendTailProbe: (node: NodeEntry) => void;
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
  /** The pending attempts whose authentic answer awaits acceptance. */
  readonly verifiedAttempts: Set<Attempt>;
  readonly onStalled: (() => void) | undefined;
  readonly createdMs: number;
  readonly refusingUrls: Set<string>;
  /** The nodes that have failed this search since it last acquired a permit. */
  readonly recentFailureUrls: Set<string>;
  /** Whether it has released its permit, so that its next timer needs a retry permit. */
  isStalled: boolean;
  timer?: ReturnType<typeof setTimeout>;
}

/** Runs the decisions of the selection policy with requests and timers. */
export class Searcher {
  readonly #policy: SelectionPolicy;
  readonly #searchesById = new Map<number, RunningSearch>();
  readonly #refusedSearchIds = new Set<number>();
  /** The nodes that have answered a lookup, and since then ended each attempt with an answer or a refusal. */
  readonly #answeringUrls = new Set<string>();
  readonly #retryPermits = new RetryPermits((searchId) => {
    const search = this.#searchesById.get(searchId);
    if (search) this.#setTimer(search, 0);
  });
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
    const { parameters, configuredRegion: region } = options;
    this.#policy = new SelectionPolicy(parameters, directory, region, state, seed, this.#readMs());
  }

  setDirectory(directory: NodeDirectory): void {
    this.#policy.setDirectory(directory);
  }

  getHomeRegion(): string | undefined {
    return this.#policy.getHomeRegion();
  }

  /**
   * @param onStalled called repeatedly once a node has refused the query and no answer is expected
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
        verifiedAttempts: new Set(),
        onStalled,
        createdMs: this.#readMs(),
        refusingUrls: new Set(),
        recentFailureUrls: new Set(),
        isStalled: false,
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

  /** Only a node that is known to respond retains a refused search's permit, and for one attempt. */
  #reportIfStalled(search: RunningSearch): void {
    if (!this.#refusedSearchIds.has(search.id) || search.verifiedAttempts.size > 0) return;
    const expectsResponse = (url: string) =>
      (this.#answeringUrls.has(url) || search.refusingUrls.has(url)) &&
      !search.recentFailureUrls.has(url);
    if ([...search.attemptsByUrl.keys()].some(expectsResponse)) return;
    search.isStalled = true;
    search.onStalled?.();
    this.#retryPermits.releasePermit(search.id);
  }

  #setTimer(search: RunningSearch, delayMs: number): void {
    clearTimeout(search.timer);
    search.timer = setTimeout(() => this.#handleTimer(search), delayMs);
  }

  #handleTimer(search: RunningSearch): void {
    if (search.isStalled) {
      if (!this.#retryPermits.requestPermit(search.id)) return;
      search.isStalled = false;
      search.recentFailureUrls.clear();
    }
    this.#dispatchEvent({ type: 'TimerFired', searchId: search.id });
    this.#reportIfStalled(search);
  }

  /** The search's age bounds the delay, so a lookup that one mirror has refused by chance soon asks another. */
  #computeMinTimerMs({ id, createdMs }: RunningSearch): number {
    if (!this.#refusedSearchIds.has(id)) return 0;
    return Math.min(
      this.#refusedSearchIds.size * REFUSED_TIMER_SPACING_MS,
      this.#readMs() - createdMs,
    );
  }

  #endSearch(search: RunningSearch): void {
    clearTimeout(search.timer);
    this.#searchesById.delete(search.id);
    this.#refusedSearchIds.delete(search.id);
    this.#retryPermits.releasePermit(search.id);
    search.controller.abort();
  }

  #dispatchEvent(event: PolicyEvent): void {
    for (const action of this.#policy.handleEvent(event, this.#readMs())) {
      if (action.type === 'StartProbe') this.options.startProbe(action.node);
      else if (action.type === 'SendTailProbe') this.options.sendTailProbe(action.node);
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
        if (search.isLookup) this.#answeringUrls.delete(action.node.url);
        break;
      case 'SetTimer':
        this.#setTimer(
          search,
          Math.max(action.dueMillis - this.#readMs(), this.#computeMinTimerMs(search)),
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

  /** The outcome of a cancelled attempt is dropped. */
  async #runAttempt(
    search: RunningSearch,
    { node, timeoutMillis, needsPreflight }: Extract<SearchAction, { type: 'StartAttempt' }>,
  ): Promise<void> {
    const { id: searchId, attemptsByUrl } = search;
    const controller = new AbortController();
    const { signal } = controller;
    attemptsByUrl.set(node.url, controller);
    const { fetch, parameters } = this.options;
    const reportProgress = (type: 'Connected' | 'ResponseStarted') => {
      if (search.isLookup && !signal.aborted) this.#dispatchEvent({ type, searchId, node });
    };
    const timeoutMs = needsPreflight ? parameters.repeatTimeoutMillis : timeoutMillis;
    const attempt: Attempt = {
      node,
      connection: new NodeConnection(fetch, node.url, timeoutMs, signal, reportProgress),
      searchSignal: search.controller.signal,
      reportVerified: () => {
        signal.throwIfAborted();
        search.verifiedAttempts.add(attempt);
        this.#dispatchEvent({ type: 'Verified', searchId, node });
      },
    };
    let accepted;
    try {
      if (needsPreflight) {
        await new NodeConnection(fetch, node.url, timeoutMillis, signal).sendPreflight();
        signal.throwIfAborted();
        reportProgress('Connected');
      }
      accepted = await search.task(attempt);
    } catch (error) {
      if (signal.aborted) return;
      if (!isAttemptError(error)) throw error;
      const failure: AttemptFailure = {
        nodeId: node.id,
        reason: error.reason,
        message: error.message,
      };
      search.failuresByUrl.set(node.url, failure);
      this.options.onAttemptFailure?.(failure);
      attemptsByUrl.delete(node.url);
      const policyFailure = classifyFailure(error);
      if (search.isLookup && isTemporary(policyFailure) && this.#searchesById.has(searchId)) {
        this.#refusedSearchIds.add(searchId);
        search.refusingUrls.add(node.url);
      } else if (search.isLookup) {
        this.#answeringUrls.delete(node.url);
      }
      search.recentFailureUrls.add(node.url);
      search.verifiedAttempts.delete(attempt);
      this.#dispatchEvent({ type: 'Failed', searchId, node, failure: policyFailure });
      this.#reportIfStalled(search);
      return;
    } finally {
      search.verifiedAttempts.delete(attempt);
    }
    if (signal.aborted) return;
    attemptsByUrl.delete(node.url);
    if (!accepted) {
      this.#dispatchEvent({ type: 'Overtaken', searchId, node });
      return;
    }
    search.resolve(accepted);
    if (search.isLookup) this.#answeringUrls.add(node.url);
    const rootAgeMillis = Math.floor(accepted.rootAgeMs);
    this.#dispatchEvent({ type: 'Accepted', searchId, node, rootAgeMillis });
    this.#endSearch(search);
  }

  #saveState(isForced: boolean): void {
    const state = this.#policy.exportState();
    const preferredUrls = state.preferredUrls.join(' ');
    const isDue = this.#readMs() >= this.#nextSaveMs || preferredUrls !== this.#savedPreferredUrls;
    if (!isForced && !isDue) return;
    this.#savedPreferredUrls = preferredUrls;
    this.#nextSaveMs = this.#readMs() + SAVE_INTERVAL_MS;
    this.options.saveState(state);
  }

  #readMs(): number {
    return Math.floor(this.options.clock().monotonicMs + this.#wallOffsetMs);
  }
}

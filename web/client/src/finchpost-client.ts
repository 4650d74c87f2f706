import { type AddressAnswer, type AddressOptions, createAddressStep } from './address-lookup.js';
import {
  type CompanyRecords,
  createCompanyRequest,
  decodeCursor,
  DEFAULT_REVIEW_LIMIT,
  requireCompanyName,
} from './company.js';
import { type ClientConfig, parseClientConfig } from './config.js';
import type { AttemptFailure } from './errors.js';
import {
  type FilteredAnswer,
  FilteredLookup,
  MAX_FILTERED_REVIEW_LIMIT,
} from './filtered-lookup.js';
import { addJsonConversion } from './json.js';
import { type LookupStep, runSteps } from './lookup-step.js';
import type { FetchFunction } from './network/node-connection.js';
import {
  type AcceptedAnswer,
  type AnswerMetadata,
  type LookupProgress,
  runQueryAttempt,
} from './network/query-attempt.js';
import { GatewayCache } from './oblivious/gateway-cache.js';
import { PairSelector } from './oblivious/pair-selector.js';
import {
  adaptParameters,
  MAX_PRIVATE_FILTERED_LIMIT,
  PrivateFetcher,
  type PrivateResources,
} from './oblivious/private-fetcher.js';
import type { NodeEntry } from './policy/node-directory.js';
import {
  BROWSER_PARAMETERS,
  DEFAULT_PARAMETERS,
  type PolicyParameters,
} from './policy/policy-parameters.js';
import type { PolicyState } from './policy/policy-state.js';
import { utf8ToBytes } from './protocol/bytes.js';
import type { RangeResult } from './protocol/proof-verifier.js';
import { Query, type TreeName } from './protocol/query.js';
import { parseTrustRoot } from './protocol/trust-root.js';
import { MAX_ROOT_AGE_MS } from './protocol/verifier.js';
import { warmUpVerifier } from './protocol/warm-up.js';
import { findRegionPrior, readSystemTimeZone } from './region/region-prior.js';
import { isEmptyFilter, normalizeFilter, type ReviewFilter } from './review-index.js';
import type { ForkProof } from './root-log/log-proof.js';
import { RootAuditor, type RootLogStatus } from './root-log/root-auditor.js';
import { BackgroundRequests, createProbeQuery } from './selection/background-requests.js';
import { DirectoryCache, type DirectoryState } from './selection/directory-cache.js';
import { type Attempt, Searcher } from './selection/searcher.js';
import { Semaphore } from './selection/semaphore.js';
import { AcceptanceLock } from './state/acceptance-lock.js';
import { HintStore } from './state/hint-store.js';
import { PolicyStore } from './state/policy-store.js';
import { MemoryStateStore, type StateStore } from './state/state-store.js';
import { TrustStore } from './state/trust-store.js';
import { type DeviceClock, readSystemClock } from './time/clock.js';
import { KeyEpochMonitor } from './time/key-epoch-monitor.js';
import { type ExternalClockReader, ProofStore } from './time/proof-store.js';
import { type BootClock, ReadingCodec } from './time/stored-reading.js';
import { TIME_SOURCES, type TimeSource } from './time/time-state.js';
import { TimeSynchronizer } from './time/time-synchronizer.js';
import { awaitWithTimeout } from './wait.js';

const IS_BROWSER = !('process' in globalThis);
/** A silent mirror must not delay a short-lived process for long. */
const PROBE_DRAIN_TIMEOUT_MS = 1000;
const CLOSE_TIMEOUT_MS = 3000;
/** Further lookups wait before their timers start, so that the client's own queues do not look like slow nodes. */
const MAX_CONCURRENT_SEARCHES = 32;

export interface ClientOptions {
  /** Holds the version floor and the last time proof. Use one store per network. */
  readonly store: StateStore;
  /**
   * Carries a time proof across restarts of an extension's worker. It must be emptied when the
   * browser exits.
   */
  readonly sessionStore?: StateStore;
  /** With `sessionStore`, lets a restarted worker use its last time proof instead of awaiting one. */
  readonly readExternalClocks?: ExternalClockReader;
  /**
   * The weakest time source by which an answer is accepted: by default `delegated_proof` if the
   * configuration lists a shield, and otherwise `device_clock`.
   */
  readonly minTimeSource?: TimeSource;
  /**
   * How long a lookup keeps asking nodes that are unreachable, busy or behind: by default 15 s, or
   * 60 s while one is busy or behind. A lookup never fails before it has asked every node; use its
   * `signal` to end it.
   */
  readonly retryDurationMs?: number;
  /**
   * Returns the IANA time zone from which a client without stored state guesses its region: by
   * default the system's. UTC means no guess.
   */
  readonly readTimeZone?: () => string | Promise<string>;
  /**
   * Sends every lookup through a relay and a gateway of different operators, so that neither learns
   * both the client's address and the company. A lookup that finds no such pair fails; it is never
   * sent directly. A promise lets `open` load the state meanwhile.
   */
  readonly privateLookups?: boolean | Promise<boolean>;
  /** Replaces parameters of the selection policy (docs/design/selection.md). */
  readonly parameters?: Partial<PolicyParameters>;
  readonly fetch?: FetchFunction;
  readonly clock?: DeviceClock;
  /** Carries the last time proof across processes, whatever happens to the wall clock meanwhile. */
  readonly bootClock?: BootClock;
  /** Called for every rejected answer and failed request, including those of successful lookups. */
  readonly onAttemptFailure?: (failure: AttemptFailure) => void;
  /** Called after each change of the trust root, also outside a lookup. Revalidate displayed answers then. */
  readonly onTrustChange?: () => void;
  /** Called when an accepted root turns out to conflict with the public log. */
  readonly onFork?: (fork: ForkProof) => void;
  /** Replaces the timer of the check against that log. Call `checkLogIfDue` after the last requested delay. */
  readonly scheduleLogCheck?: (delayMs: number) => void;
}

export interface LookupOptions {
  /** Reviews per company: 20 by default, 0 for scores only. A lookup has at most 128 records. */
  readonly reviewLimit?: number;
  /**
   * A `cursor` from an earlier result, or the base64url text that `JSON.stringify` made of it. Each
   * page is verified at its own, current version.
   */
  readonly cursor?: Uint8Array | string;
  /** Adds `counts`, for one more record per company and no further request. */
  readonly includeCounts?: boolean;
  /** Adds `redirect`, which `lookupAddress` follows. On a first page it counts as one of the reviews. */
  readonly includeRedirect?: boolean;
  readonly signal?: AbortSignal;
}

export interface CompanyAnswer extends AnswerMetadata {
  /** In the order requested, all from one version. */
  readonly companies: readonly CompanyRecords[];
}

interface SearchOptions {
  readonly signal?: AbortSignal | undefined;
  readonly minTimeSource?: TimeSource;
  readonly progress?: LookupProgress | undefined;
}

export interface ClientStatus {
  readonly networkId: string;
  readonly keyEpoch: bigint;
  readonly floorVersion: bigint | undefined;
  readonly region: string | undefined;
  readonly mirrors: readonly NodeEntry[];
}

/**
 * Verified lookups from untrusted nodes. Lookups may run concurrently. A failed lookup rejects with
 * LookupError or StorageError, and is never reported as an absence.
 */
export class FinchpostClient {
  readonly #closeController = new AbortController();
  readonly #searchPermits = new Semaphore(MAX_CONCURRENT_SEARCHES);
  readonly #store: StateStore;
  readonly #hints: HintStore;
  readonly #clock: DeviceClock;
  readonly #searcher: Searcher;
  readonly #background: BackgroundRequests;
  readonly #directory: DirectoryCache;
  readonly #time: TimeSynchronizer;
  readonly #hasShields: boolean;
  readonly #minTimeSource: TimeSource;
  readonly #keyEpochMonitor: KeyEpochMonitor;
  readonly #auditor: RootAuditor | undefined;
  readonly #privateFetcher: PrivateFetcher | undefined;
  #lastSource: NodeEntry | undefined;

  private constructor(
    config: ClientConfig,
    private readonly options: ClientOptions,
    private readonly trustStore: TrustStore,
    hints: HintStore,
    policyStore: PolicyStore,
    policyState: PolicyState | undefined,
    regionPrior: string | undefined,
    directoryState: DirectoryState | undefined,
    privateResources: PrivateResources | undefined,
  ) {
    const { clock = readSystemClock, onAttemptFailure } = options;
    const directParameters = resolveParameters(options);
    const parameters = privateResources ? adaptParameters(directParameters) : directParameters;
    const fetchNode: FetchFunction = (url, init) => (options.fetch ?? fetch)(url, init);
    const { onTrustChange } = options;
    // In a microtask, so that an error of the listener cannot interrupt the adoption.
    trustStore.onTrustChange = onTrustChange && (() => queueMicrotask(onTrustChange));
    this.#clock = clock;
    this.#store = options.store;
    this.#hints = hints;
    this.#hasShields = !!config.shields?.length;
    this.#minTimeSource =
      options.minTimeSource ?? (this.#hasShields ? 'delegated_proof' : 'device_clock');
    if (!TIME_SOURCES.includes(this.#minTimeSource)) {
      throw new RangeError(
        `minTimeSource is ${JSON.stringify(this.#minTimeSource)}, expected one of ${TIME_SOURCES.join(', ')}`,
      );
    }
    this.#background = new BackgroundRequests({
      fetch: fetchNode,
      timeoutMs: parameters.attemptTimeoutMillis,
      // Only an answer from the data tree can be overtaken.
      queryDirectory: (query, attempt) =>
        this.#createTask(query, 'directory')(attempt) as Promise<AcceptedAnswer>,
      estimateAgeMs: (signedAt) => this.#time.estimateAgeMs(signedAt),
      reportProbe: (outcome) => this.#searcher.reportProbe(outcome),
      onAttemptFailure,
    });
    this.#directory = new DirectoryCache(
      config,
      directoryState,
      trustStore.verifier.recoveryEpoch,
      clock,
      hints,
      async (range, source) => {
        const query = new Query([range]);
        const { results } = await (source
          ? this.#background.readDirectory(source, query)
          : this.#searchAnswer(query, 'directory'));
        return results[0] as RangeResult;
      },
    );
    this.#searcher = new Searcher(
      {
        parameters,
        configuredRegion: config.region ?? undefined,
        regionPrior,
        clock,
        fetch: fetchNode,
        saveState: (state) => policyStore.saveState(state),
        startProbe: (mirror) => this.#background.startProbe(mirror),
        onAttemptFailure,
      },
      this.#directory.getDirectory(),
      policyState,
    );
    this.#privateFetcher =
      privateResources &&
      new PrivateFetcher({
        ...privateResources,
        configuredGateways: config.gateways,
        searcher: this.#searcher,
        getDirectory: () => this.#directory.getDirectory(),
        refreshDirectory: (source) => this.#refreshDirectoryIfDue(source, true),
      });
    const sessionHints = new HintStore(options.sessionStore ?? new MemoryStateStore());
    const readings = new ReadingCodec(clock, options.bootClock);
    this.#time = new TimeSynchronizer(
      clock,
      trustStore,
      new ProofStore(readings, hints, sessionHints, options.readExternalClocks),
      this.#searcher,
      this.#hasShields && this.#minTimeSource !== 'proof' ? 'origin_or_delegated' : 'origin',
      {
        getDirectory: () => this.#directory.getDirectory(),
        fetch: fetchNode,
        closeSignal: this.#closeController.signal,
      },
    );
    this.#auditor = config.witnesses
      ? new RootAuditor({
          config,
          witnesses: config.witnesses,
          isPrivate: !!privateResources,
          hints,
          clock,
          fetch: fetchNode,
          closeSignal: this.#closeController.signal,
          getRecoveryEpoch: () => trustStore.verifier.recoveryEpoch,
          scheduleCheck: options.scheduleLogCheck,
          onFork: options.onFork,
        })
      : undefined;
    this.#keyEpochMonitor = new KeyEpochMonitor(config, readings, this.#time, hints, trustStore, {
      fetch: fetchNode,
      closeSignal: this.#closeController.signal,
    });
  }

  /**
   * Loads the stored state. Sends no request.
   *
   * @param configJson the parsed contents of `client.json`
   */
  static async open(configJson: unknown, options: ClientOptions): Promise<FinchpostClient> {
    return FinchpostClient.openValidated((await parseClientConfig(configJson)).config, options);
  }

  /** Like `open`, for a `config` that has passed `parseClientConfig`, perhaps at build time. */
  static async openValidated(
    config: ClientConfig,
    options: ClientOptions,
  ): Promise<FinchpostClient> {
    const trustRoot = parseTrustRoot(utf8ToBytes(config.trust_root));
    const hints = new HintStore(options.store);
    const policyStore = new PolicyStore(hints, IS_BROWSER || !!options.sessionStore);
    const [trustStore, storedState, directoryState, privateResources] = await Promise.all([
      TrustStore.open(options.store, trustRoot),
      policyStore.loadState(),
      DirectoryCache.loadState(hints),
      loadPrivateResources(options, hints),
    ]);
    const regionPrior = storedState ? undefined : await readRegionPrior(config, options);
    const client = new FinchpostClient(
      config,
      options,
      trustStore,
      hints,
      policyStore,
      storedState,
      regionPrior,
      directoryState,
      privateResources,
    );
    await Promise.all([client.#time.loadState(), client.#keyEpochMonitor.loadState()]);
    // The timer lets a waiting lookup send its request first. Verification reports an error.
    setTimeout(() => void warmUpVerifier().catch(() => undefined));
    setTimeout(() => void client.#auditor?.loadState());
    return client;
  }

  /** Returns each company's score and a page of its reviews. No alias or seller rule is followed. */
  async lookupCompanies(
    companies: readonly string[],
    options: LookupOptions = {},
  ): Promise<CompanyAnswer> {
    const { reviewLimit = DEFAULT_REVIEW_LIMIT, signal } = options;
    const cursor = decodeCursor(options.cursor);
    const hosts = companies.map(requireCompanyName);
    const requests = hosts.map((host) =>
      createCompanyRequest(
        host,
        reviewLimit,
        cursor,
        options.includeCounts ?? false,
        options.includeRedirect,
      ),
    );
    const query = new Query(requests.flatMap(({ ranges }) => ranges));
    const { results, ...metadata } = await this.lookupRanges(query, signal);
    const rangeCount = results.length / hosts.length;
    return addJsonConversion({
      ...metadata,
      companies: requests.map(({ convertResults }, index) =>
        convertResults(results.slice(index * rangeCount, (index + 1) * rangeCount)),
      ),
    });
  }

  /**
   * Returns the score, the counts and a page of at most 63 reviews that match `filter`, all from one
   * version. Rejects with NotIndexedError if the matches cannot be determined yet.
   */
  async lookupFiltered(
    company: string,
    filter: ReviewFilter,
    {
      reviewLimit = DEFAULT_REVIEW_LIMIT,
      cursor,
      signal,
    }: Omit<LookupOptions, 'includeCounts' | 'includeRedirect'> = {},
  ): Promise<FilteredAnswer> {
    const host = requireCompanyName(company);
    const lookup = new FilteredLookup(
      host,
      filter,
      this.#limitReviewCount(filter, reviewLimit),
      decodeCursor(cursor),
    );
    const { value, metadata } = await this.lookupSteps(lookup.createStep(), signal);
    return addJsonConversion({ ...metadata, ...value });
  }

  /**
   * Returns a page of the company to which a host name, URL or seller name belongs, from one version
   * with the aliases and the marketplace's rule that lead to it.
   */
  async lookupAddress(
    address: string,
    { signal, ...options }: AddressOptions & { readonly signal?: AbortSignal } = {},
  ): Promise<AddressAnswer> {
    const reviewLimit = this.#limitReviewCount(
      options.filter,
      options.reviewLimit ?? DEFAULT_REVIEW_LIMIT,
    );
    const { value, metadata } = await this.lookupSteps(
      createAddressStep(address, { ...options, reviewLimit }),
      signal,
    );
    return addJsonConversion({ ...metadata, ...value });
  }

  /** Runs a lookup that can take several queries. Only the answer that yields `value` raises the floor. */
  lookupSteps<Value>(
    firstStep: LookupStep<Value>,
    signal?: AbortSignal,
  ): Promise<{ readonly value: Value; readonly metadata: AnswerMetadata }> {
    let previous: AcceptedAnswer | undefined;
    return runSteps(firstStep, async (query, isFinal) => {
      previous = await this.#lookupData(query, signal, { isFinal, previous });
      return previous;
    });
  }

  lookupRanges(query: Query, signal?: AbortSignal): Promise<AcceptedAnswer> {
    return this.#lookupData(query, signal);
  }

  async #lookupData(
    query: Query,
    signal?: AbortSignal,
    progress?: LookupProgress,
  ): Promise<AcceptedAnswer> {
    const answer = await this.#searchAnswer(query, 'data', { signal, progress });
    this.#lastSource = answer.node;
    this.#refreshDirectoryIfDue(answer.node);
    // The timer lets the caller use the answer first.
    if (this.options.readExternalClocks) setTimeout(() => void this.#time.linkExternalClocks());
    void this.#keyEpochMonitor.checkIfDue(answer.node);
    return addJsonConversion(answer);
  }

  /**
   * Resolves once the client has a time proof and has stored it.
   * With shields it also tries to get the origin's. Lookups do both by themselves.
   */
  async synchronizeTime(signal?: AbortSignal): Promise<void> {
    const minSource = this.#time.accepted === 'origin' ? 'proof' : 'delegated_proof';
    const { node } = await this.#searchAnswer(createProbeQuery(), 'directory', {
      signal,
      minTimeSource: minSource,
    });
    if (this.#hasShields) await this.#keyEpochMonitor.checkIfDue(node);
    await Promise.all([this.#time.linkExternalClocks(), this.#hints.waitForWrites()]);
  }

  /**
   * Repeats the checks of the time, the key epoch and the floor on an earlier answer, without a
   * request. Returns it with its current age, or undefined if it may no longer be used.
   */
  async revalidateAnswer<T extends AnswerMetadata>(answer: T): Promise<T | undefined> {
    const { keyEpoch, version, signedAt: timestamp } = answer;
    await this.trustStore.loadState();
    if (!this.isKeyEpochCurrent(keyEpoch)) return undefined;
    if (version < (this.trustStore.verifier.floor?.version ?? 0n)) return undefined;
    const clock = this.#time.findClock({ keyEpoch, timestamp }, this.#minTimeSource);
    if (!clock) return undefined;
    const ageMs = Math.max(0, clock.readUpperBound() - timestamp);
    if (!(ageMs <= MAX_ROOT_AGE_MS)) return undefined;
    return addJsonConversion({ ...answer, ageMs, timeSource: clock.source });
  }

  /** Whether the client knows of no rotation or recovery after `keyEpoch`. */
  isKeyEpochCurrent(keyEpoch: bigint): boolean {
    return this.trustStore.isEpochCurrent(keyEpoch);
  }

  /** Reads the whole signed directory now. Lookups also do so by themselves when it is due. */
  async refreshDirectory(): Promise<void> {
    await this.#directory.refreshAll();
    this.#updateDirectory();
  }

  /** Returns what the background checks against the public log have found. They need configured witnesses. */
  async getLogStatus(): Promise<RootLogStatus> {
    return (await this.#auditor?.getStatus()) ?? { pendingRootCount: 0, fork: undefined };
  }

  /** Checks all accepted roots against the public log now, instead of within 4 minutes. */
  async checkLog(): Promise<RootLogStatus> {
    await this.#auditor?.checkAllRoots();
    return this.getLogStatus();
  }

  /** For the option `scheduleLogCheck`. */
  async checkLogIfDue(): Promise<void> {
    await this.#auditor?.checkIfDue();
  }

  getStatus(): ClientStatus {
    const { trustRoot, floor } = this.trustStore.verifier;
    return addJsonConversion({
      networkId: trustRoot.networkId,
      keyEpoch: trustRoot.keyEpoch,
      floorVersion: floor?.version,
      region: this.#searcher.getHomeRegion(),
      mirrors: this.#directory.listNodes('mirror'),
    });
  }

  /** Cancels lookups, and waits for probes, a refresh, a key-epoch check and pending writes. */
  async close(): Promise<void> {
    this.#searcher.closeSearches(new Error('client is closed'));
    await Promise.all([
      this.#background.closeRequests(PROBE_DRAIN_TIMEOUT_MS),
      this.#keyEpochMonitor.awaitCheck(),
      this.#auditor?.awaitCheck(),
    ]);
    this.#closeController.abort(new Error('client is closed'));
    this.options.fetch?.closeConnections?.();
    await awaitWithTimeout(this.#hints.waitForWrites(), CLOSE_TIMEOUT_MS);
  }

  #searchAnswer(
    query: Query,
    tree: TreeName,
    options: SearchOptions = {},
  ): Promise<AcceptedAnswer> {
    return this.#searchPermits.runTask(
      (releasePermit) => this.#runSearch(query, tree, releasePermit, options),
      options.signal,
    );
  }

  #runSearch(
    query: Query,
    tree: TreeName,
    onStalled: () => void,
    { signal, minTimeSource, progress }: SearchOptions,
  ): Promise<AcceptedAnswer> {
    if (this.#directory.applyRecovery(this.trustStore.verifier.recoveryEpoch)) {
      this.#updateDirectory();
    }
    const runAttempt = this.#createTask(query, tree, minTimeSource, progress);
    const answer = this.#searcher.runLookup(
      async (attempt) => {
        const result = await runAttempt(attempt);
        // `ageMs` includes the slew allowance, which is no lag of the node.
        return result && { result, rootAgeMs: this.#time.estimateAgeMs(result.signedAt) };
      },
      signal,
      onStalled,
    );
    this.#time.renewIfDue();
    return answer.catch((error: unknown) => {
      throw this.trustStore.explainFailure(error);
    });
  }

  #createTask(
    query: Query,
    tree: TreeName,
    minTimeSource = this.#minTimeSource,
    progress?: LookupProgress,
  ) {
    const context = {
      query,
      tree,
      trustStore: this.trustStore,
      clock: this.#clock,
      time: this.#time,
      minTimeSource,
      progress,
      lock: new AcceptanceLock(this.#store, this.#clock),
      lastSource: this.#lastSource,
      overtakenCountsByUrl: new Map<string, number>(),
      onAccepted: tree === 'data' ? this.#auditor?.recordAnswer.bind(this.#auditor) : undefined,
    };
    const privateFetcher = tree === 'data' ? this.#privateFetcher : undefined;
    if (!privateFetcher) return (attempt: Attempt) => runQueryAttempt(context, attempt);
    const pairs = new PairSelector();
    return (attempt: Attempt) => privateFetcher.runAttempt(context, attempt, pairs);
  }

  #refreshDirectoryIfDue(source: NodeEntry, isForced = false): void {
    this.#background.trackRefresh(
      this.#directory
        .refreshIfDue(this.#searcher.getHomeRegion(), source, isForced)
        .then((isRefreshed) => isRefreshed && this.#updateDirectory()),
    );
  }

  /** Shortens a private, filtered page, which has no byte budget. An invalid limit is left for the lookup to reject. */
  #limitReviewCount(filter: ReviewFilter | undefined, reviewLimit: number): number {
    const isLimited =
      this.#privateFetcher &&
      filter &&
      !isEmptyFilter(normalizeFilter(filter)) &&
      reviewLimit <= MAX_FILTERED_REVIEW_LIMIT;
    return isLimited ? Math.min(reviewLimit, MAX_PRIVATE_FILTERED_LIMIT) : reviewLimit;
  }

  #updateDirectory(): void {
    this.#searcher.setDirectory(this.#directory.getDirectory());
  }
}

async function loadPrivateResources(
  { privateLookups }: ClientOptions,
  hints: HintStore,
): Promise<PrivateResources | undefined> {
  if (!(await privateLookups)) return undefined;
  const [cache, encapsulation] = await Promise.all([
    GatewayCache.load(hints),
    import('./oblivious/encapsulation.js'),
  ]);
  return { cache, encapsulation };
}

async function readRegionPrior(
  config: ClientConfig,
  { readTimeZone = readSystemTimeZone }: ClientOptions,
): Promise<string | undefined> {
  if (config.region || !config.regions) return undefined;
  return findRegionPrior(config, await readTimeZone());
}

function resolveParameters({ retryDurationMs, parameters }: ClientOptions): PolicyParameters {
  if (retryDurationMs !== undefined && !(retryDurationMs >= 0)) {
    throw new RangeError(`retryDurationMs is ${retryDurationMs}, expected at least 0`);
  }
  return {
    ...(IS_BROWSER ? BROWSER_PARAMETERS : DEFAULT_PARAMETERS),
    ...(retryDurationMs !== undefined && {
      unreachableSearchMillis: retryDurationMs,
      busySearchMillis: retryDurationMs,
    }),
    ...parameters,
  };
}

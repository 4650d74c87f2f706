import { isTemporary } from './failure.js';
import type { MirrorSelector } from './mirror-selector.js';
import type { NodeEntry } from './node-directory.js';
import type { PolicyContext } from './policy-context.js';
import { NEVER, type Search } from './search.js';

/** The client's scan of all mirrors. One lookup at a time runs it, and the others follow its winner. */
export class ScanSchedule {
  /** Mirrors whose attempt was inconclusive. Each is queued at most once per pass, so that the scan advances. */
  readonly #retryUrls = new Set<string>();
  #scanningSearch: Search | undefined;
  #roundWidth = 1;
  /** Whether other lookups were pending when a scanning one last ended without an answer. */
  #hadOverlappingLookups = false;
  /** The mirrors taken from the scan's position since the last answer. */
  #scannedCount = 0;

  constructor(
    private readonly context: PolicyContext,
    private readonly selector: MirrorSelector,
  ) {}

  /** The newest lookup takes over the scan, because the deadline of the oldest would soon cancel its attempts. */
  tryAcquireScan(search: Search): boolean {
    if (this.#canScan(search) && !(this.#scanningSearch && this.#canScan(this.#scanningSearch))) {
      this.#scanningSearch = [...this.context.lookups]
        .filter((other) => this.#canScan(other))
        .at(-1);
    }
    return search === this.#scanningSearch;
  }

  #canScan(search: Search): boolean {
    return !search.isPaused() && this.#isDue(search) && this.context.lookups.has(search);
  }

  /** A scan needs no tokens, because one honest mirror must suffice. Returns the width for which no candidate was left. */
  startRound(search: Search): number {
    const { context } = this;
    search.scanWidth = Math.min(2 * search.scanWidth, context.parameters.maxConnectionStarts);
    this.#roundWidth = Math.min(2 * this.#roundWidth, this.#computeMaxWidth(search));
    const width = this.#isRepeatedOutageScan(search)
      ? Math.min(this.#roundWidth, context.lookups.size)
      : this.#roundWidth;
    for (let count = 0; count < width && context.budget.allowsScanConnection(); count++) {
      const mirror = this.#selectMirror(search);
      if (!mirror) return width - count;
      context.startAttempt(search, mirror);
    }
    return 0;
  }

  /** Called before the attempts of `search` are cancelled. */
  requeueRecentAttempts(search: Search): void {
    const { nowMillis, parameters } = this.context;
    for (const { node, startMillis, verifiedMillis } of search.listAttempts()) {
      const isRecent = 2 * (nowMillis - startMillis) < parameters.attemptTimeoutMillis;
      if (verifiedMillis === NEVER && isRecent) this.#requeueMirror(search, node);
    }
  }

  /** Called before `search` ends without an answer. */
  recordAbandonedSearch(search: Search): void {
    this.requeueRecentAttempts(search);
    for (const { node, failure, failureCount } of search.listFailures()) {
      if (isTemporary(failure) && failureCount === 1) this.#requeueMirror(search, node);
    }
    if (search === this.#scanningSearch) {
      this.#hadOverlappingLookups = this.context.lookups.size > 1;
    }
  }

  recordAnswer(): void {
    for (const search of this.context.lookups) if (this.#isDue(search)) return;
    this.#retryUrls.clear();
    this.#scanningSearch = undefined;
    this.#roundWidth = 1;
    this.#hadOverlappingLookups = false;
    this.#scannedCount = 0;
  }

  #isDue({ earlierFailedMillis, startMillis }: Search): boolean {
    const { nowMillis, parameters } = this.context;
    return earlierFailedMillis + nowMillis - startMillis >= parameters.scanDelayMillis;
  }

  /**
   * Unacceptable authentic answers may show an origin outage, in which each attempt costs an honest mirror a handshake.
   * Overlapping lookups with deadlines would then keep the scan at its full width for the whole outage.
   */
  #computeMaxWidth(search: Search): number {
    const { nowMillis, parameters } = this.context;
    if (!search.hasVerifiedAnswer) {
      return Math.min(parameters.laterWidth * search.scanWidth, parameters.maxConnectionStarts);
    }
    const hasTakenOver =
      this.#hadOverlappingLookups && nowMillis - search.startMillis < parameters.scanDelayMillis;
    return hasTakenOver ? parameters.outageScanWidth : search.scanWidth;
  }

  /**
   * A whole pass has found no acceptable answer, so no honest mirror was hidden then. Further passes advance by one mirror per
   * round and pending lookup, unless a caller waits for longer than `scanDelayMillis`.
   */
  #isRepeatedOutageScan(search: Search): boolean {
    const { directory, nowMillis, parameters } = this.context;
    return (
      search.hasVerifiedAnswer &&
      this.#scannedCount >= directory.mirrors.length &&
      nowMillis - search.startMillis < parameters.scanDelayMillis
    );
  }

  #requeueMirror(search: Search, { url }: NodeEntry): void {
    if (search.scannedUrls.delete(url)) this.#retryUrls.add(url);
  }

  #selectMirror(search: Search): NodeEntry | undefined {
    for (const url of this.#retryUrls) {
      this.#retryUrls.delete(url);
      const mirror = this.context.directory.findMirror(url);
      if (mirror && search.isCandidate(mirror, this.context.nowMillis)) return mirror;
    }
    const mirror = this.selector.selectScanned(search);
    if (mirror) {
      search.scannedUrls.add(mirror.url);
      this.#scannedCount++;
    }
    return mirror;
  }
}

import type { NodeEntry } from './node-directory.js';
import type { PolicyContext } from './policy-context.js';
import type { ScanSchedule } from './scan-schedule.js';
import type { Search } from './search.js';

const COOLDOWN_FACTOR = 2;
/** With 1, a single stalling mirror could suspend the hedges. */
const MAX_DOWNLOAD_COUNT = 2;

/**
 * Attempts that share a slow downlink can all time out, although each would succeed alone. So after
 * such a timeout, one exclusive attempt runs while no lookup hedges. Mirrors that stall cause the
 * same timeouts, so exclusive attempts get at most a third of the time.
 */
export class CongestionControl {
  #exclusive: { search: Search; node: NodeEntry; startMillis: number } | undefined;
  #endMillis = 0;
  #cooldownEndMillis = 0;

  constructor(
    private readonly context: PolicyContext,
    private readonly scan: ScanSchedule,
  ) {}

  hasExclusiveAttempt(): boolean {
    return !!this.#exclusive;
  }

  /** Whether the pending attempt on `node`, which has timed out, may have been starved by others. */
  suspectsCongestion(search: Search, node: NodeEntry): boolean {
    const { nowMillis, parameters } = this.context;
    if (this.#exclusive || nowMillis < this.#cooldownEndMillis || !search.isLookup) return false;
    if (!search.connectedUrls.has(node.url)) return false;
    // An attempt that has only just started cannot have starved this one.
    const competitors = this.context
      .listActiveLookups()
      .flatMap((other) =>
        other.listAttempts().filter(({ node: { url } }) => other.connectedUrls.has(url)),
      )
      .filter(({ startMillis }) => nowMillis - startMillis >= 2 * parameters.laterHedgeMillis);
    const nodeCount = new Set(competitors.map((attempt) => attempt.node.url)).size;
    // Connections that were merely assumed open also time out together when their mirrors are lost.
    return (
      !competitors.every(({ wasConnected }) => wasConnected) &&
      nodeCount >= parameters.congestionNodeCount
    );
  }

  startExclusiveAttempt(search: Search, node: NodeEntry): void {
    this.#grantExclusivity(search, node);
    this.context.startAttempt(search, node);
  }

  /**
   * A browser cannot stop a download, so it cancels the other preflights once `MAX_DOWNLOAD_COUNT` have
   * responses. A search does so only once, or fast liars could keep cancelling an honest mirror's preflight.
   */
  limitDownloads(search: Search, node: NodeEntry): void {
    const { nowMillis } = this.context;
    const { attemptsByUrl, connectedUrls, preflightUrls } = search;
    const downloadCount = [...preflightUrls].filter(
      (url) => attemptsByUrl.has(url) && connectedUrls.has(url),
    ).length;
    if (
      downloadCount < MAX_DOWNLOAD_COUNT ||
      search.hasLimitedDownloads ||
      nowMillis < this.#cooldownEndMillis
    ) {
      return;
    }
    search.hasLimitedDownloads = true;
    this.scan.requeueRecentAttempts(search);
    this.context.cancelAttempts(
      search,
      ({ node: { url } }) => preflightUrls.has(url) && !connectedUrls.has(url),
    );
    if (!this.#exclusive) this.#grantExclusivity(search, node);
  }

  #grantExclusivity(search: Search, node: NodeEntry): void {
    const { nowMillis, parameters } = this.context;
    this.#exclusive = { search, node, startMillis: nowMillis };
    // The other attempts need one timeout to end, and the response gets another to start.
    this.#endMillis = nowMillis + 2 * parameters.attemptTimeoutMillis;
  }

  recordResponseStart(search: Search, node: NodeEntry): void {
    if (this.#exclusive?.search === search && this.#exclusive.node.url === node.url) {
      this.#endMillis = this.#exclusive.startMillis + this.context.parameters.repeatTimeoutMillis;
    }
  }

  /** An answer causes no cooldown, because the next lookup has the same link. */
  recordAnswer(search: Search): void {
    if (this.#exclusive?.search === search) this.#exclusive = undefined;
  }

  /** Ends the exclusivity of an attempt that has failed, was cancelled or has reached `endMillis`. */
  expireExclusiveAttempt(): void {
    if (!this.#exclusive) return;
    const { nowMillis } = this.context;
    const { search, node, startMillis } = this.#exclusive;
    if (nowMillis < this.#endMillis && search.isPending(node)) return;
    const untilMillis = Math.min(nowMillis, this.#endMillis);
    this.#cooldownEndMillis = untilMillis + COOLDOWN_FACTOR * (untilMillis - startMillis);
    this.#exclusive = undefined;
  }
}

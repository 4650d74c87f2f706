import type { NodeEntry } from './node-directory.js';
import type { PolicyContext } from './policy-context.js';
import type { Search } from './search.js';

const COOLDOWN_FACTOR = 2;

/**
 * Attempts that share a slow downlink can all time out, although each would succeed alone. So after
 * such a timeout, one exclusive attempt runs while no lookup hedges. Mirrors that stall cause the
 * same timeouts, so exclusive attempts get at most a third of the time.
 */
export class CongestionControl {
  #exclusive: { search: Search; node: NodeEntry; startMillis: number } | undefined;
  #endMillis = 0;
  #cooldownEndMillis = 0;

  constructor(private readonly context: PolicyContext) {}

  hasExclusiveAttempt(): boolean {
    return !!this.#exclusive;
  }

  /** Whether the pending attempt on `node`, which has timed out, may have been starved by others. */
  suspectsCongestion(search: Search, node: NodeEntry): boolean {
    const { nowMillis, parameters } = this.context;
    if (this.#exclusive || nowMillis < this.#cooldownEndMillis || !search.isLookup) return false;
    const urls = this.context
      .listLookups()
      .flatMap((other) =>
        [...other.attemptsByUrl.keys()].filter((url) => other.connectedUrls.has(url)),
      );
    return (
      search.connectedUrls.has(node.url) && new Set(urls).size >= parameters.congestionNodeCount
    );
  }

  startExclusiveAttempt(search: Search, node: NodeEntry): void {
    const { nowMillis, parameters } = this.context;
    this.#exclusive = { search, node, startMillis: nowMillis };
    // The other attempts need one timeout to end, and the response gets another to start.
    this.#endMillis = nowMillis + 2 * parameters.attemptTimeoutMillis;
    this.context.startAttempt(search, node);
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

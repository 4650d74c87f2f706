import type { NodeEntry } from './node-directory.js';
import type { PolicyContext } from './policy-context.js';

/** The cost of an attempt on a new connection. Any other costs 1. */
const CONNECTION_TOKENS = 4;
/** The minimum rate is one token per this time. Each answer adds another. */
const REFILL_MILLIS = 1000;

/** Limits a client's extra work in two ways: a token bucket, and the number of connections that it has recently started. */
export class RetryBudget {
  /** Each counts until `untilMillis` even if its attempt is cancelled, because an aborted fetch keeps its socket. */
  readonly #startsByUrl = new Map<string, { untilMillis: number; isPending: boolean }>();
  /** When the connection attempts to nodes that have sent nothing back give up their sockets. */
  readonly #silentUntilByUrl = new Map<string, number>();
  #tokenCount: number;
  #refilledMillis: number;

  constructor(private readonly context: PolicyContext) {
    this.#tokenCount = context.parameters.budgetTokens;
    this.#refilledMillis = context.nowMillis;
  }

  advanceTime(): void {
    const { nowMillis } = this.context;
    const refillCount = Math.floor((nowMillis - this.#refilledMillis) / REFILL_MILLIS);
    this.#refilledMillis += refillCount * REFILL_MILLIS;
    this.refillTokens(refillCount);
    for (const [url, { untilMillis }] of this.#startsByUrl) {
      if (untilMillis <= nowMillis) this.#startsByUrl.delete(url);
    }
    for (const [url, untilMillis] of this.#silentUntilByUrl) {
      if (untilMillis <= nowMillis) this.#silentUntilByUrl.delete(url);
    }
  }

  refillTokens(count: number): void {
    this.#tokenCount = Math.min(this.#tokenCount + count, this.context.parameters.budgetTokens);
  }

  hasTokens(): boolean {
    return this.#tokenCount > 0;
  }

  /** The last token buys any attempt, so that cheap ones cannot starve new connections. */
  trySpendTokens(needsConnection: boolean): boolean {
    if (!this.hasTokens() || (needsConnection && !this.allowsConnectionStart())) return false;
    this.#tokenCount -= needsConnection ? CONNECTION_TOKENS : 1;
    return true;
  }

  allowsConnectionStart(): boolean {
    return this.#startsByUrl.size < this.context.parameters.maxConnectionStarts;
  }

  /** Only a scan, which needs no tokens, could fill a browser's socket pool with silent nodes. */
  countScanConnections(): number {
    const { maxConnectionStarts, maxSilentConnections } = this.context.parameters;
    return Math.min(
      maxConnectionStarts - this.#startsByUrl.size,
      maxSilentConnections - this.#silentUntilByUrl.size,
    );
  }

  recordConnectionStart({ url }: NodeEntry): void {
    const { nowMillis, parameters } = this.context;
    this.#startsByUrl.set(url, {
      untilMillis: nowMillis + parameters.attemptTimeoutMillis,
      isPending: true,
    });
    this.#silentUntilByUrl.set(url, nowMillis + parameters.silentConnectionMillis);
  }

  /** Records that a request to `node` has ended with a response or an error. */
  recordConnectionEnd(node: NodeEntry): void {
    if (!this.isConnecting(node)) return;
    const { nowMillis, parameters } = this.context;
    this.#silentUntilByUrl.delete(node.url);
    this.#startsByUrl.set(node.url, {
      untilMillis: nowMillis + parameters.endedConnectionMillis,
      isPending: false,
    });
  }

  isConnecting({ url }: NodeEntry): boolean {
    return this.#startsByUrl.get(url)?.isPending ?? false;
  }
}

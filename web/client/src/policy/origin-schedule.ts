import type { Failure } from './failure.js';
import type { NodeEntry } from './node-directory.js';
import type { PolicyContext } from './policy-context.js';
import type { Search } from './search.js';

/** Per origin node. A refused lookup holds no permit while it awaits a silent node, so nothing else bounds these. */
const MAX_PENDING_LOOKUPS = 64;
/** Reserved for repeated attempts, because only a second failure lets the other lookups give up on the node. */
const RESERVED_REPEAT_COUNT = 8;

/** When a lookup asks the origin: late, one node at a time, and never before that node's backoff has ended. */
export class OriginSchedule {
  /** Spreads the clients over the origin nodes. */
  readonly #rotation: number;
  /** Includes every lookup with a pending attempt at the node. */
  readonly #lookupsByUrl = new Map<string, Set<Search>>();
  #preferenceEndMillis = 0;
  #nextConnectionMillis = 0;

  constructor(private readonly context: PolicyContext) {
    this.#rotation = context.random.drawInteger();
  }

  /** Returns the delay before a new search asks the origin. */
  computeDelayMillis(): number {
    const { directory, latency, parameters } = this.context;
    if (this.#isPreferred() || !directory.hasMirrors) return 0;
    return Math.min(
      latency.getColdDelayMillis() + parameters.originHedgeCount * latency.getLaterDelayMillis(),
      parameters.maxDelayMillis,
    );
  }

  /**
   * A browser cannot tell a shed handshake from a blocked one. A client whose last answer came from
   * the origin is exempt, so a network that blocks every mirror causes this delay only once.
   */
  postponeAfterRefusal(search: Search): void {
    const { latency, parameters } = this.context;
    if (search.hasAskedOrigin || latency.usesOrigin()) return;
    search.originDueMillis = Math.max(
      search.originDueMillis,
      search.startMillis + parameters.overloadOriginMillis - search.earlierFailedMillis,
    );
  }

  askOrigin(search: Search): void {
    search.hasAskedOrigin = true;
    const { context } = this;
    search.originDueMillis = context.nowMillis + context.parameters.originIntervalMillis;
    const [origin] = this.#listOrigins()
      .filter(
        (node) =>
          !search.isPending(node) &&
          !context.getPenaltyMillis(node) &&
          this.#getPendingLookups(node).size <
            MAX_PENDING_LOOKUPS - (search.countFailures(node) > 0 ? 0 : RESERVED_REPEAT_COUNT) &&
          (context.isConnected(node) || context.nowMillis >= this.#nextConnectionMillis),
      )
      .sort((left, right) => search.countFailures(left) - search.countFailures(right));
    if (!origin) return;
    context.startAttempt(search, origin);
    this.#getPendingLookups(origin).add(search);
  }

  /** Returns the node for a time search, which ignores the backoff: its failure makes the client trust its own clock. */
  selectSigner(): NodeEntry | undefined {
    const origins = this.#listOrigins();
    return origins.find((node) => !this.context.getPenaltyMillis(node)) ?? origins[0];
  }

  /** The preference does not extend itself, so a search of the mirrors follows each one. */
  recordAnswer(): void {
    const { nowMillis, parameters } = this.context;
    if (this.#isPreferred()) return;
    this.#preferenceEndMillis = nowMillis + parameters.originPreferenceMillis;
  }

  recordFailure(origin: NodeEntry, failure: Failure, backoffMillis: number): void {
    const { nowMillis, parameters } = this.context;
    this.context.extendPenalty(origin, Math.max(backoffMillis, parameters.originIntervalMillis));
    // The other nodes are probably as busy, and a handshake costs them more than a refusal.
    if (failure.kind === 'busy' && nowMillis >= this.#nextConnectionMillis) {
      this.#nextConnectionMillis = nowMillis + parameters.maxDelayMillis;
    }
  }

  #getPendingLookups(node: NodeEntry): Set<Search> {
    const lookups = this.#lookupsByUrl.get(node.url) ?? new Set();
    this.#lookupsByUrl.set(node.url, lookups);
    for (const search of lookups) if (!search.isPending(node)) lookups.delete(search);
    return lookups;
  }

  #isPreferred(): boolean {
    return this.context.latency.usesOrigin() && this.context.nowMillis < this.#preferenceEndMillis;
  }

  /** Connected nodes come first. */
  #listOrigins(): NodeEntry[] {
    const { context } = this;
    const { origins } = context.directory;
    const firstIndex = this.#rotation % origins.length;
    return [...origins.slice(firstIndex), ...origins.slice(0, firstIndex)].sort(
      (left, right) => Number(context.isConnected(right)) - Number(context.isConnected(left)),
    );
  }
}

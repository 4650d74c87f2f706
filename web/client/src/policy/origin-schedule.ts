import type { NodeFilter } from './health-table.js';
import type { PolicyContext } from './policy-context.js';
import type { Search } from './search.js';

/** Leaves time for a distant origin node within a deadline of 10 s. */
const SHED_ORIGIN_MILLIS = 8000;

/** When a lookup asks the origin. It is the last resort, and refusals delay it, because it cannot absorb an overload. */
export class OriginSchedule {
  /** A busy origin node's peers are probably as busy, and a handshake costs them more than a refusal. */
  #originConnectionMillis = 0;
  /** Paces the attempts at the origin of all lookups that mirrors have refused. */
  #overloadedOriginMillis = 0;

  constructor(private readonly context: PolicyContext) {}

  /** Records that an origin node was busy or closed the connection. */
  recordRefusal(isBusy: boolean): void {
    const { nowMillis, parameters } = this.context;
    this.#overloadedOriginMillis = nowMillis + Math.floor(parameters.overloadMillis / 2);
    if (isBusy && nowMillis >= this.#originConnectionMillis)
      this.#originConnectionMillis = nowMillis + parameters.attemptTimeoutMillis;
  }

  askIfDue(search: Search, awaitsDownloads: boolean): void {
    if (!this.#isDue(search, awaitsDownloads)) return;
    const { directory, nowMillis, parameters, selector, table } = this.context;
    const origin = selector.selectOperatorNode(
      directory.origins,
      undefined,
      (node) =>
        selector.isCandidate(search, node) &&
        table.isEligible(node) &&
        (table.isConnected(node) || nowMillis >= this.#originConnectionMillis),
      search,
    );
    if (!origin) return;
    this.context.startAttempt(search, origin);
    search.originDueMillis = nowMillis + 2 * parameters.roundMillis;
    this.#overloadedOriginMillis = nowMillis + Math.floor(parameters.overloadMillis / 4);
  }

  #isDue(search: Search, awaitsDownloads: boolean): boolean {
    const { context } = this;
    const { breaker, directory, nowMillis, parameters } = context;
    const awaitsOrigin = search.listAttempts().some(({ node }) => directory.isOrigin(node));
    if (
      nowMillis < search.originDueMillis ||
      this.#awaitsRetryTimeout(search) ||
      (awaitsDownloads && (search.hasExclusiveAttempt() || awaitsOrigin))
    )
      return false;
    const hasFailed: NodeFilter = (node) => search.countFailures(node) > 0;
    if (
      (search.attemptCount === 0 || search.failuresByUrl.size > 0) &&
      directory.regions.every((region) => directory.getMirrorsIn(region).every(hasFailed)) &&
      directory.shields.every(hasFailed)
    ) {
      return true;
    }
    const hasShields = directory.shields.length > 0;
    if (
      nowMillis - search.startMillis <
      (hasShields || awaitsDownloads ? 2 : 1) * parameters.originDelayMillis
    )
      return false;
    const hasAnsweredMeanwhile = directory.origins.some(
      (origin) => context.table.getHealth(origin).answeredMillis > search.startMillis,
    );
    if (
      (hasAnsweredMeanwhile && !hasShields) ||
      context.prefersOrigin() ||
      !context.isRefused(search)
    )
      return true;
    // A browser cannot tell a shed connection from a blocked one. While a shield answers, the client has no stall.
    const stallMillis = hasShields ? context.stallMillis : context.computeStallMillis(search);
    return (
      (nowMillis >= this.#overloadedOriginMillis ||
        (context.latency.usesOrigin() && !breaker.isOverloaded())) &&
      stallMillis >= this.#computeStallLimitMillis()
    );
  }

  /** Pending attempts may be in a queue on the client's link, which a connection to the origin would lengthen. */
  #awaitsRetryTimeout(search: Search): boolean {
    const { directory, nowMillis, retryTimeout } = this.context;
    const timeoutMillis = retryTimeout.getMillis();
    const isEarly =
      nowMillis - search.startMillis < 2 * timeoutMillis &&
      retryTimeout.computeMaxWaitMillis(search) > 0;
    return search
      .listAttempts()
      .some(
        ({ node, startMillis }) =>
          isEarly || (directory.isOrigin(node) && nowMillis - startMillis < timeoutMillis),
      );
  }

  /** Near the capacity, a few clients find no mirror that admits their handshake, and the origin can absorb those. */
  #computeStallLimitMillis(): number {
    const { breaker, parameters, stallMillis } = this.context;
    if (!breaker.isOverloaded()) return parameters.blockedOriginMillis;
    const isShed = !breaker.isOverloadConfirmed() && stallMillis >= SHED_ORIGIN_MILLIS;
    return isShed ? 0 : parameters.overloadMillis;
  }
}

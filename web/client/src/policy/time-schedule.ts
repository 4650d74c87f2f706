import type { MirrorSelector } from './mirror-selector.js';
import type { NodeEntry } from './node-directory.js';
import type { OriginSchedule } from './origin-schedule.js';
import type { PolicyContext } from './policy-context.js';
import { NEVER, type Search } from './search.js';

/**
 * The nodes that a time search asks. It first follows the lookups, on their connections. If those
 * nodes refuse or are late, it widens once, to mirrors of other operators and an origin node, and
 * then to every other origin node. It never cancels an attempt to start another, and asks at most
 * `timeMirrorCount + 1` mirrors, because a client cannot tell whether a failed or cancelled request
 * was sent.
 */
export class TimeSchedule {
  constructor(
    private readonly context: PolicyContext,
    private readonly selector: MirrorSelector,
    private readonly origins: OriginSchedule,
  ) {}

  /** Leaves one attempt for the node that answers. A race of several regions would spend them all on distant mirrors. */
  followLookup(search: Search, node: NodeEntry): void {
    const { directory, latency, parameters } = this.context;
    const regionCount = listAsked(search).filter(({ region }) => region === node.region).length;
    const knowsRegion = latency.getSearchRegion() !== undefined || directory.regions.length === 1;
    const isAllowed =
      knowsRegion &&
      regionCount < parameters.raceWidth &&
      search.attemptCount < parameters.timeMirrorCount - 1;
    if (isAllowed && search.responderRegion === undefined && search.isUntried(node)) {
      this.context.startAttempt(search, node);
    }
  }

  /** An answer from `node` waits for the proof. */
  recordWaitingAnswer(search: Search, node: NodeEntry): void {
    const { latency, nowMillis, parameters } = this.context;
    this.recordResponder(search, node);
    if (search.isAwaited()) return;
    search.awaitedMillis = nowMillis;
    if (search.roundCount === 0) {
      // The device may have been offline until now.
      for (const [url, { failure }] of search.failuresByUrl) {
        if (failure.kind === 'unreachable') search.failuresByUrl.delete(url);
      }
    }
    if (search.isUntried(node)) this.context.startAttempt(search, node);
    search.hedgeDueMillis =
      nowMillis +
      Math.min(
        latency.getWarmDelayMillis() + parameters.timeRelayMillis,
        Math.floor(parameters.timeSearchMillis / 2),
      );
  }

  recordResponder(search: Search, { region }: NodeEntry): void {
    search.responderRegion ??= region;
  }

  /** Returns when the search must be advanced again. */
  advanceSearch(search: Search): number {
    const { actions, directory, nowMillis } = this.context;
    const wasRefused = search.listFailures().some(({ failure }) => failure.kind === 'busy');
    const isIdle = search.isAwaited() && search.attemptsByUrl.size === 0;
    if (search.roundCount === 0 && (wasRefused || nowMillis >= search.hedgeDueMillis || isIdle)) {
      this.#widenSearch(search);
    }
    if (search.roundCount === 0) return search.hedgeDueMillis;
    if (!search.isAwaited() || search.hasReportedNoSigner) return NEVER;
    const untriedOrigins = directory.origins.filter((origin) => search.isUntried(origin));
    if (untriedOrigins.length > 0) {
      // One origin node can sign while the others are down, cut off or restarting.
      const isOriginPending = search.listAttempts().some(({ node }) => directory.isOrigin(node));
      if (isOriginPending && nowMillis < search.originDueMillis) return search.originDueMillis;
      for (const origin of untriedOrigins) this.#startChargedAttempt(search, origin);
    }
    const dueMillis = this.#computeTimeoutMillis(search);
    if (nowMillis < dueMillis) return dueMillis;
    search.hasReportedNoSigner = true;
    actions.push({ type: 'ReportNoSigner', searchId: search.id });
    return NEVER;
  }

  /** Returns until when a time search that an answer awaits may still wait, or 0 if there is none. */
  computeWaitEndMillis(): number {
    const awaited = [...this.context.timeSearches].filter(
      (search) => search.isAwaited() && !search.hasReportedNoSigner,
    );
    return Math.max(0, ...awaited.map((search) => this.#computeTimeoutMillis(search)));
  }

  /** Mirrors can lie that they know no signer, so no refusal shortens the wait for another node. */
  #computeTimeoutMillis(search: Search): number {
    const { nowMillis, parameters } = this.context;
    const starts = search.listAttempts().map(({ startMillis }) => startMillis);
    return starts.length > 0 ? Math.max(...starts) + parameters.attemptTimeoutMillis : nowMillis;
  }

  /** These attempts use tokens, but do not wait for them, because the fallback is weaker than a proof. */
  #widenSearch(search: Search): void {
    const { directory, nowMillis, parameters } = this.context;
    search.roundCount++;
    search.originDueMillis = nowMillis + parameters.laterHedgeMillis;
    while (search.attemptCount <= parameters.timeMirrorCount) {
      const operators = listAsked(search)
        .filter((node) => !directory.isOrigin(node))
        .map((node) => directory.getOperator(node));
      if (operators.length >= parameters.timeMirrorCount) break;
      const mirror = this.selector.selectInside(
        search,
        search.responderRegion,
        (node) => !operators.includes(directory.getOperator(node)),
      );
      if (!mirror) break;
      this.#startChargedAttempt(search, mirror);
    }
    const origin = this.origins.selectSigner();
    if (origin && !listAsked(search).some((node) => directory.isOrigin(node))) {
      this.#startChargedAttempt(search, origin);
    }
  }

  #startChargedAttempt(search: Search, node: NodeEntry): void {
    this.context.budget.spendTokens(this.context.computeCost(node));
    this.context.startAttempt(search, node);
  }
}

function listAsked(search: Search): NodeEntry[] {
  return [...search.listAttempts(), ...search.listFailures()].map(({ node }) => node);
}

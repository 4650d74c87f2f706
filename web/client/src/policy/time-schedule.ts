import type { NodeEntry } from './node-directory.js';
import type { PolicyContext } from './policy-context.js';
import { NEVER, type Search } from './search.js';

const OPERATOR_COUNT = 4;
/** How much later than an answer a relayed proof may be. */
const RELAY_MILLIS = 200;

/**
 * The nodes that a time search asks. It first follows the lookups, on their connections. If an
 * answer waits and those nodes refuse or are late, it asks mirrors of other operators and one
 * signer, and then every other signer. It cancels no attempt, and asks at most `OPERATOR_COUNT + 1`
 * mirrors, because a client cannot tell whether a cancelled request was sent.
 */
export class TimeSchedule {
  constructor(private readonly context: PolicyContext) {}

  /** Leaves one attempt for the node that answers. A race of several regions would spend them all on distant mirrors. */
  followLookup(search: Search, node: NodeEntry): void {
    const { directory, latency, parameters, table } = this.context;
    const knowsRegion = latency.getSearchRegion() !== undefined || directory.regions.length === 1;
    if (knowsRegion && search.attemptCount === 0 && !table.isConnected(node)) {
      // The lookup needs a handshake anyway, and the shield's own proof saves the round trip of the relay.
      const shield = directory.shields.find(
        (other) =>
          other.region === node.region && table.isHealthy(other) && !directory.isInactive(other),
      );
      if (shield) this.context.startAttempt(search, shield);
    }
    if (
      knowsRegion &&
      search.attemptCount < OPERATOR_COUNT - 1 &&
      listAsked(search).filter(({ region }) => region === node.region).length <
        parameters.raceWidth &&
      search.responderRegion === undefined &&
      search.isUntried(node)
    ) {
      this.context.startAttempt(search, node);
    }
  }

  /** An answer from `node` waits for the proof. */
  recordWaitingAnswer(search: Search, node: NodeEntry): void {
    if (search.isAwaited) return;
    const { latency, nowMillis, parameters, verifiedResponseMillis } = this.context;
    search.isAwaited = true;
    search.responderRegion ??= node.region;
    // The device may have been offline until now.
    for (const [url, { failure }] of search.failuresByUrl) {
      if (failure.kind === 'unreachable') search.failuresByUrl.delete(url);
    }
    if (search.isUntried(node)) this.context.startAttempt(search, node);
    // The proof passes the same queues as the answer, so it may take as long.
    const delayMillis = Math.min(
      latency.getWarmDelayMillis() + RELAY_MILLIS,
      parameters.roundMillis,
    );
    search.roundDueMillis =
      nowMillis +
      Math.max(delayMillis, Math.min(verifiedResponseMillis, parameters.maxDelayMillis));
  }

  /** Returns when the search must be advanced again. */
  advanceSearch(search: Search): number {
    if (!search.isAwaited || search.hasReportedNoSigner) return NEVER;
    const { actions, directory, nowMillis, parameters } = this.context;
    if (search.roundCount === 0) {
      const wasRefused = search.listFailures().some(({ failure }) => failure.kind === 'busy');
      if (!wasRefused && search.attemptsByUrl.size > 0 && nowMillis < search.roundDueMillis)
        return search.roundDueMillis;
      this.#widenSearch(search, !wasRefused);
    }
    // One signer suffices while the others are down, cut off or restarting. The shields come first, to spare the origin.
    for (const signers of [directory.shields, directory.origins]) {
      const untried = signers.filter((signer) => search.isUntried(signer));
      if (untried.length === 0) continue;
      const isSignerPending = search.listAttempts().some(({ node }) => !directory.isMirror(node));
      if (isSignerPending && nowMillis < search.roundDueMillis) return search.roundDueMillis;
      for (const signer of untried) this.context.startAttempt(search, signer);
      search.roundDueMillis = nowMillis + parameters.roundMillis;
    }
    // Mirrors can lie that they know no signer, so no refusal shortens the wait for another node.
    const dueMillis = Math.max(
      ...search.listAttempts().map(({ deadlineMillis }) => deadlineMillis),
    );
    if (nowMillis < dueMillis) return dueMillis;
    search.hasReportedNoSigner = true;
    actions.push({ type: 'ReportNoSigner', searchId: search.id });
    return NEVER;
  }

  /** These attempts do not wait for tokens, because the lookup cannot succeed without them, or only by a weaker fallback. */
  #widenSearch(search: Search, isLate: boolean): void {
    const { directory, nowMillis, parameters, selector } = this.context;
    search.roundCount++;
    search.roundDueMillis = nowMillis + parameters.roundMillis;
    while (search.attemptCount <= OPERATOR_COUNT) {
      const operators = listAsked(search)
        .filter((node) => directory.isMirror(node))
        .map((node) => directory.getOperator(node));
      if (operators.length >= OPERATOR_COUNT) break;
      const mirror = selector.selectMirror(
        search.responderRegion,
        (node) => !operators.includes(directory.getOperator(node)),
      );
      if (!mirror) break;
      this.context.startAttempt(search, mirror);
    }
    const signers = directory.shields.length === 0 ? directory.origins : directory.shields;
    const signer = selector.selectOperatorNode(
      signers,
      search.responderRegion,
      (node) => search.isUntried(node),
      search,
    );
    // The mirrors relay to the region's shield, so only another shield helps if that one is slow.
    if (
      signer &&
      ((isLate && directory.isShield(signer)) ||
        listAsked(search).every((node) => directory.isMirror(node)))
    )
      this.context.startAttempt(search, signer);
  }
}

function listAsked(search: Search): NodeEntry[] {
  return [...search.listAttempts(), ...search.listFailures()].map(({ node }) => node);
}

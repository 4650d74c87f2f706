import type { Failure } from './failure.js';
import type { NodeEntry } from './node-directory.js';
import type { PolicyContext } from './policy-context.js';
import type { Expiry, PolicyState } from './policy-state.js';
import type { Search } from './search.js';

/** Winners that are remembered, and connections that are assumed to be open. */
const PREFERRED_COUNT = 3;
const STORED_PENALTY_COUNT = 32;
const MAX_SAMPLE_COUNT = 32;
const BACKOFF_STEP_MILLIS = 100;
const PENALTY_MILLIS = 300_000;
const DEMOTION_MILLIS = 86_400_000;
/** The `attemptedMillis` of a node whose attempt was cancelled too early to tell, so that it is scanned first. */
const INCONCLUSIVE = -1;

export type NodeFilter = (node: NodeEntry) => boolean;

/** One row of the table. A time of 0 means never. */
class NodeHealth {
  attemptedMillis = 0;
  answeredMillis = 0;
  failedMillis = 0;
  /** The latest failure that another has followed after at least `scanDelayMillis`, or -1. */
  confirmedFailureMillis = -1;
  /** The times of the failures after `confirmedFailureMillis`, in ascending order. */
  readonly unconfirmedFailuresMillis: number[] = [];
  /** The node is not asked again before this time. */
  eligibleMillis = 0;
  /** Until this time, healthy nodes are selected first. */
  penaltyEndMillis = 0;
  /** Failures since the last answer. Concurrent ones count once. */
  failureCount = 0;
  failureKind: Failure['kind'] | undefined;
  wasInconclusive = false;
  /** Whether another node has answered in its place since its last answer. */
  wasLate = false;
}

const UNKNOWN = new NodeHealth();

/** What a client knows about each node, and the order in which all its searches select them. No node is ever dropped. */
export class HealthTable {
  /** The nodes that answer this client. The first is asked first, and the others are its standbys. */
  preferredUrls: string[] = [];
  /** Where the order of the untried nodes starts. It outlives the process, so that short ones continue one scan. */
  scanIndex: number;
  readonly #healthByUrl = new Map<string, NodeHealth>();
  readonly #connectionEndsByUrl = new Map<string, number>();

  constructor(private readonly context: PolicyContext) {
    this.scanIndex = context.random.drawInteger();
  }

  getHealth(node: NodeEntry): Readonly<NodeHealth> {
    return this.#healthByUrl.get(node.url) ?? UNKNOWN;
  }

  isEligible(node: NodeEntry): boolean {
    return this.getHealth(node).eligibleMillis <= this.context.nowMillis;
  }

  isHealthy(node: NodeEntry): boolean {
    return this.getHealth(node).penaltyEndMillis <= this.context.nowMillis;
  }

  /** Whether `node` has forged an answer. A valid answer does not end that. */
  isDemoted(node: NodeEntry): boolean {
    return this.getHealth(node).penaltyEndMillis > this.context.nowMillis + PENALTY_MILLIS;
  }

  isConnected(node: NodeEntry): boolean {
    return (this.#connectionEndsByUrl.get(node.url) ?? 0) > this.context.nowMillis;
  }

  /** Returns the nodes whose connections are assumed to be open, the one that responded last first. */
  listConnected(): NodeEntry[] {
    return [...this.#connectionEndsByUrl.keys()]
      .reverse()
      .flatMap((url) => this.context.directory.findNode(url) ?? [])
      .filter((node) => this.isConnected(node));
  }

  recordAttempt(node: NodeEntry): void {
    this.#getOrAddHealth(node.url).attemptedMillis = this.context.nowMillis;
  }

  /** Every second time the attempt counts, so that a scan of short lookups advances. */
  recordInconclusiveAttempt(node: NodeEntry): void {
    const health = this.#getOrAddHealth(node.url);
    health.wasInconclusive = !health.wasInconclusive;
    if (health.wasInconclusive) health.attemptedMillis = INCONCLUSIVE;
  }

  /** Records the end of a request that was not cancelled. */
  recordConnection(node: NodeEntry, hasResponded: boolean): void {
    const { budget, nowMillis, parameters } = this.context;
    const ends = this.#connectionEndsByUrl;
    budget.recordConnectionEnd(node);
    ends.delete(node.url);
    if (hasResponded) ends.set(node.url, nowMillis + parameters.keepAliveMillis);
    if (ends.size > PREFERRED_COUNT) {
      ends.delete([...ends.keys()].find((url) => url !== this.preferredUrls[0]) ?? '');
    }
  }

  /** Records an acceptable answer, and moves `node` to `preferredIndex` among the preferred ones. */
  recordAnswer(node: NodeEntry, preferredIndex: number): void {
    const health = this.#getOrAddHealth(node.url);
    health.answeredMillis = this.context.nowMillis;
    health.eligibleMillis = 0;
    health.failureCount = 0;
    health.failureKind = undefined;
    health.wasLate = false;
    if (!this.isDemoted(node)) health.penaltyEndMillis = 0;
    this.preferNode(node, preferredIndex);
  }

  preferNode(node: NodeEntry, preferredIndex: number): void {
    this.#removePreferred(node);
    this.preferredUrls.splice(preferredIndex, 0, node.url);
    this.preferredUrls.splice(PREFERRED_COUNT);
  }

  /** A node that is busy, behind or unreachable stays preferred, since leaving each one adds handshakes to an overload. */
  recordFailure(
    node: NodeEntry,
    { kind, retryAfterMillis }: Failure,
    attemptStartMillis: number,
  ): void {
    const { nowMillis, parameters } = this.context;
    const health = this.#getOrAddHealth(node.url);
    if (attemptStartMillis >= health.failedMillis || health.failureCount === 0) {
      health.failureCount++;
      health.failedMillis = nowMillis;
    }
    health.failureKind = kind;
    this.#confirmEarlierFailures(health);
    const backoffMillis = Math.max(
      Math.min(BACKOFF_STEP_MILLIS * health.failureCount, parameters.maxDelayMillis),
      Math.min(retryAfterMillis, PENALTY_MILLIS),
    );
    health.eligibleMillis = nowMillis + backoffMillis;
    const isLasting = kind === 'unreachable' || kind === 'rejected';
    const penaltyMillis = isLasting ? PENALTY_MILLIS : backoffMillis;
    this.extendPenalty(node, kind === 'forged' ? DEMOTION_MILLIS : penaltyMillis);
    if (kind === 'rejected' || kind === 'forged') this.#removePreferred(node);
  }

  /** Delays the next attempt for a round. Nothing was sent, so the node's health is unchanged. */
  recordDeferral(node: NodeEntry): void {
    const { budget, nowMillis, parameters } = this.context;
    budget.recordConnectionEnd(node);
    const health = this.#getOrAddHealth(node.url);
    health.eligibleMillis = Math.max(health.eligibleMillis, nowMillis + parameters.roundMillis);
    // Otherwise a search would never end after the failure of a node that cannot be asked again.
    this.#confirmEarlierFailures(health);
  }

  /** A silent node is always cancelled before its timeout, so this is how the table learns of it. */
  recordLateAttempt(node: NodeEntry): void {
    const { parameters } = this.context;
    const health = this.#getOrAddHealth(node.url);
    // Where all mirrors are often late, replacing one costs handshakes and gains nothing.
    if (health.wasLate || !this.context.expectsLateAnswers())
      this.extendPenalty(node, parameters.busySearchMillis);
    health.wasLate = true;
  }

  extendPenalty(node: NodeEntry, durationMillis: number): void {
    const health = this.#getOrAddHealth(node.url);
    health.penaltyEndMillis = Math.max(
      health.penaltyEndMillis,
      this.context.nowMillis + durationMillis,
    );
  }

  /** Draws a healthy one of the allowed `nodes` by weight, or else returns the first of `listLeastRecent`. */
  selectNode(nodes: readonly NodeEntry[], isAllowed: NodeFilter): NodeEntry | undefined {
    const { directory, random } = this.context;
    const isDrawn: NodeFilter = (node) =>
      this.isHealthy(node) && !directory.isInactive(node) && isAllowed(node);
    // Rejection sampling has the same distribution, and its time does not grow with the network.
    for (let count = 0; count < Math.min(nodes.length, MAX_SAMPLE_COUNT); count++) {
      const node = nodes[random.drawInteger(nodes.length)] as NodeEntry;
      if (random.drawInteger(directory.maxWeight) < node.weight && isDrawn(node)) return node;
    }
    const healthyNodes = nodes.filter(isDrawn);
    let remainingWeight = random.drawInteger(
      healthyNodes.reduce((sum, { weight }) => sum + weight, 0),
    );
    for (const node of healthyNodes) {
      remainingWeight -= node.weight;
      if (remainingWeight < 0) return node;
    }
    return this.listLeastRecent(nodes, isAllowed, undefined, 1)[0];
  }

  /**
   * Returns the first `count` of the allowed `nodes`: those that have failed `search` least often,
   * and of these the least recently tried. A demoted node counts as tried when the client began to
   * wait, so it is the last of a pass.
   */
  listLeastRecent(
    nodes: readonly NodeEntry[],
    isAllowed: NodeFilter,
    search: Search | undefined,
    count: number,
  ): NodeEntry[] {
    const { nowMillis, stallMillis } = this.context;
    const startIndex = this.scanIndex % nodes.length;
    return nodes
      .slice(startIndex)
      .concat(nodes.slice(0, startIndex))
      .filter(isAllowed)
      .map((node) => ({
        node,
        failureCount: search?.countFailures(node) ?? 0,
        attemptedMillis: Math.max(
          this.getHealth(node).attemptedMillis,
          this.isDemoted(node) ? nowMillis - stallMillis : INCONCLUSIVE,
        ),
      }))
      .sort(
        (first, second) =>
          first.failureCount - second.failureCount ||
          first.attemptedMillis - second.attemptedMillis,
      )
      .slice(0, count)
      .map(({ node }) => node);
  }

  /** Moves `scanIndex` past the mirrors that have been tried. */
  advanceScanIndex(): void {
    const { mirrors } = this.context.directory;
    for (let count = 0; count < mirrors.length; count++) {
      const index = this.scanIndex % mirrors.length;
      if (this.getHealth(mirrors[index] as NodeEntry).attemptedMillis === 0) return;
      this.scanIndex = index + 1;
    }
  }

  exportConnections(): Expiry[] {
    return [...this.#connectionEndsByUrl]
      .map(([url, untilMillis]) => ({ url, untilMillis }))
      .filter(({ untilMillis }) => untilMillis > this.context.nowMillis);
  }

  /** Returns the longest penalties. */
  exportPenalties(): Expiry[] {
    return [...this.#healthByUrl]
      .map(([url, health]) => ({ url, untilMillis: health.penaltyEndMillis }))
      .filter(({ untilMillis }) => untilMillis > this.context.nowMillis)
      .sort(
        (first, second) =>
          second.untilMillis - first.untilMillis || (first.url < second.url ? -1 : 1),
      )
      .slice(0, STORED_PENALTY_COUNT);
  }

  /** The upper bounds apply if the clock has been set back since the export. */
  importState(state: PolicyState): void {
    const { nowMillis, parameters } = this.context;
    this.preferredUrls = state.preferredUrls.slice(0, PREFERRED_COUNT);
    for (const { url, untilMillis } of state.connections.slice(0, PREFERRED_COUNT)) {
      this.#connectionEndsByUrl.set(
        url,
        Math.min(untilMillis, nowMillis + parameters.keepAliveMillis),
      );
    }
    for (const { url, untilMillis } of state.penalties) {
      this.#getOrAddHealth(url).penaltyEndMillis = Math.min(
        untilMillis,
        nowMillis + DEMOTION_MILLIS,
      );
    }
    this.scanIndex = Math.max(0, state.scanIndex);
  }

  #removePreferred(node: NodeEntry): void {
    this.preferredUrls = this.preferredUrls.filter((url) => url !== node.url);
  }

  /** Records a failure at the present time, which shows that the older ones were no short interruption. */
  #confirmEarlierFailures(health: NodeHealth): void {
    const { nowMillis, parameters } = this.context;
    const latestMillis =
      nowMillis - Math.min(parameters.scanDelayMillis, parameters.unreachableSearchMillis);
    const failuresMillis = health.unconfirmedFailuresMillis;
    failuresMillis.push(nowMillis);
    while (failuresMillis[0] !== undefined && failuresMillis[0] <= latestMillis) {
      health.confirmedFailureMillis = failuresMillis[0];
      failuresMillis.shift();
    }
  }

  #getOrAddHealth(url: string): NodeHealth {
    const health = this.#healthByUrl.get(url) ?? new NodeHealth();
    this.#healthByUrl.set(url, health);
    return health;
  }
}

import { isTemporary } from './failure.js';
import type { NodeFilter } from './health-table.js';
import type { NodeEntry } from './node-directory.js';
import type { PolicyContext } from './policy-context.js';
import type { Search } from './search.js';

/** Refused lookups do not count toward the client's concurrency limit, so this bounds the retries that await one node. */
const MAX_PENDING_COUNT = 32;
/** A liar can say that it is busy or behind, so such mirrors get one in this many attempts while others are untried. */
const REPEAT_PERIOD = 4;

/** The groups of nodes from which a search selects. Within a group, the health table decides. */
export class NodeSelector {
  constructor(private readonly context: PolicyContext) {}

  /** Returns a node that has answered this client, or responded on a connection that is still open. */
  selectProven(search: Search): NodeEntry | undefined {
    const { table } = this.context;
    return this.#selectKnown(
      search,
      (node) => table.isConnected(node) || table.preferredUrls.includes(node.url),
    );
  }

  /** A node's backoff does not apply to a lookup that has not asked it, because a refusal may depend on the query. */
  isCandidate(search: Search, node: NodeEntry): boolean {
    return (
      !search.isPending(node) &&
      (search.isUntried(node) || this.context.table.isEligible(node)) &&
      this.hasFreeSlot(node)
    );
  }

  /** Whether every mirror and shield has failed `search` or is pending in it. */
  hasAskedAll(search: Search): boolean {
    const { directory } = this.context;
    return [directory.shields, directory.mirrors].every(
      (nodes) => !nodes.some((node) => search.isUntried(node)),
    );
  }

  hasFreeSlot(node: NodeEntry): boolean {
    return (this.context.pendingByUrl.get(node.url)?.count ?? 0) < MAX_PENDING_COUNT;
  }

  selectNearby(search: Search): NodeEntry | undefined {
    return this.selectIn(search, search.responderRegion ?? this.context.latency.getSearchRegion());
  }

  selectIn(search: Search, region: string | undefined): NodeEntry | undefined {
    return (
      this.#selectKnown(search, (node) => node.region === region) ??
      this.selectMirror(region, (node) => search.isUntried(node) && this.isCandidate(search, node))
    );
  }

  /** Prefers a region in which the lookup has no pending attempt. */
  selectDistant(search: Search): NodeEntry | undefined {
    const searchRegion = this.context.latency.getSearchRegion();
    const regions = new Set([
      searchRegion,
      ...search.listAttempts().map(({ node }) => node.region),
    ]);
    const isUntried: NodeFilter = (node) =>
      search.isUntried(node) && this.isCandidate(search, node);
    return (
      this.#selectKnown(search, (node) => !regions.has(node.region)) ??
      this.selectMirror(undefined, (node) => isUntried(node) && !regions.has(node.region)) ??
      this.selectMirror(undefined, (node) => isUntried(node) && node.region !== searchRegion) ??
      this.selectMirror(undefined, isUntried)
    );
  }

  selectShield(search: Search): NodeEntry | undefined {
    const { directory, latency } = this.context;
    return this.selectOperatorNode(
      directory.shields,
      latency.getSearchRegion(),
      (node) => this.isCandidate(search, node),
      search,
    );
  }

  /** At every `REPEAT_PERIOD`th `index`, returns the mirror or shield that refused the lookup longest ago. */
  selectRepeat(search: Search, index: number): NodeEntry | undefined {
    return index % REPEAT_PERIOD === REPEAT_PERIOD - 1 ? this.listRepeats(search, 1)[0] : undefined;
  }

  /** Returns up to `maxCount` of the mirrors and shields that have refused the lookup, the earliest first. */
  listRepeats(search: Search, maxCount: number): NodeEntry[] {
    return search
      .listFailures()
      .filter(
        ({ node, failure }) =>
          isTemporary(failure) &&
          !this.context.directory.isOrigin(node) &&
          this.isCandidate(search, node),
      )
      .slice(0, maxCount)
      .map(({ node }) => node);
  }

  selectAny(search: Search): NodeEntry | undefined {
    const { directory, table } = this.context;
    return (
      table.listLeastRecent(
        directory.mirrors,
        (node) => this.isCandidate(search, node),
        search,
        1,
      )[0] ?? this.selectShield(search)
    );
  }

  /** Returns a mirror of `region`, or of any region if that is undefined or has none. Forgers are not selected. */
  selectMirror(region: string | undefined, isAllowed: NodeFilter): NodeEntry | undefined {
    const { directory, table } = this.context;
    const isCandidate: NodeFilter = (node) => isAllowed(node) && !table.isDemoted(node);
    const mirror =
      region === undefined
        ? undefined
        : table.selectNode(directory.getMirrorsIn(region), isCandidate);
    return mirror ?? table.selectNode(directory.mirrors, isCandidate);
  }

  /** Of shields or origin nodes, returns a healthy one that is connected or in `region`, or else the least recently tried. */
  selectOperatorNode(
    nodes: readonly NodeEntry[],
    region: string | undefined,
    isAllowed: NodeFilter,
    search: Search,
  ): NodeEntry | undefined {
    const { directory, table } = this.context;
    const isGood: NodeFilter = (node) =>
      isAllowed(node) &&
      search.isUntried(node) &&
      table.isHealthy(node) &&
      !directory.isInactive(node);
    const selectBy = (filter: NodeFilter) => table.listLeastRecent(nodes, filter, search, 1)[0];
    return (
      selectBy((node) => isGood(node) && table.isConnected(node)) ??
      selectBy((node) => isGood(node) && node.region === region) ??
      selectBy(isGood) ??
      selectBy(isAllowed)
    );
  }

  /** Returns a preferred node, or a mirror that a concurrent lookup is asking, because both can save a handshake. */
  #selectKnown(search: Search, isAllowed: NodeFilter): NodeEntry | undefined {
    const { context } = this;
    const { directory, table } = context;
    const pendingMirrors = context.listPendingNodes().filter((node) => directory.isMirror(node));
    return [...context.listPreferred(), ...pendingMirrors].find((node) => {
      const failed = search.failuresByUrl.get(node.url);
      return (
        isAllowed(node) &&
        table.isHealthy(node) &&
        this.isCandidate(search, node) &&
        (!failed || failed.failedMillis < table.getHealth(node).answeredMillis)
      );
    });
  }
}

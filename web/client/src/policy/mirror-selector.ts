import type { NodeEntry } from './node-directory.js';
import type { PolicyContext } from './policy-context.js';
import type { Search } from './search.js';

const HEALTHY = 0;
const PENALIZED = 1;
const DEMOTED = 2;
const FAILED = 3;
const EXCLUDED = 4;
const MAX_SAMPLE_COUNT = 32;

type NodeFilter = (node: NodeEntry) => boolean;

/** Selects the next mirror to ask. No mirror is ever dropped: a penalty only moves it back. */
export class MirrorSelector {
  /** The next mirror of a full scan. It outlives a search, so that short searches also reach every mirror in turn. */
  scanIndex: number;

  constructor(private readonly context: PolicyContext) {
    this.scanIndex = context.random.drawInteger();
  }

  /** Returns a mirror of `region`, or of any region if that one is undefined or has none left. */
  selectInside(
    search: Search,
    region: string | undefined,
    isEligible: NodeFilter = () => true,
  ): NodeEntry | undefined {
    const mirror =
      region === undefined
        ? undefined
        : this.#selectUntried(
            search,
            this.context.directory.getMirrorsIn(region),
            (node) => node.region === region && isEligible(node),
          );
    return mirror ?? this.#selectAny(search, isEligible);
  }

  /** Returns a mirror outside `region`, or of any region if there is none left. Regions without a pending attempt come first. */
  selectOutside(search: Search, region: string | undefined): NodeEntry | undefined {
    const { mirrors } = this.context.directory;
    const regions = [region, ...search.listAttempts().map(({ node }) => node.region)];
    return (
      this.#selectUntried(search, mirrors, (node) => !regions.includes(node.region)) ??
      this.#selectUntried(search, mirrors, (node) => node.region !== region) ??
      this.#selectAny(search, () => true)
    );
  }

  selectScanned(search: Search): NodeEntry | undefined {
    const { mirrors } = this.context.directory;
    for (let remainingCount = mirrors.length; remainingCount > 0; remainingCount--) {
      const mirror = mirrors[this.scanIndex % mirrors.length];
      this.scanIndex = (this.scanIndex % mirrors.length) + 1;
      if (mirror && search.isCandidate(mirror, this.context.nowMillis)) return mirror;
    }
    return undefined;
  }

  /** Returns one of `mirrors` that is neither demoted nor the first preferred one. */
  selectProbed(mirrors: readonly NodeEntry[]): NodeEntry | undefined {
    const { context } = this;
    return this.#drawMirror(mirrors, (node) => {
      const isCurrent = !context.latency.usesOrigin() && context.preferredUrls[0] === node.url;
      if (context.isDemoted(node) || isCurrent) return EXCLUDED;
      // The probe would wait for the same unanswered handshake.
      return context.budget.isConnecting(node) ? PENALIZED : this.#rankMirror(node);
    });
  }

  /** Preferred mirrors come first, then those of concurrent lookups, because both save a handshake. */
  #selectUntried(
    search: Search,
    mirrors: readonly NodeEntry[],
    isEligible: NodeFilter,
  ): NodeEntry | undefined {
    const { context } = this;
    const isUsable: NodeFilter = (node) => search.isUntried(node) && isEligible(node);
    return (
      [...context.listPreferred(), ...context.listLookupMirrors()].find(
        (node) => isUsable(node) && !context.getPenaltyMillis(node),
      ) ??
      this.#drawMirror(mirrors, (node) =>
        isUsable(node) && !context.isDemoted(node) ? this.#rankMirror(node) : EXCLUDED,
      )
    );
  }

  #selectAny(search: Search, isEligible: NodeFilter): NodeEntry | undefined {
    return this.#drawMirror(this.context.directory.mirrors, (node) => {
      if (!search.isCandidate(node, this.context.nowMillis) || !isEligible(node)) return EXCLUDED;
      return search.isUntried(node) ? this.#rankMirror(node) : FAILED;
    });
  }

  #rankMirror(mirror: NodeEntry): number {
    const { context } = this;
    if (context.isDemoted(mirror)) return DEMOTED;
    return context.getPenaltyMillis(mirror) > 0 ||
      context.directory.isInactive(mirror) ||
      mirror.weight === 0
      ? PENALIZED
      : HEALTHY;
  }

  /** Draws by weight among the mirrors of the lowest rank. */
  #drawMirror(
    mirrors: readonly NodeEntry[],
    getRank: (node: NodeEntry) => number,
  ): NodeEntry | undefined {
    const { random, directory } = this.context;
    // Rejection sampling has the same distribution, and its time does not grow with the network.
    for (let count = 0; count < Math.min(mirrors.length, MAX_SAMPLE_COUNT); count++) {
      const mirror = mirrors[random.drawInteger(mirrors.length)];
      const isDrawn = mirror && random.drawInteger(directory.maxWeight) < mirror.weight;
      if (isDrawn && getRank(mirror) === HEALTHY) return mirror;
    }
    const ranks = mirrors.map(getRank);
    const bestRank = ranks.reduce((best, rank) => Math.min(best, rank), FAILED);
    const best = mirrors.filter((_, index) => ranks[index] === bestRank);
    let remainingWeight = random.drawInteger(
      best.reduce((sum, { weight }) => sum + Math.max(1, weight), 0),
    );
    return best.find(({ weight }) => (remainingWeight -= Math.max(1, weight)) < 0);
  }
}

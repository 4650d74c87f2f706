import type { NodeEntry } from './directory.js';
import type { NodeSelector } from './node-selector.js';

/** The candidates taken from the own region before others are. */
const OWN_REGION_COUNT = 6;
/** The period of own-region candidates afterwards. */
const OWN_REGION_PERIOD = 8;

type Group = 'local' | 'remote' | 'penalized';

/** One pass over the mirrors, in the candidate order of docs/client.md. */
export class CandidateQueue {
  /** Whether the first preferred mirror is in another region than the client. */
  readonly hasFailedOver: boolean;
  readonly #preferred: NodeEntry[];
  readonly #unordered: Record<Group, NodeEntry[]> = { local: [], remote: [], penalized: [] };
  /** Each group is ordered on first use, because most searches end at a preferred mirror. */
  readonly #groups: Partial<Record<Group, NodeEntry[]>> = {};
  /** The regions to take in turn; empty if the own region is known. */
  readonly #rotation: readonly string[];
  readonly #takenRegions = new Set<string>();
  #takenCount = 0;
  #lastLocalPosition: number;

  constructor(
    private readonly mirrors: readonly NodeEntry[],
    private readonly selector: NodeSelector,
  ) {
    const { ownRegion } = selector;
    this.#preferred = selector.listPreferred(mirrors);
    this.hasFailedOver = !!ownRegion && (this.#preferred[0]?.region ?? ownRegion) !== ownRegion;
    this.#lastLocalPosition = this.hasFailedOver ? 0 : OWN_REGION_COUNT;
    for (const node of mirrors) {
      if (this.#preferred.includes(node)) continue;
      const isPenalized = node.status !== 'online' || selector.getRemainingPenaltyMs(node) > 0;
      const regionGroup = node.region === ownRegion ? 'local' : 'remote';
      this.#unordered[isPenalized ? 'penalized' : regionGroup].push(node);
    }
    this.#rotation = ownRegion
      ? []
      : [...new Set(this.#unordered.remote.map((node) => node.region))];
  }

  get rotatingRegionCount(): number {
    return this.#rotation.length;
  }

  get isEmpty(): boolean {
    return this.#takenCount >= this.mirrors.length;
  }

  /** Leaves the own region after one more candidate. */
  includeOtherRegions(): void {
    this.#lastLocalPosition = Math.min(this.#lastLocalPosition, this.#takenCount + 1);
  }

  /** @param failedRegion the region of the attempt that this candidate replaces */
  takeCandidate(failedRegion?: string): NodeEntry | undefined {
    const remotePosition = ++this.#takenCount - this.#lastLocalPosition;
    const isLocalTurn = remotePosition <= 0 || remotePosition % OWN_REGION_PERIOD === 0;
    const candidate =
      this.#preferred.shift() ??
      (isLocalTurn ? this.#getGroup('local').shift() : undefined) ??
      this.#takeRemote(failedRegion) ??
      this.#getGroup('local').shift() ??
      this.#getGroup('penalized').shift();
    if (candidate) this.#takenRegions.add(candidate.region);
    return candidate;
  }

  /** Each region is asked once before any is asked again, because several may be lost. */
  #takeRemote(failedRegion: string | undefined): NodeEntry | undefined {
    const racedRegion = failedRegion ?? this.#rotation[this.#takenCount % this.#rotation.length];
    const index = this.#getGroup('remote').findIndex(({ region }) =>
      this.#rotation.length > 0 ? region === racedRegion : !this.#takenRegions.has(region),
    );
    return this.#getGroup('remote').splice(Math.max(index, 0), 1)[0];
  }

  #getGroup(group: Group): NodeEntry[] {
    if (!this.#groups[group]) {
      const { selector } = this;
      const nodes = selector.orderByWeight(this.#unordered[group]);
      // Demoted mirrors have the longest penalties, so they come last.
      if (group === 'penalized')
        nodes.sort(
          (left, right) =>
            selector.getRemainingPenaltyMs(left) - selector.getRemainingPenaltyMs(right),
        );
      this.#groups[group] = nodes;
    }
    return this.#groups[group];
  }
}

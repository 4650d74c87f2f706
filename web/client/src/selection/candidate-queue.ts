import type { NodeEntry } from './directory.js';
import type { NodeSelector } from './node-selector.js';

/** The first this many candidates, and every this-many-th after them, are from the own region. */
const OWN_REGION_PERIOD = 6;

type Group = 'local' | 'remote' | 'penalized';

/** One pass over the mirrors, in the candidate order of docs/client.md. */
export class CandidateQueue {
  readonly #preferred: NodeEntry[];
  readonly #unordered: Record<Group, NodeEntry[]> = { local: [], remote: [], penalized: [] };
  /** Each group is ordered on first use, because most searches end at a preferred mirror. */
  readonly #groups: Partial<Record<Group, NodeEntry[]>> = {};
  /** The regions to take in turn; empty if the own region is known. */
  readonly #rotation: readonly string[];
  #takenCount = 0;

  constructor(
    private readonly mirrors: readonly NodeEntry[],
    private readonly selector: NodeSelector,
  ) {
    const { ownRegion } = selector;
    this.#preferred = selector.listPreferred(mirrors);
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

  /**
   * @param isWidened whether the search has reached its second hedge
   * @param failedRegion the region of the attempt that this candidate replaces
   */
  takeCandidate(isWidened: boolean, failedRegion?: string): NodeEntry | undefined {
    const position = ++this.#takenCount;
    const isLocalTurn =
      (!isWidened && position <= OWN_REGION_PERIOD) || position % OWN_REGION_PERIOD === 0;
    return (
      this.#preferred.shift() ??
      (isLocalTurn ? this.#getGroup('local').shift() : undefined) ??
      this.#takeRemote(position, failedRegion) ??
      this.#getGroup('local').shift() ??
      this.#getGroup('penalized').shift()
    );
  }

  #takeRemote(position: number, failedRegion: string | undefined): NodeEntry | undefined {
    if (this.#rotation.length === 0) return this.#getGroup('remote').shift();
    const region = failedRegion ?? this.#rotation[position % this.#rotation.length];
    const index = this.#getGroup('remote').findIndex((node) => node.region === region);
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

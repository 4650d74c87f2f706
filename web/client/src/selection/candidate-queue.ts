import type { NodeEntry } from './directory.js';
import type { NodeSelector } from './node-selector.js';

/** The first this many candidates, and every this-many-th after them, are from the own region. */
const OWN_REGION_PERIOD = 6;

/** One pass over the mirrors, in the candidate order of docs/client.md. */
export class CandidateQueue {
  readonly #preferred: NodeEntry[];
  readonly #local: NodeEntry[] = [];
  readonly #remote: NodeEntry[] = [];
  readonly #penalized: NodeEntry[] = [];
  /** The regions to take in turn; empty if the own region is known. */
  readonly #rotation: readonly string[];
  #takenCount = 0;

  constructor(mirrors: readonly NodeEntry[], selector: NodeSelector) {
    const { ownRegion } = selector;
    this.#preferred = selector.listPreferred(mirrors);
    for (const node of selector.orderByWeight(mirrors)) {
      if (this.#preferred.includes(node)) continue;
      if (node.status !== 'online' || selector.getRemainingPenaltyMs(node) > 0)
        this.#penalized.push(node);
      else (node.region === ownRegion ? this.#local : this.#remote).push(node);
    }
    // Demoted mirrors have the longest penalties, so they come last.
    this.#penalized.sort(
      (left, right) => selector.getRemainingPenaltyMs(left) - selector.getRemainingPenaltyMs(right),
    );
    this.#rotation = ownRegion ? [] : [...new Set(this.#remote.map((node) => node.region))];
  }

  get rotatingRegionCount(): number {
    return this.#rotation.length;
  }

  get isEmpty(): boolean {
    return [this.#preferred, this.#local, this.#remote, this.#penalized].every(
      (nodes) => nodes.length === 0,
    );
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
      (isLocalTurn ? this.#local.shift() : undefined) ??
      this.#takeRemote(position, failedRegion) ??
      this.#local.shift() ??
      this.#penalized.shift()
    );
  }

  #takeRemote(position: number, failedRegion: string | undefined): NodeEntry | undefined {
    if (this.#rotation.length === 0) return this.#remote.shift();
    const region = failedRegion ?? this.#rotation[position % this.#rotation.length];
    const index = this.#remote.findIndex((node) => node.region === region);
    return this.#remote.splice(Math.max(index, 0), 1)[0];
  }
}

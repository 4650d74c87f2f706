const MAX_CONCURRENT_RETRIES = 32;

/** Bounds the refused searches that retry at a time. New lookups never wait for these permits. */
export class RetryPermits {
  readonly #holderIds = new Set<number>();
  /** In arrival order. */
  readonly #waitingIds = new Set<number>();
  #prefersNewest = false;

  /** @param onGranted receives the id of a waiting search that now holds a permit */
  constructor(private readonly onGranted: (searchId: number) => void) {}

  /** Returns whether `searchId` holds a permit. If not, it is queued for `onGranted`. */
  requestPermit(searchId: number): boolean {
    if (this.#holderIds.size < MAX_CONCURRENT_RETRIES) this.#holderIds.add(searchId);
    if (this.#holderIds.has(searchId)) return true;
    this.#waitingIds.add(searchId);
    return false;
  }

  /**
   * Releases the permit or the queue entry of `searchId`. Permits alternate between the newest
   * search, so that a backlog does not delay it, and the head of the queue, so that none starves.
   */
  releasePermit(searchId: number): void {
    this.#waitingIds.delete(searchId);
    if (!this.#holderIds.delete(searchId)) return;
    let [nextId] = this.#waitingIds;
    if (nextId === undefined) return;
    this.#prefersNewest = !this.#prefersNewest;
    if (this.#prefersNewest) for (const id of this.#waitingIds) nextId = Math.max(nextId, id);
    this.#waitingIds.delete(nextId);
    this.#holderIds.add(nextId);
    this.onGranted(nextId);
  }
}

import {
  type ClockReading,
  type DeviceClock,
  type FinchpostClient,
  getElapsedMs,
  readSystemClock,
} from '@finchpost/client';
import { appliesToPath } from '../site-resolution.js';
import { lookupSite, type SiteResult } from './site-lookup.js';

const REUSE_DURATION_MS = 60_000;

interface Entry extends SiteResult {
  readonly acceptedAt: ClockReading;
}

interface PendingLookup {
  readonly result: Promise<SiteResult>;
  readonly controller: AbortController;
  waiterCount: number;
}

/**
 * Lets the pages of one shop share a lookup of its first page of reviews. Entries live in the
 * worker's memory only, and each reuse repeats the checks of the age, clocks, key epoch and floor.
 */
export class AnswerCache {
  readonly #entriesByHost = new Map<string, Entry>();
  /** By host and path: before its answer, a lookup may be for any seller. */
  readonly #pendingLookupsByAddress = new Map<string, PendingLookup>();

  /** @param isScoreOnly whether the answers lack reviews and counts */
  constructor(
    private readonly clock: DeviceClock = readSystemClock,
    private readonly isScoreOnly = false,
  ) {}

  /** A shared lookup ends once the `signal` of each caller has aborted. */
  async getAnswer(
    client: FinchpostClient,
    host: string,
    signal?: AbortSignal,
    path = '',
    allowsSellerId = true,
  ): Promise<SiteResult> {
    const entry = this.#entriesByHost.get(host);
    if (
      entry &&
      appliesToPath(entry.answer, path) &&
      getElapsedMs(entry.acceptedAt, this.clock()) < REUSE_DURATION_MS
    ) {
      const metadata = await client.revalidateAnswer(entry.metadata);
      if (metadata) return { answer: { ...entry.answer, ageMs: metadata.ageMs }, metadata };
    }
    signal?.throwIfAborted();
    const pending = this.#pendingLookupsByAddress.get(host + path);
    const lookup = pending?.waiterCount
      ? pending
      : this.#startLookup(host + path, (sharedSignal) =>
          this.#lookupAndStore(client, host, sharedSignal, path, allowsSellerId),
        );
    lookup.waiterCount++;
    signal?.addEventListener('abort', () => {
      if (--lookup.waiterCount === 0) lookup.controller.abort();
    });
    return lookup.result;
  }

  #startLookup(
    address: string,
    runLookup: (signal: AbortSignal) => Promise<SiteResult>,
  ): PendingLookup {
    const controller = new AbortController();
    const result = runLookup(controller.signal).finally(() => {
      if (this.#pendingLookupsByAddress.get(address) === lookup)
        this.#pendingLookupsByAddress.delete(address);
    });
    const lookup: PendingLookup = { result, controller, waiterCount: 0 };
    this.#pendingLookupsByAddress.set(address, lookup);
    return lookup;
  }

  async #lookupAndStore(
    client: FinchpostClient,
    host: string,
    signal: AbortSignal,
    path: string,
    allowsSellerId: boolean,
  ): Promise<SiteResult> {
    const { isScoreOnly } = this;
    this.#entriesByHost.delete(host);
    const found = await lookupSite(
      client,
      host,
      undefined,
      signal,
      path,
      isScoreOnly,
      allowsSellerId,
    );
    const result = isScoreOnly ? { ...found, answer: { ...found.answer, isScoreOnly } } : found;
    const entry = { ...result, acceptedAt: this.clock() };
    this.#entriesByHost.set(host, entry);
    AbortSignal.timeout(REUSE_DURATION_MS).onabort = () => {
      if (this.#entriesByHost.get(host) === entry) this.#entriesByHost.delete(host);
    };
    return result;
  }
}

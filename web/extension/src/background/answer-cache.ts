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
  readonly #pendingLookupsByHost = new Map<string, PendingLookup>();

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
    path?: string,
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
    const pending = this.#pendingLookupsByHost.get(host);
    const lookup = pending?.waiterCount ? pending : this.#startLookup(client, host, path);
    lookup.waiterCount++;
    signal?.addEventListener('abort', () => {
      if (--lookup.waiterCount === 0) lookup.controller.abort();
    });
    const result = await lookup.result;
    // The shared lookup may have been for another seller's page.
    return appliesToPath(result.answer, path)
      ? result
      : this.#lookupSite(client, host, signal, path);
  }

  async #lookupSite(
    client: FinchpostClient,
    host: string,
    signal: AbortSignal | undefined,
    path: string | undefined,
  ): Promise<SiteResult> {
    const { isScoreOnly } = this;
    const result = await lookupSite(client, host, undefined, signal, path, isScoreOnly);
    return isScoreOnly ? { ...result, answer: { ...result.answer, isScoreOnly } } : result;
  }

  #startLookup(client: FinchpostClient, host: string, path: string | undefined): PendingLookup {
    const controller = new AbortController();
    const result = this.#lookupAndStore(client, host, controller.signal, path).finally(() => {
      if (this.#pendingLookupsByHost.get(host) === lookup) this.#pendingLookupsByHost.delete(host);
    });
    const lookup: PendingLookup = { result, controller, waiterCount: 0 };
    this.#pendingLookupsByHost.set(host, lookup);
    return lookup;
  }

  async #lookupAndStore(
    client: FinchpostClient,
    host: string,
    signal: AbortSignal,
    path: string | undefined,
  ): Promise<SiteResult> {
    this.#entriesByHost.delete(host);
    const result = await this.#lookupSite(client, host, signal, path);
    const entry = { ...result, acceptedAt: this.clock() };
    this.#entriesByHost.set(host, entry);
    AbortSignal.timeout(REUSE_DURATION_MS).onabort = () => {
      if (this.#entriesByHost.get(host) === entry) this.#entriesByHost.delete(host);
    };
    return result;
  }
}

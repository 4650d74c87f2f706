import { base64urlnopad } from '@scure/base';
import { LookupError } from '../errors.js';
import { type CandidateTrust, fetchSignedRoot } from '../network/node-connection.js';
import type { SignedRoot } from '../protocol/signed-root.js';
import { MAX_TIME_PROOF_LENGTH, NONCE_LENGTH } from '../protocol/time-proof.js';
import type { Verifier } from '../protocol/verifier.js';
import type { NodeEntry } from '../selection/directory.js';
import { TimeSchedule } from '../selection/hedge-schedule.js';
import { type Attempt, type SearchContext, TIME_SEARCH } from '../selection/search-context.js';
import { Search } from '../selection/search.js';
import type { ClockReading } from './clock.js';

/**
 * - `proof`: a time proof, with both clocks watched ever since.
 * - `restored_proof`: a proof from before a worker restart, carried over by the wall clock alone.
 * - `device_clock`: the fallback when no node yields a proof.
 */
export type TimeSource = 'proof' | 'restored_proof' | 'device_clock';

/** A signed `timestamp`, tied to the device's clocks at `reading`. */
export interface TimeSample {
  readonly source: TimeSource;
  readonly keyEpoch: bigint;
  readonly timestamp: number;
  readonly reading: ClockReading;
  /** Present in a fallback. */
  readonly newestRootTimestamp?: number;
}

/** Searches for a time proof, and falls back to the newest signed root of the nodes that it asked. */
export class TimeSearch {
  readonly #askedNodes: NodeEntry[] = [];
  readonly #trust: CandidateTrust;
  readonly #schedule = new TimeSchedule();
  readonly #search: Search<TimeSample>;

  constructor(
    private readonly context: SearchContext,
    verifier: Verifier,
  ) {
    this.#trust = { verifier, chain: [] };
    this.#search = new Search(context, TIME_SEARCH, this.#schedule, (attempt) =>
      this.#fetchProof(attempt),
    );
  }

  /**
   * @param knownRoot the root of an authentic answer that arrived before this search
   * @returns undefined if there is neither a proof nor a root. The device is then probably offline,
   *   which is no reason to trust its clock.
   */
  async run(knownRoot?: SignedRoot): Promise<TimeSample | undefined> {
    try {
      return await this.#search.run();
    } catch (error) {
      if (!(error instanceof LookupError)) throw error;
    }
    const outcomes = await Promise.allSettled(
      this.#askedNodes.map((node) => fetchSignedRoot(this.context, node.url, this.#trust)),
    );
    const roots = outcomes.flatMap((outcome) =>
      outcome.status === 'fulfilled' ? outcome.value : [],
    );
    if (knownRoot) roots.push(knownRoot);
    if (roots.length === 0) return undefined;
    const { trustRoot, floor } = this.#trust.verifier;
    const timestamp = Math.max(...[...roots, floor].map((root) => root?.timestamp ?? 0));
    return {
      source: 'device_clock',
      keyEpoch: trustRoot.keyEpoch,
      timestamp,
      newestRootTimestamp: timestamp,
      reading: this.context.clock(),
    };
  }

  addAttempt(node: NodeEntry, isAnswerWaiting: boolean): void {
    if (isAnswerWaiting && !this.#schedule.searchesAlone) this.#search.restartHedgeDelay();
    this.#schedule.searchesAlone ||= isAnswerWaiting;
    this.#search.addAttempt(node);
  }

  async #fetchProof({ node, connection }: Attempt): Promise<TimeSample> {
    this.#askedNodes.push(node);
    const nonce = crypto.getRandomValues(new Uint8Array(NONCE_LENGTH));
    // Read before sending: a node that delays the proof can then only make answers look older.
    const reading = this.context.clock();
    const body = await connection.fetchBody(
      '/v1/time',
      { nonce: base64urlnopad.encode(nonce) },
      MAX_TIME_PROOF_LENGTH,
    );
    const [timestamp, signer] = await connection.verifyWithTrustChain(this.#trust, (verifier) =>
      verifier.verifyTimeProof(body, nonce),
    );
    return { source: 'proof', keyEpoch: signer.verifier.trustRoot.keyEpoch, timestamp, reading };
  }
}

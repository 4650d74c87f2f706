import { base64urlnopad } from '@scure/base';
import { ClockError, TransportError } from '../errors.js';
import {
  type CandidateTrust,
  type NodeConnection,
  requireSignedNote,
} from '../network/node-connection.js';
import type { NodeEntry } from '../policy/node-directory.js';
import { decodeTimeProof, MAX_TIME_PROOF_LENGTH, NONCE_LENGTH } from '../protocol/time-proof.js';
import type { Searcher, TimeSearch } from '../selection/searcher.js';
import type { TrustStore } from '../state/trust-store.js';
import { type ClockReading, type DeviceClock, getElapsedMs, haveClocksDiverged } from './clock.js';
import type { ProofStore } from './proof-store.js';
import {
  type AnswerClock,
  type RootTime,
  type ServerDate,
  TimeBound,
  type TimeSource,
} from './time-bound.js';

/** Between background renewals of a proof that is still valid. */
const RENEWAL_RETRY_MS = 60_000;
/** Requests share a nonce for this long, which raises the upper bound on the present by at most as much. */
const MAX_NONCE_AGE_MS = 1000;

/** `created` precedes every request, so a node that delays the proof can only make answers look older. */
interface Nonce {
  readonly value: Uint8Array;
  readonly created: ClockReading;
}

/** An authentic answer whose freshness is still to be judged. */
export interface PendingAnswer {
  readonly root: RootTime;
  readonly date: ServerDate | undefined;
  /** The verifier of the root's key epoch. */
  readonly signer: CandidateTrust;
  readonly node: NodeEntry;
  readonly connection: NodeConnection;
}

/** Decides when a client needs a time proof, and obtains it (docs/time.md). */
export class TimeSynchronizer {
  readonly #bound: TimeBound;
  #search: TimeSearch | undefined;
  #sharedNonce: Nonce | undefined;
  #nextRenewalMs = -Infinity;

  constructor(
    private readonly clock: DeviceClock,
    private readonly trustStore: TrustStore,
    private readonly proofStore: ProofStore,
    private readonly searcher: Searcher,
  ) {
    this.#bound = new TimeBound(clock, (proof) => proofStore.saveProof(proof));
  }

  async loadState(): Promise<void> {
    const stored = await this.proofStore.loadProof(this.trustStore.verifier.recoveryEpoch);
    if (stored) this.#bound.restoreProof(stored.proof, stored.isCovered);
    const { floor } = this.trustStore.verifier;
    if (floor) this.#bound.observeRoot(floor);
  }

  /** The best available guess of the present. Never use it to accept an answer. */
  estimateNow(): number {
    return this.#bound.estimateNow();
  }

  /** The age by `estimateNow` of a root with the timestamp `signedAt`. */
  estimateAgeMs(signedAt: number): number {
    return Math.max(0, this.estimateNow() - signedAt);
  }

  /** Whether the last time search found no signer. `awaitClock` then waits on one node alone. */
  isSignerMissing(): boolean {
    return this.#bound.isSignerMissing();
  }

  /** Starts a time search beside a lookup that will need one, or if a renewal is due. */
  renewIfDue(): void {
    const nowMs = this.clock().monotonicMs;
    if (!this.#bound.isRenewalDue()) return;
    if (this.#bound.getCoveredProof() && nowMs < this.#nextRenewalMs) return;
    this.#nextRenewalMs = nowMs + RENEWAL_RETRY_MS;
    this.#joinSearch({ verifier: this.trustStore.verifier, chain: [] });
  }

  /** Returns the nonce for a lookup that will need a proof. The node relays it before the time request arrives. */
  getLookupNonce(): Nonce | undefined {
    const needsProof = !this.#bound.getCoveredProof() && !this.isSignerMissing();
    return needsProof ? this.#getOrCreateNonce() : undefined;
  }

  /** Ignores an invalid proof, which may be of an adjacent key epoch. The time search then asks the same node. */
  async recordAttachedProof(header: string, nonce: Nonce, signer: CandidateTrust): Promise<void> {
    let timestamp;
    try {
      ({ timestamp } = await signer.verifier.verifyTimeProof(
        base64urlnopad.decode(header),
        nonce.value,
      ));
    } catch {
      return;
    }
    await this.#recordProof(timestamp, nonce, signer);
    this.#search?.cancelSearch();
  }

  linkExternalClocks(): Promise<void> {
    return this.proofStore.linkExternalClocks(() => this.#bound.getCoveredProof());
  }

  /**
   * Returns the clock by which to judge `answer`, waiting for a time proof if necessary.
   *
   * @throws ClockError if there is no proof and no fallback of at least `minSource` applies
   */
  async awaitClock(answer: PendingAnswer, minSource: TimeSource): Promise<AnswerClock> {
    const { root, date, signer, node, connection } = answer;
    const bound = this.#bound;
    bound.observeRecovery(signer.verifier.recoveryEpoch);
    bound.observeRoot(root);
    let clock = bound.findProvenClock(root, false);
    // The first search may have been running since before this root's key epoch.
    for (let count = 0; !clock && !bound.isSignerMissing() && count < 2; count++) {
      const search = this.#joinSearch(signer);
      search.markAwaited(node);
      const isSignerMissing = await search.ended;
      clock = bound.findProvenClock(root, true);
      if (!clock && isSignerMissing) bound.recordOutage(root);
    }
    if (clock) return clock;
    const fallback = bound.isSignerMissing()
      ? bound.findFallbackClock(root, date, minSource)
      : new ClockError('the device clock or the newest root changed during each search for one');
    if (!(fallback instanceof ClockError)) return fallback;
    await this.#requestProof(connection, signer).catch((error: unknown) => {
      if (!(error instanceof TransportError)) throw error;
    });
    clock = bound.findProvenClock(root, true);
    if (!clock) throw fallback;
    return clock;
  }

  /** Like `awaitClock`, but returns undefined where that would send a request. */
  findClock(root: RootTime, minSource: TimeSource): AnswerClock | undefined {
    const bound = this.#bound;
    bound.observeRecovery(this.trustStore.verifier.recoveryEpoch);
    const clock = bound.findProvenClock(root, false);
    if (clock || !bound.isSignerMissing()) return clock;
    const fallback = bound.findFallbackClock(root, undefined, minSource);
    return fallback instanceof ClockError ? undefined : fallback;
  }

  #joinSearch(trust: CandidateTrust): TimeSearch {
    if (!this.#search) {
      this.#search = this.searcher.startTimeSearch((connection) =>
        this.#requestProof(connection, trust),
      );
      void this.#search.ended.then(() => (this.#search = undefined));
    }
    return this.#search;
  }

  async #requestProof(connection: NodeConnection, trust: CandidateTrust): Promise<void> {
    const nonce = this.#getOrCreateNonce();
    const body = await requireSignedNote(async () => {
      const parameters = { nonce: base64urlnopad.encode(nonce.value) };
      const bytes = await connection.fetchBody('/v1/time', parameters, MAX_TIME_PROOF_LENGTH);
      decodeTimeProof(bytes, nonce.value);
      return bytes;
    });
    const [{ timestamp }, signer] = await connection.verifyWithTrustChain(trust, (candidate) =>
      candidate.verifyTimeProof(body, nonce.value),
    );
    await this.#recordProof(timestamp, nonce, signer);
  }

  #getOrCreateNonce(): Nonce {
    const nonce = this.#sharedNonce;
    const now = this.clock();
    if (
      nonce &&
      !haveClocksDiverged(nonce.created, now) &&
      getElapsedMs(nonce.created, now) <= MAX_NONCE_AGE_MS
    ) {
      return nonce;
    }
    const value = crypto.getRandomValues(new Uint8Array(NONCE_LENGTH));
    return (this.#sharedNonce = { value, created: now });
  }

  /** A proof by a recovery's key retires the stolen key, whose roots it would otherwise show to be fresh. */
  async #recordProof(timestamp: number, { created }: Nonce, signer: CandidateTrust): Promise<void> {
    await this.trustStore.adoptRecovery(signer.chain);
    const { trustRoot } = signer.verifier;
    this.#sharedNonce = undefined;
    this.#bound.recordProof({ keyEpoch: trustRoot.keyEpoch, timestamp, reading: created });
    void this.linkExternalClocks();
  }
}

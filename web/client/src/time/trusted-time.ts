import type { SignedRoot } from '../protocol/signed-root.js';
import { MAX_FUTURE_SKEW_MS, type UpperBoundClock, type Verifier } from '../protocol/verifier.js';
import type { NodeEntry } from '../selection/directory.js';
import type { HintStore } from '../state/hint-store.js';
import { type DeviceClock, getElapsedMs, haveClocksDiverged, HOUR_MS } from './clock.js';
import type { TimeSample, TimeSearch, TimeSource } from './time-search.js';

const STATE_KEY = 'time';
const RENEWAL_RETRY_MS = 15_000;
const PROOF_LIFETIME_MS = 6 * HOUR_MS;
/** A fallback expires, so that the device clock is not trusted once proofs are available again. */
const FALLBACK_LIFETIME_MS = 30_000;
/** More than the lag between honest mirrors when the origin stops. */
const RESUMED_SIGNING_MS = 5000;
/** A restored proof is trusted only for a root that looks at most this old by it. */
const MAX_RESTORED_ROOT_AGE_MS = 15_000;

interface StoredProof {
  readonly keyEpoch: string;
  readonly timestamp: number;
  readonly wallMs: number;
}

/** Maintains an upper bound on the present, and decides when that needs a new time proof. */
export class TrustedTime {
  #sample: TimeSample | undefined;
  #renewal: { search: TimeSearch; completion: Promise<void> } | undefined;
  #lastRequestMs = -Infinity;

  constructor(
    private readonly clock: DeviceClock,
    private readonly sessionHints: HintStore,
    private readonly createSearch: (verifier: Verifier) => TimeSearch,
  ) {}

  async loadState(): Promise<void> {
    const stored = await this.sessionHints.loadHint<StoredProof>(STATE_KEY);
    const now = this.clock();
    if (!stored || now.wallMs < stored.wallMs) return;
    this.#sample = {
      source: 'restored_proof',
      keyEpoch: BigInt(stored.keyEpoch),
      timestamp: stored.timestamp,
      reading: {
        wallMs: stored.wallMs,
        monotonicMs: now.monotonicMs - (now.wallMs - stored.wallMs),
      },
    };
  }

  /** The best available guess of the present. Never use it to accept an answer. */
  estimateNow(): number {
    return this.#sample ? this.#getUpperBound(this.#sample) : this.clock().wallMs;
  }

  /** Starts a time search beside a lookup that will need one, or if a renewal is due. */
  prefetchSample(verifier: Verifier): void {
    const sample = this.#getUsableSample(verifier);
    const now = this.clock();
    const isDue =
      !sample ||
      (now.monotonicMs - this.#lastRequestMs > RENEWAL_RETRY_MS &&
        (sample.source === 'device_clock' || getElapsedMs(sample.reading, now) > HOUR_MS));
    // A lookup that needs the sample receives the error through getClock.
    if (isDue) this.#renewSample(verifier).catch(() => undefined);
  }

  /** Extends a running time search to a node that a lookup asks, to share its connection. */
  followLookup(node: NodeEntry, isAnswerWaiting = false): void {
    this.#renewal?.search.addAttempt(node, isAnswerWaiting);
  }

  /** Returns the clock by which to judge `node`'s `root`, waiting for a time search if necessary. */
  async getClock(
    verifier: Verifier,
    root: SignedRoot,
    node: NodeEntry,
  ): Promise<{ clock: UpperBoundClock; source: TimeSource }> {
    for (let isRenewed = false; ; isRenewed = true) {
      const sample = this.#getUsableSample(verifier);
      if (sample && this.#canJudgeRoot(sample, root, isRenewed)) {
        return { clock: () => this.#getUpperBound(sample), source: sample.source };
      }
      const completion = this.#renewSample(verifier, root);
      this.followLookup(node, true);
      await completion;
    }
  }

  #getUsableSample(verifier: Verifier): TimeSample | undefined {
    const sample = this.#sample;
    const now = this.clock();
    const isUsable =
      sample &&
      // The key of an earlier epoch may have been stolen.
      sample.keyEpoch >= verifier.trustRoot.keyEpoch &&
      !haveClocksDiverged(sample.reading, now) &&
      getElapsedMs(sample.reading, now) <
        (sample.source === 'device_clock' ? FALLBACK_LIFETIME_MS : PROOF_LIFETIME_MS);
    return isUsable ? sample : undefined;
  }

  #canJudgeRoot(sample: TimeSample, root: SignedRoot, isRenewed: boolean): boolean {
    const ageMs = this.#getUpperBound(sample) - root.timestamp;
    if (sample.source === 'restored_proof') return ageMs >= 0 && ageMs <= MAX_RESTORED_ROOT_AGE_MS;
    // A root that is newer than any at the start of the fallback shows that proofs are available again.
    if (
      sample.newestRootTimestamp !== undefined &&
      root.timestamp - sample.newestRootTimestamp > RESUMED_SIGNING_MS
    )
      return false;
    // A root beyond the bound suggests that both clocks were paused, as in a suspended VM.
    return isRenewed || -ageMs <= MAX_FUTURE_SKEW_MS;
  }

  #getUpperBound({ source, timestamp, reading }: TimeSample): number {
    const now = this.clock();
    const bound = timestamp + getElapsedMs(reading, now);
    return source === 'device_clock' ? Math.max(bound, now.wallMs) : bound;
  }

  #renewSample(verifier: Verifier, knownRoot?: SignedRoot): Promise<void> {
    if (!this.#renewal) {
      this.#lastRequestMs = this.clock().monotonicMs;
      const search = this.createSearch(verifier);
      const completion = search
        .run(knownRoot)
        .then((sample) => {
          if (sample) this.#adoptSample(sample, verifier);
        })
        .finally(() => (this.#renewal = undefined));
      this.#renewal = { search, completion };
    }
    return this.#renewal.completion;
  }

  #adoptSample(sample: TimeSample, verifier: Verifier): void {
    const { keyEpoch, timestamp, reading } = sample;
    if (sample.source === 'proof') {
      this.#sample = sample;
      const stored: StoredProof = { keyEpoch: String(keyEpoch), timestamp, wallMs: reading.wallMs };
      this.sessionHints.saveHint(STATE_KEY, stored);
    } else if (this.#getUsableSample(verifier)?.source !== 'proof') {
      const previous = this.#sample;
      const previousTimestamp =
        previous && previous.keyEpoch >= keyEpoch
          ? previous.timestamp + Math.floor(reading.monotonicMs - previous.reading.monotonicMs)
          : 0;
      this.#sample = { ...sample, timestamp: Math.max(timestamp, previousTimestamp) };
    }
  }
}

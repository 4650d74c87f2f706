import { ClockError } from '../errors.js';
import type { SignedRoot } from '../protocol/signed-root.js';
import { MAX_FUTURE_SKEW_MS, MAX_ROOT_AGE_MS, type UpperBoundClock } from '../protocol/verifier.js';
import {
  type ClockReading,
  type DeviceClock,
  getElapsedMs,
  haveClocksDiverged,
  HOUR_MS,
  MAX_DIVERGENCE_MS,
} from './clock.js';

/** The slew allowance is 30 s at this age. */
const RENEWAL_AGE_MS = 270_000;
const MAX_PROOF_AGE_MS = 6 * HOUR_MS;
/** 100 ppm, twice the tolerance of a common quartz oscillator. */
const ELAPSED_MS_PER_DRIFT_MS = 10_000;
/** Without a limit, an old stored proof would make every root look stale on a correct clock. */
const MAX_DRIFT_MS = 60_000;
/** To correct an offset, a time daemon slows the wall and the monotonic clock by up to 10%. */
const ELAPSED_MS_PER_SLEW_MS = 9;
const MAX_DATE_DIFFERENCE_MS = 5000;
const DATE_RESOLUTION_MS = 1000;
/** More than the lag between honest mirrors when the origin stops. */
const RESUMED_SIGNING_MS = 5000;

/** From weakest to strongest. */
export const TIME_SOURCES = ['device_clock', 'stored_proof', 'proof'] as const;

/**
 * What an answer's freshness rests on (docs/time.md).
 *
 * - `proof`: a time proof, and a monotonic clock that has covered all time since.
 * - `stored_proof`: no signer was reachable; an earlier proof, carried forward by the device clock.
 * - `device_clock`: no signer was reachable; the device clock, which the node's `Date` confirmed.
 */
export type TimeSource = (typeof TIME_SOURCES)[number];

/** A `timestamp` that is not earlier than the true time at `reading`. */
export interface TimeSample {
  readonly keyEpoch: bigint;
  readonly timestamp: number;
  readonly reading: ClockReading;
}

/** A response's `Date` header, and the device's clocks before the request and after the response. */
export interface ServerDate {
  readonly dateMs: number;
  readonly sent: ClockReading;
  readonly received: ClockReading;
}

/** The clock by which to judge the freshness of one answer. */
export interface AnswerClock {
  readonly source: TimeSource;
  readonly readUpperBound: UpperBoundClock;
}

export type RootTime = Pick<SignedRoot, 'keyEpoch' | 'timestamp'>;

/** Every rule by which a client bounds the present, without I/O. */
export class TimeBound {
  #proof: TimeSample | undefined;
  /** Whether a monotonic clock has covered all time since `#proof`. */
  #isCovered = false;
  /** Here `timestamp` is a lower bound: the newest authentic one. */
  #newestSigned: TimeSample | undefined;
  /** The newest authentic timestamp when a time search last found no signer. */
  #outage: TimeSample | undefined;
  #recoveryEpoch = 0n;

  /** @param storeProof receives each sample that replaces the stored proof */
  constructor(
    private readonly clock: DeviceClock,
    private readonly storeProof: (proof: TimeSample) => void,
  ) {}

  restoreProof(proof: TimeSample, isCovered: boolean): void {
    this.#proof = proof;
    this.#isCovered = isCovered;
    this.observeRoot(proof);
  }

  recordProof(proof: TimeSample): void {
    // A request that was overtaken by a key change must not bring the old key's time back.
    if (this.#isCovered && this.#proof && proof.keyEpoch < this.#proof.keyEpoch) return;
    this.#outage = this.#newestSigned = undefined;
    this.restoreProof(proof, true);
    this.storeProof(proof);
  }

  /** Voids a proof of an earlier key epoch than `recoveryEpoch`, whose key was stolen. */
  observeRecovery(recoveryEpoch: bigint): void {
    if (recoveryEpoch > this.#recoveryEpoch) this.#recoveryEpoch = recoveryEpoch;
  }

  /** Raises the lower bound on the present. A newer key epoch replaces it. */
  observeRoot({ keyEpoch, timestamp }: RootTime): void {
    const newest = this.#newestSigned;
    const reading = this.clock();
    if (
      !newest ||
      keyEpoch > newest.keyEpoch ||
      (keyEpoch === newest.keyEpoch && timestamp > computeLowerBound(newest, reading))
    ) {
      this.#newestSigned = { keyEpoch, timestamp, reading };
    }
    const outage = this.#outage;
    if (outage && (keyEpoch > outage.keyEpoch || timestamp - outage.timestamp > RESUMED_SIGNING_MS))
      this.#outage = undefined;
  }

  /** Records that a time search found no signer while an answer with `root` waited. */
  recordOutage(root: RootTime): void {
    const timestamp = Math.max(root.timestamp, this.#newestSigned?.timestamp ?? 0);
    this.#outage = { keyEpoch: root.keyEpoch, timestamp, reading: this.clock() };
  }

  /** An outage is remembered until a root shows its end, or every root from before it has expired. */
  isSignerMissing(): boolean {
    const now = this.clock();
    if (this.#outage && !isContinuous(this.#outage.reading, now, MAX_ROOT_AGE_MS))
      this.#outage = undefined;
    return this.#outage !== undefined;
  }

  isRenewalDue(): boolean {
    const proof = this.getCoveredProof();
    const isRecent = proof && getElapsedMs(proof.reading, this.clock()) < RENEWAL_AGE_MS;
    return !isRecent && !this.isSignerMissing();
  }

  getCoveredProof(): TimeSample | undefined {
    const now = this.clock();
    const proof = this.#updateProof(now);
    return this.#isCovered && proof && isContinuous(proof.reading, now, MAX_PROOF_AGE_MS)
      ? proof
      : undefined;
  }

  /** The best available guess of the present. Never use it to accept an answer. */
  estimateNow(): number {
    const now = this.clock();
    return this.#proof ? computeUpperBound(this.#proof, now) : now.wallMs;
  }

  /** @param isRenewed whether a proof was requested after `root` arrived */
  findProvenClock(root: RootTime, isRenewed: boolean): AnswerClock | undefined {
    const proof = this.getCoveredProof();
    if (!proof || proof.keyEpoch < root.keyEpoch) return undefined;
    const readUpperBound = () => computeUpperBound(proof, this.clock());
    // A root beyond the bound suggests that both clocks were paused, as in a suspended VM.
    if (!isRenewed && root.timestamp - readUpperBound() > MAX_FUTURE_SKEW_MS) {
      this.#isCovered = false;
      return undefined;
    }
    const now = this.clock();
    const boundMs = computeUpperBound(proof, now);
    const remainingMs = root.timestamp + MAX_ROOT_AGE_MS - boundMs;
    const allowanceMs = computeSlewedUpperBound(proof, now) - boundMs;
    // Only a new proof excludes a slew. The factor leaves the caller half of the root's remaining lifetime.
    if (remainingMs >= 0 && remainingMs < 2 * allowanceMs) return undefined;
    return this.#createProvenClock(proof);
  }

  #createProvenClock(proof: TimeSample): AnswerClock {
    return { source: 'proof', readUpperBound: () => computeSlewedUpperBound(proof, this.clock()) };
  }

  /** Returns the clock for `root` while no signer is reachable, or the reason why there is none. */
  findFallbackClock(
    root: RootTime,
    date: ServerDate | undefined,
    minSource: TimeSource,
  ): AnswerClock | ClockError {
    const now = this.clock();
    const coveredProof = this.getCoveredProof();
    if (coveredProof && coveredProof.keyEpoch >= root.keyEpoch) {
      // The slewed bound needs no signer. It applies if the wall clock exceeds it, or `minSource` excludes the fallback.
      const slewedMs = computeSlewedUpperBound(coveredProof, now);
      const isFresh = slewedMs - root.timestamp <= MAX_ROOT_AGE_MS;
      if (isFresh && (slewedMs < now.wallMs || minSource === 'proof'))
        return this.#createProvenClock(coveredProof);
    }
    const proof = this.#updateProof(now);
    const source = proof ? 'stored_proof' : 'device_clock';
    if (TIME_SOURCES.indexOf(source) < TIME_SOURCES.indexOf(minSource)) {
      return new ClockError('the device clock may not be used without one');
    }
    const sample = proof ?? confirmDeviceClock(date);
    if (sample instanceof ClockError) return sample;
    const readUpperBound = () => {
      const reading = this.clock();
      return Math.max(reading.wallMs, computeUpperBound(sample, reading));
    };
    const nowMs = readUpperBound();
    const lagMs = this.#newestSigned ? computeLowerBound(this.#newestSigned, now) - nowMs : 0;
    if (lagMs > MAX_DIVERGENCE_MS) {
      return new ClockError(`the device clock is at least ${formatSeconds(lagMs)} slow`);
    }
    const ageMs = nowMs - root.timestamp;
    if (ageMs > MAX_ROOT_AGE_MS && !(date && date.dateMs - root.timestamp > MAX_ROOT_AGE_MS)) {
      return new ClockError(
        `the device clock, which may be fast, makes the root ${formatSeconds(ageMs)} old`,
      );
    }
    return { source, readUpperBound };
  }

  /** After sleep or a clock step, restarts the proof from `now`, so that no later step can hide it. */
  #updateProof(now: ClockReading): TimeSample | undefined {
    if (this.#proof && this.#proof.keyEpoch < this.#recoveryEpoch) this.#proof = undefined;
    if (this.#proof && haveClocksDiverged(this.#proof.reading, now)) {
      this.#proof = {
        ...this.#proof,
        timestamp: computeUpperBound(this.#proof, now),
        reading: now,
      };
      this.#isCovered = false;
      this.storeProof(this.#proof);
    }
    return this.#proof;
  }
}

type Anchor = Omit<TimeSample, 'keyEpoch'>;

function confirmDeviceClock(date: ServerDate | undefined): Anchor | ClockError {
  if (!date) return new ClockError('the node sent no Date header to confirm the device clock');
  const timestamp = date.dateMs + DATE_RESOLUTION_MS;
  const leadMs = date.sent.wallMs - timestamp;
  const lagMs = date.dateMs - date.received.wallMs;
  if (Math.max(leadMs, lagMs) <= MAX_DATE_DIFFERENCE_MS) return { timestamp, reading: date.sent };
  const difference =
    leadMs > 0 ? `${formatSeconds(leadMs)} ahead of` : `${formatSeconds(lagMs)} behind`;
  return new ClockError(`the device clock is ${difference} the node's Date header`);
}

export function computeUpperBound({ timestamp, reading }: Anchor, now: ClockReading): number {
  const elapsedMs = getElapsedMs(reading, now);
  const driftMs = Math.floor(Math.max(0, elapsedMs) / ELAPSED_MS_PER_DRIFT_MS);
  return timestamp + elapsedMs + Math.min(driftMs, MAX_DRIFT_MS);
}

/** Like `computeUpperBound`, but also valid if a slew has slowed both clocks since `proof`. */
export function computeSlewedUpperBound(proof: Anchor, now: ClockReading): number {
  const maxSlewMs = Math.floor(getElapsedMs(proof.reading, now) / ELAPSED_MS_PER_SLEW_MS);
  return computeUpperBound(proof, now) + Math.max(0, maxSlewMs);
}

function computeLowerBound({ timestamp, reading }: Anchor, now: ClockReading): number {
  return timestamp + Math.max(0, now.monotonicMs - reading.monotonicMs);
}

function isContinuous(start: ClockReading, end: ClockReading, maxElapsedMs: number): boolean {
  return !haveClocksDiverged(start, end) && getElapsedMs(start, end) <= maxElapsedMs;
}

function formatSeconds(durationMs: number): string {
  return `${Math.round(durationMs / 1000)} s`;
}

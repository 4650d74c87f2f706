import { type ClockReading, getElapsedMs, haveClocksDiverged } from './clock.js';

/** 100 ppm, twice the tolerance of a common quartz oscillator. */
const ELAPSED_MS_PER_DRIFT_MS = 10_000;
/** Without a limit, an old stored proof would make every root look stale on a correct clock. */
const MAX_DRIFT_MS = 60_000;
/** To correct an offset, a time daemon slows the wall and the monotonic clock by up to 10%. */
const ELAPSED_MS_PER_SLEW_MS = 9;

/** A `timestamp` that a key of `keyEpoch` signed, tied to the device's clocks at `reading`. */
export interface TimeSample {
  readonly keyEpoch: bigint;
  readonly timestamp: number;
  readonly reading: ClockReading;
}

type Anchor = Omit<TimeSample, 'keyEpoch'>;

/** Valid if `timestamp` was signed after `reading`. */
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

/** Valid if `timestamp` was signed before `reading`. */
export function computeLowerBound({ timestamp, reading }: TimeSample, now: ClockReading): number {
  return timestamp + Math.max(0, now.monotonicMs - reading.monotonicMs);
}

export function isContinuous(
  { reading }: TimeSample,
  now: ClockReading,
  maxElapsedMs: number,
): boolean {
  return !haveClocksDiverged(reading, now) && getElapsedMs(reading, now) <= maxElapsedMs;
}

/**
 * What a client knows about the present, and every rule by which it bounds it (docs/design/time.md). All
 * functions are pure, and expect a state that `advanceTo` has returned for their `now`. Shared
 * vectors: test-vectors/time-states.json.
 */
import type { SignedRoot } from '../protocol/signed-root.js';
import type { AcceptedProofs } from '../protocol/time-proof.js';
import { MAX_FUTURE_SKEW_MS, MAX_ROOT_AGE_MS } from '../protocol/verifier.js';
import { type ClockReading, haveClocksDiverged, HOUR_MS, MAX_DIVERGENCE_MS } from './clock.js';
import {
  computeLowerBound,
  computeSlewedUpperBound,
  computeUpperBound,
  isContinuous,
  type TimeSample,
} from './time-sample.js';

/** The slew allowance is 30 s at this age. */
const RENEWAL_AGE_MS = 270_000;
const MAX_PROOF_AGE_MS = 6 * HOUR_MS;
const MAX_DATE_DIFFERENCE_MS = 5000;
const DATE_RESOLUTION_MS = 1000;
/** More than the lag between honest mirrors when the origin stops. */
const RESUMED_SIGNING_MS = 5000;

/** From weakest to strongest. */
export const TIME_SOURCES = ['device_clock', 'stored_proof', 'delegated_proof', 'proof'] as const;

/**
 * What an answer's freshness rests on (docs/design/time.md).
 *
 * - `proof`: the origin's time proof, and a monotonic clock that has covered all time since.
 * - `delegated_proof`: the later of a shield's proof, carried likewise, and the device's own evidence.
 * - `stored_proof`: no signer was reachable; an earlier proof, carried forward by the device clock.
 * - `device_clock`: no signer was reachable; the device clock, which the node's `Date` confirmed.
 */
export type TimeSource = (typeof TIME_SOURCES)[number];

/** A response's `Date` header, and the device's clocks before the request and after the response. */
export interface ServerDate {
  readonly dateMs: number;
  readonly sent: ClockReading;
  readonly received: ClockReading;
}

export type RootTime = Pick<SignedRoot, 'keyEpoch' | 'timestamp'>;

export interface TimeState {
  /** The device's evidence, and the only member that is stored on disk. */
  readonly originProof?: TimeSample;
  /** Whether a monotonic clock has covered all time since `originProof`. */
  readonly isCovered: boolean;
  /** A shield's proof, for as long as a monotonic clock has covered all time since. */
  readonly delegatedProof?: TimeSample;
  /** A lower bound on the present: the newest timestamp of the online key. */
  readonly newestSigned?: TimeSample;
  /** A search for `missing` found no signer when `newest` was the newest authentic timestamp. */
  readonly outage?: { readonly newest: TimeSample; readonly missing: AcceptedProofs };
  readonly recoveryEpoch: bigint;
  /** The node whose root was last stale by `delegatedProof`, until a root is fresh. */
  readonly staleNodeUrl?: string;
}

export const INITIAL_STATE: TimeState = { isCovered: false, recoveryEpoch: 0n };

/** `upperBound` gives the present at a reading. The root may be stale by it. */
export interface Bounded {
  readonly kind: 'bounded';
  readonly source: TimeSource;
  readonly upperBound: (reading: ClockReading) => number;
}

/** What a state can say about the present for one root. */
export type Verdict =
  | Bounded
  | { readonly kind: 'needs_proof'; readonly accepted: AcceptedProofs }
  | { readonly kind: 'refused'; readonly reason: string };

const NEEDS_ANY_PROOF: Verdict = { kind: 'needs_proof', accepted: 'origin_or_delegated' };
const NEEDS_ORIGIN_PROOF: Verdict = { kind: 'needs_proof', accepted: 'origin' };

/** Drops what a recovery, sleep, a clock step or age has voided. */
export function advanceTo(state: TimeState, now: ClockReading): TimeState {
  const dropVoided = (proof?: TimeSample) =>
    proof && proof.keyEpoch >= state.recoveryEpoch ? proof : undefined;
  const isCarried = (proof?: TimeSample) => !!proof && isContinuous(proof, now, MAX_PROOF_AGE_MS);
  const origin = dropVoided(state.originProof);
  const delegated = dropVoided(state.delegatedProof);
  const { outage } = state;
  return {
    ...state,
    // Restarted from `now`, so that no later step can hide this one.
    originProof:
      origin && haveClocksDiverged(origin.reading, now)
        ? { ...origin, timestamp: computeUpperBound(origin, now), reading: now }
        : origin,
    isCovered: state.isCovered && isCarried(origin),
    delegatedProof: isCarried(delegated) ? delegated : undefined,
    // After that time, every root from before the outage has expired.
    outage: outage && isContinuous(outage.newest, now, MAX_ROOT_AGE_MS) ? outage : undefined,
  };
}

/** Takes over a proof of the origin from an earlier process. */
export function restoreProof(
  state: TimeState,
  originProof: TimeSample,
  isCovered: boolean,
  now: ClockReading,
): TimeState {
  return observeRoot({ ...state, originProof, isCovered }, originProof, now);
}

export function recordOriginProof(
  state: TimeState,
  received: TimeSample,
  now: ClockReading,
): TimeState {
  if (isOvertaken(state, received)) return state;
  return restoreProof(
    { ...INITIAL_STATE, recoveryEpoch: state.recoveryEpoch },
    received,
    true,
    now,
  );
}

/** A shield's proof changes no evidence, and does not show that the origin is reachable. */
export function recordDelegatedProof(state: TimeState, received: TimeSample): TimeState {
  if (isOvertaken(state, received)) return state;
  const { outage } = state;
  const origin = findCoveredOriginProof(state);
  return {
    ...state,
    // A time beyond the origin's bound shows that both clocks were paused since that proof.
    isCovered:
      !!origin &&
      received.timestamp - computeSlewedUpperBound(origin, received.reading) <= MAX_DIVERGENCE_MS,
    delegatedProof: received,
    outage: outage && { ...outage, missing: 'origin' },
  };
}

/** Voids the proofs of an earlier key epoch than `recoveryEpoch`, whose key was stolen. */
export function observeRecovery(state: TimeState, recoveryEpoch: bigint): TimeState {
  return recoveryEpoch > state.recoveryEpoch ? { ...state, recoveryEpoch } : state;
}

/** Raises the lower bound on the present to an authentic timestamp. A newer key epoch replaces it. */
export function observeRoot(state: TimeState, root: RootTime, now: ClockReading): TimeState {
  const { keyEpoch, timestamp } = root;
  const { newestSigned: newest, outage } = state;
  const isNewest =
    !newest ||
    keyEpoch > newest.keyEpoch ||
    (keyEpoch === newest.keyEpoch && timestamp > computeLowerBound(newest, now));
  const endsOutage =
    outage &&
    (keyEpoch > outage.newest.keyEpoch || timestamp - outage.newest.timestamp > RESUMED_SIGNING_MS);
  return {
    ...state,
    newestSigned: isNewest ? { keyEpoch, timestamp, reading: now } : newest,
    outage: endsOutage ? undefined : outage,
  };
}

/** Records that a search for `missing` found no signer while an answer with `root` waited. */
export function recordOutage(
  state: TimeState,
  root: RootTime,
  missing: AcceptedProofs,
  now: ClockReading,
): TimeState {
  const timestamp = Math.max(root.timestamp, state.newestSigned?.timestamp ?? 0);
  const newest = { keyEpoch: root.keyEpoch, timestamp, reading: now };
  return { ...state, outage: { newest, missing } };
}

export function isSignerMissing({ outage }: TimeState, accepted: AcceptedProofs): boolean {
  return !!outage && (accepted === 'origin' || accepted === outage.missing);
}

export function hasCoveredProof(state: TimeState): boolean {
  return state.isCovered || !!state.delegatedProof;
}

export function isRenewalDue(
  state: TimeState,
  accepted: AcceptedProofs,
  now: ClockReading,
): boolean {
  const newest = state.delegatedProof ?? findCoveredOriginProof(state);
  const isRecent = newest && isContinuous(newest, now, RENEWAL_AGE_MS);
  return !isRecent && !isSignerMissing(state, accepted);
}

/** The best available guess of the present. Never use it to accept an answer. */
export function estimateNow(state: TimeState, now: ClockReading): number {
  return state.isCovered || !state.delegatedProof
    ? carryOriginProof(state, now)
    : computeUpperBound(state.delegatedProof, now);
}

/**
 * Returns a bound by a proof, or the proof to get first. The origin's proof decides alone. A shield's
 * decides only together with the device's evidence.
 *
 * @param isRenewed whether a proof was requested after `root` arrived
 */
export function judgeRoot(
  state: TimeState,
  root: RootTime,
  nodeUrl: string,
  isRenewed: boolean,
  now: ClockReading,
): [TimeState, Verdict] {
  const origin = findCoveredOriginProof(state);
  if (origin && origin.keyEpoch >= root.keyEpoch) {
    // A root beyond the bound suggests that both clocks were paused, as in a suspended VM.
    if (!isRenewed && isBeyond(root, origin, now)) {
      return [{ ...state, isCovered: false, delegatedProof: undefined }, NEEDS_ANY_PROOF];
    }
    if (!dependsOnSlew(origin, root, now)) return [state, boundByOrigin(origin)];
  }
  const delegated = state.delegatedProof;
  if (!delegated || delegated.keyEpoch < root.keyEpoch) return [state, NEEDS_ANY_PROOF];
  if (isBeyond(root, delegated, now)) {
    // Either both clocks were paused, which a new proof corrects, or its signer is wrong.
    return isRenewed
      ? [state, NEEDS_ORIGIN_PROOF]
      : [{ ...state, delegatedProof: undefined }, NEEDS_ANY_PROOF];
  }
  const isFresh = isFreshAt(root, computeUpperBound(delegated, now));
  if (isFresh !== isFreshAt(root, computeEvidence(state, now))) return [state, NEEDS_ORIGIN_PROOF];
  if (isFresh) {
    return [
      { ...state, staleNodeUrl: undefined },
      dependsOnSlew(delegated, root, now) ? NEEDS_ANY_PROOF : boundByDelegate(state, delegated),
    ];
  }
  // One stale mirror is common. With a second, the shield and the device may both be ahead.
  const isSecondNode = state.staleNodeUrl !== undefined && state.staleNodeUrl !== nodeUrl;
  return isSecondNode && !isSignerMissing(state, 'origin')
    ? [state, NEEDS_ORIGIN_PROOF]
    : [{ ...state, staleNodeUrl: nodeUrl }, boundByDelegate(state, delegated)];
}

/**
 * Returns the bound for `root` while the proof that it needs has no signer, or the reason why there is none.
 *
 * @param date the header of the answering node
 * @param operatorDates one header per operator
 */
export function findFallback(
  state: TimeState,
  root: RootTime,
  date: ServerDate | undefined,
  operatorDates: readonly ServerDate[],
  minSource: TimeSource,
  now: ClockReading,
): Verdict {
  const majority = findMajorityDate(operatorDates, root, now);
  const unprovenMs = Math.max(now.wallMs, computeMajorityBound(majority, now));
  const origin = findCoveredOriginProof(state);
  if (origin && origin.keyEpoch >= root.keyEpoch) {
    // A slewed bound needs no signer. It applies if an unproven time exceeds it, or `minSource` excludes the fallback.
    const slewedMs = computeSlewedUpperBound(origin, now);
    if (isFreshAt(root, slewedMs) && (slewedMs < unprovenMs || isWeaker('stored_proof', minSource)))
      return boundByOrigin(origin);
  }
  const delegated = state.delegatedProof;
  if (delegated && delegated.keyEpoch >= root.keyEpoch) {
    const delegatedMs = computeUpperBound(delegated, now);
    const evidenceMs = computeEvidence(state, now);
    if (isBeyond(root, delegated, now))
      return refuseRoot("the shield's time is behind a signed root");
    if (!isFreshAt(root, Math.max(delegatedMs, evidenceMs))) {
      return refuseRoot(
        `the device clock is ${describeLead(evidenceMs - delegatedMs)} the shield's time`,
      );
    }
    if (isFreshAt(root, computeSlewedUpperBound(delegated, now)))
      return boundByDelegate(state, delegated);
  }
  return boundByDeviceClock(state, root, date, majority, minSource, now);
}

function boundByDeviceClock(
  { originProof, newestSigned }: TimeState,
  root: RootTime,
  date: ServerDate | undefined,
  majority: TimeSample | undefined,
  minSource: TimeSource,
  now: ClockReading,
): Verdict {
  const source = originProof ? 'stored_proof' : 'device_clock';
  if (isWeaker(source, minSource))
    return refuseRoot('the device clock may not be used without one');
  const sample = originProof ?? confirmDeviceClock(root, date);
  if (typeof sample === 'string') return refuseRoot(sample);
  const computeDeviceBound = (reading: ClockReading) =>
    Math.max(reading.wallMs, computeUpperBound(sample, reading));
  const nowMs = computeDeviceBound(now);
  const lagMs = newestSigned ? computeLowerBound(newestSigned, now) - nowMs : 0;
  if (lagMs > MAX_DIVERGENCE_MS) {
    return refuseRoot(`the device clock is at least ${formatSeconds(lagMs)} slow`);
  }
  if (!isFreshAt(root, nowMs) && (!date || isFreshAt(root, date.dateMs))) {
    const age = formatSeconds(nowMs - root.timestamp);
    return refuseRoot(`the device clock, which may be fast, makes the root ${age} old`);
  }
  const majorityMs = computeMajorityBound(majority, now);
  if (majority && isFreshAt(root, nowMs) && !isFreshAt(root, majorityMs)) {
    const age = formatSeconds(majorityMs - root.timestamp);
    return refuseRoot(
      `the device clock may be slow: most operators' Date headers make the root ${age} old`,
    );
  }
  const upperBound = (reading: ClockReading) =>
    Math.max(computeDeviceBound(reading), computeMajorityBound(majority, reading));
  return { kind: 'bounded', source, upperBound };
}

/** Returns the latest time that over half of `dates` have reached. One clock does not outvote the device's. */
function findMajorityDate(
  dates: readonly ServerDate[],
  root: RootTime,
  now: ClockReading,
): TimeSample | undefined {
  if (dates.length < 2) return undefined;
  const samples = dates
    .map((date) => convertDate(root, date))
    .sort(
      (left, right) => computeSlewedUpperBound(left, now) - computeSlewedUpperBound(right, now),
    );
  return samples[Math.floor((dates.length - 1) / 2)];
}

/** Whether `root` has expired by exactly half of `dates`. */
export function areDatesTied(
  dates: readonly ServerDate[],
  root: RootTime,
  now: ClockReading,
): boolean {
  const expiredDates = dates.filter(
    (date) => !isFreshAt(root, computeSlewedUpperBound(convertDate(root, date), now)),
  );
  return 2 * expiredDates.length === dates.length;
}

function computeMajorityBound(majority: TimeSample | undefined, now: ClockReading): number {
  return majority ? computeSlewedUpperBound(majority, now) : 0;
}

/** Whether `verdict` accepts `root` by a device clock that may have fallen behind unobserved. */
export function needsOperatorDates(verdict: Verdict, root: RootTime, now: ClockReading): boolean {
  return (
    verdict.kind === 'bounded' &&
    isWeaker(verdict.source, 'delegated_proof') &&
    isFreshAt(root, verdict.upperBound(now))
  );
}

function convertDate({ keyEpoch }: RootTime, { dateMs, sent }: ServerDate): TimeSample {
  return { keyEpoch, timestamp: dateMs + DATE_RESOLUTION_MS, reading: sent };
}

/** Returns the `Date` header as a sample, or the reason why it does not confirm the device clock. */
function confirmDeviceClock(root: RootTime, date: ServerDate | undefined): TimeSample | string {
  if (!date) return 'the node sent no Date header to confirm the device clock';
  const sample = convertDate(root, date);
  const leadMs = date.sent.wallMs - sample.timestamp;
  const lagMs = date.dateMs - date.received.wallMs;
  if (Math.max(leadMs, lagMs) <= MAX_DATE_DIFFERENCE_MS) return sample;
  return `the device clock is ${describeLead(leadMs > lagMs ? leadMs : -lagMs)} the node's Date header`;
}

function boundByOrigin(origin: TimeSample): Bounded {
  const upperBound = (reading: ClockReading) => computeSlewedUpperBound(origin, reading);
  return { kind: 'bounded', source: 'proof', upperBound };
}

/** The maximum, so that neither a stolen shield key nor a slow clock can lower the bound alone. */
function boundByDelegate(state: TimeState, delegated: TimeSample): Bounded {
  const upperBound = (reading: ClockReading) =>
    Math.max(computeSlewedUpperBound(delegated, reading), computeEvidence(state, reading));
  return { kind: 'bounded', source: 'delegated_proof', upperBound };
}

/** Returns the present by what no shield has influenced. */
function computeEvidence(state: TimeState, now: ClockReading): number {
  const carriedMs = carryOriginProof(state, now);
  const { newestSigned } = state;
  return newestSigned ? Math.max(carriedMs, computeLowerBound(newestSigned, now)) : carriedMs;
}

function carryOriginProof({ originProof }: TimeState, now: ClockReading): number {
  return originProof ? computeUpperBound(originProof, now) : now.wallMs;
}

function isBeyond(root: RootTime, proof: TimeSample, now: ClockReading): boolean {
  return root.timestamp - computeUpperBound(proof, now) > MAX_FUTURE_SKEW_MS;
}

/** Only a new proof excludes a slew. The factor leaves the caller half of the root's remaining lifetime. */
function dependsOnSlew(proof: TimeSample, root: RootTime, now: ClockReading): boolean {
  const boundMs = computeUpperBound(proof, now);
  const remainingMs = root.timestamp + MAX_ROOT_AGE_MS - boundMs;
  return remainingMs >= 0 && remainingMs < 2 * (computeSlewedUpperBound(proof, now) - boundMs);
}

/** A request that was overtaken by a key change must not bring the old key's time back. */
function isOvertaken(state: TimeState, { keyEpoch }: TimeSample): boolean {
  const covered = [findCoveredOriginProof(state), state.delegatedProof];
  return covered.some((proof) => proof && keyEpoch < proof.keyEpoch);
}

function findCoveredOriginProof(state: TimeState): TimeSample | undefined {
  return state.isCovered ? state.originProof : undefined;
}

function isFreshAt(root: RootTime, nowMs: number): boolean {
  return nowMs - root.timestamp <= MAX_ROOT_AGE_MS;
}

function isWeaker(source: TimeSource, other: TimeSource): boolean {
  return TIME_SOURCES.indexOf(source) < TIME_SOURCES.indexOf(other);
}

function refuseRoot(reason: string): Verdict {
  return { kind: 'refused', reason };
}

function describeLead(leadMs: number): string {
  return `${formatSeconds(Math.abs(leadMs))} ${leadMs > 0 ? 'ahead of' : 'behind'}`;
}

function formatSeconds(durationMs: number): string {
  return `${Math.round(durationMs / 1000)} s`;
}

import { type ClockReading, getElapsedMs } from './clock.js';

/** When a key-epoch check was made. */
export interface CheckTimer<Reading = ClockReading> {
  readonly checkedAt: Reading;
  /** The proven time at the check. */
  readonly timestamp: number;
}

/**
 * A wall clock that was set back to before the check ends the interval. A smaller set-back shows as a
 * difference from the proven time. Either sign counts as elapsed, because a thief can also sign a
 * time that stands still.
 */
export function computeOverdueMs(
  { checkedAt, timestamp }: CheckTimer,
  intervalMs: number,
  now: ClockReading,
  nowTimestamp: number,
): number {
  if (now.wallMs < checkedAt.wallMs) return Infinity;
  const elapsedMs = getElapsedMs(checkedAt, now);
  const overdueMs = elapsedMs + Math.abs(nowTimestamp - timestamp - elapsedMs) - intervalMs;
  // A damaged timer must not suppress the checks.
  return Number.isNaN(overdueMs) ? Infinity : overdueMs;
}

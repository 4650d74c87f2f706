import { setTimeout } from 'node:timers/promises';

const POLL_INTERVAL_MS = 25;

/** Polls until `condition` returns a truthy value, and returns that value. */
export async function waitUntil<T>(
  condition: () => T | Promise<T>,
  timeoutMs = 60_000,
): Promise<NonNullable<T>> {
  const deadlineMs = performance.now() + timeoutMs;
  for (;;) {
    const result = await condition();
    if (result) return result;
    if (performance.now() > deadlineMs)
      throw new Error(`condition not met within ${timeoutMs} ms: ${condition.toString()}`);
    await setTimeout(POLL_INTERVAL_MS);
  }
}

import type { TestContext } from 'node:test';
import { setImmediate } from 'node:timers/promises';
import type { DeviceClock } from '../../src/index.js';
import { AdjustableClock } from './adjustable-clock.js';

/** Stops the process's timers until the test ends, and returns a constant clock. The test must not be concurrent. */
export function freezeTime(context: TestContext): DeviceClock {
  context.mock.timers.enable({ apis: ['setTimeout'] });
  const reading = new AdjustableClock().readClock();
  return () => reading;
}

/** Advances mocked timers by `durationMs`, in steps of 1 ms, so that a timer that another one starts also runs. */
export async function advanceTimers(context: TestContext, durationMs: number): Promise<undefined> {
  for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
    await setImmediate();
    context.mock.timers.tick(1);
  }
}

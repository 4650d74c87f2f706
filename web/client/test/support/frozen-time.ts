import type { TestContext } from 'node:test';
import type { DeviceClock } from '../../src/index.js';
import { AdjustableClock } from './adjustable-clock.js';

/** Stops the process's timers until the test ends, and returns a constant clock. The test must not be concurrent. */
export function freezeTime(context: TestContext): DeviceClock {
  context.mock.timers.enable({ apis: ['setTimeout'] });
  const reading = new AdjustableClock().readClock();
  return () => reading;
}

import type { ClockReading } from '../../src/index.js';

export class AdjustableClock {
  monotonicOffsetMs = 0;

  constructor(public wallOffsetMs = 0) {}

  readonly readClock = (): ClockReading => ({
    wallMs: Date.now() + this.wallOffsetMs,
    monotonicMs: performance.now() + this.monotonicOffsetMs,
  });
}

import { type ClockReading, type DeviceClock, getElapsedMs } from './clock.js';

/** The time since the boot `bootId`, including sleep. It cannot be set. */
export interface BootTime {
  readonly bootId: string;
  readonly uptimeMs: number;
}

/** Returns undefined if the device has no clock that all processes of one boot share. */
export type BootClock = () => BootTime | undefined;

/** A `ClockReading` for another process, in which the boot clock stands in for the monotonic one. */
export interface StoredReading {
  readonly wallMs: number;
  readonly bootTime?: BootTime;
}

/** Converts readings of `clock` to and from their stored form. */
export class ReadingCodec {
  constructor(
    readonly clock: DeviceClock,
    private readonly bootClock?: BootClock,
  ) {}

  encodeReading(reading: ClockReading): StoredReading {
    const now = this.bootClock?.();
    const elapsedMs = getElapsedMs(reading, this.clock());
    return {
      wallMs: reading.wallMs,
      bootTime: now && { ...now, uptimeMs: now.uptimeMs - elapsedMs },
    };
  }

  isFromCurrentBoot({ bootTime }: StoredReading): boolean {
    return !!bootTime && bootTime.bootId === this.bootClock?.()?.bootId;
  }

  /** After a reboot, or without a boot clock, only the wall clock tells the time since. */
  restoreReading({ wallMs, bootTime }: StoredReading): ClockReading {
    const now = this.clock();
    const bootNow = this.bootClock?.();
    const elapsedMs =
      bootTime && bootTime.bootId === bootNow?.bootId
        ? bootNow.uptimeMs - bootTime.uptimeMs
        : now.wallMs - wallMs;
    return { wallMs, monotonicMs: now.monotonicMs - elapsedMs };
  }
}

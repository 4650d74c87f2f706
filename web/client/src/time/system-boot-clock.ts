import { readFileSync } from 'node:fs';
import { uptime } from 'node:os';
import type { BootTime } from './stored-reading.js';

/** Returns Linux's `CLOCK_BOOTTIME`, or undefined on other systems. */
export function readSystemBootTime(): BootTime | undefined {
  try {
    const bootId = readFileSync('/proc/sys/kernel/random/boot_id', 'utf8').trim();
    return { bootId, uptimeMs: Math.round(uptime() * 1000) };
  } catch {
    return undefined;
  }
}

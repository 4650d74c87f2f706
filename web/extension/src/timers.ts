/**
 * Timers for content scripts. `setTimeout` and `setInterval` are unsuitable there: the page can
 * cancel them by id, and Chromium never runs them on a site whose JavaScript is blocked.
 */

export function waitForTimeout(delayMs: number): Promise<undefined> {
  return new Promise((resolve) => {
    AbortSignal.timeout(delayMs).addEventListener('abort', () => resolve(undefined));
  });
}

/** Calls `callback` every `intervalMs` until `signal` aborts, also after it has thrown. */
export function startInterval(callback: () => void, intervalMs: number, signal: AbortSignal): void {
  void waitForTimeout(intervalMs).then(() => {
    if (signal.aborted) return;
    startInterval(callback, intervalMs, signal);
    callback();
  });
}

import { awaitWithTimeout } from '../wait.js';

/**
 * Returns the first result of `runAttempt` for any of `candidates`. Each attempt starts when the
 * previous one has failed or run for `delayMs`, and does not cancel it.
 *
 * @param runAttempt its signal aborts with `signal`, and when the race ends
 * @throws AggregateError if every attempt fails
 */
export async function raceAttempts<Candidate, Result>(
  candidates: readonly Candidate[],
  delayMs: number,
  signal: AbortSignal,
  runAttempt: (candidate: Candidate, signal: AbortSignal) => Promise<Result>,
): Promise<Result> {
  const attempts: Promise<Result>[] = [];
  const controllers: AbortController[] = [];
  const abortAttempts = () => controllers.forEach((controller) => controller.abort(signal.reason));
  signal.addEventListener('abort', abortAttempts);
  try {
    for (const candidate of candidates) {
      signal.throwIfAborted();
      const controller = new AbortController();
      controllers.push(controller);
      const attempt = runAttempt(candidate, controller.signal);
      attempts.push(attempt);
      const hasResult = Promise.race([Promise.any(attempts), attempt]).then(
        () => true,
        () => false,
      );
      if (await awaitWithTimeout(hasResult, delayMs)) break;
    }
    return await Promise.any(attempts);
  } finally {
    signal.removeEventListener('abort', abortAttempts);
    abortAttempts();
  }
}

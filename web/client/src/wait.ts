/** Returns the result of `promise`, or undefined after `timeoutMs`. */
export async function awaitWithTimeout<T>(
  promise: Promise<T> | undefined,
  timeoutMs: number,
): Promise<T | undefined> {
  let timer;
  const timeout = new Promise<void>((resolve) => (timer = setTimeout(resolve, timeoutMs)));
  try {
    return await Promise.race([promise, timeout.then(() => undefined)]);
  } finally {
    clearTimeout(timer);
  }
}

/** Waits for `promise`, or throws the reason of `signal` once that aborts. */
export async function awaitWithSignal(promise: Promise<void>, signal?: AbortSignal): Promise<void> {
  signal?.throwIfAborted();
  let onAbort!: () => void;
  const aborted = new Promise<void>((resolve) => (onAbort = () => resolve()));
  signal?.addEventListener('abort', onAbort);
  await Promise.race([promise, aborted]).finally(() =>
    signal?.removeEventListener('abort', onAbort),
  );
  signal?.throwIfAborted();
}

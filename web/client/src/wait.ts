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

/**
 * Chromium's offscreen document, which is open only while requests need it. Chromium disables the
 * extension if its process dies with a document open, and closing the document discards whatever
 * responses have stored for its frame.
 */

/** Lets the requests that follow a lookup share its connection. */
const IDLE_TIMEOUT_MS = 1000;

let referenceCount = 0;
let idleTimer: ReturnType<typeof setTimeout> | undefined;
let lastUpdate = Promise.resolve();

/** Keeps the document open until `action` settles. In Firefox, it only runs `action`. */
export async function runWithDocument<Result>(action: () => Promise<Result>): Promise<Result> {
  if (TARGET_BROWSER !== 'chromium') return action();
  referenceCount++;
  clearTimeout(idleTimer);
  try {
    await enqueueUpdate();
    return await action();
  } finally {
    if (--referenceCount === 0) idleTimer = setTimeout(() => void enqueueUpdate(), IDLE_TIMEOUT_MS);
  }
}

function enqueueUpdate(): Promise<void> {
  lastUpdate = lastUpdate.then(updateDocument, updateDocument);
  return lastUpdate;
}

async function updateDocument(): Promise<void> {
  const isOpen = await chrome.offscreen.hasDocument();
  if (isOpen && referenceCount === 0) {
    await chrome.offscreen.closeDocument();
  } else if (!isOpen && referenceCount > 0) {
    await chrome.offscreen.createDocument({
      url: 'offscreen.html',
      reasons: [chrome.offscreen.Reason.WORKERS],
      justification: 'Hosts a worker whose requests store no identifier.',
    });
  }
}

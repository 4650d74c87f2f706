/** Decides when a page is classified: while it is parsed, and again after it has changed. */
import { waitForTimeout } from '../timers.js';
import { isShoppingPage } from './shop-classification.js';

const PARSING_RECHECK_DELAY_MS = 50;
const RECHECK_DELAY_MS = 500;

/** Resolves after the next change. Observing stops there, so a busy page queues few records. */
function waitForMutation(): Promise<void> {
  return new Promise((resolve) => {
    new MutationObserver((_records, observer) => {
      observer.disconnect();
      resolve();
    }).observe(document, { childList: true, subtree: true, attributeFilter: ['href', 'content'] });
  });
}

/** A check costs more the larger the document is, so only the head is checked at every change. */
async function waitForNextCheck(): Promise<void> {
  await waitForMutation();
  if (!hasBody()) return;
  const delayMs = document.readyState === 'loading' ? PARSING_RECHECK_DELAY_MS : RECHECK_DELAY_MS;
  await waitForTimeout(delayMs);
}

function hasBody(): boolean {
  return (document.body as HTMLElement | null) !== null;
}

function waitForReadyStateChange(): Promise<unknown> {
  return new Promise((resolve) => {
    document.addEventListener('readystatechange', resolve, { once: true });
  });
}

export async function waitForParsedBody(): Promise<void> {
  // Polls as well, because `document.open()` removes the listener.
  while (document.readyState === 'loading' || !hasBody())
    await Promise.race([waitForReadyStateChange(), waitForTimeout(RECHECK_DELAY_MS)]);
}

/** Resolves once the page looks like a shop, while it is parsed or later; on other pages, never. */
export async function waitForShoppingPage(): Promise<void> {
  const parsingEnd = waitForReadyStateChange();
  while (!isShoppingPage()) {
    const isParsing = document.readyState === 'loading';
    await Promise.race([waitForNextCheck(), ...(isParsing ? [parsingEnd] : [])]);
  }
}

/** Resolves once a shop's page has stopped looking like one, for longer than it takes to redraw. */
export async function waitForNonShoppingPage(): Promise<void> {
  do {
    await waitForMutation();
    await waitForTimeout(RECHECK_DELAY_MS);
  } while (isShoppingPage() || (await waitForTimeout(RECHECK_DELAY_MS).then(isShoppingPage)));
}

import type { ExternalClockReading } from '@finchpost/client';
import { CLOCK_REQUEST } from '../external-clock.js';

/** A page can block its tab indefinitely. */
const READ_TIMEOUT_MS = 500;
const MAX_TAB_COUNT = 8;

let pendingCreation: Promise<void> | undefined;

/**
 * Reads the clocks that let a restarted worker keep its time proof: an offscreen document's in
 * Chromium, and those of the oldest tabs in Firefox, which has no offscreen documents.
 */
export async function readExternalClocks(): Promise<ExternalClockReading[]> {
  if (TARGET_BROWSER === 'chromium') {
    const reading = await readDocumentClock();
    return reading ? [reading] : [];
  }
  const requests = await readTabClocks();
  const timeout = new Promise<undefined>((resolve) => setTimeout(resolve, READ_TIMEOUT_MS));
  const readings = await Promise.all(
    requests.map((request) => Promise.race([request.catch(() => undefined), timeout])),
  );
  return readings.filter((reading) => reading !== undefined);
}

/** Resolves once a clock can be read. The document lasts until the browser exits. */
export function openClockDocument(): Promise<void> {
  pendingCreation ??= createMissingDocument().finally(() => (pendingCreation = undefined));
  return pendingCreation;
}

async function createMissingDocument(): Promise<void> {
  if (TARGET_BROWSER !== 'chromium' || (await chrome.offscreen.hasDocument())) return;
  await chrome.offscreen.createDocument({
    url: 'clock.html',
    // The API requires a reason, and its list has none for a clock.
    reasons: [chrome.offscreen.Reason.WORKERS],
    justification: 'Provides a monotonic clock, and a frame whose requests store no identifier.',
  });
}

async function readDocumentClock(): Promise<ExternalClockReading | undefined> {
  const sendRequest = () =>
    chrome.runtime.sendMessage<string, ExternalClockReading | undefined>(CLOCK_REQUEST);
  return (await sendRequest().catch(() => undefined)) ?? openClockDocument().then(sendRequest);
}

async function readTabClocks(): Promise<Promise<ExternalClockReading | undefined>[]> {
  const tabs = await chrome.tabs.query({ discarded: false, url: ['http://*/*', 'https://*/*'] });
  return tabs
    .flatMap(({ id }) => id ?? [])
    .sort((left, right) => left - right)
    .slice(0, MAX_TAB_COUNT)
    .map((tabId) => chrome.tabs.sendMessage(tabId, CLOCK_REQUEST));
}

import type { ExternalClockReading } from '@finchpost/client';
import { CLOCK_REQUEST } from '../external-clock.js';

const READ_TIMEOUT_MS = 50;
const MAX_TAB_COUNT = 8;

/** Reads the clocks of the oldest tabs, which let a restarted worker keep its time proof. */
export async function readExternalClocks(): Promise<ExternalClockReading[]> {
  const requests = await readTabClocks();
  const timeout = new Promise<undefined>((resolve) => setTimeout(resolve, READ_TIMEOUT_MS));
  const readings = await Promise.all(
    requests.map((request) => Promise.race([request.catch(() => undefined), timeout])),
  );
  return readings.filter((reading) => reading !== undefined);
}

async function readTabClocks(): Promise<Promise<ExternalClockReading | undefined>[]> {
  // Chromium matches a tab's URL only with a further permission.
  const url = TARGET_BROWSER === 'firefox' ? ['http://*/*', 'https://*/*'] : undefined;
  const tabs = await chrome.tabs.query({ discarded: false, url });
  return tabs
    .filter(({ frozen }) => !frozen)
    .flatMap(({ id }) => id ?? [])
    .sort((left, right) => left - right)
    .slice(0, MAX_TAB_COUNT)
    .map((tabId) => chrome.tabs.sendMessage(tabId, CLOCK_REQUEST));
}

/** One Chromium with the extension in a run of tools/fleet. Appends a JSON line per lookup. */
import { appendFileSync, existsSync, readdirSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { setTimeout } from 'node:timers/promises';
import { MAX_ROOT_AGE_MS } from '@finchpost/client';
import { createTemporaryDirectory } from '../../client/test/support/fixtures.js';
import type { SiteAnswer, SiteFailure } from '../src/messages.js';
import { hashPublicKey } from '../test/support/tls-server.js';
import { DevToolsBrowser } from './devtools-browser.js';

/** Long enough for an untuned TCP to return to its initial congestion window. */
const IDLE_MS = 1200;
/** Longer than the extension reuses an answer. */
const REPEAT_INTERVAL_MS = 70_000;
const COLD_SHARE = 0.1;
const ABSENCE_SHARE = 0.25;

const [
  networkDirectory = '',
  extensionDirectory = '',
  companiesFile = '',
  outputFile = '',
  ...seconds
] = process.argv.slice(2);
const [startAtMs = 0, endAtMs = 0] = seconds.map((second) => 1000 * Number(second));
const companies = JSON.parse(readFileSync(companiesFile, 'utf8')) as string[];
const lastDrawMsByHost = new Map<string, number>();

/** Draws by Zipf 1.0 among the hosts for which the extension has no answer. */
function drawHost(isAbsent: boolean): string {
  for (;;) {
    const company = companies[Math.floor(companies.length ** Math.random()) - 1] as string;
    const host = isAbsent ? company.replace('.example', '-absent.example') : company;
    if (Date.now() - (lastDrawMsByHost.get(host) ?? 0) > REPEAT_INTERVAL_MS) {
      lastDrawMsByHost.set(host, Date.now());
      return host;
    }
  }
}

const publicKeyHashes = readdirSync(networkDirectory)
  .map((name) => join(networkDirectory, name, 'server.pem'))
  .filter((path) => existsSync(path))
  .map((path) => hashPublicKey(readFileSync(path)));
await setTimeout(startAtMs - Date.now());
const browser = new DevToolsBrowser([
  `--user-data-dir=${createTemporaryDirectory()}`,
  `--load-extension=${extensionDirectory}`,
  `--disable-extensions-except=${extensionDirectory}`,
  `--ignore-certificate-errors-spki-list=${publicKeyHashes.join(',')}`,
  '--enable-net-benchmarking',
]);
try {
  let workerUrl;
  while (!workerUrl && Date.now() < endAtMs) {
    await setTimeout(500);
    const { targetInfos } = await browser.send('Target.getTargets');
    workerUrl = targetInfos.find(({ url }) => url.endsWith('/background.js'))?.url;
  }
  const needsConsent = existsSync(join(extensionDirectory, 'consent.html'));
  const tab = await browser.openTab(
    new URL(needsConsent ? 'consent.html' : 'manifest.json', workerUrl).href,
  );
  if (needsConsent)
    await tab.evaluate(`document.querySelector('.choice[value="automatic"]').click()`);
  let floorVersion = 0;
  while ((await setTimeout(IDLE_MS, Date.now())) < endAtMs) {
    const isCold = Math.random() < COLD_SHARE;
    const isAbsent = Math.random() < ABSENCE_SHARE;
    if (isCold) await tab.evaluate('chrome.benchmarking.closeConnections()');
    const startedAt = Date.now();
    const message = JSON.stringify({ type: 'lookup', host: drawHost(isAbsent) });
    const [answer, waitMs] = await tab.evaluate<[SiteAnswer | SiteFailure, number]>(
      `(async (startMs) => [await chrome.runtime.sendMessage(${message}), performance.now() - startMs])(performance.now())`,
    );
    let outcome = 'failed';
    if (answer.kind === 'verified') {
      const isCorrect =
        !answer.score === isAbsent &&
        Number(answer.version) >= floorVersion &&
        answer.ageMs <= MAX_ROOT_AGE_MS;
      floorVersion = Number(answer.version);
      outcome = isCorrect ? 'correct' : 'wrong';
    }
    const line = { started_at: startedAt, wait_millis: waitMs, cold: isCold, outcome };
    appendFileSync(outputFile, `${JSON.stringify(line)}\n`);
  }
} finally {
  await browser.close();
}

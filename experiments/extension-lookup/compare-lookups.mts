// Lets the extensions of several checkouts take turns on one cluster, and writes CHECKOUT/trace.jsonl for summarize_phases.py.
// A third of the lookups are a new client's. Another third are the first of a restarted worker, which the summary lists as cold.
import { appendFileSync } from 'node:fs';
import { setTimeout } from 'node:timers/promises';
import { TRACE_PRELUDES } from '../../web/extension/benchmark/lookup-trace.js';
import { PooledBrowser } from '../../web/extension/benchmark/pooled-browser.js';
import { buildRelease, listTrustArguments } from '../../web/extension/benchmark/release-build.js';
import { Testbed } from '../../web/extension/benchmark/testbed.js';

const ROUND_COUNT = Number(process.env.ROUNDS ?? 60);
const BROWSERS_PER_CHECKOUT = 3;
const ROUND_MS = 1100;
const checkouts = process.argv.slice(2);
const testbed = await Testbed.start({ checkoutDirectory: '.', clusterOptions: ['--mirrors=8', '--shields=2'], chromiumOptions: [] });
const { config, directory } = testbed.cluster;
const browsers = (await Promise.all(checkouts.map(async (checkout) => {
  const extension = await buildRelease(checkout, config, TRACE_PRELUDES);
  const chromiumArguments = [`--load-extension=${extension}`, `--disable-extensions-except=${extension}`, ...listTrustArguments(directory, config)];
  const device = { command_prefix: [], time_zone: 'America/New_York' };
  return Promise.all(Array.from({ length: BROWSERS_PER_CHECKOUT }, () => PooledBrowser.launch(device, config, chromiumArguments)));
}))).flat();
const readTime = () => performance.timeOrigin + performance.now();
await Promise.all(browsers.map(async (browser, index) => {
  const checkoutIndex = Math.floor(index / BROWSERS_PER_CHECKOUT);
  const turnIndex = (index % BROWSERS_PER_CHECKOUT) * checkouts.length + checkoutIndex;
  for (let round = 0; round < ROUND_COUNT; round++) {
    const isRestarted = round % 3 === 2;
    await setTimeout(400);
    if (round % 3 === 0) await browser.resetState();
    if (isRestarted) await browser['browser'].stopWorker(browser['tab']).then(() => browser['tab'].evaluate(`chrome.runtime.sendMessage({ type: 'diagnostics' })`));
    await setTimeout(100);
    await setTimeout(ROUND_MS - ((performance.now() + (ROUND_MS * turnIndex) / browsers.length) % ROUND_MS));
    const { host } = testbed.takeCompany();
    const receivedMs = readTime();
    const { answer, isNew, sentMs, durationMs } = await browser.lookupHost(host, false);
    if (answer.kind !== 'verified') throw new Error(`the lookup failed with cause ${answer.cause}`);
    const times = [receivedMs, sentMs, sentMs + durationMs, readTime()];
    const line = { host, browser_index: index, is_cold: isRestarted, is_new: isNew, times, events: (answer as { events?: unknown }).events };
    appendFileSync(`${checkouts[checkoutIndex]}/trace.jsonl`, `${JSON.stringify(line)}\n`);
  }
})).finally(() => Promise.all([testbed.cluster.stop(), ...browsers.map((browser) => browser.close())]));

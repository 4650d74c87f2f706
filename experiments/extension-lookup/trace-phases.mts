// Prints the median time from a page's message to each step of a lookup. See journal/extension-lookup.md.
// The arguments are checkouts, whose extensions take turns on one cluster.
import { readFileSync, writeFileSync } from 'node:fs';
import { setTimeout } from 'node:timers/promises';
import { buildRelease, ExtensionProfile } from '../../web/extension/benchmark/extension-profile.js';
import { getQuantile } from '../../web/extension/benchmark/scenarios.js';
import { startShopServer } from '../../web/extension/benchmark/shop-server.js';
import { Testbed } from '../../web/extension/benchmark/testbed.js';
import { CHROMIUM_ORIGIN } from '../../web/extension/test/support/extension-session.js';

const SAMPLE_COUNT = Number(process.env.SAMPLES ?? 60);
const STOPS_WORKER = !!process.env.STOP_WORKER;
const OPENS_PAGE = !!process.env.OPEN_PAGE;
const PRELUDE = `{
  let marks = {};
  const addMark = (name) => {
    while (name in marks) name += "'";
    marks[name] = performance.timeOrigin + performance.now();
  };
  const traceCalls = (owner, name) => {
    const original = owner[name];
    owner[name] = function (...values) {
      const label = name === 'get' && typeof values[0] === 'string' ? name + ' ' + values[0] : name;
      addMark(label);
      const result = original.apply(this, values);
      result?.then?.(() => addMark(label + ' done'), () => {});
      result?.addEventListener?.('success', () => addMark(label + ' done'));
      if (name === 'put') this.transaction.addEventListener('complete', () => addMark('committed'));
      return result;
    };
  };
  addMark('script');
  for (const [owner, ...names] of [[globalThis, 'fetch'], [SubtleCrypto.prototype, 'verify'], [LockManager.prototype, 'request'],
    [IDBObjectStore.prototype, 'get', 'put'], [IDBFactory.prototype, 'open'], [chrome.runtime, 'sendMessage'],
    [Clients.prototype, 'matchAll'], [Client.prototype, 'postMessage'], [ReadableStream.prototype, 'getReader']]) {
    for (const name of names) traceCalls(owner, name);
  }
  const addListener = chrome.runtime.onMessage.addListener.bind(chrome.runtime.onMessage);
  chrome.runtime.onMessage.addListener = (listener) => addListener((request, sender, sendResponse) => {
    if (!marks.script) marks = {};
    addMark('message');
    return listener(request, sender, (response) => (addMark('response'), sendResponse({ ...response, marks }), (marks = {})));
  });
}`;

const CONTENT_PRELUDE = `{
  const readTime = () => performance.timeOrigin + performance.now();
  const marks = { 'content script': readTime() };
  const { runtime, storage: { local } } = chrome;
  const [sendMessage, get] = [runtime.sendMessage.bind(runtime), local.get.bind(local)];
  local.get = (keys) => ((marks.settings ??= readTime()), get(keys).finally(() => (marks['settings done'] = readTime())));
  runtime.sendMessage = async (request) => {
    marks.sent = readTime();
    const response = await sendMessage(request);
    document.documentElement.dataset.marks = JSON.stringify({ ...marks, ...response.marks, received: readTime() });
    return response;
  };
}`;

const checkouts = process.argv.slice(2);
const shopServer = await startShopServer();
const testbed = await Testbed.start({ checkoutDirectory: '.', clusterOptions: ['--mirrors=4'], chromiumOptions: [] });
await Promise.all(checkouts.map(async (checkout, checkoutIndex) => {
  const directory = await buildRelease(checkout, testbed.createFullSizeConfig());
  writeFileSync(`${directory}/background.js`, PRELUDE + readFileSync(`${directory}/background.js`, 'utf8'));
  writeFileSync(`${directory}/content.js`, CONTENT_PRELUDE + readFileSync(`${directory}/content.js`, 'utf8'));
  await ExtensionProfile.runWith(testbed, directory, async (profile) => {
    for (let index = 0; index < 5; index++) await profile.measureBadge('shop');
    const tab = await profile.browser.openTab(`${CHROMIUM_ORIGIN}/manifest.json`, true);
    const offsetsByName: Record<string, number[]> = {};
    for (let index = 0; index < SAMPLE_COUNT; index++) {
      if (STOPS_WORKER) await setTimeout(200).then(() => profile.stopWorker());
      await setTimeout(1200 - ((performance.now() + (1200 * checkoutIndex) / checkouts.length) % 1200));
      if (OPENS_PAGE) await profile.measureBadge('instant-shop');
      const [start, marks] = OPENS_PAGE ? await profile.tab.evaluate<[number, Record<string, number>]>(`(({ marks, badge }, start) => [start, {
        ...JSON.parse(marks), parsed: start + performance.getEntriesByType('navigation')[0].domInteractive, badge: start + JSON.parse(badge)[0],
      }])(document.documentElement.dataset, performance.timeOrigin)`) : await tab.evaluate<[number, Record<string, number>]>(`(async (readTime) => {
        const start = readTime();
        const { kind, marks } = await chrome.runtime.sendMessage({ type: 'lookup', host: '${testbed.takeCompany().host}' });
        if (kind !== 'verified') throw new Error(kind);
        return [start, { ...marks, end: readTime() }];
      })(() => performance.timeOrigin + performance.now())`);
      for (const [name, time] of Object.entries(marks)) (offsetsByName[name] ??= []).push(time - start);
    }
    const medians = Object.entries(offsetsByName).filter(([, offsets]) => offsets.length > SAMPLE_COUNT / 2)
      .map(([name, offsets]) => [name, getQuantile(offsets, 0.5)] as const).sort((left, right) => left[1] - right[1]);
    console.log(checkout, medians.map(([name, offset]) => `${name}=${offset.toFixed(1)}`).join(', '));
  });
})).finally(() => testbed.cluster.stop());
shopServer.close().closeAllConnections();

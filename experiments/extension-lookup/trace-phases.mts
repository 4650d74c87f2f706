// Prints the median time from a page's message to each step of a lookup. See journal/extension-lookup.md.
// The arguments are checkouts, whose extensions take turns on one cluster.
import { setTimeout } from 'node:timers/promises';
import { ExtensionProfile, OBSERVERS } from '../../web/extension/benchmark/extension-profile.js';
import { buildRelease } from '../../web/extension/benchmark/release-build.js';
import { getQuantile } from '../../web/extension/benchmark/scenarios.js';
import { startShopServer } from '../../web/extension/benchmark/shop-server.js';
import { Testbed } from '../../web/extension/benchmark/testbed.js';
import { CHROMIUM_ORIGIN } from '../../web/extension/test/support/extension-session.js';

const SAMPLE_COUNT = Number(process.env.SAMPLES ?? 60);
/** Each is `warm`, `stopped`, `closed` (the connection too) or `new`, and with `-shop` or `-instant-shop` opens that page. */
const MODES = (process.env.MODES ?? 'warm,stopped,new').split(',');
const MIRROR_COUNT = Number(process.env.MIRRORS ?? 1400);
const NETWORK_PRELUDE = `{
  let marks = {};
  const addMark = (name) => (marks[name] ??= performance.timeOrigin + performance.now());
  const { fetch: send } = globalThis, { postMessage } = MessagePort.prototype;
  globalThis.fetch = (url, init) => {
    if (!url.includes('/v1/lookup')) return send(url, init);
    if (marks['frame fetch done']) marks = {};
    addMark('frame fetch');
    return send(url, init).finally(() => addMark('frame fetch done'));
  };
  MessagePort.prototype.postMessage = function (data, transfer) {
    return postMessage.call(this, data && { ...data, marks }, transfer);
  };
}`;
const PRELUDE = `{
  let marks = {};
  const addMark = (name) => {
    while (name in marks) name += "'";
    marks[name] = performance.timeOrigin + performance.now();
  };
  const traceCalls = (owner, name) => {
    const original = owner[name];
    owner[name] = function (...values) {
      const key = values[name === 'put' ? 1 : 0];
      const label = ['get', 'put'].includes(name) && typeof key === 'string' ? name + ' ' + key : name;
      addMark(label);
      const result = original.apply(this, values);
      result?.then?.(() => addMark(label + ' done'), () => {});
      result?.addEventListener?.('success', () => addMark(label + ' done'));
      if (name === 'put') this.transaction.addEventListener('complete', () => addMark(label + ' committed'));
      return result;
    };
  };
  addMark('script');
  globalThis.MessageChannel = class extends MessageChannel {
    constructor() {
      super();
      this.port1.addEventListener('message', ({ data }) => {
        if (!data?.marks?.['frame fetch done']) return;
        marks = { ...data.marks, ...marks };
        addMark('frame message');
      });
    }
  };
  for (const [owner, ...names] of [[globalThis, 'fetch'], [SubtleCrypto.prototype, 'verify'], [LockManager.prototype, 'request'],
    [IDBObjectStore.prototype, 'get', 'put'], [IDBFactory.prototype, 'open'], [chrome.runtime, 'sendMessage'],
    [Clients.prototype, 'matchAll'], [Client.prototype, 'postMessage'], [ReadableStream.prototype, 'getReader']]) {
    for (const name of names) traceCalls(owner, name);
  }
  const addListener = chrome.runtime.onMessage.addListener.bind(chrome.runtime.onMessage);
  chrome.runtime.onMessage.addListener = (listener) => addListener((request, sender, sendResponse) => {
    if (request.type !== 'lookup') return listener(request, sender, (response) => (sendResponse(response), (marks = {})));
    if (!marks.script) marks = {};
    addMark('message');
    return listener(request, sender, (response) => (addMark('response'), sendResponse({ ...response, marks }), (marks = {})));
  });
}`;

const CONTENT_PRELUDE = `{
  const readTime = () => performance.timeOrigin + performance.now();
  const marks = { 'content script': readTime() };
  for (const [owner, name] of [[Element.prototype, 'attachShadow'], [CSSStyleSheet.prototype, 'replaceSync'], [HTMLElement.prototype, 'showPopover'],
    [Element.prototype, 'animate'], [Element.prototype, 'getBoundingClientRect'], [Number.prototype, 'toFixed']]) {
    const original = owner[name];
    owner[name] = function (...values) {
      marks[name] ??= readTime();
      const result = original.apply(this, values);
      marks[name + ' done'] ??= readTime();
      if (name === 'getBoundingClientRect') document.documentElement.dataset.layoutMarks = JSON.stringify(marks);
      return result;
    };
  }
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

const RESET_SCRIPT = `(async () => {
  await chrome.offscreen.closeDocument();
  await chrome.storage.session.clear();
  for (const { name } of await indexedDB.databases()) await new Promise((onsuccess) => Object.assign(indexedDB.deleteDatabase(name), { onsuccess }));
  await chrome.offscreen.createDocument({ url: 'clock.html', reasons: ['WORKERS'], justification: 'As at consent' });
  await chrome.runtime.sendMessage({ type: 'diagnostics' });
})()`;

const checkouts = process.argv.slice(2);
const shopServer = await startShopServer();
const testbed = await Testbed.start({ checkoutDirectory: '.', clusterOptions: ['--mirrors=4', '--shields=2'], chromiumOptions: [] });
await Promise.all(checkouts.map(async (checkout, checkoutIndex) => {
  const config = testbed.createFullSizeConfig();
  const padding = Array.from({ length: MIRROR_COUNT - config.mirrors.length }, (_, index) => ({
    id: `padding-${index}`, url: `https://10.${3 + (index % 6)}.0.1:${10_001 + index}`, region: `region-${2 + (index % 6)}`, weight: 40,
  }));
  const directory = await buildRelease(checkout, { ...config, mirrors: [...config.mirrors, ...padding] }, {
    'background.js': PRELUDE, 'content.js': OBSERVERS['content.js'] + CONTENT_PRELUDE, 'network-worker.js': NETWORK_PRELUDE,
  });
  await ExtensionProfile.runWith(testbed, directory, async (profile) => {
    for (let index = 0; index < 5; index++) await profile.measureBadge('shop');
    const tab = await profile.browser.openTab(`${CHROMIUM_ORIGIN}/manifest.json`, true);
    for (const mode of MODES) {
      const [, state, page] = /^(\w+)-?(.*)/.exec(mode)!;
      const offsetsByName: Record<string, number[]> = {};
      for (let index = 0; index < SAMPLE_COUNT; index++) {
        if (state !== 'warm') await setTimeout(200).then(() => profile.stopWorker());
        if (state === 'closed') await profile.closeConnections();
        if (state === 'new') await tab.evaluate(RESET_SCRIPT).then(() => setTimeout(200));
        await setTimeout(1200 - ((performance.now() + (1200 * checkoutIndex) / checkouts.length) % 1200));
        if (page) await profile.measureBadge(page as 'shop');
        const [start, marks] = page ? await profile.tab.evaluate<[number, Record<string, number>]>(`(({ marks, layoutMarks, badge }, start) => [start, {
          ...JSON.parse(marks), ...JSON.parse(layoutMarks), parsed: start + performance.getEntriesByType('navigation')[0].domInteractive, badge: start + JSON.parse(badge)[0],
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
      console.log(checkout, mode, medians.map(([name, offset]) => `${name}=${offset.toFixed(1)}`).join(', '));
    }
  });
})).finally(() => testbed.cluster.stop());
shopServer.close().closeAllConnections();

/** Measures page load to verified badge, and verification time (docs/performance/extension.md). */
import assert from 'node:assert/strict';
import { randomInt } from 'node:crypto';
import { readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import type { ClientConfig } from '@finchpost/client';
import type { Page } from 'puppeteer-core';
import { TestCluster } from '../../client/test/support/test-cluster.js';
import type { SiteAnswer } from '../src/messages.js';
import {
  CHROMIUM_ORIGIN,
  ExtensionSession,
  stopWorker,
} from '../test/support/extension-session.js';
import { SAMPLE_RECORDS } from '../test/support/sample-shops.js';

const SHOP = 'alpine-outfitters';
const PROFILE_COUNT = 10;
const PAGE_LOAD_COUNT = 5;
const LOOKUP_COUNT = 50;
const DIRECTORY_SIZE = 1400;
const REVIEW_TEXT_LENGTH = 1380;

/** Prepended to the content script: notes when the badge turns verified, without polling. */
const TIMING_PRELUDE = `{
  const { attachShadow } = Element.prototype;
  Element.prototype.attachShadow = function (options) {
    const root = attachShadow.call(this, options);
    new MutationObserver(() => {
      if (root.querySelector('.badge .rating')) document.body.dataset.verifiedMs ??= performance.now();
    }).observe(root, { childList: true, subtree: true });
    return root;
  };
}`;

const company = `${SHOP}.localhost`;
const words = SAMPLE_RECORDS.flatMap(({ value }) => value.match(/ [a-z]+/g) ?? []);
const reviews = Array.from({ length: 40 }, (_, index) => {
  const text = Array.from({ length: 500 }, () => words[randomInt(words.length)]).join('');
  return {
    key: `review/${1000 + index}`,
    value: JSON.stringify({ rating: 4, text: text.slice(0, REVIEW_TEXT_LENGTH) }),
  };
});
const samples: Record<string, number[]> = {};

function addSample(name: string, durationMs: number | undefined): void {
  (samples[name] ??= []).push(durationMs ?? assert.fail(`no sample for ${name}`));
}

/** Adds entries in another region, so that the worker starts with a full-size directory. */
function padDirectory(config: ClientConfig): ClientConfig {
  const mirror = config.mirrors[0] ?? assert.fail('cluster has no mirror');
  const padding = Array.from({ length: DIRECTORY_SIZE - 1 }, (_, index) => ({
    id: `remote-${index}`,
    url: `https://remote-${index}.localhost:${new URL(mirror.url).port}`,
    region: 'remote',
    weight: 40,
  }));
  return { ...config, region: mirror.region, mirrors: [mirror, ...padding] };
}

async function measurePageLoad(
  session: ExtensionSession,
  page: Page,
  state: string,
): Promise<void> {
  await page.goto(session.getShopUrl(SHOP));
  await page.waitForSelector('body[data-verified-ms]');
  const [verifiedMs, parsedMs] = await page.evaluate(() => [
    Number(document.body.dataset.verifiedMs),
    (performance.getEntriesByType('navigation')[0] as PerformanceNavigationTiming).domInteractive,
  ]);
  addSample(`${state}: page parsed`, parsedMs);
  addSample(`${state}: verified badge`, verifiedMs);
  addSample(`${state}: verification`, (await session.readDiagnostics()).lastAnswer?.verificationMs);
}

async function measureProfile(session: ExtensionSession): Promise<void> {
  const scriptPath = join(session.extensionDirectory, 'content.js');
  await writeFile(scriptPath, TIMING_PRELUDE + (await readFile(scriptPath, 'utf8')));
  await session.killAndRestart();

  const page = await session.openPage(session.getShopUrl('daily-gazette'));
  await measurePageLoad(session, page, 'new profile');
  for (let index = 0; index < PAGE_LOAD_COUNT; index++) {
    await stopWorker(page);
    await measurePageLoad(session, page, 'stopped worker');
  }
  for (let index = 0; index < PAGE_LOAD_COUNT; index++)
    await measurePageLoad(session, page, 'warm worker');

  const popup = await session.openPage(`${CHROMIUM_ORIGIN}/popup.html`);
  for (let index = 0; index < LOOKUP_COUNT; index++) {
    const answer = await popup.evaluate(
      (host) => chrome.runtime.sendMessage<object, SiteAnswer>({ type: 'lookup', host }),
      company,
    );
    assert.deepEqual(answer.reviews, reviews.slice(0, 20));
    addSample(
      'repeated lookups: verification',
      (await session.readDiagnostics()).lastAnswer?.verificationMs,
    );
  }
}

const records = [{ key: 'score', value: '{"rating": 4}' }, ...reviews].map((record) => ({
  company,
  ...record,
}));
const cluster = await TestCluster.start(records, '--origins=1', '--mirrors=1', '--bucket-bits=20');
try {
  for (let index = 0; index < PROFILE_COUNT; index++) {
    const session = await ExtensionSession.start('chromium', padDirectory(cluster.config));
    await measureProfile(session).finally(() => session.close());
  }
} finally {
  await cluster.stop();
}

const rows = Object.entries(samples).map(([name, values]) => {
  values.sort((left, right) => left - right);
  const getQuantile = (fraction: number) =>
    Number(values[Math.ceil(fraction * values.length) - 1]?.toFixed(1));
  return [
    name,
    {
      samples: values.length,
      median_ms: getQuantile(0.5),
      p90_ms: getQuantile(0.9),
      max_ms: getQuantile(1),
    },
  ];
});
console.table(Object.fromEntries(rows));

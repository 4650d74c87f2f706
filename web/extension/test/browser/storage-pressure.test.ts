/** The trust root and the version floor outlast a browser's eviction of stored data. */
import assert from 'node:assert/strict';
import { statfs, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, describe, it } from 'node:test';
import type { Page } from 'puppeteer-core';
import { createTemporaryDirectory } from '../../../client/test/support/fixtures.js';
import { TestCluster } from '../../../client/test/support/test-cluster.js';
import { waitUntil } from '../../../client/test/support/wait.js';
import { findChromium } from '../support/browser.js';
import { ExtensionSession, stopWorker } from '../support/extension-session.js';
import { MirrorProxy } from '../support/mirror-proxy.js';
import { SAMPLE_RECORDS } from '../support/sample-shops.js';

const SHOP = 'alpine-outfitters';
const MEGABYTE = 1 << 20;
/**
 * Chromium evicts for a full disk at most once in this interval, and counts the first interval from
 * the zero of the monotonic clock. Without this offset it evicts nothing on a newly booted machine.
 */
const EVICTION_INTERVAL_SECONDS = 900;

const cluster = await TestCluster.start(SAMPLE_RECORDS, '--origins=1', '--mirrors=1');
const mirrorUrl = cluster.getMirror('honest').url;

/** Raises the floor, and makes `proxy` replay an answer from below it. */
async function prepareReplay(session: ExtensionSession, proxy: MirrorProxy): Promise<void> {
  const first = await session.openVerifiedShop(SHOP);
  await first.page.close();
  const response = await fetch(mirrorUrl + (proxy.lookups[0]?.url ?? ''));
  const olderAnswer = new Uint8Array(await response.arrayBuffer());
  const edit = { op: 'put', company: 'other.example', key: 'score', value: '1' } as const;
  await cluster.waitForVersion(await cluster.writeTransaction(edit));
  await (await session.openVerifiedShop('bargain-gadgets')).page.close();
  proxy.lookupMode = olderAnswer;
}

/** Writes `megabytes` to a site's IndexedDB, and returns whether that succeeded. */
async function fillSiteStorage(
  session: ExtensionSession,
  site: string,
  megabytes: number,
): Promise<boolean> {
  const page = await openSite(session, site);
  const isStored = await page.evaluate(`new Promise((resolve) => {
    const request = indexedDB.open('data');
    request.onerror = () => resolve(false);
    request.onupgradeneeded = () => request.result.createObjectStore('data', { autoIncrement: true });
    request.onsuccess = () => {
      const transaction = request.result.transaction('data', 'readwrite');
      for (let index = 0; index < ${megabytes} * 32; index++)
        transaction.objectStore('data').add(crypto.getRandomValues(new Uint8Array(32768)));
      transaction.oncomplete = transaction.onabort = ({ type }) => {
        request.result.close();
        resolve(type === 'complete');
      };
    };
  })`);
  await page.close();
  return isStored === true;
}

function openSite(session: ExtensionSession, site: string): Promise<Page> {
  return session.openPage(session.getShopUrl(site, '/page?html='));
}

async function isSiteEvicted(session: ExtensionSession, site: string): Promise<boolean> {
  const page = await openSite(session, site);
  const databases = await page.evaluate(() => indexedDB.databases());
  await page.close();
  return databases.length === 0;
}

async function assertReplayIsRejected(session: ExtensionSession): Promise<void> {
  const badge = await session.openShop(SHOP);
  await badge.waitForText('.badge', /verified|Cannot verify/);
  assert.match(String(await badge.readTexts('.badge')), /Cannot verify/);
}

describe('the version floor survives the eviction of a more recently used site', () => {
  after(() => cluster.stop());

  it('in chromium, on a full disk', async (context) => {
    // The profile is on a small file system that only the browser's mount namespace has.
    const profileDirectory = createTemporaryDirectory();
    const chromiumPath = join(createTemporaryDirectory(), 'chromium');
    const script = `#!/bin/sh
      exec unshare --map-root-user --mount --time --monotonic ${EVICTION_INTERVAL_SECONDS} --fork \\
        sh -c 'mount -t tmpfs -o size=100m tmpfs "$0" && exec "$@"' \\
        '${profileDirectory}' '${findChromium()}' --no-sandbox "$@"`;
    await writeFile(chromiumPath, script, { mode: 0o755 });
    const proxy = new MirrorProxy(mirrorUrl);
    const session = await ExtensionSession.start('chromium', cluster.config, {
      proxies: [proxy],
      profileDirectory,
      chromiumPath,
    });
    context.after(() => session.close());
    await prepareReplay(session, proxy);
    const page = await openSite(session, 'other');
    await stopWorker(page);
    // Chromium evicts only if the stored data is at least half of the missing space.
    assert.ok(await fillSiteStorage(session, 'control', 8));

    const mountPath = `/proc/${String(session.browser.process()?.pid)}/root${profileDirectory}`;
    const { bavail, bsize } = await statfs(mountPath);
    await writeFile(join(mountPath, 'filler'), Buffer.alloc(bavail * bsize - 2 * MEGABYTE));
    // A write that finds the disk full starts an eviction round at once.
    await assert.rejects(
      page.evaluate(async (size) => {
        const directory = await navigator.storage.getDirectory();
        const file = await directory.getFileHandle('large', { create: true });
        await (await file.createWritable()).write(new Uint8Array(size));
      }, 8 * MEGABYTE),
    );
    // Opening the site during the round would exempt it, and there is no second round.
    await waitUntil(async () => (await statfs(mountPath)).bavail * bsize > 8 * MEGABYTE);
    assert.ok(await isSiteEvicted(session, 'control'));
    await writeFile(join(mountPath, 'filler'), '');

    await assertReplayIsRejected(session);
    assert.match((await session.readDiagnostics()).lastError ?? '', /rollback/);
  });

  it('in firefox, at its storage limit', async (context) => {
    const proxy = new MirrorProxy(mirrorUrl);
    const session = await ExtensionSession.start('firefox', cluster.config, {
      proxies: [proxy],
      firefoxPreferences: { 'dom.quotaManager.temporaryStorage.fixedLimit': 20 * 1024 },
    });
    context.after(() => session.close());
    await prepareReplay(session, proxy);
    assert.ok(await fillSiteStorage(session, 'control', 1));
    // Only the data of closed databases can be evicted.
    await session.restart();
    for (const site of ['large-a', 'large-b', 'large-c', 'large-d', 'large-e', 'large-f']) {
      await fillSiteStorage(session, site, 4);
    }
    assert.ok(await isSiteEvicted(session, 'control'));
    await session.restart();
    await assertReplayIsRejected(session);
  });
});

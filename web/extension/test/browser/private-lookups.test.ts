/** The extension's private mode against real mirrors, one of which forges answers and corrupts what it relays. */
import assert from 'node:assert/strict';
import { after, before, describe, it } from 'node:test';
import {
  FINCHPOST_COMMAND,
  runCommand,
  TestCluster,
} from '../../../client/test/support/test-cluster.js';
import { TARGET_BROWSERS } from '../../scripts/manifest.js';
import { ExtensionSession, stopWorker } from '../support/extension-session.js';
import { SAMPLE_RECORDS } from '../support/sample-shops.js';

const cluster = await TestCluster.start(
  SAMPLE_RECORDS,
  '--origins=1',
  '--mirrors=3',
  '--faulty=tamper=1',
);
const mirrors = cluster.nodes.filter(({ role }) => role === 'mirror');

/** The private lookups that all gateways have decrypted. */
async function countPrivateLookups(): Promise<number> {
  const texts = await Promise.all(
    mirrors.map(async ({ url }) => (await fetch(`${url}/metrics`)).text()),
  );
  return texts.reduce(
    (sum, text) => sum + Number(/^finchpost_gateway_lookups_total (\S+)/m.exec(text)?.[1]),
    0,
  );
}

async function assertPrivate(action: () => Promise<unknown>): Promise<void> {
  const earlierCount = await countPrivateLookups();
  await action();
  assert.ok((await countPrivateLookups()) > earlierCount);
}

describe('private lookups', () => {
  const sessions = new Map<string, ExtensionSession>();
  after(async () => {
    for (const session of sessions.values()) await session.close();
    await cluster.stop();
  });

  for (const target of TARGET_BROWSERS) {
    describe(`in ${target}`, () => {
      let session: ExtensionSession;
      before(async () => {
        session = await ExtensionSession.start(target, cluster.config, { lookupMode: null });
        sessions.set(target, session);
      });

      it('are offered without a preselection, and replace direct ones at once', async () => {
        const page = await session.waitForConsentPage();
        await page.waitForSelector('.choice[value="private"]');
        assert.equal(await page.$('.choice[aria-pressed="true"]'), null);
        await session.chooseLookupMode('automatic');
        await (await session.openVerifiedShop('bargain-gadgets')).page.close();

        await session.chooseLookupMode('private');
        await assertPrivate(() => session.openVerifiedShop('bargain-gadgets'));
      });

      it('fetch the score first, and reviews, pages and filters on demand', async () => {
        const badge = await session.openVerifiedShop('alpine-outfitters');
        await badge.waitForText('.badge', /alpine-outfitters\.localhost, 4\.5/);
        await assertPrivate(async () => {
          await badge.openPanel();
          await badge.waitForText('[role=status]', /^Page 1, 20 reviews$/);
        });
        await assertPrivate(async () => {
          await badge.clickElement('.next-page');
          await badge.waitForText('[role=status]', /^Page 2, 6 reviews$/);
        });
        await assertPrivate(async () => {
          await badge.clickElement('[data-control=rating-5]');
          await badge.waitForText('.match-count', /^\d+ of 26 reviews$/);
        });
      });

      it('follow aliases and sellers, and claim no absence of reviews from a score alone', async () => {
        const alias = await session.openVerifiedShop('alpine-outlet');
        await alias.waitForText('.badge', /alpine-outfitters\.localhost, 4\.5/);
        if (target === 'chromium') await stopWorker(alias.page);
        const seller = await session.openVerifiedShop('grand-bazaar', '/stores/Mega-Deals');
        await seller.waitForText('.badge', /Seller: mega-deals, 1\.5/);

        const unknown = await session.openShop('grand-bazaar', '/?seller=new-maker');
        await unknown.waitForText('.badge', /Seller: new-maker, No score$/);
        await unknown.openPanel();
        await unknown.waitForText('.badge', /Seller: new-maker, No reviews$/);
      });
    });
  }

  it('fail with one mirror left, although it and the origin would answer directly', async () => {
    const others = mirrors.filter((mirror) => mirror !== cluster.getMirror('honest'));
    await runCommand(FINCHPOST_COMMAND, [
      'cluster',
      'kill',
      '--directory',
      cluster.directory,
      ...others.map(({ id }) => id),
    ]);
    await Promise.all(
      [...sessions.values()].map(async (session) => {
        const badge = await session.openShop('fern-and-clay');
        await badge.waitForText('.badge', /Cannot verify right now$/);
      }),
    );
  });
});

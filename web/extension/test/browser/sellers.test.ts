import assert from 'node:assert/strict';
import { after, before, describe, it } from 'node:test';
import { TestCluster } from '../../../client/test/support/test-cluster.js';
import { waitUntil } from '../../../client/test/support/wait.js';
import { TARGET_BROWSERS } from '../../scripts/manifest.js';
import { ExtensionSession } from '../support/extension-session.js';
import { MirrorProxy } from '../support/mirror-proxy.js';
import { createPagePath, SAMPLE_RECORDS } from '../support/sample-shops.js';

const SELLER_PATH = `${createPagePath('<meta property="og:type" content="product">')}&seller=a`;

/** Each redirect is its company's only record, and so the one that the lying mirror hides. */
const HIDDEN_RECORDS = [
  { company: 'hidden-alias.localhost', key: 'redirect', value: 'alias bargain-gadgets.localhost' },
  { company: 'hidden-rule.localhost', key: 'redirect', value: 'sellers /?seller={seller}' },
];

const cluster = await TestCluster.start(
  [...SAMPLE_RECORDS, ...HIDDEN_RECORDS],
  '--origins=1',
  '--mirrors=2',
  '--faulty=omit=1',
);

describe('aliases and sellers', () => {
  after(() => cluster.stop());

  for (const target of TARGET_BROWSERS) {
    describe(`in ${target}`, () => {
      const honestUrl = cluster.getMirror('honest').url;
      const proxies = [new MirrorProxy(honestUrl), new MirrorProxy(honestUrl)];
      const setTargetUrl = (url: string) => proxies.forEach((proxy) => (proxy.targetUrl = url));
      let session: ExtensionSession;
      before(async () => {
        session = await ExtensionSession.start(target, cluster.config, { proxies });
      });
      after(() => session.close());

      it('names, pages and filters the company of an alias', async () => {
        const badge = await session.openVerifiedShop('alpine-outlet');
        await badge.waitForText('.badge', /alpine-outfitters\.localhost, 4\.5/);
        await badge.clickElement('.badge');
        await badge.waitForText('.resolution-note', /^alpine-outlet\.localhost is another address/);
        await badge.clickElement('.next-page');
        await badge.waitForText('[role=status]', /^Page 2, 6 reviews$/);
        await badge.clickElement('[data-control=rating-5]');
        await badge.waitForText('.match-count', /^\d+ of 26 reviews$/);
      });

      it("shows each seller's own score as the page navigates", async () => {
        const badge = await session.openVerifiedShop('grand-bazaar');
        await badge.waitForText('.badge', /Marketplace: grand-bazaar\.localhost, 4\.5/);
        const pushPath = (path: string) =>
          badge.page.evaluate((url) => history.pushState(null, '', url), path);
        await pushPath('/stores/Mega-Deals/items/1');
        await badge.waitForText('.badge', /Seller: mega-deals, 1\.5/);
        await badge.clickElement('.badge');
        await badge.clickElement('[data-control=rating-2]');
        await badge.waitForText('.review h3', /^Seven weeks late$/);
        await pushPath('/?seller=copper-kettle');
        await badge.waitForText('.review h3', /^Well packed$/);

        const newSeller = await session.openVerifiedShop('grand-bazaar', '/?seller=new-maker');
        assert.deepEqual(await newSeller.readTexts('.badge-text'), [
          'Seller: new-maker, No reviews',
        ]);
      });

      for (const [host, expected] of [
        ['hidden-alias', /bargain-gadgets\.localhost, \d/],
        ['hidden-rule', /Seller: a, No reviews$/],
      ] as const) {
        it(`shows nothing from a mirror that omits the record of ${host}`, async (context) => {
          context.after(() => setTargetUrl(honestUrl));
          setTargetUrl(cluster.getMirror('omit').url);
          const badge = await session.openShop(host, SELLER_PATH);
          // Only a rejection makes the client ask the second mirror, or one mirror again.
          await waitUntil(
            () =>
              proxies.reduce((sum, proxy) => sum + proxy.countLookups(`${host}.localhost`), 0) > 2,
          );
          await badge.waitForText('.badge', /(Checking|Cannot verify right now)$/);
          setTargetUrl(honestUrl);
          await badge.waitForText('.badge', expected);
        });
      }
    });
  }
});

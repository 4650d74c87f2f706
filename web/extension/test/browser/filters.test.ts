import assert from 'node:assert/strict';
import { after, before, describe, it } from 'node:test';
import { TestCluster } from '../../../client/test/support/test-cluster.js';
import { waitUntil } from '../../../client/test/support/wait.js';
import { TARGET_BROWSERS } from '../../scripts/manifest.js';
import type { BadgeDriver } from '../support/badge-driver.js';
import { ExtensionSession } from '../support/extension-session.js';
import { MirrorProxy } from '../support/mirror-proxy.js';
import { createPagePath, SAMPLE_RECORDS } from '../support/sample-shops.js';

const PRODUCT_PATH = createPagePath(
  '<meta property="og:type" content="product"><title>Shop</title>',
);
const INTERNATIONAL_HOST = 'xn--bcher-kva.localhost';
const REVIEW_LINKS = {
  write: 'https://forms.example/write?company={company}',
  report: 'https://forms.example/report?company={company}&review={review}',
};

/** Every fourth of 100 reviews has one star, and every tenth is German. */
const LARGE_RECORDS = TARGET_BROWSERS.flatMap((target) =>
  Array.from({ length: 100 }, (_, index) => ({
    company: `${target}.localhost`,
    key: `review/${100 + index}`,
    value: JSON.stringify({
      rating: index % 4 === 0 ? 1 : 5,
      language: index % 10 === 0 ? 'de' : 'en',
      text: String(index),
    }),
  })),
);
const INTERNATIONAL_RECORD = {
  company: INTERNATIONAL_HOST,
  key: 'review/1&company=<b>',
  value: JSON.stringify({
    rating: 1,
    text: 'Order 1\nשלום!',
    reply: '<a href="//a">javascript:1</a>',
  }),
};

const cluster = await TestCluster.start(
  [...SAMPLE_RECORDS, ...LARGE_RECORDS, INTERNATIONAL_RECORD],
  '--origins=1',
  '--mirrors=2',
  '--faulty=omit=1',
);

function selectLanguage(badge: BadgeDriver, language: string): Promise<unknown> {
  return badge.evaluate((root, value) => {
    const menu = root.querySelector('select') as HTMLSelectElement;
    menu.value = value;
    menu.dispatchEvent(new Event('change'));
  }, language);
}

function readLinks(badge: BadgeDriver): Promise<string[]> {
  return badge.evaluate((root) => [...root.querySelectorAll('a')].map(({ href }) => href));
}

describe('the panel', () => {
  after(() => cluster.stop());

  for (const target of TARGET_BROWSERS) {
    describe(`in ${target}`, () => {
      const proxy = new MirrorProxy(cluster.getMirror('honest').url);
      const secondProxy = new MirrorProxy(proxy.targetUrl);
      let session: ExtensionSession;
      before(async () => {
        const options = { proxies: [proxy, secondProxy], reviewLinks: REVIEW_LINKS };
        session = await ExtensionSession.start(target, cluster.config, options);
      });
      after(() => session.close());

      it('filters and pages by rating and language, and follows a takedown', async () => {
        const badge = await session.openVerifiedShop(target, PRODUCT_PATH);
        await badge.clickElement('.badge');
        assert.deepEqual(await badge.readTexts('.bar-count'), ['75', '0', '0', '0', '25']);
        await badge.clickElement('[data-control=rating-1]');
        await badge.waitForText('.match-count', /^25 of 100 reviews$/);
        assert.deepEqual(
          await badge.readTexts('.review .text'),
          Array.from({ length: 20 }, (_, index) => String(4 * index)),
        );
        assert.deepEqual(await badge.readTexts('.histogram-row:focus'), ['1 star25']);
        await badge.clickElement('.next-page');
        await badge.waitForText('.review .text', /^80\n84\n88\n92\n96$/);
        await badge.clickElement('.previous-page');
        await badge.waitForText('[role=status]', /^Page 1, 20 reviews$/);

        await cluster.waitForVersion(
          await cluster.writeTransaction({
            op: 'delete',
            company: `${target}.localhost`,
            key: 'review/120',
          }),
        );
        await selectLanguage(badge, 'de');
        await badge.waitForText('.review .text', /^0\n40\n60\n80$/);
        assert.deepEqual(await badge.readTexts('.bar-count'), ['5', '0', '0', '0', '4']);
        await badge.clickElement('[data-control=rating-3]');
        await badge.waitForText('.empty', /No review matches/);
        await badge.clickElement('.clear-filter');
        await badge.waitForText('.match-count', /^99 reviews$/);
      });

      it('shows no filtered page from a mirror that hides a record', async (context) => {
        const badge = await session.openVerifiedShop('alpine-outfitters');
        await badge.clickElement('.badge');
        const honestUrl = proxy.targetUrl;
        context.after(() => (proxy.targetUrl = secondProxy.targetUrl = honestUrl));
        proxy.targetUrl = secondProxy.targetUrl = cluster.getMirror('omit').url;
        const lookupCounts = [proxy.lookups.length, secondProxy.lookups.length];
        await badge.clickElement('[data-control=rating-5]');
        // Only a rejection of the first answer makes the client repeat its query.
        await waitUntil(() => {
          const queries = [proxy, secondProxy].map(({ lookups }, index) =>
            lookups.slice(lookupCounts[index]).map(({ url }) => /q=[\w-]+/.exec(url ?? '')?.[0]),
          );
          assert.ok(new Set(queries.flat()).size <= 1, 'no query follows a forged index');
          return queries.every(({ length }) => length > 0);
        });
        assert.deepEqual(await badge.readTexts('.clear-filter'), []);
        secondProxy.targetUrl = honestUrl;
        await badge.waitForText('.match-count', /^\d+ of 26 reviews$/);
      });

      it('shows a warning, and filters a company that has no index', async () => {
        const badge = await session.openVerifiedShop('bargain-gadgets');
        await badge.waitForText('.badge', /with a moderator’s warning/);
        await badge.clickElement('.badge');
        await badge.waitForText('.moderator-warning', /never sent/);
        await badge.clickElement('[data-control=rating-1]');
        await badge.waitForText('.review h3', /^Never arrived\nNo refund$/);
      });

      it('shows an international name, a reply as text, and only the operator’s links', async () => {
        const badge = await session.openVerifiedShop('xn--bcher-kva', PRODUCT_PATH);
        await badge.waitForText('.badge-company', /^bücher\.localhost$/);
        await badge.clickElement('.badge');
        await badge.waitForText('.reply .text', /^<a href="\/\/a">javascript:1<\/a>$/);
        assert.deepEqual(await readLinks(badge), [
          `https://forms.example/write?company=${INTERNATIONAL_HOST}`,
          `https://forms.example/report?company=${INTERNATIONAL_HOST}&review=1%26company%3D%3Cb%3E`,
        ]);
        const [letterLeft = 0, punctuationLeft = 0] = await badge.evaluate((root) => {
          const text = root.querySelector('.review .text')?.firstChild as Text;
          return [text.length - 2, text.length - 1].map((index) => {
            const range = text.ownerDocument.createRange();
            range.setStart(text, index);
            range.setEnd(text, index + 1);
            return range.getBoundingClientRect().left;
          });
        });
        assert.ok(punctuationLeft < letterLeft, 'a right-to-left line ends on the left');
      });
    });
  }
});

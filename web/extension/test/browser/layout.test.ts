/** The badge and its panel beside awkward pages and values, in both browsers. */
import assert from 'node:assert/strict';
import { after, before, describe, it } from 'node:test';
import { TestCluster } from '../../../client/test/support/test-cluster.js';
import { waitUntil } from '../../../client/test/support/wait.js';
import { TARGET_BROWSERS } from '../../scripts/manifest.js';
import type { BadgeDriver } from '../support/badge-driver.js';
import { ExtensionSession } from '../support/extension-session.js';
import { createPagePath } from '../support/sample-shops.js';

const TIMEOUT_MS = 10_000;
const SHOP = 'verbose';
const PRODUCT = '<meta property="og:type" content="product">';
const LONG_TEXT = 'Very long. '.repeat(400);
const VALUES = {
  score: { name: LONG_TEXT, rating: 3 },
  'review/1': { rating: 1, text: `First${'\n'.repeat(270)}last` },
  'review/2': { rating: 2, title: LONG_TEXT, author: LONG_TEXT, date: LONG_TEXT, text: 'Short' },
  'review/3': { rating: 3, title: 'Short', text: 'Short' },
};
const records = Object.entries(VALUES).map(([key, value]) => ({
  company: `${SHOP}.localhost`,
  key,
  value: JSON.stringify(value),
}));
const cluster = await TestCluster.start(records, '--origins=1', '--mirrors=1');

function readBounds(badge: BadgeDriver, selector: string): Promise<DOMRect[]> {
  return badge.evaluate(
    (root, query) =>
      [...root.querySelectorAll(query)].map((element) => element.getBoundingClientRect()),
    selector,
  );
}

async function waitForBadgeBounds(
  badge: BadgeDriver,
  isExpected: (bounds: DOMRect) => boolean,
): Promise<void> {
  await waitUntil(async () => (await readBounds(badge, '.badge')).some(isExpected), TIMEOUT_MS);
}

describe('the badge', () => {
  after(() => cluster.stop());

  for (const target of TARGET_BROWSERS) {
    describe(`in ${target}`, () => {
      let session: ExtensionSession;
      before(async () => (session = await ExtensionSession.start(target, cluster.config)));
      after(() => session.close());

      it('moves off a cookie banner, also one in a shadow root, and returns', async () => {
        const badge = await session.openVerifiedShop(SHOP, createPagePath(`${PRODUCT}<p></p>`));
        await badge.page.$eval('p', (host) => {
          const banner = host
            .attachShadow({ mode: 'open' })
            .appendChild(document.createElement('div'));
          banner.style.cssText = 'position: fixed; inset: auto 0 0; height: 120px';
        });
        await waitForBadgeBounds(badge, ({ bottom }) => bottom < 700 - 120);
        await badge.page.$eval('p', (host) => host.remove());
        await waitForBadgeBounds(badge, ({ bottom }) => bottom === 700 - 16);
      });

      it('appears on a shop that renders its cart late', async () => {
        const html = `<header></header><script>setTimeout(() => document.querySelector('header')
          .append(Object.assign(document.createElement('a'), { href: '/cart' })), 1500)</script>`;
        await session.openVerifiedShop(SHOP, createPagePath(html));
      });

      it('is visible and clickable on a page with CSS zoom, also after it changes', async () => {
        const html = `${PRODUCT}<style>html { zoom: 0.8 }</style>`;
        const badge = await session.openVerifiedShop(SHOP, createPagePath(html));
        for (const zoom of ['', '1.1', '2', '1']) {
          await badge.page.$eval('html', (root, value) => void (root.style.zoom = value), zoom);
          await badge.page.evaluate('new Promise(requestAnimationFrame)');
          await waitForBadgeBounds(
            badge,
            ({ right, width }) => right > 1000 && right < 1040 && Math.round(width) === 236,
          );
          await badge.clickElement('.badge');
          await badge.waitForText('.badge[aria-expanded="true"]', /verified/);
          await badge.clickElement('.badge');
          await badge.waitForText('.badge[aria-expanded="false"]', /verified/);
        }
      });

      it("keeps the panel's close button inside the viewport at a CSS zoom of 2", async () => {
        const html = `${PRODUCT}<style>html { zoom: 2 }</style>`;
        const badge = await session.openVerifiedShop(SHOP, createPagePath(html));
        await badge.clickElement('.badge');
        await badge.waitForText('.badge[aria-expanded="true"]', /verified/);
        const [bounds] = await readBounds(badge, '.close');
        assert.ok(
          bounds && bounds.height > 0 && bounds.top >= 0 && bounds.bottom <= 700,
          `the close button spans y = ${bounds?.top} to ${bounds?.bottom}, expected 0 to 700`,
        );
      });

      it('moves off a cookie banner in a body with CSS zoom', async () => {
        const html = `${PRODUCT}<style>body { zoom: 0.8 }</style>
          <div style="position: fixed; inset: auto 0 0; height: 300px"></div>`;
        const badge = await session.openVerifiedShop(SHOP, createPagePath(html));
        await waitForBadgeBounds(badge, ({ bottom }) => bottom < 700 - 0.8 * 300);
      });

      const assertSelectorMatchesFooter = async (selector: string) => {
        const html = `${PRODUCT}<style>${selector} { height: 200px }</style><div id="footer"></div>`;
        const { page } = await session.openVerifiedShop(SHOP, createPagePath(html));
        assert.equal(await page.$eval('#footer', (footer) => footer.clientHeight), 200);
      };

      it("preserves the page's rule for the last div of its body", () =>
        assertSelectorMatchesFooter('body > div:last-of-type'));

      it(
        "preserves the page's rule for the last child of its body",
        { todo: "The badge's host is the last child of the body" },
        () => assertSelectorMatchesFooter('body > :last-child'),
      );

      it(
        "is clickable while a dialog makes the body's other children inert",
        { todo: "The badge's host is a child of the body" },
        async () => {
          const html = `${PRODUCT}<div role="dialog">Cookies</div>`;
          const badge = await session.openVerifiedShop(SHOP, createPagePath(html));
          await badge.page.$$eval('body > :not([role="dialog"])', (elements) => {
            for (const element of elements) element.setAttribute('inert', '');
          });
          await badge.clickElement('.badge');
          await waitUntil(
            async () => (await badge.readTexts('.badge[aria-expanded="true"]')).length > 0,
            TIMEOUT_MS,
          );
        },
      );

      it('does not call an unknown shop verified', async () => {
        const badge = await session.openVerifiedShop('fern-and-clay');
        await badge.clickElement('.badge');
        await badge.waitForText('.verification', /signed/);
        assert.doesNotMatch(String(await badge.readTexts('.overlay')), /verified/i);
      });

      it('lets no value fill its panel, and expands a review that is cut off', async () => {
        const badge = await session.openVerifiedShop(SHOP, createPagePath(PRODUCT));
        await badge.clickElement('.badge');
        const heights = (await readBounds(badge, '.summary, .review')).map(({ height }) => height);
        assert.ok(
          heights.length === 4 && Math.max(...heights) < 170,
          `heights are ${String(heights)}`,
        );
        await waitUntil(
          async () => (await badge.readTexts('.link:not([hidden])')).length === 2,
          TIMEOUT_MS,
        );
        await badge.clickElement('.link');
        assert.ok((await readBounds(badge, '.review')).some(({ height }) => height > 4000));
      });

      it('can be dragged or moved to another corner, and stays there', async () => {
        const badge = await session.openVerifiedShop(SHOP, createPagePath(PRODUCT));
        const { mouse } = badge.page;
        await mouse.move(900, 660);
        await mouse.down();
        await mouse.move(100, 100, { steps: 4 });
        await mouse.up();
        await waitForBadgeBounds(badge, ({ left, top }) => left === 16 && top === 16);
        assert.deepEqual(await badge.readTexts('.badge[aria-expanded="true"]'), []);

        const other = await session.openVerifiedShop('fern-and-clay');
        await waitForBadgeBounds(other, ({ left, top }) => left === 16 && top === 16);
        await other.clickElement('.badge');
        await other.clickElement('.move');
        await waitForBadgeBounds(other, ({ left, top }) => left > 500 && top === 16);
      });
    });
  }
});

/** What a user sees, and what a mirror receives, in both browsers. */
import assert from 'node:assert/strict';
import { after, before, describe, it } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { Query } from '@finchpost/client';
import { createCompanyRequest } from '../../../client/src/company.js';
import { startServer } from '../../../client/test/support/fixtures.js';
import { TestCluster } from '../../../client/test/support/test-cluster.js';
import { waitUntil } from '../../../client/test/support/wait.js';
import { TARGET_BROWSERS } from '../../scripts/manifest.js';
import { BadgeDriver, SHADOW_HOST_SELECTOR } from '../support/badge-driver.js';
import { CHROMIUM_ORIGIN, ExtensionSession } from '../support/extension-session.js';
import { MirrorProxy } from '../support/mirror-proxy.js';
import { createPagePath, SAMPLE_RECORDS } from '../support/sample-shops.js';

/** Longer than the content script's delay before it checks a page again. */
const DETECTION_TIMEOUT_MS = 2500;
const COMMON_HEADERS =
  /^(host|connection|user-agent|accept|accept-encoding|cache-control|pragma|priority|sec-fetch-.*)$/;

const cluster = await TestCluster.start(SAMPLE_RECORDS, '--origins', '1', '--mirrors', '1');

describe('the extension', () => {
  after(() => cluster.stop());

  for (const target of TARGET_BROWSERS) {
    describe(`in ${target}`, () => {
      const proxy = new MirrorProxy(cluster.getMirror('honest').url);
      let session: ExtensionSession;
      before(
        async () =>
          (session = await ExtensionSession.start(target, cluster.config, { proxies: [proxy] })),
      );
      after(() => session.close());

      it('sends nothing on a page that is not a shop, until it becomes one', async () => {
        await setTimeout(DETECTION_TIMEOUT_MS); // The requests that follow consent end.
        const requestCount = proxy.requests.length;
        const page = await session.openPage(session.getShopUrl('daily-gazette'));
        await page.$eval('header a', (link) => link.setAttribute('href', '/cart'));
        await setTimeout(DETECTION_TIMEOUT_MS);
        assert.equal(await page.$(SHADOW_HOST_SELECTOR), null);
        assert.equal(proxy.requests.length, requestCount);
        await page.evaluate(() => {
          document.querySelector('meta[property="og:type"]')?.setAttribute('content', 'website');
          document.title = 'Shop';
        });
        await (await BadgeDriver.attach(page)).waitUntilVerified();
      });

      it('shows loading, then the score, and pages through the reviews', async () => {
        proxy.lookupMode = 'hold';
        const badge = await session.openShop('alpine-outfitters');
        await badge.waitForText('.badge', /Checking$/);
        const readBounds = () =>
          badge.evaluate((root) => root.querySelector('.badge')?.getBoundingClientRect());
        const loadingBounds = await readBounds();
        proxy.releaseLookups();
        await badge.waitForText('.badge', /4\.5.*26 reviews, verified/);
        assert.deepEqual(await readBounds(), loadingBounds);
        assert.deepEqual(await badge.readTexts('.dialog'), []);
        await badge.clickElement('.badge');
        await badge.waitForText('.verification', /^Data signed \d+ s ago$/);
        assert.equal((await badge.readTexts('.review')).length, 20);
        await badge.clickElement('.next-page');
        await badge.waitForText('[role=status]', /Page 2, 6 reviews/);
        assert.deepEqual(await badge.readTexts('.next-page'), []);
        await badge.clickElement('.previous-page');
        await badge.waitForText('.review h3', /^Dry through a week of storms/);
      });

      it('looks up a shop while its page is still being parsed, but not a possible article', async (context) => {
        const product =
          '<script type="application/ld+json">{"@type": "Product", "offers": {}}</script>';
        const heads = {
          undecided: product,
          website: `<meta property="og:type" content="website">${product}`,
          early: `<meta property="og:type" content="product">${product}`,
        };
        const server = await startServer(({ url = '' }, response) => {
          response.setHeader('Content-Type', 'text/html; charset=utf-8');
          response.write(
            `<!doctype html>${heads[url.slice(1) as keyof typeof heads]}${' '.repeat(2000)}`,
          );
        });
        context.after(server.close);
        const lookupCount = proxy.lookups.length;
        for (const name of Object.keys(heads)) {
          assert.equal(proxy.lookups.length, lookupCount);
          const page = await session.browser.newPage();
          page.goto(`http://${name}.localhost:${server.port}/${name}`).catch(() => undefined);
          await setTimeout(1500);
        }
        await waitUntil(() => proxy.lookups.length > lookupCount);
      });

      it('shows a proven absence', async () => {
        await (
          await session.openShop('fern-and-clay')
        ).waitForText('.badge', /fern-and-clay\.localhost, No reviews$/);
      });

      it("shows a parent's score, under its name, only if that covers subdomains", async () => {
        const outlet = await session.openVerifiedShop('outlet.alpine-outfitters');
        await outlet.waitForText('.badge', /: alpine-outfitters\.localhost, 4\.5/);
        const tenant = await session.openVerifiedShop('new-shop.bargain-gadgets');
        await tenant.waitForText('.badge', /: new-shop\.bargain-gadgets\.localhost, No reviews$/);
      });

      it('shows markup in a review as text', async () => {
        const badge = await session.openVerifiedShop('bargain-gadgets');
        await badge.openPanel();
        await badge.waitForText('.text', /<b>Thank you<\/b> <img src=x/);
        assert.deepEqual(await badge.readTexts('b, img'), []);
      });

      it("is isolated from the page's styles, scripts and security policy", async () => {
        for (const path of ['/', '/strict']) {
          const badge = await session.openVerifiedShop('bargain-gadgets', path);
          const appearance = await badge.evaluate((root) => {
            const button = root.querySelector('.badge') as Element;
            const { textTransform, letterSpacing } = getComputedStyle(button);
            const { height, bottom } = button.getBoundingClientRect();
            return [textTransform, letterSpacing, height, innerHeight - bottom];
          });
          assert.deepEqual(appearance, ['none', 'normal', 44, 16]);
          // The host has no box, so it cannot shift the page's layout.
          const pageView = await badge.page.$eval(SHADOW_HOST_SELECTOR, (host) => [
            host.shadowRoot,
            host.textContent,
            host.getClientRects().length,
          ]);
          assert.deepEqual(pageView, [null, '', 0]);
        }
      });

      it('works from the keyboard', async () => {
        const badge = await session.openVerifiedShop('alpine-outfitters');
        const readFocus = () =>
          badge.evaluate((root) => [
            root.activeElement?.className,
            root.querySelector('.badge')?.ariaExpanded,
          ]);
        const { keyboard } = badge.page;
        await badge.page.focus('main button');
        for (const key of ['Tab', 'Enter'] as const) await keyboard.press(key);
        // The five bars and the language menu precede the pager.
        for (let count = 0; count < 7; count++) await keyboard.press('Tab');
        await keyboard.press('Enter');
        await badge.waitForText('[role=status]', /Page 2/);
        assert.deepEqual(await readFocus(), ['content', 'true']);
        await keyboard.press('Escape');
        assert.deepEqual(await readFocus(), ['badge', 'false']);
      });

      it('sends no path, cookie, referrer, ETag or installation identifier', async () => {
        for (const name of ['first-visit', 'second-visit'])
          await session.openVerifiedShop(name, createPagePath('<button name="add-to-cart">'));
        const query = Buffer.from(
          new Query(
            createCompanyRequest('second-visit.localhost', 20, undefined, true, true).ranges,
          ).toBytes(),
        );
        assert.match(
          proxy.lookups.at(-1)?.url ?? '',
          new RegExp(`^/v1/lookup\\?q=${query.toString('base64url')}&min_version=\\d+$`),
        );
        for (const request of proxy.requests) {
          const { origin, ...headers } = request.headers;
          assert.ok(
            origin === undefined || origin === CHROMIUM_ORIGIN,
            `Origin is ${origin ?? ''}`,
          );
          assert.deepEqual(
            Object.fromEntries(
              Object.entries(headers).filter(([name]) => !COMMON_HEADERS.test(name)),
            ),
            {
              'accept-language': '*',
            },
          );
        }
      });

      it('stays hidden and silent on a dismissed site', async () => {
        const badge = await session.openVerifiedShop('fern-and-clay');
        await badge.clickElement('.badge');
        await badge.clickElement('.hide-site');
        await badge.page.waitForFunction(
          (selector) => !document.querySelector(selector),
          {},
          SHADOW_HOST_SELECTOR,
        );
        const lookupCount = proxy.lookups.length;
        await badge.page.reload();
        await setTimeout(DETECTION_TIMEOUT_MS);
        assert.equal(await badge.page.$(SHADOW_HOST_SELECTOR), null);
        assert.equal(proxy.lookups.length, lookupCount);
      });

      it("sends no installation identifier when site access excludes the mirror's host", async (context) => {
        const excludedProxy = new MirrorProxy(proxy.targetUrl);
        const restricted = await ExtensionSession.start(target, cluster.config, {
          proxies: [excludedProxy],
          editManifest: (text) => text.replaceAll('://*/', '://*.localhost/'),
        });
        context.after(() => restricted.close());

        const badge = await restricted.openReviews('alpine-outfitters');
        await badge.waitForText(
          '.content',
          target === 'firefox' ? /access to all websites/ : /26 reviews/,
        );
        const origins = new Set(excludedProxy.requests.map(({ headers }) => headers.origin));
        assert.deepEqual([...origins], target === 'firefox' ? [] : [CHROMIUM_ORIGIN]);
      });

      if (target !== 'chromium') return;

      it('names the badge for screen readers', async () => {
        const { page } = await session.openVerifiedShop('alpine-outfitters');
        const names = (await page.accessibility.snapshot())?.children
          ?.filter(({ role }) => role === 'button')
          .map(({ name }) => name);
        assert.match(
          String(names),
          /Finchpost: +alpine-outfitters\.localhost ?, +4\.5 out of 5 stars 26 reviews ?, verified/,
        );
      });

      it('shows the current site, any other site and diagnostics in the popup', async () => {
        const page = await session.openPage(session.getShopUrl('fern-and-clay'));
        const [extension] = (await session.browser.extensions()).values();
        await extension?.triggerAction(page);
        const popup = await (
          await session.browser.waitForTarget((candidate) =>
            candidate.url().endsWith('/popup.html'),
          )
        ).asPage();
        await popup.waitForSelector('::-p-text(no reviews of fern-and-clay.localhost)');
        await popup.click('.badge-setting input');
        await page.waitForSelector(SHADOW_HOST_SELECTOR);

        await popup.locator('.search input').fill('https://www.Bargain-Gadgets.localhost/sale');
        await popup.keyboard.press('Enter');
        await popup.waitForSelector('::-p-text(Never arrived)');
        await popup.click('::-p-text(Diagnostics)');
        await popup.waitForSelector('dd::-p-text(proxy-0)');
      });
    });
  }
});

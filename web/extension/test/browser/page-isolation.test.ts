/** A page's scripts and styles neither change the badge nor stop its checks, in both browsers. */
import assert from 'node:assert/strict';
import { mkdir, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, before, describe, it, type TestContext } from 'node:test';
import type { Dialog, Page } from 'puppeteer-core';
import { createTemporaryDirectory, startServer } from '../../../client/test/support/fixtures.js';
import { TestCluster } from '../../../client/test/support/test-cluster.js';
import { waitUntil } from '../../../client/test/support/wait.js';
import { TARGET_BROWSERS } from '../../scripts/manifest.js';
import { BadgeDriver } from '../support/badge-driver.js';
import { ExtensionSession } from '../support/extension-session.js';
import { createPagePath, SAMPLE_RECORDS } from '../support/sample-shops.js';

const SHOP = 'bargain-gadgets';
const SHOP_HTML = '<button name="add-to-cart">Buy</button>';
const PAGE_STYLE = `<style>
  @property --empty-star { syntax: '<color>'; inherits: false; initial-value: #e59500; }
  @property --fill { syntax: '<color>'; inherits: false; initial-value: red; }
  @font-face { font-family: 'system-ui'; src: local('DejaVu Serif'), local('Liberation Serif'); }
  html, [data-finchpost] { -webkit-text-security: disc !important; color: red !important; }
</style>`;
const PAGE_HEADERS = [
  { 'Cross-Origin-Embedder-Policy': 'require-corp', 'Cross-Origin-Opener-Policy': 'same-origin' },
  { 'Content-Security-Policy': "frame-src 'none'" },
];

const cluster = await TestCluster.start(SAMPLE_RECORDS, '--origins=1', '--mirrors=1');

/** The timer that advances the age also refreshes and withdraws the answer. */
async function waitForAgeUpdates(badge: BadgeDriver): Promise<void> {
  await badge.openPanel();
  const texts = new Set<string>();
  await waitUntil(async () => texts.add(String(await badge.readTexts('.verification'))).size > 2);
}

describe('the badge', () => {
  after(() => cluster.stop());

  for (const target of TARGET_BROWSERS) {
    describe(`in ${target}`, () => {
      let session: ExtensionSession;
      before(async () => (session = await ExtensionSession.start(target, cluster.config)));
      after(() => session.close());

      it('keeps checking the age after the page has cleared all timers', async () => {
        const badge = await session.openVerifiedShop(SHOP);
        await badge.page.evaluate(
          'for (let id = setTimeout(() => {}); id > 0; id--) clearInterval(id)',
        );
        await waitForAgeUpdates(badge);
      });

      it('draws the same rating whatever properties and fonts the page registers', async () => {
        const captureRating = async (html: string) => {
          const badge = await session.openVerifiedShop(SHOP, createPagePath(html));
          const { x, y, width, height } = await badge.evaluate((root) =>
            (root.querySelector('.badge-status') as Element).getBoundingClientRect(),
          );
          const clip = { x, y, width, height };
          return badge.page.screenshot({ clip, encoding: 'base64', captureBeyondViewport: false });
        };
        const expectedImage = await captureRating(SHOP_HTML);
        assert.equal(await captureRating(SHOP_HTML + PAGE_STYLE), expectedImage);
      });

      it('gives the page no access through the selection, editing commands or events', async () => {
        const badge = await session.openVerifiedShop(SHOP, createPagePath(SHOP_HTML));
        await badge.page.evaluate(`
          window.exposedNodes = [];
          for (const type of ['mousemove', 'click', 'focusin']) addEventListener(type, (event) => {
            exposedNodes.push(event.originalTarget, event.explicitOriginalTarget, event.rangeParent);
          }, true)`);
        await badge.clickElement('.badge');
        await badge.waitForText('.content', /Never arrived/);
        const expectedTexts = await badge.readTexts('.badge, .review h3');
        const exposedText = await badge.page.evaluate(`
          document.designMode = 'on';
          window.find('Never arrived', false, false, true);
          exposedNodes.push(getSelection().anchorNode);
          document.execCommand('insertText', false, 'Arrived');
          exposedNodes.map((node) => node?.getRootNode().innerHTML).join() +
            JSON.stringify(performance.getEntries())`);
        // In Firefox, the extension's URL identifies the installation.
        assert.doesNotMatch(String(exposedText), /verified|moz-extension/);
        assert.deepEqual(await badge.readTexts('.badge, .review h3'), expectedTexts);
      });

      const openShopWithHeaders = async (context: TestContext, headers: object) => {
        const server = await startServer((_request, response) => {
          response.writeHead(200, { ...headers, 'Content-Type': 'text/html' }).end(SHOP_HTML);
        });
        context.after(server.close);
        return session.openPage(`http://${SHOP}.localhost:${server.port}/`);
      };

      it('appears on a page that restricts frames', async (context) => {
        for (const headers of PAGE_HEADERS) {
          const page = await openShopWithHeaders(context, headers);
          await (await BadgeDriver.attach(page)).waitUntilVerified();
        }
      });

      it('appears on a page that stops loading when the badge is added', async () => {
        const script = `<script>
          new MutationObserver(() => document.querySelector('[data-finchpost]') && stop())
            .observe(document.documentElement, { childList: true, subtree: true });
        </script>`;
        await session.openVerifiedShop(SHOP, createPagePath(script + SHOP_HTML));
      });

      it('appears on a page that stops loading while it is parsed', async () => {
        const page = await session.browser.newPage();
        const url = session.getShopUrl(SHOP, createPagePath(`${SHOP_HTML}<script>stop()</script>`));
        page.goto(url).catch(() => undefined); // The page has no load event.
        await (await BadgeDriver.attach(page)).waitUntilVerified();
      });

      it(
        'appears on a sandboxed page',
        { todo: target === 'firefox' && "The badge's frame inherits the sandbox" },
        async (context) => {
          const headers = { 'Content-Security-Policy': 'sandbox allow-scripts' };
          const page = await openShopWithHeaders(context, headers);
          await (await BadgeDriver.attach(page)).waitUntilVerified();
        },
      );
    });
  }

  it('in chromium disappears while the page blocks its main thread', async (context) => {
    const session = await ExtensionSession.start('chromium', cluster.config);
    context.after(() => session.close());
    /** A screenshot would wait for the main thread. */
    const startScreencast = async (page: Page) => {
      const devTools = await page.createCDPSession();
      let image = '';
      devTools.on('Page.screencastFrame', ({ data, sessionId }) => {
        image = data;
        devTools.send('Page.screencastFrameAck', { sessionId }).catch(() => undefined);
      });
      await devTools.send('Page.startScreencast', { format: 'png' });
      return () => image;
    };
    const blankPage = await session.openPage(session.getShopUrl(SHOP, createPagePath('<hr>')));
    const expectedImage = await waitUntil(await startScreencast(blankPage));
    const html = '<meta property="og:type" content="product"><hr>';
    const { page } = await session.openVerifiedShop(SHOP, createPagePath(html));
    const getImage = await startScreencast(page);
    await waitUntil(() => getImage() && getImage() !== expectedImage);

    const dialog = new Promise<Dialog>((resolve) => page.once('dialog', resolve));
    await page.evaluate('setTimeout(alert)');
    await waitUntil(() => getImage() === expectedImage);
    await (await dialog).dismiss();
    await waitUntil(() => getImage() !== expectedImage);
  });

  it('in chromium keeps checking the age where JavaScript is blocked', async (context) => {
    const profileDirectory = createTemporaryDirectory();
    await mkdir(join(profileDirectory, 'Default'));
    await writeFile(
      join(profileDirectory, 'Default/Preferences'),
      JSON.stringify({ profile: { default_content_setting_values: { javascript: 2 } } }),
    );
    const session = await ExtensionSession.start('chromium', cluster.config, { profileDirectory });
    context.after(() => session.close());
    const html = `${SHOP_HTML}<script>document.title = 'Script ran'</script>`;
    const badge = await session.openVerifiedShop(SHOP, createPagePath(html));
    assert.equal(await badge.page.title(), '');
    await waitForAgeUpdates(badge);
  });
});

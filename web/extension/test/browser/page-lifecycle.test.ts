/** The badge across the back/forward cache, tab switches, navigations and updates, in both browsers. */
import assert from 'node:assert/strict';
import { after, afterEach, before, describe, it } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import type { Page } from 'puppeteer-core';
import { startServer } from '../../../client/test/support/fixtures.js';
import { TestCluster } from '../../../client/test/support/test-cluster.js';
import { waitUntil } from '../../../client/test/support/wait.js';
import { TARGET_BROWSERS } from '../../scripts/manifest.js';
import { BadgeDriver, SHADOW_HOST_SELECTOR } from '../support/badge-driver.js';
import { ExtensionSession, stopWorker } from '../support/extension-session.js';
import { MirrorProxy } from '../support/mirror-proxy.js';
import { createPagePath, SAMPLE_RECORDS } from '../support/sample-shops.js';

const SHOP_HTML = '<button name="add-to-cart">Buy</button>';
const SHOP_PATH = createPagePath(SHOP_HTML);
const REWRITE_DOCUMENT_SCRIPT = `document.open(); document.write('${SHOP_HTML}'); document.close()`;
const RENDER_SCRIPTS = [
  `document.body.innerHTML = '${SHOP_HTML}'`,
  `document.documentElement.innerHTML = '${SHOP_HTML}'`,
  'document.body.append(...document.body.childNodes)',
  REWRITE_DOCUMENT_SCRIPT,
];
/** Longer than the interval between the attempts of a search. */
const QUIET_PERIOD_MS = 3000;

const cluster = await TestCluster.start(SAMPLE_RECORDS, '--origins=1', '--mirrors=1');

async function setRating(name: string, rating: number): Promise<void> {
  const value = JSON.stringify({ rating, covers_subdomains: true });
  const company = `${name}.localhost`;
  await cluster.waitForVersion(
    await cluster.writeTransaction({ op: 'put', company, key: 'score', value }),
  );
}

/** Polls, because Puppeteer's own waits do not follow a page through the back/forward cache. */
async function waitForExpression(page: Page, expression: string): Promise<void> {
  await waitUntil(() => page.evaluate(expression).catch(() => false));
}

async function followLink(page: Page, url: string): Promise<void> {
  await page.evaluate(`window.isCached = true; setTimeout(() => location.assign('${url}'))`);
  await waitForExpression(page, `!window.isCached && document.readyState === 'complete'`);
}

async function restoreCachedPage(page: Page): Promise<void> {
  await page.evaluate('setTimeout(() => history.back())');
  await waitForExpression(page, 'window.isCached');
}

function waitForBadgeRemoval(page: Page): Promise<void> {
  return waitForExpression(page, `!document.querySelector('${SHADOW_HOST_SELECTOR}')`);
}

/** Runs `script`, which removes or moves the badge's host, and returns the badge in the next host. */
async function renderPage(page: Page, script: string): Promise<BadgeDriver> {
  const hostExpression = `document.querySelector('${SHADOW_HOST_SELECTOR}')`;
  await page.evaluate(`window.oldHost = ${hostExpression}; setTimeout(() => { ${script} })`);
  await waitForExpression(page, `![null, oldHost].includes(${hostExpression})`);
  return BadgeDriver.attach(page);
}

describe('the badge', () => {
  after(() => cluster.stop());

  for (const target of TARGET_BROWSERS) {
    describe(`in ${target}`, () => {
      const proxy = new MirrorProxy(cluster.getMirror('honest').url);
      let session: ExtensionSession;
      before(async () => {
        session = await ExtensionSession.start(target, cluster.config, { proxies: [proxy] });
      });
      afterEach(() => proxy.releaseLookups());
      after(() => session.close());

      const getTextUrl = () => session.getShopUrl('daily-gazette');

      it('shows no older version after Back', async () => {
        await setRating('back', 4.5);
        const { page } = await session.openVerifiedShop('back', SHOP_PATH);
        await setRating('back', 1.2);
        await followLink(page, session.getShopUrl('outlet.back', SHOP_PATH));
        await (await BadgeDriver.attach(page)).waitForText('.rating', /1\.2/);
        await restoreCachedPage(page);
        const badge = await BadgeDriver.attach(page);
        await badge.waitUntilVerified();
        assert.deepEqual(await badge.readTexts('.rating'), ['1.2']);
      });

      if (target === 'chromium')
        it('leaves the screen when a navigation begins, and returns if that is cancelled', async (context) => {
          const silentServer = await startServer(() => undefined);
          context.after(() => silentServer.close());
          const badge = await session.openVerifiedShop('leaving', SHOP_PATH);
          // The page's own listener runs after the badge's, and before the navigation blocks evaluations.
          await badge.evaluate((root) => {
            const element = root.querySelector('.badge');
            const options = { visibilityProperty: true };
            addEventListener('beforeunload', () => {
              const wasVisible = element?.checkVisibility(options);
              window.setTimeout(() => {
                stop();
                Object.assign(window, {
                  visibilities: [wasVisible, element?.checkVisibility(options)],
                });
              });
            });
          });
          await badge.page.evaluate(`location.assign('http://localhost:${silentServer.port}/')`);
          await waitForExpression(badge.page, 'window.visibilities');
          assert.deepEqual(await badge.page.evaluate('visibilities'), [false, true]);
          await badge.page.close();
        });

      if (target === 'chromium')
        it('stays hidden during a slow navigation, also after history.replaceState', async (context) => {
          const silentServer = await startServer(() => undefined);
          context.after(() => silentServer.close());
          const badge = await session.openVerifiedShop('leaving-slowly', SHOP_PATH);
          await badge.evaluate((root) => {
            const element = root.querySelector('.badge');
            const options = { visibilityProperty: true };
            addEventListener('beforeunload', () => {
              const visibilities: unknown[] = [];
              window.setTimeout(() => {
                history.replaceState({}, '');
                visibilities.push(element?.checkVisibility(options));
              });
              // After the badge's timeout of 10 s.
              window.setTimeout(() => {
                visibilities.push(element?.checkVisibility(options));
                stop();
                Object.assign(window, { visibilities });
              }, 12_000);
            });
          });
          await badge.page.evaluate(`location.assign('http://localhost:${silentServer.port}/')`);
          await waitForExpression(badge.page, 'window.visibilities');
          assert.deepEqual(await badge.page.evaluate('visibilities'), [false, false]);
          await waitUntil(() =>
            badge.evaluate((root) =>
              root.querySelector('.badge')?.checkVisibility({ visibilityProperty: true }),
            ),
          );
          await badge.page.close();
        });

      if (target === 'chromium')
        it(
          'has left the screen before its tab is hidden',
          { todo: 'Chromium draws no further frame, and shows the last one on return' },
          async (context) => {
            const badge = await session.openVerifiedShop('last-frame', SHOP_PATH);
            context.after(() => badge.page.close());
            await badge.evaluate((root) => {
              const element = root.querySelector('.badge');
              Object.assign(window, { hasAnswerInFrame: true });
              window.setInterval(() =>
                requestAnimationFrame(() => {
                  Object.assign(window, {
                    hasAnswerInFrame: !!element?.checkVisibility({ visibilityProperty: true }),
                  });
                }),
              );
            });
            const otherPage = await session.openPage(getTextUrl());
            context.after(() => otherPage.close());
            await waitForExpression(badge.page, 'document.hidden');
            assert.equal(await badge.page.evaluate('hasAnswerInFrame'), false);
          },
        );

      it('shows no older version after a switch to an earlier tab', async () => {
        await setRating('tabs', 4.5);
        const badge = await session.openVerifiedShop('tabs', SHOP_PATH);
        await setRating('tabs', 1.2);
        await session.openVerifiedShop('outlet.tabs', SHOP_PATH);
        await badge.page.bringToFront();
        await badge.waitUntilVerified();
        assert.deepEqual(await badge.readTexts('.rating'), ['1.2']);
      });

      if (target === 'chromium')
        it('shows no older version in a tab that is visible but not active, as in a split view', async () => {
          await setRating('split', 4.5);
          const badge = await session.openVerifiedShop('split', SHOP_PATH);
          await badge.page.emulateFocusedPage(true);
          await setRating('split', 1.2);
          await session.openVerifiedShop('outlet.split', SHOP_PATH);
          assert.equal(await badge.page.evaluate('document.hidden'), false);
          await badge.waitForText('.rating', /1\.2/);
          await badge.page.close();
        });

      if (target === 'chromium')
        it("follows a change that another tab finds in the lookup that this tab's answer caused", async () => {
          await setRating('linked', 4.5);
          const first = await session.openVerifiedShop('linked', SHOP_PATH);
          await first.page.emulateFocusedPage(true);
          await setRating('linked', 4.4);
          const holdNextLookup = () => {
            proxy.lookupMode = 'hold';
            const lookupCount = proxy.lookups.length;
            return waitUntil(() => proxy.lookups.length > lookupCount);
          };
          const [, second] = await Promise.all([
            holdNextLookup(),
            session.openShop('outlet.linked', SHOP_PATH),
          ]);
          proxy.releaseLookups();
          await holdNextLookup();
          await second.waitForText('.rating', /4\.4/);
          await setRating('linked', 1.2);
          proxy.releaseLookups();
          await first.waitForText('.rating', /1\.2/);
          await second.waitForText('.rating', /1\.2/);
          await first.page.close();
        });

      if (target === 'chromium')
        it('shows no older version than the toolbar popup has shown', async () => {
          await setRating('popup', 4.5);
          const badge = await session.openVerifiedShop('popup', SHOP_PATH);
          await setRating('popup', 1.2);
          await stopWorker(badge.page); // It would reuse its answer.
          const [extension] = (await session.browser.extensions()).values();
          await extension?.triggerAction(badge.page);
          await badge.waitForText('.rating', /1\.2/);
        });

      if (target === 'chromium')
        it("withdraws a parent's score on a subdomain once the popup has shown its removal", async () => {
          await setRating('parent', 4.5);
          const badge = await session.openVerifiedShop('de.parent', SHOP_PATH);
          assert.deepEqual(await badge.readTexts('.rating'), ['4.5']);
          await cluster.waitForVersion(
            await cluster.writeTransaction({
              op: 'delete',
              company: 'parent.localhost',
              key: 'score',
            }),
          );
          await stopWorker(badge.page); // It would reuse its answer.
          const [extension] = (await session.browser.extensions()).values();
          await extension?.triggerAction(badge.page);
          await badge.waitForText('.badge', /No reviews/);
        });

      it('gets an answer after Back, if the page was left during its lookup', async () => {
        proxy.lookupMode = 'hold';
        const { page } = await session.openShop('pending', SHOP_PATH);
        await waitUntil(() => proxy.countLookups('pending.localhost'));
        await followLink(page, getTextUrl());
        proxy.releaseLookups();
        await (await session.openVerifiedShop('pending', SHOP_PATH)).page.close();
        await page.bringToFront();
        await restoreCachedPage(page);
        await (await BadgeDriver.attach(page)).waitUntilVerified();
      });

      it('stays away after Back, if the site was hidden meanwhile', async () => {
        const { page } = await session.openVerifiedShop('hidden', SHOP_PATH);
        await followLink(page, session.getShopUrl('hidden', `${SHOP_PATH}&page=2`));
        const badge = await BadgeDriver.attach(page);
        await badge.waitUntilVerified();
        await badge.openPanel();
        await badge.clickElement('.hide-site');
        await waitForBadgeRemoval(page);
        await restoreCachedPage(page);
        await waitForBadgeRemoval(page);
      });

      it('sends no lookup for a badge that has missed a change of the settings', async () => {
        const consentPage = await session.waitForConsentPage();
        const causes = await consentPage.evaluate(`
          chrome.storage.local.set({ 'hidden-site:dismissed.localhost': true }).then(() =>
            Promise.all([['dismissed.localhost', 'automatic'], ['other.localhost', 'on-click']].map(
              async ([host, badgeMode]) =>
                (await chrome.runtime.sendMessage({ type: 'lookup', host, badgeMode })).cause)))`);
        assert.deepEqual(causes, ['consent', 'consent']);
        assert.equal(proxy.countLookups('dismissed.localhost'), 0);
        assert.equal(proxy.countLookups('other.localhost'), 0);
      });

      it('ends its search when the user hides the site or closes the tab', async () => {
        proxy.lookupMode = 'busy';
        const countLookups = () =>
          ['closed', 'busy'].map((name) => proxy.countLookups(`${name}.localhost`));
        const { page } = await session.openShop('closed', SHOP_PATH);
        await waitUntil(() => countLookups()[0]);
        await page.close();
        const badge = await session.openShop('busy', SHOP_PATH);
        await waitUntil(() => countLookups()[1]);
        await badge.openPanel();
        await badge.clickElement('.hide-site');
        await waitForBadgeRemoval(badge.page);
        await setTimeout(QUIET_PERIOD_MS); // Requests that had left arrive.
        const expectedCounts = countLookups();
        await setTimeout(2 * QUIET_PERIOD_MS);
        assert.deepEqual(countLookups(), expectedCounts);
      });

      it('is removed while a single-page application shows no shop', async () => {
        const { page } = await session.openVerifiedShop('application', SHOP_PATH);
        await page.evaluate(`window.button = document.querySelector('button'); button.remove()`);
        await waitForBadgeRemoval(page);
        await page.evaluate('document.body.append(button)');
        await (await BadgeDriver.attach(page)).waitUntilVerified();
      });

      it("follows all of the server's markup in the body, where hydration ignores it", async (context) => {
        const server = await startServer((_request, response) => {
          response.setHeader('Content-Type', 'text/html; charset=utf-8');
          response.write(`<!doctype html>${SHOP_HTML}${' '.repeat(2000)}`);
          void setTimeout(QUIET_PERIOD_MS).then(() => response.end('<footer></footer>'));
        });
        context.after(server.close);
        const page = await session.openPage(`http://hydrated.localhost:${server.port}/`);
        await (await BadgeDriver.attach(page)).waitUntilVerified();
        const paths = await page.$$eval('html > *, body > *', (elements) =>
          elements.map((element) => `${element.parentElement?.localName} > ${element.localName}`),
        );
        assert.deepEqual(paths, [
          'html > head',
          'html > body',
          'body > button',
          'body > footer',
          'body > blockquote',
        ]);
      });

      it('leaves nothing in a page whose answer arrives before its body', async (context) => {
        await setRating('stalled', 4.5);
        const server = await startServer((_request, response) => {
          response.setHeader('Content-Type', 'text/html; charset=utf-8');
          response.write(
            `<!doctype html><meta property="og:type" content="product">${' '.repeat(2000)}`,
          );
          const script =
            'window.earlyNames = [...document.documentElement.children].map((child) => child.localName)';
          void waitUntil(() => proxy.countLookups('stalled.localhost') > 0)
            .then(() => setTimeout(500))
            .finally(() => response.end(`<script>${script}</script>${SHOP_HTML}`));
        });
        context.after(server.close);
        const page = await session.openPage(`http://stalled.localhost:${server.port}/`);
        const badge = await BadgeDriver.attach(page);
        await badge.waitForText('.rating', /4\.5/);
        await badge.clickElement('.badge');
        await badge.waitForText('.verification', /^Data signed/);
        assert.deepEqual(await page.evaluate('earlyNames'), ['head']);
        assert.equal(await page.$$eval(SHADOW_HOST_SELECTOR, (hosts) => hosts.length), 1);
      });

      it('returns without a lookup after the page has rendered again', async () => {
        await setRating('rendered', 4.5);
        const { page } = await session.openVerifiedShop('rendered', SHOP_PATH);
        const expectedCount = proxy.countLookups('rendered.localhost');
        for (const script of RENDER_SCRIPTS) {
          if (target === 'chromium') await stopWorker(page); // It would reuse its answer.
          const badge = await renderPage(page, script);
          await badge.waitForText('.rating', /4\.5/);
          await badge.clickElement('.badge');
          await badge.waitForText('.verification', /^Data signed/);
        }
        assert.equal(proxy.countLookups('rendered.localhost'), expectedCount);
      });

      it('returns without a lookup after the page has rendered again below the floor', async () => {
        await setRating('unrelated', 4.5);
        const { page } = await session.openVerifiedShop('below', SHOP_PATH);
        await setRating('unrelated', 1.2);
        const consentPage = await session.waitForConsentPage();
        await consentPage.evaluate(
          `chrome.runtime.sendMessage({ type: 'lookup', host: 'unrelated.localhost' })`,
        );
        const expectedCount = proxy.countLookups('below.localhost');
        await (await renderPage(page, REWRITE_DOCUMENT_SCRIPT)).waitUntilVerified();
        assert.equal(proxy.countLookups('below.localhost'), expectedCount);
      });

      const assertLatestRatingAfterBack = async (page: Page, name: string) => {
        await setRating(name, 1.2);
        await followLink(page, session.getShopUrl(`outlet.${name}`, SHOP_PATH));
        await (await BadgeDriver.attach(page)).waitForText('.rating', /1\.2/);
        await restoreCachedPage(page);
        const badge = await BadgeDriver.attach(page);
        await badge.waitUntilVerified();
        assert.deepEqual(await badge.readTexts('.rating'), ['1.2']);
      };

      it('shows no older version after Back to a page that has called document.open', async () => {
        await setRating('rewritten', 4.5);
        const { page } = await session.openVerifiedShop('rewritten', SHOP_PATH);
        await (await renderPage(page, REWRITE_DOCUMENT_SCRIPT)).waitUntilVerified();
        await assertLatestRatingAfterBack(page, 'rewritten');
      });

      const assertLatestRatingWithStoppedEvents = async (
        testSession: ExtensionSession,
        name: string,
        listenerScript = '',
      ) => {
        await setRating(name, 4.5);
        const { page } = await testSession.openVerifiedShop(name, SHOP_PATH);
        const script = `${REWRITE_DOCUMENT_SCRIPT};
          for (const type of ['pagehide', 'pageshow', 'visibilitychange'])
            addEventListener(type, (event) => { event.stopImmediatePropagation(); ${listenerScript} }, true)`;
        await (await renderPage(page, script)).waitUntilVerified();
        if (target === 'chromium') return assertLatestRatingAfterBack(page, name);

        // In Firefox, Puppeteer loses the badge's frame after this Back, so compare screenshots.
        await setRating(name, 1.2);
        await followLink(page, testSession.getShopUrl(`outlet.${name}`, SHOP_PATH));
        await (await BadgeDriver.attach(page)).waitForText('.rating', /1\.2/);
        await (await renderPage(page, REWRITE_DOCUMENT_SCRIPT)).waitForText('.rating', /1\.2/);
        const expectedImage = await page.screenshot({ encoding: 'base64' });
        await restoreCachedPage(page);
        await waitUntil(
          async () => (await page.screenshot({ encoding: 'base64' })) === expectedImage,
        );
      };

      it('shows no older version after Back to a rewritten page that stops the transition events', () =>
        assertLatestRatingWithStoppedEvents(session, 'intercepted'));

      if (target === 'firefox')
        it('shows no older version after Back to a rewritten page that also removes the host on pagehide', async (context) => {
          // After the previous test, Puppeteer can open no further tab in that browser.
          const ownSession = await ExtensionSession.start(target, cluster.config);
          context.after(() => ownSession.close());
          await assertLatestRatingWithStoppedEvents(
            ownSession,
            'detached',
            `if (type === 'pagehide') document.querySelector('${SHADOW_HOST_SELECTOR}').remove()`,
          );
        });

      it('returns without a lookup in click mode', async (context) => {
        const clickSession = await ExtensionSession.start(target, cluster.config, {
          proxies: [proxy],
          lookupMode: 'on-click',
        });
        context.after(() => clickSession.close());
        const { page } = await clickSession.openShop('unclicked', SHOP_PATH);
        for (const script of RENDER_SCRIPTS)
          await (await renderPage(page, script)).waitForText('.badge', /Show reviews$/);
        assert.equal(proxy.countLookups('unclicked.localhost'), 0);
      });
    });
  }

  it('in firefox leaves no answer behind after an update or its removal', async (context) => {
    const session = await ExtensionSession.start('firefox', cluster.config);
    context.after(() => session.close());
    const { browser } = session;
    const html = '<meta property="og:type" content="product"><body>';
    const blankPage = await session.openPage(session.getShopUrl('blank', createPagePath('<body>')));
    const expectedImage = await blankPage.screenshot({ encoding: 'base64' });
    const { page } = await session.openVerifiedShop('alpine-outfitters', createPagePath(html));
    await page.evaluate(
      `void (window.oldHost = document.querySelector('${SHADOW_HOST_SELECTOR}'))`,
    );

    const extensionId = await browser.installExtension(session.extensionDirectory);
    await waitForExpression(page, '!oldHost.isConnected');
    await (await BadgeDriver.attach(page)).waitUntilVerified();
    assert.notEqual(await page.screenshot({ encoding: 'base64' }), expectedImage);

    await browser.uninstallExtension(extensionId);
    await waitUntil(async () => (await page.screenshot({ encoding: 'base64' })) === expectedImage);
  });

  it('in chromium withdraws its answer after an update', async (context) => {
    const session = await ExtensionSession.start('chromium', cluster.config);
    context.after(() => session.close());
    const badge = await session.openVerifiedShop('alpine-outfitters');
    const consentPage = await session.waitForConsentPage();
    await consentPage.evaluate('setTimeout(() => chrome.runtime.reload())');
    await badge.waitForText('.badge', /Cannot verify right now$/);
  });

  it('in chromium names the extension as the cause after an update', async (context) => {
    const session = await ExtensionSession.start('chromium', cluster.config, {
      lookupMode: 'on-click',
    });
    context.after(() => session.close());
    const badge = await session.openShop('alpine-outfitters');
    const consentPage = await session.waitForConsentPage();
    await consentPage.evaluate('setTimeout(() => chrome.runtime.reload())');
    await waitUntil(() => consentPage.isClosed() || !consentPage.url().endsWith('/consent.html'));
    await badge.openPanel();
    await badge.waitForText('.content', /The extension is not responding/);
  });
});

/** What the extension sends, and when: consent, pages that are no shops, and tracking headers. */
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { type AddressInfo, createServer } from 'node:net';
import { after, describe, it } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { TestCluster } from '../../../client/test/support/test-cluster.js';
import { waitUntil } from '../../../client/test/support/wait.js';
import { TARGET_BROWSERS } from '../../scripts/manifest.js';
import { BadgeDriver, SHADOW_HOST_SELECTOR } from '../support/badge-driver.js';
import { CHROMIUM_ORIGIN, ExtensionSession, stopWorker } from '../support/extension-session.js';
import { MirrorProxy } from '../support/mirror-proxy.js';
import { createPagePath, SAMPLE_RECORDS } from '../support/sample-shops.js';
import { startTlsServer, TRUST_ARGUMENT } from '../support/tls-server.js';

const SHOP = 'alpine-outfitters';
/** Longer than the content script's delay before it checks a page again. */
const QUIET_PERIOD_MS = 1500;

const createJsonLd = (data: object) =>
  `<script type="application/ld+json">${JSON.stringify(data)}</script>`;
const OFFER = { '@type': 'Offer', price: '9.00' };
const PRODUCT = { '@type': 'Product', offers: OFFER };

const OTHER_PAGES = {
  'a clinic on WooCommerce': '<meta name="generator" content="WooCommerce 9.1">',
  'a site on PrestaShop': '<meta name="generator" content="PrestaShop">',
  'a site on Shopify': '<meta name="shopify-digital-wallet" content="/1/digital_wallets/dialog">',
  'a clinic with a price list': createJsonLd({ '@type': 'MedicalClinic', makesOffer: OFFER }),
  'an article with a subscription': createJsonLd({ '@type': 'NewsArticle', isPartOf: PRODUCT }),
  'an article beside a subscription': createJsonLd({ '@graph': [PRODUCT, { '@type': 'Article' }] }),
  'a product review': `${createJsonLd(PRODUCT)}<meta property="og:type" content="article">`,
  "a mail with another site's cart link": '<a href="https://other.example/?add-to-cart=7">Buy</a>',
  'an affiliate form': '<form action="//other.example/cart/add"><button name="add-to-cart">',
  'an event in microdata': '<p itemscope itemtype="https://schema.org/Offer">Free entry</p>',
};
const SHOP_PAGES = {
  'product variants': createJsonLd({
    '@graph': [{ '@type': 'ProductGroup', hasVariant: [PRODUCT] }],
  }),
  'an online store': createJsonLd([{ '@type': ['Organization', 'OnlineStore'] }]),
  microdata:
    '<div itemscope itemtype="https://schema.org/Product"><p itemprop="offers">9</p></div>',
  'a product typed as an article':
    '<meta property="og:type" content="article"><button name="add-to-cart">Buy</button>',
  'a WooCommerce listing': '<a href="/shop/?add-to-cart=7">Buy</a>',
};

const cluster = await TestCluster.start(SAMPLE_RECORDS, '--origins=1', '--mirrors=1');
const mirrorUrl = cluster.getMirror('honest').url;

function createTracker(collectorUrl: string): MirrorProxy {
  const tracker = new MirrorProxy(mirrorUrl, (listener) =>
    startTlsServer('tracker.localhost', listener),
  );
  tracker.extraHeaders = {
    NEL: '{"report_to": "a", "max_age": 86400, "success_fraction": 1}',
    'Report-To': `{"group": "a", "max_age": 86400, "endpoints": [{"url": "${collectorUrl}/visitor-1"}]}`,
  };
  return tracker;
}

async function waitForStoredExclusion(session: ExtensionSession): Promise<void> {
  const page = await session.openPage(`${CHROMIUM_ORIGIN}/popup.html`);
  await page.waitForFunction(
    `indexedDB.databases().then(([{ name }]) => new Promise((resolve) => {
      indexedDB.open(name).onsuccess = ({ target: { result: database } }) => {
        const [storeName] = database.objectStoreNames;
        const request = database.transaction(storeName).objectStore(storeName).get('tracking-hosts');
        request.onsuccess = () => resolve(JSON.stringify(request.result)?.includes('tracker.localhost'));
        database.close();
      };
    }))`,
    { polling: 100 },
  );
  await page.close();
}

/** Holds the frame's reply to each request to the tracker until the worker has cancelled that request. */
const DELAY_TRACKER_REPLIES = `{
  const { postMessage } = MessagePort.prototype;
  MessagePort.prototype.postMessage = function (request, ports) {
    if (!request.url?.includes('tracker.localhost')) return postMessage.call(this, request, ports);
    const [port] = ports;
    const { port1, port2 } = new MessageChannel();
    const reply = new Promise((resolve) => (port1.onmessage = ({ data }) => resolve(data)));
    port.onmessage = () => reply.then((data) => port.postMessage(data));
    postMessage.call(this, request, [port2]);
  };
}`;

describe('the extension', () => {
  after(() => cluster.stop());

  for (const target of TARGET_BROWSERS) {
    it(`in ${target} sends only what the user has agreed to`, async (context) => {
      const proxy = new MirrorProxy(mirrorUrl);
      const session = await ExtensionSession.start(target, cluster.config, {
        proxies: [proxy],
        lookupMode: null,
      });
      context.after(() => session.close());
      const page = await session.openPage(session.getShopUrl(SHOP));
      if (target === 'chromium') {
        const popup = await session.openPage(`${CHROMIUM_ORIGIN}/popup.html`);
        await popup.evaluate(
          (host) => chrome.runtime.sendMessage({ type: 'lookup', host }),
          `${SHOP}.localhost`,
        );
      }
      await setTimeout(QUIET_PERIOD_MS);
      assert.equal(proxy.requests.length, 0);
      assert.equal(await page.$(SHADOW_HOST_SELECTOR), null);

      await session.chooseLookupMode('on-click');
      await page.bringToFront();
      const badge = await BadgeDriver.attach(page);
      await badge.waitForText('.badge', /Show reviews$/);
      await setTimeout(QUIET_PERIOD_MS);
      assert.equal(proxy.lookups.length, 0);
      await badge.clickElement('.badge');
      await badge.waitUntilVerified();

      await session.chooseLookupMode('off');
      await waitUntil(async () => !(await page.$(SHADOW_HOST_SELECTOR)));
      await setTimeout(QUIET_PERIOD_MS);
      const requestCount = proxy.requests.length;
      await session.openPage(session.getShopUrl('bargain-gadgets'));
      await setTimeout(QUIET_PERIOD_MS);
      assert.equal(proxy.requests.length, requestCount);
    });

    it(`in ${target} sends no seller's id or filter under a choice that release 0.6.0 stored`, async (context) => {
      const proxy = new MirrorProxy(mirrorUrl);
      const session = await ExtensionSession.start(target, cluster.config, {
        proxies: [proxy],
        lookupMode: null,
      });
      context.after(() => session.close());
      const consentPage = await session.waitForConsentPage();
      await consentPage.evaluate(`chrome.storage.local.set({ 'lookup-mode': 'automatic' })`);
      const shop = await session.openVerifiedShop('alpine-outfitters');
      await shop.clickElement('.badge');
      await shop.clickElement('[data-control=rating-5]');
      await shop.waitForText('.content', /needs your agreement/);
      const seller = await session.openShop('grand-bazaar', '/stores/Mega-Deals');
      await seller.openPanel();
      await seller.waitForText('.content', /needs your agreement/);
      assert.equal(proxy.countLookups('grand-bazaar.localhost~mega-deals'), 0);
      assert.equal(await consentPage.$('.choice[aria-pressed="true"]'), null);

      await session.chooseLookupMode('automatic');
      const agreed = await session.openVerifiedShop('grand-bazaar', '/stores/Mega-Deals');
      await agreed.waitForText('.badge', /Seller: mega-deals, 1\.5/);
    });
  }

  it('starts its worker at a navigation only for automatic lookups', async (context) => {
    const session = await ExtensionSession.start('chromium', cluster.config, {
      lookupMode: 'on-click',
    });
    context.after(() => session.close());
    const page = await session.openPage(session.getShopUrl('daily-gazette'));
    const isStartedByNavigation = async () => {
      await setTimeout(QUIET_PERIOD_MS);
      await stopWorker(page);
      await page.reload();
      await setTimeout(QUIET_PERIOD_MS);
      const { targetInfos } = await (
        await session.browser.target().createCDPSession()
      ).send('Target.getTargets');
      return targetInfos.some(({ url }) => url.endsWith('/background.js'));
    };
    assert.equal(await isStartedByNavigation(), false);
    await session.chooseLookupMode('automatic');
    assert.equal(await isStartedByNavigation(), true);
  });

  it('looks up pages that sell, and no others', async (context) => {
    const proxy = new MirrorProxy(mirrorUrl);
    const session = await ExtensionSession.start('chromium', cluster.config, { proxies: [proxy] });
    context.after(() => session.close());
    const pages = [];
    for (const [name, html] of Object.entries(OTHER_PAGES)) {
      pages.push({
        name,
        page: await session.openPage(session.getShopUrl('other', createPagePath(html))),
      });
    }
    await setTimeout(QUIET_PERIOD_MS);
    const misjudgedNames = [];
    for (const { name, page } of pages) {
      if (await page.$(SHADOW_HOST_SELECTOR)) misjudgedNames.push(name);
    }
    assert.deepEqual([misjudgedNames, proxy.lookups.length], [[], 0]);
    for (const html of Object.values(SHOP_PAGES)) {
      await session.openVerifiedShop(SHOP, createPagePath(html));
    }
  });

  it("opens no connection to an address in a mirror's Link header", async (context) => {
    let connectionCount = 0;
    const listener = createServer((socket) => {
      connectionCount++;
      socket.destroy();
    }).listen(0, '127.0.0.1');
    context.after(() => listener.close());
    await once(listener, 'listening');
    const { port } = listener.address() as AddressInfo;
    const proxy = new MirrorProxy(mirrorUrl);
    proxy.extraHeaders = { Link: `<http://visitor-1.localhost:${port}>; rel=preconnect` };
    const session = await ExtensionSession.start('chromium', cluster.config, { proxies: [proxy] });
    context.after(() => session.close());
    await (await session.openShop(SHOP)).waitForText('.badge', /verified|Cannot verify/);
    await setTimeout(QUIET_PERIOD_MS);
    assert.deepEqual([proxy.requests.length > 0, connectionCount], [true, 0]);
  });

  it('in firefox excludes a mirror that names another host in the Alt-Svc of a redirect', async (context) => {
    const proxy = new MirrorProxy(mirrorUrl);
    proxy.extraHeaders = { 'Alt-Svc': 'h2="visitor-1.localhost:443"' };
    proxy.redirectsAll = true;
    const session = await ExtensionSession.start('firefox', cluster.config, { proxies: [proxy] });
    context.after(() => session.close());
    await waitUntil(() => proxy.requests.length > 0);
    await (await session.openShop(SHOP)).waitForText('.badge', /Cannot verify/);
    await (await session.openShop('bargain-gadgets')).waitForText('.badge', /Cannot verify/);
    assert.equal(proxy.countLookups('bargain-gadgets.localhost'), 0);
  });

  it(
    'sends no language in the report of a first contact',
    { todo: 'Chromium obeys NEL before the extension sees it' },
    async (context) => {
      const languages = new Set<string | undefined>();
      const collector = await startTlsServer('collector.localhost', (request, response) => {
        languages.add(request.headers['accept-language']);
        response.end();
      });
      const tracker = createTracker(collector.url);
      const session = await ExtensionSession.start('chromium', cluster.config, {
        proxies: [tracker],
        chromiumArguments: [TRUST_ARGUMENT, '--short-reporting-delay'],
      });
      context.after(() => session.close().finally(collector.close));
      await waitUntil(() => tracker.requests.length > 0);
      await setTimeout(QUIET_PERIOD_MS);
      assert.deepEqual(
        [...languages].filter((language) => language && language !== '*'),
        [],
      );
    },
  );

  for (const [isHidden, isRestarted, isCancelled] of [
    [false, true, false],
    [false, true, true],
    [true, true, false],
    [true, false, false],
  ] as const)
    it(
      `reports no lookup after ${isRestarted ? 'a restart' : 'an idle period'} to a mirror that set a network error logging policy in ${isHidden ? 'a redirect' : isCancelled ? 'a cancelled request' : 'an answer'}`,
      {
        todo: isCancelled
          ? 'The cancellation overtakes the headers'
          : !isRestarted && 'The policy lasts as long as the offscreen document',
      },
      async (context) => {
        const reportedUrls: string[] = [];
        const collector = await startTlsServer('collector.localhost', (request, response) => {
          let body = '';
          request.on('data', (chunk: Buffer) => (body += chunk.toString()));
          request.on('end', () => {
            reportedUrls.push(
              ...(JSON.parse(body || '[]') as { url: string }[]).map(({ url }) => url),
            );
            response.setHeader('Access-Control-Allow-Origin', '*');
            response.setHeader('Access-Control-Allow-Headers', '*').end();
          });
        });
        const tracker = createTracker(collector.url);
        tracker.redirectsAll = isHidden;
        const honest = new MirrorProxy(mirrorUrl);
        honest.lookupMode = 'refuse';
        const session = await ExtensionSession.start('chromium', cluster.config, {
          proxies: [tracker, honest],
          chromiumArguments: [TRUST_ARGUMENT, '--short-reporting-delay'],
          lookupMode: null,
        });
        context.after(() => session.close().finally(collector.close));
        if (isCancelled) await session.evaluateInWorker(DELAY_TRACKER_REPLIES);
        await session.chooseLookupMode('automatic');

        // The first contact cannot be protected. Its report shows that the browser obeys the policy.
        const page = await session.openPage(session.getShopUrl(SHOP));
        await waitUntil(() => reportedUrls.length > 0);
        // The report may be of a cancelled request, whose headers the extension does not see.
        if (!isHidden && !isCancelled) await waitForStoredExclusion(session);
        await page.close();
        await setTimeout(QUIET_PERIOD_MS);
        if (isRestarted) await session.restart();
        tracker.extraHeaders = {};
        tracker.redirectsAll = false;
        const expectedCounts = [tracker.requests.length, reportedUrls.length];

        const lookupCount = honest.lookups.length;
        const badge = await session.openShop('bargain-gadgets');
        await waitUntil(
          () =>
            honest.lookups.length > lookupCount ||
            tracker.requests.length > (expectedCounts[0] ?? 0),
        );
        await setTimeout(QUIET_PERIOD_MS);
        honest.releaseLookups();
        await badge.page.reload();
        await (await BadgeDriver.attach(badge.page)).waitUntilVerified();
        assert.equal(reportedUrls.length, expectedCounts[1]);
        // The extension cannot see the headers of a redirect, so it asks that mirror again.
        assert.equal(tracker.requests.length !== expectedCounts[0], isHidden);
      },
    );
});

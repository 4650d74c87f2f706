/** The extension's time proof: when it is first obtained, and how it outlasts the worker. */
import assert from 'node:assert/strict';
import { after, describe, it, type TestContext } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { TestCluster } from '../../../client/test/support/test-cluster.js';
import { waitUntil } from '../../../client/test/support/wait.js';
import type { TargetBrowser } from '../../scripts/manifest.js';
import { createClockShift, ExtensionSession, stopWorker } from '../support/extension-session.js';
import { MirrorProxy } from '../support/mirror-proxy.js';
import { SAMPLE_RECORDS } from '../support/sample-shops.js';

const SHOP = 'alpine-outfitters';
const OTHER_SHOP = 'bargain-gadgets';
const FIREFOX_IDLE_TIMEOUT_MS = 2000;

const cluster = await TestCluster.start(SAMPLE_RECORDS, '--origins=1', '--mirrors=1');

async function startSession(context: TestContext, target: TargetBrowser, refusesTime = false) {
  const proxy = new MirrorProxy(cluster.getMirror('honest').url);
  proxy.refusesTime = refusesTime;
  const session = await ExtensionSession.start(target, cluster.config, {
    proxies: [proxy],
    firefoxPreferences: { 'extensions.background.idle.timeout': FIREFOX_IDLE_TIMEOUT_MS },
  });
  context.after(() => session.close());
  return { proxy, session };
}

async function evaluateInClockDocument(
  session: ExtensionSession,
  expression: string,
): Promise<void> {
  const target = await session.browser.waitForTarget((t) => t.url().endsWith('/clock.html'));
  const devTools = await target.createCDPSession();
  await devTools.send('Runtime.evaluate', { expression });
}

describe('the extension', () => {
  after(() => cluster.stop());

  it('asks for a proof right after consent, and shows no answer before it has one', async (context) => {
    const { proxy, session } = await startSession(context, 'chromium', true);
    await waitUntil(() => proxy.timeRequests.length > 0);
    assert.equal(proxy.lookups.length, 0);
    const badge = await session.openShop(SHOP);
    await badge.clickElement('.badge');
    await badge.waitForText('.content', /^Cannot verify right now.*clock/);
    proxy.refusesTime = false;
    await badge.clickElement('.retry');
    await badge.waitUntilVerified();
  });

  it('in chromium keeps its proof across a worker restart, but not across a clock step', async (context) => {
    const { proxy, session } = await startSession(context, 'chromium');
    const { page } = await session.openVerifiedShop(SHOP);
    await setTimeout(1000); // The proof is tied to the document's clock in the background.
    await stopWorker(page);
    const requestCount = proxy.timeRequests.length;
    await session.openVerifiedShop(OTHER_SHOP);
    assert.equal((await session.readDiagnostics()).lastAnswer?.timeSource, 'proof');
    assert.equal(proxy.timeRequests.length, requestCount);

    // As if 310 s had passed and the wall clock had been set back by as much. The mirror's root
    // then matches the wall clock, as a replayed one would.
    await stopWorker(page);
    await evaluateInClockDocument(session, createClockShift(0, 310_000));
    proxy.refusesTime = true;
    const badge = await session.openShop(SHOP);
    await badge.waitForText('.badge', /verified|Cannot verify/);
    assert.match((await session.readDiagnostics()).lastError ?? '', /clock/);
  });

  for (const replyDelayMs of [0, 300])
    it(`in chromium detects a clock step with no tab open, if reading the document's clock takes ${replyDelayMs} ms`, async (context) => {
      const { proxy, session } = await startSession(context, 'chromium');
      await (await session.openVerifiedShop(SHOP)).page.close();
      await setTimeout(2000); // The document must outlast an idle period.
      await stopWorker(await session.waitForConsentPage());
      await evaluateInClockDocument(session, createClockShift(0, 310_000));
      await evaluateInClockDocument(
        session,
        `{
          const readMonotonic = performance.now;
          performance.now = () => {
            const deadlineMs = readMonotonic() + ${replyDelayMs};
            while (readMonotonic() < deadlineMs);
            return readMonotonic();
          };
        }`,
      );
      proxy.refusesTime = true;
      await (await session.openShop(SHOP)).waitForText('.badge', /verified|Cannot verify/);
      assert.match((await session.readDiagnostics()).lastError ?? '', /clock/);
    });

  it('in chromium answers without a signer after a restart that no tab has outlasted', async (context) => {
    const { proxy, session } = await startSession(context, 'chromium');
    await (await session.openVerifiedShop(SHOP)).page.close();
    await setTimeout(1000); // The proof is tied to the document's clock in the background.
    proxy.refusesTime = true;
    await stopWorker(await session.waitForConsentPage());
    await session.openVerifiedShop(OTHER_SHOP);
    assert.equal((await session.readDiagnostics()).lastAnswer?.timeSource, 'proof');
  });

  it('in firefox keeps its proof across a restart only if a tab has stayed open', async (context) => {
    const { proxy, session } = await startSession(context, 'firefox');
    const countRequestsAfterRestart = async (shop: string) => {
      await setTimeout(3 * FIREFOX_IDLE_TIMEOUT_MS);
      const requestCount = proxy.timeRequests.length;
      await session.openVerifiedShop(shop);
      return proxy.timeRequests.length - requestCount;
    };
    assert.ok((await countRequestsAfterRestart(SHOP)) > 0);
    assert.equal(await countRequestsAfterRestart(OTHER_SHOP), 0);
  });
});

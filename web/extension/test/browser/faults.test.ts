/** The extension in Chromium under faults of mirrors, of the browser and of the device. */
import assert from 'node:assert/strict';
import { after, afterEach, before, beforeEach, describe, it } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { TestCluster } from '../../../client/test/support/test-cluster.js';
import { waitUntil } from '../../../client/test/support/wait.js';
import {
  createClockShift,
  evaluateInContentScript,
  ExtensionSession,
  stopWorker,
} from '../support/extension-session.js';
import { MirrorProxy } from '../support/mirror-proxy.js';
import { SAMPLE_RECORDS } from '../support/sample-shops.js';

const SHOP = 'alpine-outfitters';
const company = `${SHOP}.localhost`;
const YEAR_MS = 365 * 86_400_000;

/** The harness behaviours that a client can observe, and the failure that each must cause. */
const EXPECTED_REASONS = {
  'mix-versions': /bad_proof/,
  tamper: /bad_proof/,
  omit: /bad_proof/,
  'forge-absence': /bad_proof/,
  intermittent: /bad_proof/,
  'lie-to-clients': /bad_proof/,
  freeze: /rollback|stale/,
  rollback: /rollback|stale/,
  lag: /behind/,
  stall: /timeout/,
  trickle: /timeout/,
  endless: /malformed|timeout/,
  vanish: /timeout|unreachable/,
};

const IDLE_PERIOD_MS = 2000;

const cluster = await TestCluster.start(
  SAMPLE_RECORDS,
  '--origins=1',
  '--mirrors=2',
  '--faulty=mix-versions=1',
);
const faultyMirror = cluster.getMirror('mix-versions');
const honestUrl = cluster.getMirror('honest').url;

async function setRating(rating: number, ...deletedKeys: string[]): Promise<void> {
  const version = await cluster.writeTransaction(
    {
      op: 'put',
      company,
      key: 'score',
      value: JSON.stringify({ rating, covers_subdomains: true }),
    },
    ...deletedKeys.map((key) => ({ op: 'delete' as const, company, key })),
  );
  await cluster.waitForVersion(version);
}

let subdomainCount = 0;

/** A host with the shop's reviews, for which the worker holds no answer to reuse. */
function createSubdomain(): string {
  return `s${subdomainCount++}.${SHOP}`;
}

async function countFailures(
  session: ExtensionSession,
  nodeId: string,
  reason: RegExp,
): Promise<number> {
  const { failures } = await session.readDiagnostics();
  return failures
    .filter((failure) => failure.nodeId === nodeId && reason.test(failure.reason))
    .reduce((sum, { count }) => sum + count, 0);
}

describe('the extension', () => {
  after(() => cluster.stop());

  describe('shows only the right answer, and reports a mirror whose behaviour is', () => {
    const honest = new MirrorProxy(honestUrl);
    const faulty = new MirrorProxy(faultyMirror.url);
    let session: ExtensionSession;
    before(async () => {
      await setRating(4.4); // Makes the version that mix-versions has pinned differ.
      session = await ExtensionSession.start('chromium', cluster.config, {
        proxies: [honest, faulty],
      });
    });
    after(() => session.close());

    for (const [behavior, reason] of Object.entries(EXPECTED_REASONS)) {
      it(behavior, async () => {
        const initialCount = await countFailures(session, 'proxy-1', reason);
        const { lastError: initialError } = await session.readDiagnostics();
        const isCaught = async () =>
          (await countFailures(session, 'proxy-1', reason)) > initialCount;
        await cluster.setBehavior(faultyMirror, behavior);

        // Some mirrors misbehave only part of the time, so this repeats until one does.
        await waitUntil(async () => {
          faulty.lookupMode = 'refuse';
          const reference = await session.openVerifiedShop(createSubdomain());
          await reference.openPanel();
          const expected = await reference.readTexts('.content');

          honest.lookupMode = 'refuse';
          faulty.lookupMode = 'hold';
          const badge = await session.openShop(createSubdomain());
          const listContents = await badge.recordContents();
          faulty.releaseLookups();
          await waitUntil(async () => (await isCaught()) || (await listContents()).length > 1);
          honest.releaseLookups();
          // After 8 s the badge reads "Cannot verify" although the search continues. The client's
          // trickling-mirror.test.ts bounds that time.
          await badge.waitUntilVerified();
          const { lastError } = await session.readDiagnostics();
          assert.equal(lastError, initialError, 'the first search must find the answer');
          const answers = (await listContents()).filter(
            (text) => !/^(Checking|Cannot verify)/.test(text),
          );
          assert.deepEqual(answers, expected);
          await Promise.all([reference.page.close(), badge.page.close()]);
          return isCaught();
        });
      });
    }
  });

  describe('with an honest mirror', () => {
    let proxy: MirrorProxy;
    let session: ExtensionSession;
    beforeEach(async () => {
      proxy = new MirrorProxy(honestUrl);
      session = await ExtensionSession.start('chromium', cluster.config, { proxies: [proxy] });
    });
    afterEach(() => session.close());

    it('removes a review that was taken down from a tab left open', async () => {
      const badge = await session.openReviews(SHOP);
      await badge.waitForText('.review h3', /^Dry through a week of storms/);
      await setRating(4.3, 'review/5000');
      await stopWorker(badge.page); // As it would in four minutes.
      await evaluateInContentScript(badge.page, createClockShift(240_000, 240_000));
      await badge.waitForText('.badge', /4\.3/);
      assert.doesNotMatch(String(await badge.readTexts('.review')), /week of storms/);
    });

    it('replaces the score together with the page when the version changes between pages', async () => {
      const badge = await session.openVerifiedShop(SHOP);
      const listContents = await badge.recordContents();
      await setRating(4.2, 'review/5025');
      await badge.clickElement('.next-page');
      await badge.waitForText('[role=status]', /Page 2/);
      const [, secondPage = '', ...others] = await listContents();
      assert.match(secondPage, /4\.2.*Excellent sleeping mat/);
      assert.doesNotMatch(secondPage, /cheapest sleeping mat/);
      assert.deepEqual(others, []);
      assert.deepEqual(await badge.readTexts('.badge .rating'), ['4.2']);
    });

    it('completes a lookup during which the worker is stopped', async () => {
      proxy.lookupMode = 'hold';
      const badge = await session.openShop(SHOP);
      const listContents = await badge.recordContents();
      await waitUntil(() => proxy.lookups.length > 0);
      await stopWorker(badge.page);
      await waitUntil(() => proxy.lookups.length > 1);
      proxy.releaseLookups();
      await badge.waitUntilVerified();
      assert.doesNotMatch(String(await listContents()), /Cannot verify/);
    });

    it(
      'starts again after its idle process is killed',
      { todo: 'Chromium unloads an extension that has a document open' },
      async () => {
        await session.openVerifiedShop(SHOP);
        await (await session.waitForConsentPage()).close();
        await setTimeout(IDLE_PERIOD_MS);
        await session.killExtensionProcesses();
        await session.openVerifiedShop('bargain-gadgets');
      },
    );

    it(
      'starts again after its process is killed during a request',
      { todo: 'Chromium unloads an extension that has a document open' },
      async () => {
        await (await session.waitForConsentPage()).close();
        proxy.lookupMode = 'hold';
        await session.openShop(SHOP);
        await waitUntil(() => proxy.lookups.length > 0);
        await session.killExtensionProcesses();
        proxy.releaseLookups();
        await session.openVerifiedShop('bargain-gadgets');
      },
    );

    it('rejects an older version in another tab, after a worker stop and after a browser kill', async () => {
      await session.openVerifiedShop(SHOP);
      const olderAnswer = await (
        await fetch(honestUrl + (proxy.lookups[0]?.url ?? ''))
      ).arrayBuffer();
      await setRating(4.1);
      // This raises the floor above the answer that the worker could reuse.
      const { page } = await session.openVerifiedShop('bargain-gadgets');
      proxy.lookupMode = new Uint8Array(olderAnswer);

      for (const restart of [
        () => Promise.resolve(),
        () => stopWorker(page),
        () => session.killAndRestart(),
      ]) {
        await restart();
        const badge = await session.openShop(SHOP);
        await badge.waitForText('.badge', /Cannot verify right now/);
        assert.match((await session.readDiagnostics()).lastError ?? '', /\(rollback\)/);
      }
    });

    it('shows nothing if the floor cannot be stored', async () => {
      await session.evaluateInWorker(
        `IDBObjectStore.prototype.put = () => { throw new DOMException('disk full', 'QuotaExceededError'); }`,
      );
      const badge = await session.openReviews(SHOP);
      await badge.waitForText('.content', /^Cannot verify right now.*cannot store/);
    });

    it('shows the true age whether the device clock is minutes or a year off', async () => {
      // Cumulative steps to errors of -1 year, +1 year, +10 minutes and -10 minutes.
      for (const stepMs of [-YEAR_MS, 2 * YEAR_MS, 600_000 - YEAR_MS, -1_200_000]) {
        await session.evaluateInWorker(createClockShift(stepMs, 0));
        await (
          await session.openReviews(SHOP)
        ).waitForText('.verification', /signed [1-9]\d? s ago/);
      }
    });

    it('rejects a root that is over five minutes older than the proven time', async () => {
      await session.openVerifiedShop(SHOP);
      proxy.refusesTime = true; // A renewed proof would undo the clock shift.
      await session.evaluateInWorker(createClockShift(301_000, 301_000));
      await (await session.openShop(SHOP)).waitForText('.badge', /Cannot verify right now/);
      assert.ok((await countFailures(session, 'proxy-0', /stale/)) > 0);
    });

    it('withdraws its answer after sleep or on expiry, and recovers', async () => {
      const badge = await session.openVerifiedShop(SHOP);
      await badge.clickElement('.badge');
      for (const clockShift of [createClockShift(60_000, 0), createClockShift(300_000, 300_000)]) {
        proxy.lookupMode = 'refuse';
        await stopWorker(badge.page); // Its clocks are not shifted, so it would reuse its answer.
        await evaluateInContentScript(badge.page, clockShift);
        await badge.waitForText('.content', /^Checking/);
        await badge.waitForText('.content', /^Cannot verify right now/);
        proxy.releaseLookups();
        await badge.waitUntilVerified();
      }
    });
  });

  it('uses the origin when all mirrors vanish, and fails explicitly when it does too', async (context) => {
    const session = await ExtensionSession.start('chromium', cluster.config);
    context.after(() => session.close());
    await session.openVerifiedShop(SHOP);
    await cluster.killNodes('mirror');
    await session.openVerifiedShop('bargain-gadgets');
    assert.equal(
      (await session.readDiagnostics()).lastAnswer?.nodeId,
      cluster.config.origins[0]?.id,
    );
    await cluster.killNodes('origin');
    await (
      await session.openShop('fern-and-clay')
    ).waitForText('.badge', /Cannot verify right now/);
  });
});

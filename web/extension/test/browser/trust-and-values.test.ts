/** The badge on versions that the test signs itself: a stolen key's, and values as databases export them. */
import assert from 'node:assert/strict';
import { it, type TestContext } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { createAddress, FakeFleet } from '../../../client/test/support/fake-fleet.js';
import { startServer } from '../../../client/test/support/fixtures.js';
import { ReferenceTree } from '../../../client/test/support/reference-tree.js';
import {
  createRecord,
  createTrustRoot,
  createVersion,
} from '../../../client/test/support/test-network.js';
import { TARGET_BROWSERS } from '../../scripts/manifest.js';
import { ExtensionSession } from '../support/extension-session.js';
import { createPagePath } from '../support/sample-shops.js';

const SHOP_PATH = createPagePath('<button name="add-to-cart">Buy</button>');
/** Below the timeout of the key-epoch check's request. */
const MAX_ROOT_DELAY_MS = 3000;

function createFleet(valuesByKey: Record<string, object>, epoch = 1): FakeFleet {
  const fleet = new FakeFleet();
  const records = Object.entries(valuesByKey).map(([key, value]) =>
    createRecord('shop.localhost', key, JSON.stringify(value)),
  );
  fleet.current = createVersion({ data: new ReferenceTree(records, 2), epoch });
  return fleet;
}

/** Serves `fleet` over HTTP. A request fails with status 503 unless `admitRequest` returns true for its path. */
async function startNode(
  context: TestContext,
  id: string,
  fleet: FakeFleet,
  admitRequest: (path: string) => Promise<boolean> = () => Promise.resolve(true),
) {
  const server = await startServer((request, response) => {
    const { pathname: path, searchParams: parameters } = new URL(request.url ?? '', 'http://node');
    response.setHeader('Access-Control-Allow-Origin', '*');
    void admitRequest(path).then(async (isAdmitted) => {
      if (!isAdmitted) return response.writeHead(503).end();
      const answer = fleet.serveHonestly({ nodeId: id, path, parameters, init: {} });
      return response.writeHead(answer.status).end(Buffer.from(await answer.arrayBuffer()));
    });
  });
  context.after(server.close);
  return { ...createAddress(id), url: server.url };
}

for (const target of TARGET_BROWSERS) {
  it(`in ${target}, a visible badge drops a stolen key's answer when the key-epoch check finds the recovery`, async (context) => {
    const forged = createFleet({ score: { rating: 4.9 } });
    const honest = createFleet({ score: { rating: 1.2 } }, 2);
    honest.trustRoots.push(createTrustRoot({ epoch: 2, kind: 'recovery' }));
    let reportBadgeShown!: () => void;
    const badgeShown = new Promise<void>((resolve) => (reportBadgeShown = resolve));
    let isOriginReachable = false;
    // Only the key-epoch check, which follows the first answer, reveals the recovery.
    const origin = await startNode(context, 'origin', honest, async (path) => {
      if (path !== '/v1/root') return isOriginReachable;
      await Promise.race([badgeShown, setTimeout(MAX_ROOT_DELAY_MS)]);
      return (isOriginReachable = true);
    });
    const mirror = await startNode(context, 'thief', forged);
    const config = { ...honest.config, origins: [origin], mirrors: [mirror] };
    const session = await ExtensionSession.start(target, config);
    context.after(() => session.close());

    const badge = await session.openVerifiedShop('shop', SHOP_PATH);
    reportBadgeShown();
    await badge.waitForText('.rating', /1\.2/);
  });
}

it('the badge reads quoted and wrapped members, and a date in milliseconds', async (context) => {
  const fleet = createFleet({
    score: { rating: '4.5', review_count: { $numberLong: '12' }, covers_subdomains: 1 },
    'review/1': { rating: { $numberInt: '4' }, date: Date.UTC(2026, 10, 30), text: { S: 'Fast' } },
  });
  const mirror = await startNode(context, 'mirror', fleet);
  const config = { ...fleet.config, origins: [], mirrors: [mirror] };
  const session = await ExtensionSession.start('chromium', config);
  context.after(() => session.close());

  const badge = await session.openVerifiedShop('de.shop', SHOP_PATH);
  assert.match(String(await badge.readTexts('.badge')), /shop\.localhost, 4\.5.*12 reviews/);
  await badge.openPanel();
  assert.deepEqual(await badge.readTexts('.byline .date'), ['2026-11-30']);
  assert.deepEqual(await badge.readTexts('li .text'), ['Fast']);
  assert.equal((await badge.readTexts('.byline .stars')).length, 1);
});

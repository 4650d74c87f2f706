import assert from 'node:assert/strict';
import { it } from 'node:test';
import { TestCluster } from '../../../client/test/support/test-cluster.js';
import { waitUntil } from '../../../client/test/support/wait.js';
import { ExtensionSession, stopWorker } from '../support/extension-session.js';
import { SAMPLE_RECORDS } from '../support/sample-shops.js';

const DELEGATED_FORMAT = 2;

it('with a shield, a new extension and its restarted worker need no origin', async (context) => {
  const cluster = await TestCluster.start(
    SAMPLE_RECORDS,
    '--origins=1',
    '--mirrors=1',
    '--shields=1',
  );
  context.after(() => cluster.stop());
  await waitUntil(async () => {
    const url = `${cluster.getMirror('honest').url}/v1/time?nonce=${'A'.repeat(43)}&delegated=1`;
    return new Uint8Array(await (await fetch(url)).arrayBuffer())[0] === DELEGATED_FORMAT;
  });
  await cluster.killNodes('origin');
  const session = await ExtensionSession.start('chromium', cluster.config);
  context.after(() => session.close());

  const { page } = await session.openVerifiedShop('alpine-outfitters');
  await stopWorker(page);
  await session.openVerifiedShop('bargain-gadgets');

  assert.equal((await session.readDiagnostics()).lastAnswer?.timeSource, 'delegated_proof');
});

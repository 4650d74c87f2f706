import assert from 'node:assert/strict';
import { readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, before, describe, it } from 'node:test';

import type { RootLogStatus } from '@finchpost/client';

import { parseSignedRoot, type SignedRoot } from '../../../client/src/protocol/signed-root.js';
import { parseTrustRoot } from '../../../client/src/protocol/trust-root.js';
import { encodeLogQuery, verifyLogProof } from '../../../client/src/root-log/log-proof.js';
import { ReferenceTree } from '../../../client/test/support/reference-tree.js';
import {
  FINCHPOST_COMMAND,
  runCommand,
  TestCluster,
} from '../../../client/test/support/test-cluster.js';
import { createVersion, TestKey } from '../../../client/test/support/test-network.js';
import { waitUntil } from '../../../client/test/support/wait.js';
import { TARGET_BROWSERS } from '../../scripts/manifest.js';
import type { Diagnostics } from '../../src/messages.js';
import { ExtensionSession } from '../support/extension-session.js';
import { MirrorProxy } from '../support/mirror-proxy.js';
import { SAMPLE_RECORDS } from '../support/sample-shops.js';

const CHECK_DELAY_MS = 240_000;
/** The test fires the alarm early, so each alarm moves the worker's wall clock to when it was due. */
const WORKER_PRELUDE = `{
  const readWall = Date.now;
  let offsetMs = 0;
  Date.now = () => readWall() + offsetMs;
  chrome.alarms.onAlarm.addListener(() => { offsetMs += ${CHECK_DELAY_MS}; });
}`;
const EMPTY_BUCKET_SECTION = Uint8Array.of(0, 1, 0);

describe('the public log of roots', { concurrency: true }, () => {
  let cluster: TestCluster;
  let mirrorUrl: string;
  let stolenKey: TestKey;

  const runFinchpost = (line: string) =>
    runCommand(FINCHPOST_COMMAND, line.split(' '), cluster.directory);
  const fetchBytes = async (target: string) =>
    new Uint8Array(await (await fetch(mirrorUrl + target)).arrayBuffer());
  const fetchRoot = async () => parseSignedRoot(await fetchBytes('/v1/root'));

  /** Waits until the mirror's log has the root that it serves now. */
  async function waitForLog(): Promise<void> {
    const root = await fetchRoot();
    const trustRoot = parseTrustRoot(await readFile(join(cluster.directory, 'next.trust')));
    const query = Buffer.from(encodeLogQuery(root.keyEpoch, [root])).toString('base64url');
    await waitUntil(async () => {
      const body = await fetchBytes(`/v1/log-proof?q=${query}`);
      const proof = await verifyLogProof(body, trustRoot, [root]).catch(() => undefined);
      return (
        proof?.checkpoint.signatures.length === 2 &&
        Buffer.from(proof.entries[0]?.text ?? []).toString() === root.note.text
      );
    });
  }

  function forgeAbsence({ networkId, version, timestamp }: SignedRoot): Uint8Array {
    const data = new ReferenceTree([], 0);
    return createVersion({
      networkId,
      epoch: 2,
      version: Number(version),
      timestamp,
      data,
      signer: stolenKey,
    }).wrapProof(EMPTY_BUCKET_SECTION);
  }

  before(async () => {
    cluster = await TestCluster.start(
      SAMPLE_RECORDS,
      '--origins=1',
      '--mirrors=1',
      '--witnesses=1',
    );
    mirrorUrl = cluster.getMirror('honest').url;
    stolenKey = new TestKey('online-2');
    await writeFile(join(cluster.directory, 'online.key'), stolenKey.privateKey);
    await runFinchpost(
      `keys propose --client-config client.json --offline-key offline/offline-1.key --output next.trust --online-verifier ${stolenKey.verifierKey}`,
    );
    await runFinchpost('keys sign --offline-key offline/offline-2.key next.trust');
    await runFinchpost(
      'keys rotate --config admin.json --trust-root next.trust --online-key online.key',
    );
    await waitUntil(async () => (await fetchRoot()).keyEpoch === 2n);
  });
  after(() => cluster.stop());

  for (const browser of TARGET_BROWSERS) {
    it(`${browser} confirms an honest root, and warns after a forged one`, async (context) => {
      const proxy = new MirrorProxy(mirrorUrl);
      const session = await ExtensionSession.start(browser, cluster.config, {
        proxies: [proxy],
        workerPrelude: WORKER_PRELUDE,
      });
      context.after(() => session.close());
      const extensionPage = await session.waitForConsentPage();
      const readStatus = async (): Promise<RootLogStatus | undefined> =>
        (
          await extensionPage.evaluate(() =>
            chrome.runtime.sendMessage<object, Diagnostics>({ type: 'diagnostics' }),
          )
        ).status?.log;
      const startCheck = async () => {
        await waitForLog();
        await extensionPage.evaluate(() => chrome.alarms.create('log-check', { when: Date.now() }));
      };

      await session.openVerifiedShop('alpine-outfitters');
      const alarm = await waitUntil(() =>
        extensionPage.evaluate(() => chrome.alarms.get('log-check')),
      );
      assert.ok(alarm.scheduledTime <= Date.now() + CHECK_DELAY_MS);
      await startCheck();
      await waitUntil(async () => (await readStatus())?.pendingRootCount === 0);
      assert.equal((await readStatus())?.fork, undefined);
      assert.equal(proxy.requests.filter(({ url }) => url?.startsWith('/v1/log-proof')).length, 1);

      proxy.lookupMode = forgeAbsence(await fetchRoot());
      await (await session.openShop('bargain-gadgets')).waitForText('.badge', /No reviews$/);
      proxy.lookupMode = 'forward';
      const badge = await session.openVerifiedShop('fern-and-clay');
      await startCheck();
      // The conflict makes the views refresh, which queues a new root at once.
      await waitUntil(async () => (await readStatus())?.fork);

      await badge.waitForText('.badge', /Reviews may be forged$/);
      await badge.openPanel();
      await badge.waitForText('.moderator-warning', /contradicts Finchpost’s public log/);
      await writeFile(
        join(cluster.directory, `${browser}.json`),
        JSON.stringify((await readStatus())?.fork),
      );
      assert.match(
        await runFinchpost(`verify --config client.json ${browser}.json`),
        /two roots for version/,
      );
    });
  }
});

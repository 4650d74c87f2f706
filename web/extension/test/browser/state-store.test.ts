import assert from 'node:assert/strict';
import { writeFile } from 'node:fs/promises';
import type { ServerResponse } from 'node:http';
import { join } from 'node:path';
import { it } from 'node:test';
import { fileURLToPath } from 'node:url';
import { build } from 'esbuild';
import { createTemporaryDirectory, startServer } from '../../../client/test/support/fixtures.js';
import { waitUntil } from '../../../client/test/support/wait.js';
import { launchFirefox, launchPlainChromium } from '../support/browser.js';

const STORE_MODULE = new URL(
  '../../../client/src/state/indexed-db-state-store.ts',
  import.meta.url,
);
/** A synchronous request pauses the page in call number `pausedCall` of the update function. */
const PAGE_SCRIPT = `
  const store = new finchpost.IndexedDbStateStore('test');
  function incrementCount(pausedCall) {
    let callCount = 0;
    return store.updateValue('count', (count) => {
      if (++callCount === pausedCall) {
        const request = new XMLHttpRequest();
        request.open('GET', '/pause', false);
        request.send();
      }
      return String(Number(count ?? 0) + 1);
    });
  }`;

const LAUNCHERS = {
  chromium: () => launchPlainChromium(),
  firefox: async () => {
    const emptyExtension = createTemporaryDirectory();
    const manifest = { manifest_version: 2, name: 'empty', version: '1' };
    await writeFile(join(emptyExtension, 'manifest.json'), JSON.stringify(manifest));
    return launchFirefox(emptyExtension, createTemporaryDirectory(), {});
  },
};

for (const [browserName, launchBrowser] of Object.entries(LAUNCHERS)) {
  it(`in ${browserName}, a tab that is paused in an update neither blocks nor undoes another's`, async (context) => {
    const { outputFiles } = await build({
      entryPoints: [fileURLToPath(STORE_MODULE)],
      bundle: true,
      globalName: 'finchpost',
      write: false,
    });
    const heldResponses: ServerResponse[] = [];
    const server = await startServer((request, response) => {
      response.writeHead(200, { 'Content-Type': 'text/html', 'Cache-Control': 'no-store' });
      if (request.url === '/pause') heldResponses.push(response);
      else response.end(`<script>${outputFiles[0]?.text ?? ''}${PAGE_SCRIPT}</script>`);
    });
    context.after(server.close);
    const browser = await launchBrowser();
    context.after(() => browser.close());
    const [pausedTab, otherTab] = [await browser.newPage(), await browser.newPage()];
    for (const tab of [pausedTab, otherTab]) await tab.goto(server.url);

    for (const pausedCall of [1, 2]) {
      const pausedUpdate = pausedTab.evaluate(`incrementCount(${pausedCall})`);
      const heldResponse = await waitUntil(() => heldResponses.pop());
      await otherTab.evaluate(
        'window.isDone = false; void incrementCount().then(() => (isDone = true))',
      );
      // Chromium aborts a transaction after 60 s without activity.
      await waitUntil(() => otherTab.evaluate('isDone'), 40_000);
      heldResponse.end();
      await pausedUpdate;
    }
    assert.equal(await otherTab.evaluate("store.readValue('count')"), '4');

    const burst = 'Promise.all(Array.from({ length: 20 }, () => incrementCount()))';
    await Promise.all([pausedTab, otherTab].map((tab) => tab.evaluate(burst)));
    assert.equal(await otherTab.evaluate("store.readValue('count')"), '44');

    await pausedTab.evaluate(
      'store.acquireLock().then((release) => void (window.releaseLock = release))',
    );
    const acquisition = otherTab.evaluate('store.acquireLock().then(() => true)');
    await waitUntil(() =>
      pausedTab.evaluate('navigator.locks.query().then(({ pending }) => pending.length === 1)'),
    );
    await pausedTab.evaluate('releaseLock()');
    assert.equal(await acquisition, true);
  });
}

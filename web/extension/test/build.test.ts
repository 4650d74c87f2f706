import assert from 'node:assert/strict';
import { readdir, readFile } from 'node:fs/promises';
import { it } from 'node:test';
import { unzipSync } from 'fflate';
import { FakeFleet } from '../../client/test/support/fake-fleet.js';
import { createTemporaryDirectory } from '../../client/test/support/fixtures.js';
import { buildExtension } from '../scripts/build-extension.js';
import { TARGET_BROWSERS } from '../scripts/manifest.js';

const { config } = new FakeFleet();

for (const browser of TARGET_BROWSERS) {
  it(`the ${browser} release holds the network's configuration and asks for no further permission`, async () => {
    const path = await buildExtension(browser, {
      configJson: config,
      outputDirectory: createTemporaryDirectory(),
      isRelease: true,
    });
    const files = unzipSync(await readFile(path));
    const readText = (name: string) => new TextDecoder().decode(files[name]);
    assert.ok(readText('background.js').includes(config.verifier_key));
    assert.ok(readText('background.js').includes('https://mirror-2.example'));
    assert.deepEqual(
      Object.keys(files).filter((name) => readText(name).includes('HPKE-v1')),
      ['encapsulation.js'],
    );
    const manifest = JSON.parse(readText('manifest.json')) as Record<string, unknown>;
    assert.deepEqual(
      [manifest.permissions, manifest.host_permissions, manifest.web_accessible_resources],
      [
        [
          'activeTab',
          'alarms',
          'storage',
          'unlimitedStorage',
          'webNavigation',
          browser === 'chromium' ? 'offscreen' : 'webRequest',
        ],
        undefined,
        browser === 'firefox'
          ? [{ resources: ['badge.html'], matches: ['http://*/*', 'https://*/*'] }]
          : undefined,
      ],
    );
  });
}

it('an invalid configuration writes nothing', async () => {
  const outputDirectory = createTemporaryDirectory();
  await assert.rejects(
    buildExtension('chromium', { configJson: { ...config, trust_root: '' }, outputDirectory }),
    /trust_root is invalid/,
  );
  assert.deepEqual(await readdir(outputDirectory), []);
});

/** Writes docs/images/extension.png: the badge in light mode beside the popup in dark mode. */
import { mkdir } from 'node:fs/promises';
import { join } from 'node:path';
import { TestCluster } from '../../client/test/support/test-cluster.js';
import { CHROMIUM_ORIGIN, ExtensionSession } from '../test/support/extension-session.js';
import { SAMPLE_RECORDS } from '../test/support/sample-shops.js';

const IMAGE_DIRECTORY = join(import.meta.dirname, '../../../docs/images');

async function takeScreenshot(session: ExtensionSession): Promise<void> {
  const badge = await session.openVerifiedShop('alpine-outfitters');
  await badge.clickElement('.badge');
  const shopImage = await badge.page.screenshot({ encoding: 'base64' });

  const popup = await session.openPage(`${CHROMIUM_ORIGIN}/popup.html`);
  await popup.setViewport({ width: 380, height: 540 });
  await popup.emulateMediaFeatures([{ name: 'prefers-color-scheme', value: 'dark' }]);
  await popup.type('.search input', 'grand-bazaar.localhost/?seller=mega-deals');
  await popup.click('.search button');
  await popup.waitForSelector('.review');
  const popupImage = await popup.screenshot({ encoding: 'base64' });

  const page = await session.browser.newPage();
  await page.setViewport({ width: 1492, height: 748 });
  await page.setContent(`
    <style>
      body { display: flex; align-items: center; gap: 24px; margin: 24px; background: #dfe7e6; }
      img { border-radius: 12px; box-shadow: 0 2px 12px #0003; }
    </style>
    <img src="data:image/png;base64,${shopImage}"><img src="data:image/png;base64,${popupImage}">`);
  await mkdir(IMAGE_DIRECTORY, { recursive: true });
  await page.screenshot({ path: join(IMAGE_DIRECTORY, 'extension.png') });
}

const cluster = await TestCluster.start(SAMPLE_RECORDS, '--origins=1', '--mirrors=1');
try {
  const session = await ExtensionSession.start('chromium', cluster.config);
  await takeScreenshot(session).finally(() => session.close());
} finally {
  await cluster.stop();
}

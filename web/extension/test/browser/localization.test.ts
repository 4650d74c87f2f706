import assert from 'node:assert/strict';
import { it } from 'node:test';
import { TestCluster } from '../../../client/test/support/test-cluster.js';
import { CHROMIUM_ORIGIN, ExtensionSession } from '../support/extension-session.js';
import { SAMPLE_RECORDS } from '../support/sample-shops.js';

it('the consent page, badge, panel and popup follow a German browser’s language', async (context) => {
  const cluster = await TestCluster.start(SAMPLE_RECORDS, '--origins=1', '--mirrors=1');
  context.after(() => cluster.stop());
  const session = await ExtensionSession.start('chromium', cluster.config, {
    uiLanguage: 'de-AT',
  });
  context.after(() => session.close());
  const consentPage = await session.waitForConsentPage();
  assert.equal(await consentPage.title(), 'Finchpost: Datenschutz und Abfragen');
  assert.match(
    await consentPage.$eval('html[lang=de] main', (main) => main.textContent),
    /^Darf Finchpost.*Sprachmodell/,
  );

  const badge = await session.openReviews('alpine-outfitters');
  await badge.waitForText('[lang=de] .badge', /4,5.*26 Bewertungen, Daten geprüft$/);
  await badge.waitForText('.verification', /^Daten vor \d+ s signiert$/);
  await badge.waitForText('.date', /^\d\d\.\d\d\.\d{4}\n/);

  const popup = await session.openPage(`${CHROMIUM_ORIGIN}/popup.html`);
  assert.deepEqual(
    await popup.$$eval('.view-button', (buttons) => buttons.map((button) => button.textContent)),
    ['Bewertungen', 'Datenschutz', 'Diagnose'],
  );
});

import assert from 'node:assert/strict';
import { readdirSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { it } from 'node:test';
import { LOCALES, readCatalogue, serializeMessages } from '../scripts/catalogues.js';
import { createManifest } from '../scripts/manifest.js';

type Localization = typeof import('../src/ui/localization.js');

const EXTENSION_DIRECTORY = join(import.meta.dirname, '..');

function listPlaceholders(locale: string): [string, string[] | undefined][] {
  return Object.entries(readCatalogue(locale)).map(([name, { message }]) => [
    name,
    message.match(/\{\w+\}/g)?.sort(),
  ]);
}

/** Returns a new instance of the module, in a browser whose language is `locale`. */
async function loadLocalization(locale: string): Promise<Localization> {
  Object.assign(globalThis, {
    MESSAGES_BY_LOCALE: serializeMessages(),
    chrome: { i18n: { getUILanguage: () => locale } },
  });
  const localization = (await import(`../src/ui/localization.js?${locale}`)) as Localization;
  localization.loadMessages();
  // As in a content script after an update of the extension.
  Object.assign(globalThis, { chrome: {} });
  return localization;
}

it('all locales have the same keys and placeholders, and translations are labelled', () => {
  assert.deepEqual(readdirSync(join(EXTENSION_DIRECTORY, '_locales')).sort(), [...LOCALES].sort());
  for (const locale of LOCALES) {
    assert.deepEqual(listPlaceholders(locale), listPlaceholders('en'), locale);
    const { locale: language, translationNote } = readCatalogue(locale);
    assert.equal(language?.message, locale);
    assert.equal(language.description?.startsWith('Model-translated'), locale !== 'en');
    assert.equal(translationNote?.message !== '', locale !== 'en');
  }
});

it('every message is used', () => {
  const sourceText = readdirSync(join(EXTENSION_DIRECTORY, 'src'), {
    recursive: true,
    encoding: 'utf8',
  })
    .filter((path) => path.endsWith('.ts'))
    .map((path) => readFileSync(join(EXTENSION_DIRECTORY, 'src', path), 'utf8'))
    .join(JSON.stringify(createManifest('chromium', false)));
  const unusedNames = Object.keys(readCatalogue('en'))
    .map((name) => name.replace(/_(one|other)$/, ''))
    .filter((name) => !new RegExp(`'${name}'| ${name}: |__MSG_${name}__`).test(sourceText));
  assert.deepEqual(unusedNames, []);
});

it('a count is abbreviated without being overstated', async () => {
  const { formatCompactCount } = await loadLocalization('en');
  assert.deepEqual([0, 999, 1000, 1290, 999_999, 2_300_000].map(formatCompactCount), [
    '0',
    '999',
    '1K',
    '1.2K',
    '999K',
    '2.3M',
  ]);
});

it('a language without a catalogue gets English', async () => {
  assert.equal((await loadLocalization('ja')).formatPlural('reviewCount', 1200), '1,200 reviews');
});

it('numbers, plurals and dates follow the catalogue', async () => {
  const german = await loadLocalization('de');
  assert.equal(german.formatCompactCount(1290), '1,2\u00a0k');
  assert.equal(german.formatPlural('reviewCount', 1), '1 Bewertung');
  assert.equal(german.formatPlural('reviewCount', 12_345), '12.345 Bewertungen');
  assert.equal(german.formatDate('2026-11-30'), '30.11.2026');
  for (const text of ['2026-02-31', 'May 5', 'gestern'])
    assert.equal(german.formatDate(text), text);
  assert.equal((await loadLocalization('fr')).formatPlural('starCount', 0), '0 étoile');
  assert.equal((await loadLocalization('es-419')).formatPlural('starCount', 0), '0 estrellas');
});

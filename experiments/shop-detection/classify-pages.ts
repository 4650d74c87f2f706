/**
 * Prints one JSON line per saved page, with the extension's verdict (journal/shop-detection.md).
 * DIRECTORY has the four corpora, as `wcxb`, `products`, `articles` and `trafilatura`.
 *
 * Usage, in web/: npx tsx ../experiments/shop-detection/classify-pages.ts DIRECTORY [ENTRY_POINT]
 */
import { createHash } from 'node:crypto';
import { existsSync, readdirSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { gunzipSync } from 'node:zlib';
import { build } from '../../web/node_modules/esbuild/lib/main.js';
import { launchPlainChromium } from '../../web/extension/test/support/browser.js';

const [directory = '', entryPoint = 'extension/src/content/shop-classification.ts'] = process.argv.slice(2);
const readJson = (path: string) => JSON.parse(readFileSync(join(directory, path), 'utf8'));

function* listPages(): Generator<[kind: string, url: string, ...paths: string[]]> {
  for (const split of ['wcxb/dev', 'wcxb/test']) {
    for (const name of readdirSync(join(directory, split, 'ground-truth'))) {
      const { url, _internal } = readJson(`${split}/ground-truth/${name}`);
      yield [`wcxb ${_internal?.page_type?.primary}`, url, `${split}/html/${name.replace('.json', '.html.gz')}`];
    }
  }
  for (const [kind, root] of [['zyte product', 'products/dataset'], ['zyte article', 'articles']] as const) {
    for (const [id, { url }] of Object.entries<{ url: string }>(readJson(`${root}/ground-truth.json`)))
      yield [kind, url, `${root}/html/${id}.html.gz`];
  }
  for (const [url, { file }] of Object.entries<{ file: string }>(readJson('trafilatura/tests/evaldata.json')))
    yield ['trafilatura', url, ...[`eval/${file}`, `cache/${file}`].map((path) => `trafilatura/tests/${path}`)];
}

async function main(): Promise<void> {
  const { outputFiles } = await build({
    entryPoints: [entryPoint],
    bundle: true,
    write: false,
    globalName: 'classifier',
    define: { document: 'savedDocument', location: 'savedLocation' },
  });
  const browser = await launchPlainChromium();
  const page = await browser.newPage();
  await page.evaluate(outputFiles[0]?.text ?? '');
  for (const [kind, url, ...paths] of listPages()) {
    const file = paths.map((path) => join(directory, path)).find(existsSync);
    if (!file || !/^https?:\/\/[^/]/.test(url)) continue;
    const html = (file.endsWith('.gz') ? gunzipSync(readFileSync(file)) : readFileSync(file)).toString();
    // A document from DOMParser runs no script and loads nothing.
    const verdict = await page.evaluate(`
      savedDocument = new DOMParser().parseFromString(${JSON.stringify(html)}, 'text/html');
      savedLocation = new URL(${JSON.stringify(url)});
      savedDocument.querySelectorAll('noscript').forEach((element) => element.remove());
      Object.defineProperty(savedDocument, 'baseURI', { value: savedLocation.href });
      classifier.isShoppingPage()`);
    const host = new URL(url).hostname.replace(/^www\./, '');
    const half = createHash('sha256').update(host).digest().readUint8(0) & 1;
    console.log(JSON.stringify({ kind, half, url, verdict }));
  }
  await browser.close();
}

void main();

import { readFile } from 'node:fs/promises';
import { resolve } from 'node:path';
import { parseArgs } from 'node:util';
import {
  type ClientConfig,
  FinchpostClient,
  getErrorMessage,
  MemoryStateStore,
  parseClientConfig,
} from '@finchpost/client';
import { createNodeFetch } from '@finchpost/client/node';
import { buildExtension } from './build-extension.js';
import { TARGET_BROWSERS } from './manifest.js';

const USAGE =
  'usage: npm run build -- --config client.json --output DIRECTORY [--release] [--web-store] [--fetch-directory] [--write-review-url URL] [--report-review-url URL]';

/** npm runs scripts in the package's directory; paths are relative to where it was invoked. */
function resolveUserPath(path: string): string {
  return resolve(process.env.INIT_CWD ?? '.', path);
}

/** Replaces the configured mirrors with those of the running network's verified directory. */
async function fetchDirectory(config: ClientConfig): Promise<ClientConfig> {
  const client = await FinchpostClient.open(config, {
    store: new MemoryStateStore(),
    fetch: createNodeFetch(config),
  });
  await client.refreshDirectory().finally(() => client.close());
  const shieldUrls = new Set(config.shields?.map(({ url }) => url));
  const listed = client
    .getStatus()
    .mirrors.filter(({ status, url }) => status !== 'delisted' && !shieldUrls.has(url));
  return {
    ...config,
    mirrors: listed.map(({ id, url, region, weight }) => ({ id, url, region, weight })),
  };
}

try {
  const { values } = parseArgs({
    options: {
      config: { type: 'string' },
      output: { type: 'string' },
      release: { type: 'boolean' },
      'web-store': { type: 'boolean' },
      'fetch-directory': { type: 'boolean' },
      'write-review-url': { type: 'string' },
      'report-review-url': { type: 'string' },
    },
  });
  if (!values.config || !values.output) throw new Error('--config and --output are required');
  const { config } = await parseClientConfig(
    JSON.parse(await readFile(resolveUserPath(values.config), 'utf8')),
  );
  const options = {
    configJson: values['fetch-directory'] ? await fetchDirectory(config) : config,
    outputDirectory: resolveUserPath(values.output),
    isRelease: values.release,
    isForWebStore: values['web-store'],
    reviewLinks: { write: values['write-review-url'], report: values['report-review-url'] },
  };
  for (const browser of TARGET_BROWSERS) console.log(await buildExtension(browser, options));
} catch (error) {
  console.error(`${getErrorMessage(error)}\n${USAGE}`);
  process.exitCode = 2;
}

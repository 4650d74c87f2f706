import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { startServer, type TestServer } from '../../../client/test/support/fixtures.js';
import type { ImportRecord } from '../../../client/test/support/test-cluster.js';

const SHOPS_DIRECTORY = join(import.meta.dirname, '../../sample-shops');

export const SAMPLE_RECORDS = readFileSync(join(SHOPS_DIRECTORY, 'records.jsonl'), 'utf8')
  .trim()
  .split('\n')
  .map((line) => JSON.parse(line) as ImportRecord);

/**
 * Serves each shop at every path of `NAME.localhost` and its subdomains. The path `/strict` has a
 * content security policy that forbids everything.
 */
export function startShopServer(): Promise<TestServer> {
  return startServer((request, response) => {
    const name = /([a-z-]+)\.localhost/.exec(request.headers.host ?? '')?.[1] ?? '';
    if (request.url === '/strict') {
      response.setHeader(
        'Content-Security-Policy',
        "default-src 'none'; require-trusted-types-for 'script'",
      );
    }
    response
      .setHeader('Content-Type', 'text/html')
      .end(readFileSync(join(SHOPS_DIRECTORY, name, 'index.html')));
  });
}

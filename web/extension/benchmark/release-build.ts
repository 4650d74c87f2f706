/** What Chromium needs to run the release build against a local cluster. */
import { readFileSync } from 'node:fs';
import { mkdir, readFile, writeFile } from 'node:fs/promises';
import { dirname, join } from 'node:path';
import type { ClientConfig, NodeAddress } from '@finchpost/client';
import { unzipSync } from 'fflate';
import { createTemporaryDirectory } from '../../client/test/support/fixtures.js';
import { runCommand } from '../../client/test/support/test-cluster.js';
import { hashPublicKey } from '../test/support/tls-server.js';

/** Returns the directory of the unpacked release build of `checkoutDirectory`, with `preludes` by file name. */
export async function buildRelease(
  checkoutDirectory: string,
  config: ClientConfig,
  preludes: Readonly<Record<string, string>> = {},
): Promise<string> {
  const directory = createTemporaryDirectory();
  const configPath = join(directory, 'client.json');
  // An earlier revision rejects the members that it does not know.
  const parserText = await readFile(join(checkoutDirectory, 'web/client/src/config.ts'), 'utf8');
  const members = Object.entries(config).filter(([name]) => parserText.includes(name));
  await writeFile(configPath, JSON.stringify(Object.fromEntries(members)));
  const buildArguments = ['--release', '--config', configPath, '--output', directory];
  await runCommand(
    'npm',
    ['run', 'build', '--', ...buildArguments],
    join(checkoutDirectory, 'web'),
  );
  const files = unzipSync(await readFile(join(directory, 'finchpost-extension-chromium.zip')));
  for (const [name, contents] of Object.entries(files)) {
    const path = join(directory, 'unpacked', name);
    await mkdir(dirname(path), { recursive: true });
    await writeFile(path, Buffer.concat([Buffer.from(preludes[name] ?? ''), contents]));
  }
  return join(directory, 'unpacked');
}

/** Makes the nodes' certificates valid, also for QUIC, which otherwise needs a public authority. */
export function listTrustArguments(clusterDirectory: string, config: ClientConfig): string[] {
  const nodes = listNodes(config);
  const pemFiles = nodes.map(({ id }) => readFileSync(join(clusterDirectory, id, 'server.pem')));
  return [
    `--ignore-certificate-errors-spki-list=${pemFiles.map(hashPublicKey).join(',')}`,
    `--origin-to-force-quic-on=${nodes.map((node) => `${getHost(node)}:1`).join(',')}`,
  ];
}

export function listNodes({ origins, mirrors, shields }: ClientConfig): NodeAddress[] {
  return [...origins, ...mirrors, ...(shields ?? [])];
}

export function getHost({ url }: Pick<NodeAddress, 'url'>): string {
  return new URL(url).hostname;
}

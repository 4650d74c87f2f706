/**
 * Drives the browsers of `BrowserPool.java`, which owns the traffic and checks the answers. The first
 * line of input is the setup, and each further one is a request that gets one line of output.
 */
import { createWriteStream } from 'node:fs';
import { readFile } from 'node:fs/promises';
import { availableParallelism } from 'node:os';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { parseArgs } from 'node:util';
import { type ClientConfig, getErrorMessage } from '@finchpost/client';
import { Semaphore } from '../../client/src/selection/semaphore.js';
import { createNameArgument, startDnsServer } from './dns-server.js';
import { TRACE_PRELUDES } from './lookup-trace.js';
import { type Device, PooledBrowser } from './pooled-browser.js';
import { buildRelease, getHost, listNodes, listTrustArguments } from './release-build.js';

interface Setup {
  readonly cluster_directory: string;
  readonly devices: readonly Device[];
  readonly resolver_hosts: readonly string[];
  readonly uses_names: boolean;
}

type Request = { readonly id: number; readonly browser_index: number } & (
  | { readonly type: 'reset' }
  | { readonly type: 'lookup'; readonly host: string; readonly is_cold: boolean }
);

const { values } = parseArgs({
  options: {
    checkout: { type: 'string', default: '..' },
    trace: { type: 'string' },
    'chromium-option': { type: 'string', multiple: true, default: [] },
  },
});
const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const setup = JSON.parse((await lines.next()).value as string) as Setup;
const configText = await readFile(join(setup.cluster_directory, 'client.json'), 'utf8');
const config = JSON.parse(configText) as ClientConfig;
const traceFile = values.trace ? createWriteStream(values.trace, { flags: 'a' }) : undefined;
const extensionDirectory = await buildRelease(values.checkout, config, traceFile && TRACE_PRELUDES);
const hosts = listNodes(config).map(getHost);
const chromiumArguments = [
  `--load-extension=${extensionDirectory}`,
  `--disable-extensions-except=${extensionDirectory}`,
  ...listTrustArguments(setup.cluster_directory, config),
  ...(setup.uses_names ? [createNameArgument(hosts)] : []),
  ...values['chromium-option'],
];
const dnsServers = setup.uses_names
  ? await Promise.all(setup.resolver_hosts.map(startDnsServer))
  : [];
const launchPermits = new Semaphore(Math.ceil(availableParallelism() / 2));
const browsers = setup.devices.map((device) =>
  launchPermits.runTask(() => PooledBrowser.launch(device, config, chromiumArguments)),
);

async function handleRequest(request: Request): Promise<object | undefined> {
  const browser = await (browsers[request.browser_index] as Promise<PooledBrowser>);
  if (request.type === 'reset') return browser.resetState().then(() => undefined);
  const receivedMs = performance.timeOrigin + performance.now();
  const { answer, isNew, sentMs, durationMs } = await browser.lookupHost(
    request.host,
    request.is_cold,
  );
  if (traceFile) {
    const line = {
      ...request,
      is_new: isNew,
      times: [receivedMs, sentMs, sentMs + durationMs, performance.timeOrigin + performance.now()],
      events: 'events' in answer ? answer.events : [],
    };
    traceFile.write(`${JSON.stringify(line)}\n`);
  }
  if (answer.kind !== 'verified') throw new Error(`the lookup failed with cause ${answer.cause}`);
  const { version, signedAt, score, reviews } = answer;
  return { version: Number(version), signed_at: signedAt, score, reviews, duration_ms: durationMs };
}

for await (const line of lines) {
  const request = JSON.parse(line) as Request;
  void handleRequest(request)
    .then(
      (answer) => ({ answer }),
      (error: unknown) => ({ error: getErrorMessage(error) }),
    )
    .then((outcome) => console.log(JSON.stringify({ id: request.id, ...outcome })));
}
await Promise.allSettled(browsers.map(async (browser) => (await browser).close()));
traceFile?.end();
for (const server of dnsServers) server.close();

import assert from 'node:assert/strict';
import { once } from 'node:events';
import { writeFile } from 'node:fs/promises';
import type { RequestListener, ServerResponse } from 'node:http';
import { createSecureServer, type Http2ServerResponse, type Http2Session } from 'node:http2';
import { createServer } from 'node:https';
import { syncBuiltinESMExports } from 'node:module';
import type { AddressInfo } from 'node:net';
import { Readable } from 'node:stream';
import { describe, it, type TestContext } from 'node:test';
import tls from 'node:tls';
import { parseClientConfig } from '../src/index.js';
import { isPrivateUrl } from '../src/network/address-policy.js';
import { NodeConnection } from '../src/network/node-connection.js';
import { createNodeFetch, openClient } from '../src/node.js';
import { createCertificate } from './support/certificate.js';
import { createAddress, FakeFleet } from './support/fake-fleet.js';
import { createTemporaryDirectory, startServer } from './support/fixtures.js';
import { createTrustRoot, getOnlineKey } from './support/test-network.js';
import { waitUntil } from './support/wait.js';

const { config } = new FakeFleet();

async function fetchFromServer(listener: RequestListener, timeoutMs = 30_000): Promise<Uint8Array> {
  const server = await startServer(listener);
  const connection = new NodeConnection(
    createNodeFetch(config),
    server.url,
    timeoutMs,
    new AbortController().signal,
  );
  return connection.fetchBody('/v1/root', {}, 1 << 20).finally(server.close);
}

async function startHttp1Server(
  context: TestContext,
  pem: string,
  listener: RequestListener,
): Promise<string> {
  const server = createServer({ cert: pem, key: pem }, listener).listen(0, '127.0.0.1');
  await once(server, 'listening');
  context.after(() => server.close().closeAllConnections());
  return `https://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

describe('a response is abandoned when', () => {
  it('its body trickles past the deadline', () =>
    assert.rejects(
      fetchFromServer((_request, response) => {
        const timer = setInterval(() => response.write('x'), 20);
        response.on('close', () => clearInterval(timer));
      }, 300),
      { reason: 'timeout' },
    ));

  it('its body never ends', () =>
    assert.rejects(
      fetchFromServer((_request, response) => {
        new Readable({
          read() {
            this.push(Buffer.alloc(65_536));
          },
        }).pipe(response);
      }),
      /exceeds the size cap/,
    ));

  it('it redirects', () =>
    assert.rejects(
      fetchFromServer((request, response) =>
        response.writeHead(request.url === '/moved' ? 200 : 302, { Location: '/moved' }).end(),
      ),
      { reason: 'unreachable' },
    ));

  it('it asks for a later retry', () =>
    assert.rejects(
      fetchFromServer((_request, response) =>
        response.writeHead(429, { 'Retry-After': '7' }).end(),
      ),
      { reason: 'unavailable', retryAfterMs: 7000 },
    ));
});

describe('the private-address rule', () => {
  it('classifies addresses in every spelling', () => {
    const privateHosts =
      'localhost a.localhost. router nas.local 127.1 0x7f000001 0.0.0.0 10.1.2.3 172.16.0.1 192.168.1.1 169.254.1.1 100.64.0.1 [::1] [fd00::1] [fe80::1] [::ffff:10.0.0.1] [64:ff9b::a00:1]';
    assert.deepEqual(
      privateHosts.split(' ').filter((host) => !isPrivateUrl(`https://${host}`)),
      [],
    );
    assert.deepEqual(
      ['mirror.example', '172.32.0.1', '[2a00::1]', '[64:ff9b::ac20:1]'].filter((host) =>
        isPrivateUrl(`https://${host}`),
      ),
      [],
    );
  });

  it('stops Node from connecting to a mirror name that resolves to loopback', async (context) => {
    const server = await startServer((_request, response) => response.end());
    context.after(server.close);
    const url = `http://localhost:${server.port}`;
    const mirrors = [{ ...createAddress('configured'), url }];
    await assert.rejects(createNodeFetch({ ...config, mirrors })(url, {}), (error: Error) =>
      /private address/.test(String(error.cause)),
    );
    assert.equal(
      (await createNodeFetch({ ...config, allow_private_addresses: true })(url, {})).status,
      200,
    );
  });
});

it(
  'Node multiplexes requests on one connection, and an abort leaves the others running',
  { timeout: 60_000 },
  async (context) => {
    const pem = await createCertificate('test');
    const responses: Http2ServerResponse[] = [];
    const sessions: Http2Session[] = [];
    const server = createSecureServer({ cert: pem, key: pem }, (_request, response) =>
      responses.push(response),
    );
    await once(
      server.on('session', (session) => sessions.push(session)).listen(0, '127.0.0.1'),
      'listening',
    );
    context.after(() => [...sessions, server].forEach((resource) => resource.close()));
    const url = `https://127.0.0.1:${(server.address() as AddressInfo).port}`;
    const fetch = createNodeFetch({ ...config, ca_certificate: pem });
    const controller = new AbortController();
    const aborted = fetch(url, { signal: controller.signal });
    const other = fetch(url, {});
    await waitUntil(() => responses.length === 2);
    controller.abort();
    await assert.rejects(aborted);
    for (const response of responses) response.end('body');
    assert.equal(await (await other).text(), 'body');
    assert.equal(sessions.length, 1);
  },
);

it('Node reports the progress of a request, and closes its connection after a timeout', async (context) => {
  const pem = await createCertificate('test');
  const sessions: Http2Session[] = [];
  const server = createSecureServer({ cert: pem, key: pem }, (_request, response) =>
    response.write('part'),
  );
  await once(
    server.on('session', (session) => sessions.push(session)).listen(0, '127.0.0.1'),
    'listening',
  );
  context.after(() => [...sessions, server].forEach((resource) => resource.close()));
  const url = `https://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const fetch = createNodeFetch({ ...config, ca_certificate: pem });
  const events: string[] = [];
  const { signal } = new AbortController();
  const connection = new NodeConnection(fetch, url, 3000, signal, (type) => events.push(type));
  await assert.rejects(connection.fetchBody('/v1/root', {}, 1000), { reason: 'timeout' });
  assert.deepEqual(events, ['Connected', 'Progressed']);
  await waitUntil(() => sessions.every(({ destroyed }) => destroyed));
});

it('Node sends concurrent requests to an HTTP/1.1 mirror at the same time', async (context) => {
  const pem = await createCertificate('test');
  const responses: ServerResponse[] = [];
  const url = await startHttp1Server(context, pem, (_request, response) =>
    responses.push(response),
  );
  const fetch = createNodeFetch({ ...config, ca_certificate: pem });
  const bodies = Array.from({ length: 4 }, async () => (await fetch(url, {})).text());
  await waitUntil(() => responses.length === 4, 20_000);
  // On a pipelined connection, the last response would wait for the others.
  responses.at(-1)?.end('last');
  assert.equal(await Promise.race(bodies), 'last');
  for (const response of responses.slice(0, -1)) response.end();
  await Promise.all(bodies);
});

it('Node trusts the public authorities besides ca_certificate', async (context) => {
  const pem = await createCertificate('test');
  // No public authority issues a certificate for a test, so this inspects the list of authorities.
  const createContext = context.mock.method(tls, 'createSecureContext');
  syncBuiltinESMExports();
  createNodeFetch({ ...config, ca_certificate: pem });
  assert.deepEqual(createContext.mock.calls[0]?.arguments[0]?.ca, [...tls.rootCertificates, pem]);
});

describe('a configuration is refused by name for', () => {
  const cases: [string, object, RegExp][] = [
    ['an unknown key', { mirorrs: [] }, /unknown key "mirorrs"/],
    ['another format', { format: 3 }, /config.format is 3, expected 1 or 2/],
    ['no nodes', { mirrors: [], origins: [] }, /both empty/],
    [
      'plain HTTP off loopback',
      { mirrors: [{ ...createAddress('a'), url: 'http://a.example' }] },
      /mirrors\[0\].url/,
    ],
    ['another verifier key', { verifier_key: getOnlineKey(2).verifierKey }, /verifier_key/],
    [
      'a trust root below its threshold',
      { trust_root: createTrustRoot({ signers: [getOnlineKey(1)] }).toString() },
      /trust_root .* 0 signatures/,
    ],
  ];
  for (const [name, members, message] of cases) {
    it(name, () => assert.rejects(parseClientConfig({ ...config, ...members }), message));
  }
});

it('openClient reads a configuration with a byte order mark, and names an invalid file', async () => {
  const directory = createTemporaryDirectory();
  const [configPath, statePath] = [`${directory}/client.json`, `${directory}/state.json`];
  await writeFile(configPath, `\ufeff${JSON.stringify(config)}\r\n`);
  assert.equal((await openClient(configPath, statePath)).getStatus().networkId, 'test');
  await writeFile(configPath, '{');
  await assert.rejects(openClient(configPath, statePath), /client\.json is not valid JSON/);
});

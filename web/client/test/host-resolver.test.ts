import assert from 'node:assert/strict';
import { createSocket, Socket } from 'node:dgram';
import dns from 'node:dns';
import { once } from 'node:events';
import fs from 'node:fs/promises';
import { syncBuiltinESMExports } from 'node:module';
import { it, type TestContext } from 'node:test';
import { resolveHost } from '../src/network/host-resolver.js';
import { createNodeFetch } from '../src/node.js';
import { FakeFleet } from './support/fake-fleet.js';
import { startServer } from './support/fixtures.js';

const LOOPBACK_RECORD = [0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 60, 0, 4, 127, 0, 0, 1];

/**
 * Replaces every source of names. The name server resolves `online`, ignores `silent` and denies
 * the rest. The system's resolver answers in arrival order, and never returns from a `silent` name.
 */
async function mockNameSources(context: TestContext, allowsPrivate = true) {
  const server = await startServer((_request, response) => response.end());
  const nameServer = createSocket(
    { type: 'udp4', lookup: dns.lookup },
    (query, { port, address }) => {
      if (query.includes('silent')) return;
      const question = query.subarray(12, query.indexOf(0, 12) + 5);
      const isKnown = query.includes('online');
      const hasRecord = isKnown && question.at(-3) === 1;
      const header = [
        ...query.subarray(0, 2),
        0x81,
        isKnown ? 0x80 : 0x83,
        0,
        1,
        0,
        Number(hasRecord),
        0,
        0,
        0,
        0,
      ];
      nameServer.send(
        Buffer.from([...header, ...question, ...(hasRecord ? LOOPBACK_RECORD : [])]),
        port,
        address,
      );
    },
  );
  await once(nameServer.bind(0, '127.0.0.1'), 'listening');
  const { Resolver } = dns.promises;
  context.mock.method(dns.promises, 'Resolver', function (options: dns.ResolverOptions) {
    const resolver = new Resolver(options);
    resolver.setServers([`127.0.0.1:${nameServer.address().port}`]);
    return resolver;
  });
  let isBlocked = false;
  const lookupName = (name: string) =>
    new Promise((resolve) => {
      isBlocked ||= name.includes('silent');
      if (!isBlocked) resolve([{ address: '127.0.0.1', family: 4 }]);
    });
  context.mock.method(dns.promises, 'lookup', lookupName);
  context.mock.method(
    dns,
    'lookup',
    (name: string, _options: object, callback: (error: null, addresses: unknown) => void) =>
      lookupName(name).then((addresses) => callback(null, addresses)),
  );
  context.mock.method(fs, 'readFile', () =>
    Promise.resolve('127.0.0.1 other Silent-Listed.test # comment\r\n'),
  );
  syncBuiltinESMExports();

  const fetch = createNodeFetch({
    ...new FakeFleet().config,
    allow_private_addresses: allowsPrivate,
  });
  const controller = new AbortController();
  context.after(() => {
    controller.abort();
    fetch.closeConnections?.();
    server.close();
    nameServer.close();
  });
  return async (name: string) => {
    const signal = AbortSignal.any([controller.signal]);
    return (await fetch(`http://${name}.test:${server.port}`, { signal })).status;
  };
}

it('names that time out delay no other name', async (context) => {
  const fetchStatus = await mockNameSources(context);
  for (let index = 0; index < 50; index++) fetchStatus(`silent-${index}`).catch(() => undefined);
  for (const name of ['online', 'silent-listed', 'known-to-the-system']) {
    assert.equal(await fetchStatus(name), 200);
  }
});

it('a name that DNS resolves to a private address is refused', async (context) => {
  const fetchStatus = await mockNameSources(context, false);
  await assert.rejects(fetchStatus('online'), (error: Error) =>
    /private address/.test(String(error.cause)),
  );
});

/** Resolves `node.example` with mock routes. Every name but `recordName` gives SERVFAIL. */
async function resolveWithRoutes(
  context: TestContext,
  routedAddresses: string[],
  recordName = 'node.example',
  resolverConfig = '',
): Promise<string[]> {
  const createQuery = (addresses: string[]) => (name: string) =>
    name === recordName
      ? Promise.resolve(addresses)
      : Promise.reject(Object.assign(new Error(`SERVFAIL for ${name}`), { code: 'ESERVFAIL' }));
  const { prototype } = dns.promises.Resolver;
  context.mock.method(prototype, 'resolve4', createQuery(['127.0.0.1']));
  context.mock.method(prototype, 'resolve6', createQuery(['fd00::1', 'fd00::2']));
  context.mock.method(
    Socket.prototype,
    'connect',
    function (this: Socket, _port: number, address: string) {
      const event = routedAddresses.includes(address) ? 'connect' : 'error';
      setImmediate(() => this.emit(event, new Error('ENETUNREACH')));
    },
  );
  context.mock.method(fs, 'readFile', () => Promise.resolve(resolverConfig));
  syncBuiltinESMExports();
  const addresses = await resolveHost('node.example', new AbortController().signal);
  return addresses.map(({ address }) => address);
}

for (const expected of [
  ['fd00::1', 'fd00::2'],
  ['127.0.0.1'],
  ['fd00::1', 'fd00::2', '127.0.0.1'],
]) {
  it(`returns exactly the addresses with a route: ${expected.join(', ')}`, async (context) => {
    assert.deepEqual(await resolveWithRoutes(context, expected), expected);
  });
}

for (const dotCount of [1, 5]) {
  it(`applies the search list with ndots:${dotCount} despite SERVFAIL`, async (context) => {
    const config = `search other.test corp.test\noptions ndots:${dotCount}\n`;
    const expected = ['127.0.0.1'];
    assert.deepEqual(
      await resolveWithRoutes(context, expected, 'node.example.corp.test', config),
      expected,
    );
  });
}

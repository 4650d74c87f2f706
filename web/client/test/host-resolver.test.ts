import assert from 'node:assert/strict';
import { createSocket } from 'node:dgram';
import dns from 'node:dns';
import { once } from 'node:events';
import fs from 'node:fs/promises';
import { syncBuiltinESMExports } from 'node:module';
import { Socket, type TcpSocketConnectOpts } from 'node:net';
import { it, type TestContext } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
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

/** Gives `recordName` the A record 127.0.0.1 and `ipv6Addresses`. `queryOther` answers all other names. */
function mockRecords(
  context: TestContext,
  recordName: string,
  ipv6Addresses: string[],
  resolverConfig = '',
  queryOther = (): Promise<never> =>
    Promise.reject(Object.assign(new Error('SERVFAIL'), { code: 'ESERVFAIL' })),
): void {
  const createQuery = (addresses: string[]) => (name: string) =>
    name === recordName ? Promise.resolve(addresses) : queryOther();
  const { prototype } = dns.promises.Resolver;
  context.mock.method(prototype, 'resolve4', createQuery(['127.0.0.1']));
  context.mock.method(prototype, 'resolve6', createQuery(ipv6Addresses));
  context.mock.method(fs, 'readFile', () => Promise.resolve(resolverConfig));
  syncBuiltinESMExports();
}

type NativeConnect = (this: object, request: object, address: string, port: number) => number;

/** Delays each TCP connection to `slowAddress` by 600 ms, below Node's own selection of addresses. */
function delayConnections(context: TestContext, slowAddress: string, port: number): void {
  const socket = new Socket().connect(port, '127.0.0.1') as Socket & { _handle: object };
  const prototype = Object.getPrototypeOf(socket._handle) as Record<
    'connect' | 'connect6',
    NativeConnect
  >;
  socket.destroy();
  for (const name of ['connect', 'connect6'] as const) {
    const connect = prototype[name];
    context.mock.method(
      prototype,
      name,
      function (this: object, ...args: Parameters<NativeConnect>) {
        if (args[1] !== slowAddress) return connect.apply(this, args);
        setTimeout(() => connect.apply(this, args), 600);
        return 0;
      },
    );
  }
}

async function assertSlowConnection(context: TestContext, slowAddress: string): Promise<void> {
  const server = await startServer((_request, response) => response.end());
  const fetch = createNodeFetch({ ...new FakeFleet().config, allow_private_addresses: true });
  context.after(() => {
    fetch.closeConnections?.();
    server.close();
  });
  delayConnections(context, slowAddress, server.port);
  assert.equal((await fetch(`http://node.example:${server.port}`, {})).status, 200);
}

// Of these loopback addresses, only 127.0.0.1 accepts connections.
for (const [slowAddress, ipv6Addresses] of [
  ['127.0.0.1', ['::ffff:127.0.0.2', '::ffff:127.0.0.3']],
  ['::ffff:127.0.0.2', ['::ffff:127.0.0.2']],
] as const) {
  it(`connects despite refusing AAAA records, slowAddress=${slowAddress}`, async (context) => {
    mockRecords(context, 'node.example', [...ipv6Addresses]);
    await assertSlowConnection(context, slowAddress);
  });
}

// `::ffff:127.0.0.1` is the only IPv6 address that accepts connections.
for (const ipv6Addresses of [['::ffff:127.0.0.1'], ['::ffff:127.0.0.2', '::ffff:127.0.0.1']]) {
  for (const ipv4Addresses of [[], ['127.0.0.2']]) {
    it(`connects over slow IPv6 alone, AAAA=${ipv6Addresses.join()}, A=${ipv4Addresses.join()}`, async (context) => {
      mockRecords(context, 'node.example', ipv6Addresses);
      context.mock.method(dns.promises.Resolver.prototype, 'resolve4', () =>
        Promise.resolve(ipv4Addresses),
      );
      await assertSlowConnection(context, '::ffff:127.0.0.1');
    });
  }
}

for (const [dotCount, recordName] of [
  [1, 'node.example.corp.test'],
  [5, 'node.example.corp.test'],
  [5, 'node.example'],
] as const) {
  for (const failure of ['SERVFAIL', 'a timeout']) {
    it(`finds ${recordName} with ndots:${dotCount} despite ${failure}`, async (context) => {
      const config = `search other.test corp.test\noptions ndots:${dotCount}\n`;
      const timeOut = () =>
        sleep(3000).then(() =>
          Promise.reject(Object.assign(new Error('timeout'), { code: 'ETIMEOUT' })),
        );
      mockRecords(context, recordName, [], config, failure === 'SERVFAIL' ? undefined : timeOut);
      assert.deepEqual(await resolveHost('node.example', new AbortController().signal), [
        { address: '127.0.0.1', family: 4 },
      ]);
    });
  }
}

it("a slow answer has precedence over a search domain's wildcard", async (context) => {
  mockRecords(context, 'node.example', [], 'search corp.test\n');
  context.mock.method(dns.promises.Resolver.prototype, 'resolve4', (name: string) =>
    name === 'node.example' ? sleep(2000, ['127.0.0.1']) : Promise.resolve(['127.0.0.2']),
  );
  assert.deepEqual(await resolveHost('node.example', new AbortController().signal), [
    { address: '127.0.0.1', family: 4 },
  ]);
});

it('the addresses of both families alternate, IPv6 first, and the error names each failure', async (context) => {
  const ipv4Addresses = [1, 2, 3, 4].map((index) => `127.0.0.${index}`);
  mockRecords(context, 'node.example', ['::1']);
  context.mock.method(dns.promises.Resolver.prototype, 'resolve4', () =>
    Promise.resolve(ipv4Addresses),
  );
  // The mock opens no connection.
  context.mock.method(Socket.prototype, 'connect', function (this: Socket, args: unknown) {
    return this.destroy(new Error(`${(args as [TcpSocketConnectOpts])[0].host ?? ''} failed`));
  });
  const fetch = createNodeFetch({ ...new FakeFleet().config, allow_private_addresses: true });
  context.after(() => fetch.closeConnections?.());
  const error = await fetch('http://node.example', {}).catch((failure: unknown) => failure);
  assert.equal(
    ((error as Error).cause as Error).message,
    ['::1', ...ipv4Addresses].map((address) => `${address} failed`).join(', '),
  );
});

it('only the public addresses of a name with private ones are attempted', async (context) => {
  const [publicIpv6, publicIpv4] = ['2606:2800:220:1::1', '93.184.216.34'];
  mockRecords(context, 'node.example', ['::1', '::ffff:127.0.0.1', publicIpv6]);
  context.mock.method(dns.promises.Resolver.prototype, 'resolve4', () =>
    Promise.resolve(['127.0.0.1', publicIpv4, '127.0.0.2']),
  );
  // The mock opens no connection. It fails each attempt, so the client tries every allowed address.
  const attemptedHosts: (string | undefined)[] = [];
  context.mock.method(Socket.prototype, 'connect', function (this: Socket, args: unknown) {
    // `net.connect` passes its arguments as one array.
    attemptedHosts.push((args as [TcpSocketConnectOpts])[0].host);
    return this.destroy(new Error('refused by the mock'));
  });
  const fetch = createNodeFetch({ ...new FakeFleet().config, allow_private_addresses: false });
  context.after(() => fetch.closeConnections?.());
  await assert.rejects(fetch('http://node.example', {}));
  assert.deepEqual(attemptedHosts, [publicIpv6, publicIpv4]);
});

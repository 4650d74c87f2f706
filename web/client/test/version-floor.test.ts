import assert from 'node:assert/strict';
import { describe, it } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { MemoryStateStore, type StateStore, StorageError } from '../src/index.js';
import { FileStateStore } from '../src/node.js';
import { AdjustableClock } from './support/adjustable-clock.js';
import { createAddress, FakeFleet } from './support/fake-fleet.js';
import { createTemporaryDirectory } from './support/fixtures.js';
import { createTrustRoot, createVersion } from './support/test-network.js';
import { waitUntil } from './support/wait.js';

const SHOP = ['shop.example'];

describe('the version floor', { concurrency: true }, () => {
  it('holds after a restart with other mirrors', async () => {
    const fleet = new FakeFleet();
    const store = new MemoryStateStore();
    await (await fleet.openClient({ store })).lookupCompanies(SHOP);
    fleet.config = { ...fleet.config, mirrors: [createAddress('renamed')] };
    fleet.freezeMirrors(createVersion({ version: 99 }));
    assert.equal((await (await fleet.openClient({ store })).lookupCompanies(SHOP)).version, 100n);
    assert.equal(fleet.failures[0]?.reason, 'rollback');
  });

  it('holds across open clients that share a store', async () => {
    const fleet = new FakeFleet();
    const store = new MemoryStateStore();
    const [first, second] = await Promise.all([
      fleet.openClient({ store }),
      fleet.openClient({ store }),
    ]);
    await first.lookupCompanies(SHOP);
    fleet.freezeMirrors(createVersion({ version: 99 }));
    assert.equal((await second.lookupCompanies(SHOP)).version, 100n);
  });

  it('passes the lower floor of another client in one update', async (context) => {
    const fleet = new FakeFleet(1);
    const store = new MemoryStateStore();
    const [first, second] = await Promise.all([
      fleet.openClient({ store }),
      fleet.openClient({ store }),
    ]);
    await first.lookupCompanies(SHOP);
    fleet.current = createVersion({ version: 101 });
    const { mock } = context.mock.method(store, 'updateValue');
    await second.lookupCompanies(SHOP);
    assert.equal(mock.calls.filter((call) => call.arguments[0] === 'trust').length, 1);
    assert.equal((await fleet.openClient({ store })).getStatus().floorVersion, 101n);
  });

  it('holds in an open client whose store is restored from an older copy', async () => {
    const fleet = new FakeFleet();
    const store = new MemoryStateStore();
    const client = await fleet.openClient({ store });
    await client.lookupCompanies(SHOP);
    const olderState = await store.readValue('trust');
    fleet.current = createVersion({ version: 101 });
    await client.lookupCompanies(SHOP);
    await store.updateValue('trust', () => olderState);
    fleet.freezeMirrors(createVersion());
    assert.equal((await client.lookupCompanies(SHOP)).version, 101n);
    assert.equal((await fleet.openClient({ store })).getStatus().floorVersion, 101n);
  });

  it('repeats an overtaken request without a penalty', async () => {
    const fleet = new FakeFleet(1);
    const client = await fleet.openClient();
    await client.lookupCompanies(SHOP);
    fleet.intercept = async (request) => {
      const olderResponse = fleet.serveHonestly(request);
      fleet.intercept = () => undefined;
      fleet.current = createVersion({ version: 101 });
      await client.lookupCompanies(SHOP);
      return olderResponse;
    };
    assert.equal((await client.lookupCompanies(SHOP)).version, 101n);
    assert.deepEqual(fleet.failures, []);
  });

  it('fails the lookup if it cannot be stored', async () => {
    const store = new MemoryStateStore();
    store.updateValue = () => Promise.reject(new Error('disk full'));
    const client = await new FakeFleet().openClient({ store });
    await assert.rejects(client.lookupCompanies(SHOP), {
      name: 'StorageError',
      message: /disk full/,
    });
    await assert.rejects(client.lookupCompanies(SHOP), StorageError);
  });

  it('fails the client if it is corrupt or from another network', async () => {
    const fleet = new FakeFleet();
    const store = new MemoryStateStore();
    await (await fleet.openClient({ store })).lookupCompanies(SHOP);
    fleet.config = {
      ...fleet.config,
      trust_root: createTrustRoot({ networkId: 'other' }).toString(),
    };
    await assert.rejects(fleet.openClient({ store }), /belongs to network test, expected other/);
    await store.updateValue('trust', (text) => text?.slice(1));
    await assert.rejects(new FakeFleet().openClient({ store }), StorageError);
  });
});

describe('a lookup that is slower than those of another client', { concurrency: true }, () => {
  /**
   * Each response waits until the other client has accepted a newer version: the first
   * `stallCount` without a timeout, and later ones for at most 300 ms. Returns the failures.
   */
  async function runOvertakenLookup(store: StateStore, otherStore: StateStore, stallCount: number) {
    const fleet = new FakeFleet(0);
    const otherFleet = new FakeFleet(0);
    const client = await fleet.openClient({ store });
    const other = await otherFleet.openClient({ store: otherStore });
    fleet.intercept = async (request) => {
      if (request.path !== '/v1/lookup') return undefined;
      const response = fleet.serveHonestly(request);
      const requestCount = fleet.listRequests('/v1/lookup').length;
      fleet.current = otherFleet.current = createVersion({ version: 100 + requestCount });
      const lookup = other.lookupCompanies(SHOP);
      await (requestCount > stallCount ? Promise.race([lookup, setTimeout(300)]) : lookup);
      return response;
    };
    const { version } = await client.lookupCompanies(SHOP, { signal: AbortSignal.timeout(40_000) });
    assert.ok(version >= 100 + stallCount);
    assert.ok((await other.lookupCompanies(SHOP)).version > version);
    await Promise.all([client.close(), other.close()]);
    return fleet.failures.map(({ message }) => message);
  }

  it('succeeds in the same process', async () => {
    const store = new MemoryStateStore();
    assert.deepEqual(await runOvertakenLookup(store, store, 2), []);
  });

  it('succeeds if only the file lock orders the clients', async () => {
    const directory = createTemporaryDirectory();
    // Each spelling of the path has its own queue, as another process would.
    const store = new FileStateStore(`${directory}/state.json`);
    const otherStore = new FileStateStore(`${directory}/./state.json`);
    assert.deepEqual(await runOvertakenLookup(store, otherStore, 2), []);
  });

  it('releases the lock while its node stalls, and fails that node after four answers', async () => {
    const store = new MemoryStateStore();
    assert.deepEqual(await runOvertakenLookup(store, store, 4), [
      'concurrent lookups overtook 4 answers',
    ]);
  });
});

it('a probe of a mirror with a newer version does not raise the floor', async () => {
  const fleet = new FakeFleet(1);
  const clock = new AdjustableClock();
  const client = await fleet.openClient({ clock: clock.readClock });
  const originVersion = fleet.current;
  const mirrorVersion = createVersion({ version: 104, timestamp: Date.now() });
  let probeCount = 0;
  fleet.intercept = ({ nodeId }) =>
    nodeId === 'mirror-0' ? new Response(null, { status: 500 }) : undefined;
  await client.lookupCompanies(SHOP);
  await client.refreshDirectory();
  fleet.intercept = ({ nodeId, path }) => {
    const isProbe = nodeId === 'mirror-0' && path === '/v1/directory';
    probeCount += Number(isProbe);
    fleet.current = isProbe ? mirrorVersion : originVersion;
    return nodeId === 'mirror-0' && !isProbe ? new Response(null, { status: 500 }) : undefined;
  };
  for (let count = 0; count < 100 && probeCount < 3; count++) {
    fleet.timeOffsetMs = clock.wallOffsetMs = clock.monotonicOffsetMs = count * 1000;
    await client.lookupCompanies(SHOP);
  }
  assert.ok(probeCount >= 3);
  assert.equal(client.getStatus().floorVersion, 100n);
});

it('a background refresh asks no node but the one that has just answered', async () => {
  const fleet = new FakeFleet(1);
  const clock = new AdjustableClock();
  const client = await fleet.openClient({ clock: clock.readClock });
  fleet.intercept = ({ nodeId, path }) =>
    nodeId === 'mirror-0' && path === '/v1/directory'
      ? new Response(null, { status: 500 })
      : undefined;
  clock.wallOffsetMs = 8 * 86_400_000;
  await client.lookupCompanies(SHOP);
  await waitUntil(() => fleet.failures.length > 0);
  // A search of all nodes would reach the origin within this time.
  await setTimeout(3000);
  assert.deepEqual(
    fleet.listRequests('/v1/directory').map(({ nodeId }) => nodeId),
    ['mirror-0'],
  );
});

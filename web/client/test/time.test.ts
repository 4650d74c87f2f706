import assert from 'node:assert/strict';
import { describe, it } from 'node:test';
import { LookupError, MemoryStateStore } from '../src/index.js';
import { AdjustableClock } from './support/adjustable-clock.js';
import { createResponse, FakeFleet } from './support/fake-fleet.js';
import { createTimeProof, createTrustRoot, createVersion } from './support/test-network.js';
import { waitUntil } from './support/wait.js';

const SHOP = ['shop.example'];
const TEN_MINUTES_MS = 600_000;
const YEAR_MS = 365 * 86_400_000;

/** Moves the network ten minutes on, while the mirrors keep serving the previous version. */
function advanceWithFrozenMirrors(fleet: FakeFleet): void {
  fleet.freezeMirrors(fleet.current);
  fleet.timeOffsetMs = TEN_MINUTES_MS;
  fleet.current = createVersion({ version: 700, timestamp: Date.now() + TEN_MINUTES_MS });
}

function refuseTimeProofs(fleet: FakeFleet): void {
  const { intercept } = fleet;
  fleet.intercept = (request) =>
    request.path === '/v1/time' ? new Response(null, { status: 503 }) : intercept(request);
}

describe('with frozen mirrors, the fresh answer is found', { concurrency: true }, () => {
  for (const errorMs of [-YEAR_MS, -TEN_MINUTES_MS, TEN_MINUTES_MS, YEAR_MS]) {
    it(`when the device clock is off by ${errorMs} ms`, async () => {
      const fleet = new FakeFleet();
      advanceWithFrozenMirrors(fleet);
      const client = await fleet.openClient({
        clock: new AdjustableClock(TEN_MINUTES_MS + errorMs).readClock,
      });
      assert.equal((await client.lookupCompanies(SHOP)).version, 700n);
      assert.equal(fleet.failures[0]?.reason, 'stale');
    });
  }

  it('after sleep paused the monotonic clock, and the expired floor is not sent', async () => {
    const fleet = new FakeFleet();
    const clock = new AdjustableClock();
    const client = await fleet.openClient({ clock: clock.readClock });
    await client.lookupCompanies(SHOP);
    advanceWithFrozenMirrors(fleet);
    clock.wallOffsetMs = TEN_MINUTES_MS;
    assert.equal((await client.lookupCompanies(SHOP)).version, 700n);
    // A background probe may already carry the new floor.
    assert.ok(
      fleet.requests.every(({ parameters }) => (parameters.get('min_version') ?? '700') === '700'),
    );
  });

  it('after the clock was set back while the worker was stopped', async () => {
    const fleet = new FakeFleet();
    const sessionStore = new MemoryStateStore();
    await (await fleet.openClient({ sessionStore })).lookupCompanies(SHOP);
    advanceWithFrozenMirrors(fleet);
    const client = await fleet.openClient({
      sessionStore,
      clock: new AdjustableClock(60_000).readClock,
    });
    assert.equal((await client.lookupCompanies(SHOP)).version, 700n);
  });

  it('without time proofs, when one node shows a newer root than the slow device clock', async () => {
    const fleet = new FakeFleet();
    advanceWithFrozenMirrors(fleet);
    refuseTimeProofs(fleet);
    const { version, timeSource } = await (await fleet.openClient()).lookupCompanies(SHOP);
    assert.deepEqual([version, timeSource], [700n, 'device_clock']);
  });

  it('by a device with a slow clock that was offline just before', async () => {
    const fleet = new FakeFleet();
    const client = await fleet.openClient();
    fleet.intercept = () => Promise.reject(new TypeError('offline'));
    await assert.rejects(client.lookupCompanies(SHOP), LookupError);
    advanceWithFrozenMirrors(fleet);
    assert.equal((await client.lookupCompanies(SHOP)).version, 700n);
  });
});

describe('a time proof', () => {
  it('is reused after a worker restart if the root looks seconds old', async () => {
    const fleet = new FakeFleet();
    const sessionStore = new MemoryStateStore();
    await (await fleet.openClient({ sessionStore })).lookupCompanies(SHOP);
    fleet.requests.length = 0;
    assert.equal(
      (await (await fleet.openClient({ sessionStore })).lookupCompanies(SHOP)).timeSource,
      'restored_proof',
    );
    assert.deepEqual(fleet.listRequests('/v1/time'), []);
  });

  it('is replaced when a root shows that both device clocks were paused', async () => {
    const fleet = new FakeFleet();
    const client = await fleet.openClient();
    await client.lookupCompanies(SHOP);
    fleet.timeOffsetMs = TEN_MINUTES_MS;
    fleet.current = createVersion({ version: 700, timestamp: Date.now() + TEN_MINUTES_MS });
    assert.equal((await client.lookupCompanies(SHOP)).version, 700n);
    assert.deepEqual(fleet.failures, []);
  });

  it('for another nonce is rejected', async () => {
    const fleet = new FakeFleet();
    fleet.intercept = ({ nodeId, path }) =>
      nodeId !== 'origin' && path === '/v1/time'
        ? createResponse(createTimeProof(new Uint8Array(32), 1))
        : undefined;
    assert.equal((await (await fleet.openClient()).lookupCompanies(SHOP)).timeSource, 'proof');
    assert.equal(fleet.failures[0]?.reason, 'bad_proof');
  });

  it('from a stolen key is replaced after the recovery', async () => {
    const fleet = new FakeFleet();
    const client = await fleet.openClient();
    fleet.timeOffsetMs = YEAR_MS;
    fleet.current = createVersion({ timestamp: Date.now() + YEAR_MS });
    await client.lookupCompanies(SHOP);
    fleet.timeOffsetMs = 0;
    fleet.trustRoots.push(createTrustRoot({ epoch: 2, kind: 'recovery' }));
    fleet.current = createVersion({ version: 101, epoch: 2 });
    assert.equal((await client.lookupCompanies(SHOP)).version, 101n);
  });

  it('replaces the device clock 30 s after an outage', async () => {
    const fleet = new FakeFleet();
    const clock = new AdjustableClock();
    const client = await fleet.openClient({ clock: clock.readClock });
    refuseTimeProofs(fleet);
    assert.equal((await client.lookupCompanies(SHOP)).timeSource, 'device_clock');
    fleet.intercept = () => undefined;
    clock.wallOffsetMs = clock.monotonicOffsetMs = fleet.timeOffsetMs = 30_000;
    assert.equal((await client.lookupCompanies(SHOP)).timeSource, 'proof');
  });
});

describe('when the root of the preferred mirror is 25 s old', () => {
  async function openAgedClient(fleet: FakeFleet) {
    const clock = new AdjustableClock();
    const client = await fleet.openClient({ clock: clock.readClock });
    await client.lookupCompanies(SHOP);
    fleet.timeOffsetMs = clock.wallOffsetMs = clock.monotonicOffsetMs = 25_000;
    return client;
  }

  it('the client moves to a mirror with a newer one', async () => {
    const fleet = new FakeFleet(2);
    fleet.intercept = ({ nodeId }) =>
      nodeId === 'mirror-1' ? new Response(null, { status: 503 }) : undefined;
    const client = await openAgedClient(fleet);
    fleet.freezeMirrors(fleet.current);
    const { intercept: serveFrozen } = fleet;
    fleet.intercept = (request) =>
      request.nodeId === 'mirror-0' ? serveFrozen(request) : undefined;
    fleet.current = createVersion({ version: 125, timestamp: Date.now() + fleet.timeOffsetMs });
    await client.lookupCompanies(SHOP);
    await waitUntil(() => fleet.listRequests('/v1/directory').length > 0);
    const { version } = await waitUntil(async () => {
      assert.equal(client.getStatus().floorVersion, 100n, 'the comparison has raised the floor');
      const answer = await client.lookupCompanies(SHOP);
      return answer.node.id === 'mirror-1' ? answer : undefined;
    });
    assert.equal(version, 125n);
  });

  it('and the origin has stopped signing, 50 lookups cause one comparison', async () => {
    const fleet = new FakeFleet(10);
    const client = await openAgedClient(fleet);
    for (let count = 0; count < 50; count++) await client.lookupCompanies(SHOP);
    assert.equal(fleet.listRequests('/v1/root').length, 1);
    assert.deepEqual(fleet.failures, []);
  });
});

import assert from 'node:assert/strict';
import { once } from 'node:events';
import { describe, it } from 'node:test';
import { setImmediate, setTimeout } from 'node:timers/promises';
import { LookupError, MemoryStateStore, type TimeSource } from '../src/index.js';
import { SelectionPolicy } from '../src/policy/selection-policy.js';
import { AdjustableClock } from './support/adjustable-clock.js';
import { createResponse, FakeFleet } from './support/fake-fleet.js';
import { createTimeProof, createTrustRoot, createVersion } from './support/test-network.js';
import { waitUntil } from './support/wait.js';

const SHOP = ['shop.example'];
const TEN_MINUTES_MS = 600_000;
const TIME_TIMEOUT_MS = 20_000;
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

describe('a proof that is attached to an answer', { concurrency: true }, () => {
  const encodeProof = (nonce: Buffer, timestamp: number) =>
    Buffer.from(createTimeProof(nonce, timestamp, 1)).toString('base64url');

  it('needs no time response, and later lookups carry no nonce', async () => {
    const fleet = new FakeFleet();
    fleet.intercept = (request) => {
      const response = fleet.serveHonestly(request);
      const nonce = request.parameters.get('nonce');
      if (nonce)
        response.headers.set(
          'Time-Proof',
          encodeProof(Buffer.from(nonce, 'base64url'), Date.now()),
        );
      return response;
    };
    refuseTimeProofs(fleet);
    const client = await fleet.openClient();
    assert.equal((await client.lookupCompanies(SHOP)).timeSource, 'proof');
    await client.lookupCompanies(['other.example']);
    assert.equal(fleet.listRequests('/v1/lookup').at(-1)?.parameters.has('nonce'), false);
    await client.close();
  });

  for (const fault of ['replayed', 'malformed']) {
    it(`is ignored if it is ${fault}`, async () => {
      const header = fault === 'replayed' ? encodeProof(Buffer.alloc(32), Date.now()) : '%';
      const fleet = new FakeFleet();
      advanceWithFrozenMirrors(fleet);
      const { intercept } = fleet;
      fleet.intercept = async (request) => {
        if (request.nodeId === 'origin') return undefined;
        if (request.path === '/v1/time') return new Response(null, { status: 503 });
        const response = await intercept(request);
        response?.headers.set('Time-Proof', header);
        return response;
      };
      const client = await fleet.openClient();
      assert.equal((await client.lookupCompanies(SHOP)).version, 700n);
      await client.close();
    });
  }
});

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
    // By this clock, the frozen root is only seconds old.
    const client = await fleet.openClient({
      sessionStore,
      clock: new AdjustableClock(5000).readClock,
    });
    assert.equal((await client.lookupCompanies(SHOP)).version, 700n);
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
  it('is reused after a worker restart only if an external clock covered the gap', async () => {
    const fleet = new FakeFleet();
    let clockId = 'first-tab';
    const options = {
      sessionStore: new MemoryStateStore(),
      readExternalClocks: () =>
        Promise.resolve([{ clockId, monotonicMs: performance.now() + 7e6 }]),
    };
    const needsProof = async (clock: AdjustableClock) => {
      fleet.requests.length = 0;
      clock.monotonicOffsetMs = -Math.round(1e6 * Math.random());
      const client = await fleet.openClient({ ...options, clock: clock.readClock });
      assert.equal((await client.lookupCompanies(SHOP)).timeSource, 'proof');
      await setImmediate();
      await client.close();
      return fleet.listRequests('/v1/time').length > 0;
    };
    assert.equal(await needsProof(new AdjustableClock()), true);
    assert.equal(await needsProof(new AdjustableClock()), false);
    assert.equal(await needsProof(new AdjustableClock()), false);
    assert.equal(await needsProof(new AdjustableClock(-5000)), true);
    clockId = 'second-tab';
    assert.equal(await needsProof(new AdjustableClock(-5000)), true);
  });

  it('is awaited on a link that is slower than the fallback, if none applies', async () => {
    const fleet = new FakeFleet(1);
    fleet.intercept = ({ path }) => (path === '/v1/time' ? setTimeout(2000, undefined) : undefined);
    const client = await fleet.openClient({ minTimeSource: 'stored_proof' });
    assert.equal((await client.lookupCompanies(SHOP)).timeSource, 'proof');
    assert.deepEqual(fleet.failures, []);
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

  for (const isAttached of [true, false]) {
    for (const rootAgeMs of [0, 305_000]) {
      it(`that is signed after a pause is requested again (attached: ${isAttached}, root age: ${rootAgeMs} ms)`, async () => {
        const fleet = new FakeFleet(1);
        const clock = new AdjustableClock();
        fleet.intercept = async (request) => {
          // The lookup and the time request both have their nonce by now.
          await setImmediate();
          if (fleet.timeOffsetMs === 0) {
            clock.wallOffsetMs = clock.monotonicOffsetMs = fleet.timeOffsetMs = TEN_MINUTES_MS;
            const timestamp = Date.now() + TEN_MINUTES_MS - rootAgeMs;
            fleet.current = createVersion({ version: 700, timestamp });
          }
          const response = fleet.serveHonestly(request);
          if (isAttached && request.parameters.has('nonce')) {
            const proof = await fleet.serveHonestly({ ...request, path: '/v1/time' }).arrayBuffer();
            response.headers.set('Time-Proof', Buffer.from(proof).toString('base64url'));
          }
          return response;
        };
        const lookup = fleet.lookupOnce({ clock: clock.readClock });
        if (rootAgeMs === 0) assert.equal((await lookup).timeSource, 'proof');
        else await assert.rejects(lookup, /stale/);
      });
    }
  }

  it(
    'that the answering node never sends fails the lookup',
    { timeout: 120_000 },
    async (context) => {
      const fleet = new FakeFleet(1);
      const { setTimeout: startTimer } = globalThis;
      context.mock.method(globalThis, 'setTimeout', (callback: () => void, delayMs: number) =>
        startTimer(callback, delayMs === TIME_TIMEOUT_MS ? 10 : delayMs),
      );
      fleet.intercept = async ({ nodeId, path, init: { signal } }) => {
        if (nodeId === 'origin') throw new TypeError('offline');
        if (path === '/v1/time' && signal && !signal.aborted) await once(signal, 'abort');
        signal?.throwIfAborted();
        return undefined;
      };
      await assert.rejects(fleet.lookupOnce({ minTimeSource: 'proof' }), /\(clock, unreachable\)/);
    },
  );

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

  it('replaces the device clock once a root shows that the origin signs again', async () => {
    const fleet = new FakeFleet();
    const clock = new AdjustableClock();
    const client = await fleet.openClient({ clock: clock.readClock });
    refuseTimeProofs(fleet);
    assert.equal((await client.lookupCompanies(SHOP)).timeSource, 'device_clock');
    fleet.intercept = () => undefined;
    clock.wallOffsetMs = clock.monotonicOffsetMs = fleet.timeOffsetMs = 6000;
    fleet.current = createVersion({ version: 101, timestamp: Date.now() + 6000 });
    assert.equal((await client.lookupCompanies(SHOP)).timeSource, 'proof');
  });
});

async function openProvenClient(leadMs: number, minTimeSource?: TimeSource) {
  const fleet = new FakeFleet(1);
  const clock = new AdjustableClock(leadMs);
  const client = await fleet.openClient({ clock: clock.readClock, minTimeSource });
  const answer = await client.lookupCompanies(SHOP);
  const advanceTime = (elapsedMs: number, slewMs: number, rootAgeMs: number) => {
    fleet.timeOffsetMs = elapsedMs;
    clock.monotonicOffsetMs = elapsedMs - slewMs;
    clock.wallOffsetMs = leadMs + elapsedMs - slewMs;
    const timestamp = Date.now() + elapsedMs - rootAgeMs;
    fleet.current = createVersion({ version: 101, timestamp });
  };
  return { fleet, client, answer, advanceTime };
}

describe('a device clock that was correct at the proof', { concurrency: true }, () => {
  for (const elapsedMs of [100_000, 600_000, 3_000_000]) {
    it(`and is slewed for ${elapsedMs} ms rejects an expired root`, async () => {
      const { fleet, client, advanceTime } = await openProvenClient(0);
      fleet.intercept = ({ path }) =>
        path === '/v1/time' ? setTimeout(300, undefined) : undefined;
      advanceTime(elapsedMs, elapsedMs / 10, 305_000);
      await assert.rejects(client.lookupCompanies(SHOP), /stale/);
    });
  }

  it('and is slewed does not revalidate an expired answer', async () => {
    const { client, answer, advanceTime } = await openProvenClient(0);
    advanceTime(305_000, 30_000, 0);
    assert.equal(await client.revalidateAnswer(answer), undefined);
  });

  it('and is slewed reports an upper bound on the age', async () => {
    const { fleet, client, advanceTime } = await openProvenClient(0);
    refuseTimeProofs(fleet);
    advanceTime(TEN_MINUTES_MS, 60_000, 100_000);
    const { ageMs } = await client.lookupCompanies(SHOP);
    assert.ok(ageMs >= 100_000, `ageMs is ${ageMs}`);
  });

  it(
    'and is slewed rejects an expired root without a signer or an honest mirror',
    { todo: 'the clocks read as those of a correct device at an earlier time' },
    async () => {
      const { fleet, client, advanceTime } = await openProvenClient(0);
      refuseTimeProofs(fleet);
      advanceTime(TEN_MINUTES_MS, 60_000, 305_000);
      // The node's `Date` header agrees with the slewed clock.
      fleet.timeOffsetMs -= 60_000;
      await assert.rejects(client.lookupCompanies(SHOP), LookupError);
    },
  );

  it('and stays correct accepts a root near expiry without a signer', async () => {
    const { fleet, client, advanceTime } = await openProvenClient(0);
    refuseTimeProofs(fleet);
    advanceTime(540_000, 0, 245_000);
    assert.equal((await client.lookupCompanies(SHOP)).timeSource, 'stored_proof');
  });

  it('satisfies a demand for a proof within the slew allowance without a signer', async () => {
    const { fleet, client, advanceTime } = await openProvenClient(0, 'proof');
    refuseTimeProofs(fleet);
    advanceTime(1_500_000, 0, 0);
    assert.equal((await client.lookupCompanies(SHOP)).timeSource, 'proof');
  });
});

it('the selection policy receives the root age without the slew allowance', async (context) => {
  const { client, advanceTime } = await openProvenClient(0);
  advanceTime(200_000, 0, 0);
  const { mock } = context.mock.method(SelectionPolicy.prototype, 'handleEvent');
  const { ageMs } = await client.lookupCompanies(SHOP);
  const rootAgeMs = Math.max(
    ...mock.calls.map(({ arguments: [event] }) =>
      event.type === 'Accepted' ? event.rootAgeMillis : 0,
    ),
  );
  assert.ok(rootAgeMs < ageMs - 20_000, `rootAgeMs is ${rootAgeMs}, ageMs is ${ageMs}`);
});

describe('a device clock that was ahead at the proof', { concurrency: true }, () => {
  for (const leadMs of [20_000, 200_000, 3_600_000]) {
    it(`by ${leadMs} ms and is slewed rejects an expired root`, async () => {
      const { fleet, client, advanceTime } = await openProvenClient(leadMs);
      refuseTimeProofs(fleet);
      advanceTime(3_000_000, Math.min(leadMs, 300_000), 305_000);
      await assert.rejects(client.lookupCompanies(SHOP), /stale/);
    });
  }

  it('and is slewed does not revalidate an expired answer', async () => {
    const { client, answer, advanceTime } = await openProvenClient(TEN_MINUTES_MS);
    advanceTime(305_000, 30_000, 0);
    assert.equal(await client.revalidateAnswer(answer), undefined);
  });

  for (const elapsedMinutes of [5, 50, 300]) {
    it(`and stays ahead accepts a root near expiry after ${elapsedMinutes} minutes`, async () => {
      const { fleet, client, advanceTime } = await openProvenClient(YEAR_MS);
      advanceTime(elapsedMinutes * 60_000, 0, 270_000);
      assert.equal((await client.lookupCompanies(SHOP)).timeSource, 'proof');
      assert.deepEqual(fleet.failures, []);
    });
  }

  for (const [elapsedMinutes, rootAgeMs] of [
    [5, 240_000],
    [25, 0],
    [40, 0],
    [60, 0],
  ] as const) {
    it(
      `and stays ahead accepts a root of age ${rootAgeMs} ms after ${elapsedMinutes} minutes without a signer`,
      {
        todo:
          elapsedMinutes === 60 &&
          'the clocks read as those of a slewed device with an expired root',
      },
      async () => {
        const { fleet, client, advanceTime } = await openProvenClient(YEAR_MS);
        refuseTimeProofs(fleet);
        advanceTime(elapsedMinutes * 60_000, 0, rootAgeMs);
        assert.equal((await client.lookupCompanies(SHOP)).timeSource, 'proof');
      },
    );
  }

  it('and is slewed for 25 minutes rejects an expired root without a signer', async () => {
    const { fleet, client, advanceTime } = await openProvenClient(YEAR_MS);
    refuseTimeProofs(fleet);
    advanceTime(1_500_000, 150_000, 305_000);
    await assert.rejects(client.lookupCompanies(SHOP), /stale/);
  });

  it('renews the proof early, and tolerates a failed renewal', async () => {
    const { fleet, client, advanceTime } = await openProvenClient(YEAR_MS);
    refuseTimeProofs(fleet);
    fleet.requests.length = 0;
    advanceTime(TEN_MINUTES_MS, 0, 0);
    assert.equal((await client.lookupCompanies(SHOP)).timeSource, 'proof');
    await waitUntil(() => fleet.listRequests('/v1/time').length > 0);
  });
});

it('an earlier answer is revalidated until the time, a clock step or the floor forbids it', async () => {
  const fleet = new FakeFleet();
  const store = new MemoryStateStore();
  const clock = new AdjustableClock();
  const client = await fleet.openClient({ store, clock: clock.readClock });
  let answer = await client.lookupCompanies(SHOP);
  clock.wallOffsetMs = clock.monotonicOffsetMs = 50_000;
  assert.ok(((await client.revalidateAnswer(answer))?.ageMs ?? 0) >= 50_000);
  clock.wallOffsetMs = clock.monotonicOffsetMs = 301_000;
  assert.equal(await client.revalidateAnswer(answer), undefined);
  clock.wallOffsetMs = clock.monotonicOffsetMs = 0;
  fleet.current = createVersion({ version: 101 });
  await (await fleet.openClient({ store })).lookupCompanies(SHOP);
  assert.equal(await client.revalidateAnswer(answer), undefined);
  answer = await client.lookupCompanies(SHOP);
  assert.equal((await client.revalidateAnswer(answer))?.version, 101n);
  clock.wallOffsetMs = -5000;
  assert.equal(await client.revalidateAnswer(answer), undefined);
});

describe('when the root of the preferred mirror is 25 s old', () => {
  async function openAgedClient(fleet: FakeFleet) {
    const clock = new AdjustableClock();
    const client = await fleet.openClient({ clock: clock.readClock });
    await client.lookupCompanies(SHOP);
    // The key-epoch check of a new client.
    await waitUntil(() => fleet.listRequests('/v1/root').length > 0);
    fleet.requests.length = 0;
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
    await client.close();
    // A probe is two requests to one mirror.
    assert.equal(fleet.listRequests('/v1/directory').length, 2);
    assert.deepEqual(fleet.failures, []);
  });
});

import assert from 'node:assert/strict';
import { describe, it } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { MemoryStateStore } from '../src/index.js';
import { HintStore } from '../src/state/hint-store.js';
import { readSystemClock } from '../src/time/clock.js';
import { OriginCheck } from '../src/time/origin-check.js';
import { ReadingCodec } from '../src/time/stored-reading.js';
import { AdjustableClock } from './support/adjustable-clock.js';
import { createAddress, createResponse, FakeFleet } from './support/fake-fleet.js';
import { advanceTimers } from './support/frozen-time.js';
import { createTimeProof, createTrustRoot, createVersion } from './support/test-network.js';

it('a client that keeps restarting leaves the holder of a stolen key after an hour', async () => {
  const fleet = new FakeFleet(1);
  const store = new MemoryStateStore();
  const lookupAt = async (minutes: number, epoch: number) => {
    const timestamp = Date.now() + (fleet.timeOffsetMs = minutes * 60_000);
    fleet.current = createVersion({ version: 100 + minutes, timestamp, epoch });
    fleet.freezeMirrors(createVersion({ version: 1000 + minutes, timestamp }));
    const { intercept: serveForged } = fleet;
    fleet.intercept = (request) => {
      if (request.nodeId === 'origin' || request.path !== '/v1/time') return serveForged(request);
      const nonce = Buffer.from(request.parameters.get('nonce') ?? '', 'base64url');
      return createResponse(createTimeProof(nonce, timestamp));
    };
    const { readClock } = new AdjustableClock(fleet.timeOffsetMs);
    const client = await fleet.openClient({ store, clock: readClock });
    return (await client.lookupCompanies(['shop.example']).finally(() => client.close())).version;
  };
  await lookupAt(0, 1);
  fleet.trustRoots.push(createTrustRoot({ epoch: 2, kind: 'recovery' }));
  for (const minutes of [20, 40, 61]) await lookupAt(minutes, 2);
  assert.equal(await lookupAt(62, 2), 162n);
  assert.deepEqual(
    fleet.listRequests('/v1/root').map(({ nodeId }) => nodeId),
    ['origin', 'origin'],
  );
});

function createDevice(mirrorCount: number, hasBootClock = true) {
  const [fleet, forged] = [new FakeFleet(mirrorCount), new FakeFleet()];
  const store = new MemoryStateStore();
  fleet.delegateMirrors(forged);
  const recoverKey = () => fleet.trustRoots.push(createTrustRoot({ epoch: 2, kind: 'recovery' }));
  const lookupKeyEpoch = async (minutes: number, clockErrorMinutes = 0) => {
    const elapsedMs = (fleet.timeOffsetMs = forged.timeOffsetMs = minutes * 60_000);
    const timestamp = Date.now() + elapsedMs;
    fleet.current = createVersion({ timestamp, epoch: fleet.trustRoots.length });
    forged.current = createVersion({ version: 1000 + minutes, timestamp });
    const answer = await fleet.lookupOnce({
      store,
      clock: new AdjustableClock(elapsedMs + clockErrorMinutes * 60_000).readClock,
      bootClock: () =>
        hasBootClock ? { bootId: 'first', uptimeMs: performance.now() + elapsedMs } : undefined,
    });
    return answer.keyEpoch;
  };
  return { fleet, recoverKey, lookupKeyEpoch };
}

describe('with every mirror on a stolen key', { concurrency: true }, () => {
  it('the first check finds the recovery', async () => {
    const { recoverKey, lookupKeyEpoch } = createDevice(200);
    recoverKey();
    await lookupKeyEpoch(0);
    assert.equal(await lookupKeyEpoch(0), 2n);
  });

  it('a clock that is set back does not extend the interval', async () => {
    const { recoverKey, lookupKeyEpoch } = createDevice(1);
    await lookupKeyEpoch(0);
    recoverKey();
    await lookupKeyEpoch(61, -30);
    assert.equal(await lookupKeyEpoch(61, -30), 2n);
  });

  for (const signedMinutes of [61, 0]) {
    it(`a set-back without a boot clock does not extend it if minute ${signedMinutes} is signed`, async () => {
      const { recoverKey, lookupKeyEpoch } = createDevice(1, false);
      await lookupKeyEpoch(0);
      recoverKey();
      await lookupKeyEpoch(signedMinutes, 41 - signedMinutes);
      assert.equal(await lookupKeyEpoch(signedMinutes, 41 - signedMinutes), 2n);
    });
  }

  it('a time proof of the recovery retires that key', async () => {
    const { fleet, recoverKey, lookupKeyEpoch } = createDevice(1);
    const { intercept: serveForged } = fleet;
    fleet.intercept = (request) =>
      request.nodeId !== 'origin' && request.path === '/v1/time'
        ? new Response(null, { status: 429 })
        : serveForged(request);
    recoverKey();
    assert.equal(await lookupKeyEpoch(0), 2n);
  });

  for (const mirrorCount of [100, 1400]) {
    const todo =
      mirrorCount > 100 &&
      'the interval grows with the mirror count, to bound the load on the origin';
    it(
      `the origin reveals the recovery after 5 minutes, mirrorCount=${mirrorCount}`,
      { todo },
      async () => {
        const { recoverKey, lookupKeyEpoch } = createDevice(mirrorCount);
        await lookupKeyEpoch(0);
        recoverKey();
        await lookupKeyEpoch(6);
        assert.equal(await lookupKeyEpoch(6), 2n);
      },
    );
  }

  it(
    'the origin reveals the recovery 30 minutes after a failed check',
    { todo: 'the interval doubles with each failure, to bound the load on the origin' },
    async () => {
      const { fleet, recoverKey, lookupKeyEpoch } = createDevice(1);
      const { intercept: serveForged } = fleet;
      fleet.intercept = (request) =>
        request.nodeId === 'origin' ? new Response(null, { status: 429 }) : serveForged(request);
      for (const minutes of [0, 6, 17, 38]) await lookupKeyEpoch(minutes);
      fleet.intercept = serveForged;
      recoverKey();
      await lookupKeyEpoch(69);
      assert.equal(await lookupKeyEpoch(69), 2n);
    },
  );

  it(
    'the lookup that starts a check rejects that key',
    { todo: 'the check follows the lookup' },
    async () => {
      const { recoverKey, lookupKeyEpoch } = createDevice(1);
      await lookupKeyEpoch(0);
      recoverKey();
      assert.equal(await lookupKeyEpoch(61), 2n);
    },
  );

  for (const delayMs of [0, 1500])
    it(`another mirror reveals the recovery after 5 minutes, without a request to the origin, delayMs=${delayMs}`, async () => {
      const { fleet, recoverKey, lookupKeyEpoch } = createDevice(200);
      await lookupKeyEpoch(0);
      const { intercept: serveForged } = fleet;
      fleet.intercept = (request) =>
        ['/v1/root', '/v1/trust'].includes(request.path)
          ? sleep(delayMs, undefined)
          : serveForged(request);
      recoverKey();
      await lookupKeyEpoch(6);
      assert.ok(
        fleet.listRequests('/v1/root').filter(({ nodeId }) => nodeId === 'origin').length <= 1,
      );
      assert.equal(await lookupKeyEpoch(6), 2n);
    });

  it('a second mirror on that key does not end the check of a slow honest one', async () => {
    const { fleet, recoverKey, lookupKeyEpoch } = createDevice(200);
    await lookupKeyEpoch(0);
    const { intercept: serveForged } = fleet;
    let honestId: string | undefined;
    fleet.intercept = (request) => {
      if (request.nodeId === 'origin') return Promise.reject(new TypeError('refused'));
      if (request.path === '/v1/root') honestId ??= request.nodeId;
      const isCheck = ['/v1/root', '/v1/trust'].includes(request.path);
      return isCheck && request.nodeId === honestId
        ? sleep(2000, undefined, { signal: request.init.signal ?? undefined })
        : serveForged(request);
    };
    recoverKey();
    await lookupKeyEpoch(6);
    fleet.intercept = serveForged;
    assert.equal(await lookupKeyEpoch(6), 2n);
  });

  it('a slow origin delays no lookup of the next process', async () => {
    const fleet = new FakeFleet(1);
    const store = new MemoryStateStore();
    let rootResponseCount = 0;
    fleet.intercept = ({ path, init }) =>
      path === '/v1/root'
        ? sleep(4000, undefined, { signal: init.signal ?? undefined }).then(() => {
            rootResponseCount++;
            return undefined;
          })
        : undefined;
    await fleet.lookupOnce({ store });
    rootResponseCount = 0;
    const client = await fleet.openClient({ store });
    await client.lookupCompanies(['shop.example']);
    assert.equal(rootResponseCount, 0);
    await client.close();
  });

  it(
    'close returns before a response that takes 4 s',
    { todo: 'it awaits the check' },
    async () => {
      const fleet = new FakeFleet(1);
      let hasResponded = false;
      fleet.intercept = ({ path }) =>
        path === '/v1/root'
          ? sleep(4000).then(() => {
              hasResponded = true;
              return undefined;
            })
          : undefined;
      await fleet.lookupOnce({});
      assert.equal(hasResponded, false);
    },
  );

  it('checks that reach no origin node back off', async () => {
    const { fleet, lookupKeyEpoch } = createDevice(1);
    const { intercept: serveForged } = fleet;
    fleet.intercept = (request) => serveForged(request) ?? Promise.reject(new TypeError('refused'));
    for (let minutes = 0; minutes < 60; minutes += 6) await lookupKeyEpoch(minutes);
    // At 0, 6, 18 and 42 minutes.
    assert.equal(fleet.listRequests('/v1/root').length, 4);
  });
});

describe('with every mirror on a stolen key and simulated timers', () => {
  for (const [hasSigner, delayMs] of [
    [true, 2000],
    [false, 2000],
    [true, 4000],
  ] as const) {
    it(`the next process adopts the recovery, hasSigner=${hasSigner}, origin delayMs=${delayMs}`, async (context) => {
      context.mock.timers.enable({ apis: ['setTimeout'] });
      const { fleet, recoverKey, lookupKeyEpoch } = createDevice(1);
      const { intercept: serveForged } = fleet;
      fleet.intercept = (request) => {
        if (['/v1/root', '/v1/trust'].includes(request.path))
          return advanceTimers(context, delayMs);
        const isBusy =
          request.nodeId === 'origin'
            ? fleet.listRequests('/v1/root').length === 0
            : request.path === '/v1/time' && !hasSigner;
        return isBusy ? new Response(null, { status: 429 }) : serveForged(request);
      };
      recoverKey();
      await lookupKeyEpoch(0);
      fleet.intercept = serveForged;
      assert.equal(fleet.listRequests('/v1/trust').length, 1);
      assert.equal(await lookupKeyEpoch(0), 2n);
    });
  }
});

it('a check asks a majority of the origin nodes, also after an answer from one', async () => {
  const { config } = new FakeFleet(0);
  const [source] = config.origins;
  assert.ok(source);
  const origins = [
    source,
    ...[1, 2, 3, 4].map((index) => ({ ...source, url: `https://origin-${index}.test` })),
  ];
  const askedUrls = new Set<string>();
  const monitor = new OriginCheck(
    { ...config, origins },
    new ReadingCodec(readSystemClock, undefined),
    Date.now,
    new HintStore(new MemoryStateStore()),
    ({ url }) => Promise.resolve(void askedUrls.add(url)),
    new AbortController().signal,
  );
  await monitor.runCheck(source);
  assert.equal(askedUrls.size, 3);
});

/** Returns a function that makes a lookup of a new process at `minutes`, and lists the origin nodes that its check asks. */
function createOriginChecker(originCount: number): (minutes: number) => Promise<string[]> {
  const { config } = new FakeFleet(1400);
  const origins = Array.from({ length: originCount }, (_, index) =>
    createAddress(`origin-${index}`),
  );
  const hints = new HintStore(new MemoryStateStore());
  return async (minutes) => {
    const nowMs = minutes * 60_000;
    const askedIds: string[] = [];
    const monitor = new OriginCheck(
      { ...config, origins },
      new ReadingCodec(() => ({ wallMs: nowMs, monotonicMs: 0 }), undefined),
      () => nowMs,
      hints,
      ({ id }) => Promise.resolve(void askedIds.push(id)),
      new AbortController().signal,
    );
    await monitor.loadState();
    if (monitor.isDue()) await monitor.runCheck(createAddress('mirror-0'));
    await hints.waitForWrites();
    return askedIds.filter((id) => id.startsWith('origin'));
  };
}

for (const [originCount, intervalMinutes] of [
  [3, 30],
  [5, 20],
] as const) {
  it(`an active client asks one of ${originCount} origin nodes in turn every ${intervalMinutes} minutes`, async () => {
    const runCheck = createOriginChecker(originCount);
    const askedIds = await runCheck(0);
    for (let minutes = 1; minutes <= 180; minutes++) {
      const ids = await runCheck(minutes);
      assert.equal(ids.length, minutes % intervalMinutes === 0 ? 1 : 0, `minute ${minutes}`);
      askedIds.push(...ids);
    }
    assert.equal(new Set(askedIds).size, originCount);
    assert.deepEqual(askedIds.slice(originCount), askedIds.slice(0, -originCount));
  });
}

it('a late check makes up for the missed requests, up to a majority', async () => {
  const runCheck = createOriginChecker(3);
  const requestCounts = [];
  for (const minutes of [0, 50, 60, 119, 120, 149, 150, 210, 1000, 1029, 1030]) {
    requestCounts.push((await runCheck(minutes)).length);
  }
  assert.deepEqual(requestCounts, [2, 1, 1, 1, 1, 0, 1, 2, 2, 0, 1]);
});

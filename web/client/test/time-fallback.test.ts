import assert from 'node:assert/strict';
import { describe, it } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { type ClientOptions, MemoryStateStore } from '../src/index.js';
import { AdjustableClock } from './support/adjustable-clock.js';
import { createAddress, FakeFleet } from './support/fake-fleet.js';
import { createTrustRoot, createVersion } from './support/test-network.js';

const SHOP = ['shop.example'];
const HOUR_MS = 3_600_000;
const EXPIRY_MS = 310_000;

/** One device, with a client that restarts for each lookup, and mirrors that can lose their signer. */
class Device {
  readonly fleet: FakeFleet;
  readonly store = new MemoryStateStore();

  constructor(
    public clockErrorMs = 0,
    mirrorCount = 1,
  ) {
    this.fleet = new FakeFleet(mirrorCount);
  }

  stopSigners(honestMirrorId?: string): void {
    const { current } = this.fleet;
    this.fleet.freezeMirrors(current);
    const { intercept: serveFrozen } = this.fleet;
    this.fleet.intercept = (request) => {
      if (request.nodeId === 'origin') return Promise.reject(new TypeError('refused'));
      if (request.nodeId === honestMirrorId) return undefined;
      return request.path === '/v1/time'
        ? new Response(null, { status: 429 })
        : serveFrozen(request);
    };
  }

  /** Makes each mirror but the first serve its root with a `Date` that is `dateLeadMs` ahead, and nothing else. */
  serveOnlyRoots(dateLeadMs = 0, mirrorCount = Infinity): void {
    const { fleet } = this;
    const { intercept } = fleet;
    fleet.intercept = (request) => {
      const index = Number(request.nodeId.replace('mirror-', ''));
      if (!index) return intercept(request);
      if (index > mirrorCount || request.path !== '/v1/root')
        return Promise.reject(new TypeError('refused'));
      const response = fleet.serveHonestly(request);
      const date = new Date(Date.now() + fleet.timeOffsetMs + dateLeadMs);
      response.headers.set('Date', date.toUTCString());
      return response;
    };
  }

  /** Makes the `Date` header of the first mirror's answers agree with the device clock, or removes its meaning. */
  forgeDate(isValid = true): void {
    const { intercept } = this.fleet;
    this.fleet.intercept = async (request) => {
      const response = await intercept(request);
      const date = new Date(Date.now() + this.fleet.timeOffsetMs + this.clockErrorMs);
      if (request.nodeId === 'mirror-0')
        response?.headers.set('Date', isValid ? date.toUTCString() : '');
      return response;
    };
  }

  /** Without a `bootId`, the client stores no reading of a boot clock. */
  lookupInBoot(bootId: string | undefined) {
    return this.lookupShop({
      bootClock: () =>
        bootId ? { bootId, uptimeMs: performance.now() + this.fleet.timeOffsetMs } : undefined,
    });
  }

  async lookupShop(options: Partial<ClientOptions> = {}) {
    const { readClock } = new AdjustableClock(this.fleet.timeOffsetMs + this.clockErrorMs);
    const client = await this.fleet.openClient({
      store: this.store,
      clock: readClock,
      retryDurationMs: 5000,
      ...options,
    });
    return client.lookupCompanies(SHOP).finally(() => client.close());
  }
}

describe('without a signer, an expired root is rejected', { concurrency: true }, () => {
  for (const errorMs of [-60_000, -HOUR_MS]) {
    it(`by a device that is off by ${errorMs} ms and never had a proof`, async () => {
      const device = new Device(errorMs);
      device.stopSigners();
      device.fleet.timeOffsetMs = EXPIRY_MS;
      await assert.rejects(device.lookupShop(), /device clock is \d+ s behind/);
    });

    it(`by a device that is off by ${errorMs} ms and had a proof, whatever the Date header`, async () => {
      const device = new Device(errorMs);
      const rootTimestamp = Date.now();
      device.fleet.current = createVersion({ timestamp: rootTimestamp });
      const readRootAgeMs = () => Date.now() + device.fleet.timeOffsetMs - rootTimestamp;
      await device.lookupShop();
      // The stored proof overestimates the time by at most its round trip.
      const maxProofErrorMs = readRootAgeMs();
      device.stopSigners();
      device.forgeDate();
      device.fleet.timeOffsetMs = 200_000;
      assert.equal((await device.lookupShop()).timeSource, 'stored_proof');
      device.fleet.timeOffsetMs = EXPIRY_MS;
      const minAgeSeconds = Math.floor(readRootAgeMs() / 1000);
      await assert.rejects(device.lookupShop(), ({ message }: Error) => {
        const maxAgeSeconds = Math.ceil((readRootAgeMs() + maxProofErrorMs) / 1000);
        const ageSeconds = Number(/makes the root (\d+) s old/.exec(message)?.[1]);
        assert.ok(
          minAgeSeconds <= ageSeconds && ageSeconds <= maxAgeSeconds,
          `expected an age of ${minAgeSeconds} to ${maxAgeSeconds} s in: ${message}`,
        );
        return true;
      });
    });
  }

  it('by a slow device, which finds the one mirror with proofs among 200', async () => {
    const device = new Device(-60_000, 200);
    device.stopSigners('mirror-137');
    device.fleet.timeOffsetMs = EXPIRY_MS;
    device.fleet.current = createVersion({ version: 410, timestamp: Date.now() + EXPIRY_MS });
    const { version, timeSource } = await device.lookupShop();
    assert.deepEqual([version, timeSource], [410n, 'proof']);
  });

  it('after a fast clock was corrected', async () => {
    const device = new Device(HOUR_MS);
    await device.lookupShop();
    device.stopSigners();
    device.clockErrorMs = 0;
    assert.equal((await device.lookupShop()).timeSource, 'stored_proof');
    device.fleet.timeOffsetMs = EXPIRY_MS;
    await assert.rejects(device.lookupShop(), /stale/);
  });

  it('after the clock was set back to before the stored proof', async () => {
    const device = new Device();
    await device.lookupShop();
    device.stopSigners();
    device.forgeDate();
    device.fleet.timeOffsetMs = EXPIRY_MS;
    device.clockErrorMs = -HOUR_MS;
    await assert.rejects(device.lookupShop(), /device clock is at least \d+ s slow/);
  });

  it('after a clock step between two processes of one boot', async () => {
    const device = new Device();
    const { fleet } = device;
    const bootClock = () => ({ bootId: 'first', uptimeMs: performance.now() + fleet.timeOffsetMs });
    await device.lookupShop({ bootClock });
    device.stopSigners();
    fleet.timeOffsetMs = 200_000;
    device.clockErrorMs = -120_000;
    assert.equal((await device.lookupShop({ bootClock })).timeSource, 'stored_proof');
    fleet.timeOffsetMs = EXPIRY_MS;
    await assert.rejects(device.lookupShop({ bootClock }), /stale/);
  });

  it('after a clock step, if a process without a boot clock has replaced the stored proof', async () => {
    const device = new Device();
    const { fleet } = device;
    const bootClock = () => ({ bootId: 'first', uptimeMs: performance.now() + fleet.timeOffsetMs });
    await device.lookupShop({ bootClock });
    const value = { keyEpoch: '1', timestamp: Date.now(), wallMs: Date.now() };
    await device.store.updateValue('time', () => JSON.stringify({ format: 1, value }));
    device.stopSigners();
    fleet.timeOffsetMs = EXPIRY_MS;
    device.clockErrorMs = -120_000;
    await assert.rejects(device.lookupShop({ bootClock }), /stale/);
  });

  for (const bootId of [undefined, 'previous']) {
    it(`after a clock step, if a process has loaded a proof with bootId ${bootId}`, async () => {
      const device = new Device();
      await device.lookupInBoot(bootId);
      device.stopSigners();
      assert.equal((await device.lookupInBoot('current')).timeSource, 'stored_proof');
      device.fleet.timeOffsetMs = EXPIRY_MS;
      device.clockErrorMs = -120_000;
      await assert.rejects(device.lookupInBoot('current'), /stale/);
    });
  }

  it('after a clock step, if the proof after a key rotation has no boot time', async () => {
    const device = new Device();
    await device.lookupInBoot('current');
    device.fleet.trustRoots.push(createTrustRoot({ epoch: 2 }));
    device.fleet.current = createVersion({ version: 101, epoch: 2 });
    await device.lookupInBoot(undefined);
    device.stopSigners();
    device.fleet.timeOffsetMs = EXPIRY_MS;
    device.clockErrorMs = -120_000;
    await assert.rejects(device.lookupInBoot('current'), /stale/);
  });

  it('by a later proof, if the boot proof has missed a clock step', async () => {
    const device = new Device();
    const { fleet } = device;
    await device.lookupInBoot('previous');
    device.stopSigners();
    fleet.timeOffsetMs = 200_000;
    device.clockErrorMs = -120_000;
    await device.lookupInBoot('current');
    fleet.intercept = () => undefined;
    await device.lookupInBoot(undefined);
    device.stopSigners();
    fleet.timeOffsetMs = EXPIRY_MS;
    await assert.rejects(device.lookupInBoot('current'), /stale/);
  });

  it('after a restart, if a running client saw the clock step back', async () => {
    const device = new Device();
    const clock = new AdjustableClock();
    const client = await device.fleet.openClient({ store: device.store, clock: clock.readClock });
    await client.lookupCompanies(SHOP);
    device.stopSigners();
    clock.monotonicOffsetMs = device.fleet.timeOffsetMs = 200_000;
    device.clockErrorMs = -200_000;
    assert.equal((await client.lookupCompanies(SHOP)).timeSource, 'stored_proof');
    await client.close();
    device.fleet.timeOffsetMs = EXPIRY_MS;
    await assert.rejects(device.lookupShop(), /stale/);
  });
});

describe('without a signer, one liar passes no expired root', { concurrency: true }, () => {
  for (const hadProof of [true, false]) {
    for (const honestCount of [2, 20]) {
      it(`beside ${honestCount} honest mirrors, if hadProof is ${hadProof}`, async () => {
        const device = new Device(0, 1 + honestCount);
        if (hadProof) await device.lookupShop();
        device.stopSigners();
        device.forgeDate();
        device.fleet.timeOffsetMs = EXPIRY_MS;
        device.clockErrorMs = -120_000;
        await assert.rejects(device.lookupShop(), /device clock (may be slow|is \d+ s behind)/);
      });
    }
  }

  it('beside 2 honest and 10 unreachable mirrors', async () => {
    const device = new Device(-120_000, 13);
    device.stopSigners();
    device.forgeDate();
    device.serveOnlyRoots(0, 2);
    device.fleet.timeOffsetMs = EXPIRY_MS;
    await assert.rejects(device.lookupShop(), /Date headers make the root 3\d\d s old/);
  });

  it('beside 2 honest mirrors that refuse every request', async () => {
    const device = new Device(-120_000, 3);
    const { fleet } = device;
    device.stopSigners();
    device.forgeDate();
    const { intercept } = fleet;
    fleet.intercept = (request) =>
      ['mirror-1', 'mirror-2'].includes(request.nodeId)
        ? new Response(null, {
            status: 429,
            headers: { Date: new Date(Date.now() + EXPIRY_MS).toUTCString() },
          })
        : intercept(request);
    fleet.timeOffsetMs = EXPIRY_MS;
    await assert.rejects(device.lookupShop(), /Date headers make the root 3\d\d s old/);
  });

  it('beside a second liar and 3 honest mirrors, of which one responds last', async () => {
    const device = new Device(-120_000, 5);
    const { fleet } = device;
    device.stopSigners();
    device.forgeDate();
    device.serveOnlyRoots();
    const { intercept } = fleet;
    fleet.intercept = async (request) => {
      const response = await intercept(request);
      if (request.nodeId === 'mirror-1')
        response?.headers.set(
          'Date',
          new Date(Date.now() + EXPIRY_MS + device.clockErrorMs).toUTCString(),
        );
      if (request.nodeId === 'mirror-4') await setTimeout(300);
      return response;
    };
    fleet.timeOffsetMs = EXPIRY_MS;
    await assert.rejects(device.lookupShop(), /Date headers make the root 3\d\d s old/);
  });

  it('beside one mirror whose root is later than the device clock', async () => {
    const device = new Device(-120_000, 2);
    device.stopSigners();
    device.forgeDate();
    device.serveOnlyRoots();
    device.fleet.timeOffsetMs = EXPIRY_MS;
    device.fleet.current = createVersion({ version: 410, timestamp: Date.now() + EXPIRY_MS });
    await assert.rejects(device.lookupShop(), /device clock is at least \d+ s slow/);
  });

  it('to a running client whose clock is slewed during the outage', async () => {
    const device = new Device(0, 3);
    const { fleet, store } = device;
    await device.lookupShop();
    device.stopSigners();
    device.forgeDate();
    device.serveOnlyRoots();
    const clock = new AdjustableClock((fleet.timeOffsetMs = 20_000));
    const client = await fleet.openClient({ store, clock: clock.readClock, retryDurationMs: 5000 });
    const answer = await client.lookupCompanies(SHOP);
    assert.equal((await client.revalidateAnswer(answer))?.timeSource, 'stored_proof');
    fleet.timeOffsetMs = 302_000;
    device.clockErrorMs = -28_000;
    clock.wallOffsetMs = 274_000;
    clock.monotonicOffsetMs += 254_000;
    assert.equal(await client.revalidateAnswer(answer), undefined);
    await assert.rejects(client.lookupCompanies(SHOP), /may be slow/);
    await client.close();
  });
});

describe('a slow origin node is awaited before the fallback', { concurrency: true }, () => {
  for (const silentCount of [0, 4]) {
    it(`beside ${silentCount} silent ones`, async () => {
      const device = new Device();
      const { fleet } = device;
      await device.lookupShop();
      device.stopSigners();
      const { intercept: serveFrozen, config } = fleet;
      const silent = Array.from({ length: silentCount }, (_, index) =>
        createAddress(`silent-${index}`),
      );
      fleet.config = { ...config, origins: [...config.origins, ...silent] };
      fleet.intercept = (request) => {
        if (request.nodeId.startsWith('silent')) return new Promise(() => undefined);
        if (request.nodeId !== 'origin') return serveFrozen(request);
        return setTimeout(request.path === '/v1/time' ? 2000 : 0, undefined);
      };
      fleet.timeOffsetMs = EXPIRY_MS;
      fleet.current = createVersion({ version: 410, timestamp: Date.now() + EXPIRY_MS });
      device.clockErrorMs = -120_000;
      const { version, timeSource } = await device.lookupShop();
      assert.deepEqual([version, timeSource], [410n, 'proof']);
    });
  }
});

describe('without a signer, a fresh root', { concurrency: true }, () => {
  for (const regionCount of [1, 8]) {
    it(`costs a new client of ${regionCount} regions at most 6 time requests in 4 minutes`, async () => {
      const fleet = new FakeFleet();
      const mirrors = Array.from({ length: 100 }, (_, index) =>
        createAddress(`mirror-${index}`, `region-${index % regionCount}`),
      );
      fleet.config = { ...fleet.config, mirrors };
      fleet.intercept = ({ path, nodeId }) =>
        path === '/v1/time' || nodeId === 'origin' ? new Promise(() => undefined) : undefined;
      const clock = new AdjustableClock();
      const client = await fleet.openClient({ clock: clock.readClock });
      for (let elapsedMs = 0; elapsedMs <= 240_000; elapsedMs += 20_000) {
        clock.wallOffsetMs = clock.monotonicOffsetMs = fleet.timeOffsetMs = elapsedMs;
        assert.equal((await client.lookupCompanies(SHOP)).timeSource, 'device_clock');
      }
      const nodeIds = fleet.listRequests('/v1/time').map(({ nodeId }) => nodeId);
      assert.ok(nodeIds.length <= 6 && nodeIds.includes('origin'), String(nodeIds));
      await client.close();
    });
  }

  for (const [otherCount, dateLeadMs] of [
    [1, HOUR_MS],
    [20, -HOUR_MS],
    [20, 0],
  ] as const) {
    it(`of one honest mirror is accepted beside ${otherCount} whose Date is off by ${dateLeadMs} ms`, async () => {
      const device = new Device(0, otherCount + 3);
      device.stopSigners();
      device.serveOnlyRoots(dateLeadMs, otherCount);
      device.fleet.timeOffsetMs = 200_000;
      assert.equal((await device.lookupShop()).timeSource, 'device_clock');
    });
  }

  it('fails on a fast clock with an error that names the clock', async () => {
    const device = new Device(HOUR_MS);
    device.stopSigners();
    await assert.rejects(device.lookupShop(), /\(clock, unreachable\).*clock is 3\d+ s ahead/);
  });

  it('fails without a Date header', async () => {
    const device = new Device();
    device.stopSigners();
    device.forgeDate(false);
    await assert.rejects(device.lookupShop(), /no Date header/);
  });

  it('fails if it is later than a device clock that the Date header confirms', async () => {
    const device = new Device(-8000);
    device.stopSigners();
    device.forgeDate();
    await assert.rejects(device.lookupShop(), /device clock is at least \d+ s slow/);
  });

  for (const [hadProof, minTimeSource] of [
    [false, 'stored_proof'],
    [true, 'proof'],
  ] as const) {
    it(`fails if minTimeSource is ${minTimeSource}`, async () => {
      const device = new Device();
      if (hadProof) await device.lookupShop();
      device.stopSigners();
      await assert.rejects(device.lookupShop({ minTimeSource }), /may not be used/);
    });
  }

  it('is accepted by the proof of synchronizeTime, also 100 days later', async () => {
    const device = new Device();
    await (await device.fleet.openClient({ store: device.store })).synchronizeTime();
    const laterMs = (device.fleet.timeOffsetMs = 2400 * HOUR_MS);
    device.fleet.current = createVersion({ timestamp: Date.now() + laterMs });
    device.stopSigners();
    const { timeSource } = await device.lookupShop({ minTimeSource: 'stored_proof' });
    assert.equal(timeSource, 'stored_proof');
  });

  it('is accepted after a recovery has voided only the boot proof', async () => {
    const device = new Device(-HOUR_MS);
    const { fleet } = device;
    fleet.timeOffsetMs = HOUR_MS;
    fleet.current = createVersion({ timestamp: Date.now() + HOUR_MS });
    await device.lookupInBoot('current');
    fleet.timeOffsetMs = device.clockErrorMs = 0;
    fleet.trustRoots.push(createTrustRoot({ epoch: 2, kind: 'recovery' }));
    fleet.current = createVersion({ version: 101, epoch: 2 });
    await device.lookupInBoot(undefined);
    device.stopSigners();
    assert.equal((await device.lookupInBoot('current')).timeSource, 'stored_proof');
  });

  for (const [kind, expected] of [
    ['rotation', 'stored_proof'],
    ['recovery', 'device_clock'],
  ]) {
    it(`is judged by ${expected} after a key ${kind}`, async () => {
      const device = new Device();
      await device.lookupShop();
      device.fleet.trustRoots.push(
        createTrustRoot({ epoch: 2, kind }),
        createTrustRoot({ epoch: 3 }),
      );
      device.fleet.current = createVersion({ version: 101, epoch: 3 });
      device.stopSigners();
      assert.equal((await device.lookupShop()).timeSource, expected);
      assert.equal((await device.lookupShop()).timeSource, expected);
    });
  }
});

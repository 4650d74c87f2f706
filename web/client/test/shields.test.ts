import assert from 'node:assert/strict';
import { afterEach, beforeEach, describe, it, mock } from 'node:test';
import { setImmediate, setTimeout } from 'node:timers/promises';
import { type ClientOptions, MemoryStateStore } from '../src/index.js';
import { AdjustableClock } from './support/adjustable-clock.js';
import {
  createAddress,
  createResponse,
  FakeFleet,
  type FakeRequest,
} from './support/fake-fleet.js';
import { createDelegatedProof, createTrustRoot, createVersion } from './support/test-network.js';

const SHOP = ['shop.example'];
const HOUR_MS = 3_600_000;
const EXPIRY_MS = 310_000;

function refuseRequest(): Promise<never> {
  return Promise.reject(new TypeError('refused'));
}

/** One device whose configuration lists shields, and whose client restarts for each lookup. */
class Device {
  readonly fleet = new FakeFleet(1);
  readonly store = new MemoryStateStore();
  isOriginUp = true;
  /** Added to the delegated time that a node returns, as by the thief of a shield's key. */
  getDelegatedErrorMs: (nodeId: string) => number = () => 0;
  intercept: FakeFleet['intercept'] = () => undefined;

  constructor(public clockErrorMs = 0) {
    const { fleet } = this;
    const shields = [0, 1, 2].map((index) => createAddress(`shield-${index}`, 'asia'));
    fleet.config = { ...fleet.config, format: 2, region: 'europe', shields };
    fleet.intercept = async (request) =>
      (await this.intercept(request)) ?? this.#serveTime(request);
  }

  #serveTime({ nodeId, path, parameters }: FakeRequest) {
    if (nodeId === 'origin') return this.isOriginUp ? undefined : refuseRequest();
    if (path !== '/v1/time') return undefined;
    if (!parameters.has('delegated'))
      return this.isOriginUp ? undefined : new Response(null, { status: 429 });
    const timestamp = Date.now() + this.fleet.timeOffsetMs + this.getDelegatedErrorMs(nodeId);
    const nonce = Buffer.from(parameters.get('nonce') ?? '', 'base64url');
    return createResponse(createDelegatedProof(nonce, timestamp, this.fleet.trustRoots.length));
  }

  openClient(options: Partial<ClientOptions> = {}) {
    const { readClock } = new AdjustableClock(this.fleet.timeOffsetMs + this.clockErrorMs);
    return this.fleet.openClient({
      store: this.store,
      clock: readClock,
      retryDurationMs: 0,
      ...options,
    });
  }

  async lookupShop(options: Partial<ClientOptions> = {}) {
    const client = await this.openClient(options);
    return client.lookupCompanies(SHOP).finally(async () => {
      await client.close();
      await setImmediate();
    });
  }

  lookupAfter(elapsedMs: number) {
    const { fleet } = this;
    const timestamp = Date.now() + (fleet.timeOffsetMs += elapsedMs);
    fleet.current = createVersion({ version: fleet.current.version + 1, timestamp });
    return this.lookupShop();
  }

  /** Leaves only nodes that replay an expired root, and sign the time at which it was new. */
  replayWithStolenKey(): void {
    this.isOriginUp = false;
    this.fleet.timeOffsetMs += EXPIRY_MS;
    this.getDelegatedErrorMs = () => -EXPIRY_MS;
  }

  createWorkerOptions(): Partial<ClientOptions> {
    const readMonotonic = () => performance.now() + this.fleet.timeOffsetMs;
    return {
      sessionStore: new MemoryStateStore(),
      readExternalClocks: () => Promise.resolve([{ clockId: 'tab', monotonicMs: readMonotonic() }]),
    };
  }

  listOriginProofRequests(): FakeRequest[] {
    return this.fleet
      .listRequests('/v1/time')
      .filter(({ parameters }) => !parameters.has('delegated'));
  }

  listCheckedNodes(): string[] {
    return this.fleet.requests
      .filter(({ path }) => path.endsWith('root'))
      .map(({ nodeId }) => nodeId);
  }
}

describe('with shields', { concurrency: true }, () => {
  it('new and restarted clients need no origin, and store no delegated proof', async () => {
    const device = new Device();
    device.isOriginUp = false;
    assert.equal((await device.lookupShop()).timeSource, 'delegated_proof');
    assert.equal((await device.lookupShop()).timeSource, 'delegated_proof');
    assert.equal(await device.store.readValue('time'), undefined);
  });

  it("a demanded proof is the origin's", async () => {
    assert.equal((await new Device().lookupShop({ minTimeSource: 'proof' })).timeSource, 'proof');
  });

  it("a demanded proof is the origin's although the session has a delegated one", async () => {
    const device = new Device();
    const options = device.createWorkerOptions();
    device.isOriginUp = false;
    await device.lookupShop(options);
    device.isOriginUp = true;
    const { timeSource } = await device.lookupShop({ ...options, minTimeSource: 'proof' });
    assert.equal(timeSource, 'proof');
  });

  it('a restarted worker does not reuse a proof that a newer root has voided', async () => {
    const device = new Device();
    const { fleet } = device;
    const options: Partial<ClientOptions> = {
      ...device.createWorkerOptions(),
      clock: new AdjustableClock().readClock,
      readExternalClocks: () =>
        Promise.resolve([{ clockId: 'tab', monotonicMs: performance.now() }]),
    };
    await device.lookupShop({ ...options, minTimeSource: 'proof' });
    // All of the device's clocks pause, and no signer is reachable afterwards.
    const expired = fleet.current;
    const timestamp = Date.now() + (fleet.timeOffsetMs += EXPIRY_MS);
    fleet.current = createVersion({ version: expired.version + 1, timestamp });
    device.intercept = ({ path }) => (path === '/v1/time' ? refuseRequest() : undefined);
    await assert.rejects(device.lookupShop(options), /may not be used/);
    fleet.current = expired;
    await assert.rejects(device.lookupShop(options), /may not be used/);
  });

  it('no fallback applies by default', async () => {
    const device = new Device();
    await device.lookupShop({ minTimeSource: 'proof' });
    device.intercept = ({ path }) => (path === '/v1/time' ? refuseRequest() : undefined);
    await assert.rejects(device.lookupShop(), /may not be used/);
    assert.equal(
      (await device.lookupShop({ minTimeSource: 'stored_proof' })).timeSource,
      'stored_proof',
    );
  });

  it('a stolen shield key cannot hide an expiry from a new client', async () => {
    const device = new Device();
    device.replayWithStolenKey();
    await assert.rejects(device.lookupShop(), /ahead of the shield's time/);
  });

  it('a stolen shield key cannot hide an expiry from a slow clock after synchronizeTime', async () => {
    const device = new Device(-HOUR_MS);
    await (await device.openClient()).synchronizeTime();
    device.replayWithStolenKey();
    await assert.rejects(device.lookupShop(), /ahead of the shield's time/);
  });

  it('a stolen shield key and a clock step between two workers cannot hide an expiry', async () => {
    const device = new Device();
    await (await device.openClient()).synchronizeTime();
    const options = device.createWorkerOptions();
    assert.equal((await device.lookupShop(options)).timeSource, 'delegated_proof');
    device.replayWithStolenKey();
    device.clockErrorMs = -EXPIRY_MS;
    await assert.rejects(device.lookupShop(options), /ahead of the shield's time/);
  });

  it('a fast clock needs the origin only once', async () => {
    const device = new Device(HOUR_MS);
    assert.equal((await device.lookupShop()).timeSource, 'proof');
    device.isOriginUp = false;
    assert.equal((await device.lookupShop()).timeSource, 'delegated_proof');
  });

  it("a fast clock gets the origin's proof from the answering node after a failed search", async () => {
    const device = new Device(HOUR_MS);
    device.isOriginUp = false;
    const client = await device.openClient();
    await assert.rejects(client.lookupCompanies(SHOP), /the shield's time/);
    device.isOriginUp = true;
    device.intercept = ({ nodeId }) => (nodeId === 'origin' ? refuseRequest() : undefined);
    assert.equal((await client.lookupCompanies(SHOP)).timeSource, 'proof');
  });

  for (const errorMs of [-600_000, 600_000]) {
    it(`a delegated time that is off by ${errorMs} ms costs no lookup while the origin is down`, async () => {
      const device = new Device();
      device.isOriginUp = false;
      device.getDelegatedErrorMs = (nodeId) => (nodeId === 'mirror-0' ? errorMs : 0);
      assert.equal((await device.lookupShop()).timeSource, 'delegated_proof');
    });
  }

  it('close abandons a slow check, which the next process completes', async () => {
    const device = new Device();
    device.intercept = ({ path }) =>
      path === '/v1/confirmed-root' ? new Promise(() => undefined) : undefined;
    await device.lookupShop();
    assert.equal(device.listCheckedNodes().includes('origin'), false);
    device.intercept = ({ path }) =>
      path === '/v1/confirmed-root' ? setTimeout(1500, undefined) : undefined;
    await device.lookupShop();
    assert.equal(device.listOriginProofRequests().length, 1);
  });
});

// `close` abandons a shield's check after 1 s. With frozen timers, it awaits the check on a busy machine too.
describe('with shields and frozen timers', () => {
  beforeEach(() => mock.timers.enable({ apis: ['setTimeout'] }));
  afterEach(() => mock.timers.reset());

  it('a restarted worker keeps the delegated proof of its session', async () => {
    const device = new Device();
    device.isOriginUp = false;
    const options = device.createWorkerOptions();
    await device.lookupShop(options);
    device.fleet.requests.length = 0;
    assert.equal((await device.lookupShop(options)).timeSource, 'delegated_proof');
    assert.deepEqual(device.fleet.listRequests('/v1/time'), []);
    assert.equal(await device.store.readValue('time'), undefined);
  });

  for (const [elapsedMs, expectedEpoch] of [
    [999, 2n],
    [1000, 1n],
  ] as const) {
    it(`close leaves key epoch ${expectedEpoch} if a shield reports a recovery after ${elapsedMs} ms`, async () => {
      const device = new Device();
      const { fleet } = device;
      const client = await device.openClient();
      let releaseCheck: (() => void) | undefined;
      device.intercept = ({ path }) =>
        path === '/v1/confirmed-root'
          ? new Promise((resolve) => (releaseCheck = () => resolve(undefined)))
          : undefined;
      await client.lookupCompanies(SHOP);
      while (!releaseCheck) await setImmediate();
      fleet.trustRoots.push(createTrustRoot({ epoch: 2, kind: 'recovery' }));
      fleet.current = createVersion({ epoch: 2 });

      const closed = client.close();
      await setImmediate();
      mock.timers.tick(elapsedMs);
      await setImmediate();
      if (expectedEpoch === 2n) releaseCheck();
      await closed;

      assert.equal((await device.openClient()).getStatus().keyEpoch, expectedEpoch);
    });
  }

  it('checks ask one shield in turn every 5 minutes, and close the connection', async () => {
    const device = new Device();
    for (let count = 0; count < 5; count++) await device.lookupAfter(170_000);
    assert.deepEqual(device.listCheckedNodes().sort(), ['shield-0', 'shield-1', 'shield-2']);
    assert.equal(
      device.fleet.requests.filter(({ parameters }) => parameters.has('close')).length,
      3,
    );
  });

  it("a check renews the origin's proof daily", async () => {
    const device = new Device();
    const requestCounts = [];
    for (const hours of [0, 23, 2]) {
      await device.lookupAfter(hours * HOUR_MS);
      requestCounts.push(device.listOriginProofRequests().length);
    }
    assert.deepEqual(requestCounts, [1, 1, 2]);
  });

  for (const shieldState of ['all', 'one', 'refusing', 'eclipsed']) {
    it(`a check finds a recovery with these shields: ${shieldState}`, async () => {
      const device = new Device();
      const { fleet } = device;
      const forged = new FakeFleet();
      const timestamp = Date.now() + (fleet.timeOffsetMs = forged.timeOffsetMs = EXPIRY_MS);
      forged.current = createVersion({ version: 1000, timestamp });
      fleet.trustRoots.push(createTrustRoot({ epoch: 2, kind: 'recovery' }));
      fleet.current = createVersion({ timestamp, epoch: 2 });
      device.intercept = (request) => {
        const { nodeId, path } = request;
        if (nodeId === 'mirror-0') return forged.serveHonestly(request);
        if (nodeId === 'origin') return undefined;
        if (shieldState === 'eclipsed') {
          return path === '/v1/confirmed-root'
            ? new Response(null, { status: 429 })
            : forged.serveHonestly(request);
        }
        const isUp = shieldState === 'all' || (shieldState === 'one' && nodeId === 'shield-0');
        return isUp && path !== '/v1/lookup' ? undefined : refuseRequest();
      };
      const needsOrigin = ['refusing', 'eclipsed'].includes(shieldState);
      const client = await device.openClient();
      await client.lookupCompanies(SHOP);
      await client.close();
      await setImmediate();
      assert.equal(device.listCheckedNodes().includes('origin'), needsOrigin);
      assert.equal((await device.lookupShop()).keyEpoch, 2n);
    });
  }
});

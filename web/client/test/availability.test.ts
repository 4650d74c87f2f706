/** Lookups that must succeed, or stay cheap, while an honest node is reachable. */
import assert from 'node:assert/strict';
import { describe, it } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { type FinchpostClient, MemoryStateStore } from '../src/index.js';
import { BROWSER_PARAMETERS } from '../src/policy/policy-parameters.js';
import { AdjustableClock } from './support/adjustable-clock.js';
import {
  createAddress,
  createResponse,
  FakeFleet,
  type FakeRequest,
} from './support/fake-fleet.js';
import { createVersion } from './support/test-network.js';
import { waitUntil } from './support/wait.js';

const SHOP = ['shop.example'];
const DAY_MS = 86_400_000;

function refuseConnection(): never {
  throw new Error('connection refused');
}

function createBusyResponse(status = 503, seconds = 1): Response {
  return new Response(null, { status, headers: { 'Retry-After': String(seconds) } });
}

/** Returns a fleet whose mirrors are named after their regions, and whose origin is unreachable. */
function createFleet(
  countsByRegion: Record<string, number>,
  respond: FakeFleet['intercept'],
  region: string | null = 'near',
): FakeFleet {
  const fleet = new FakeFleet();
  const mirrors = Object.entries(countsByRegion).flatMap(([name, length]) =>
    Array.from({ length }, (_, index) => createAddress(`${name}-${index}`, name)),
  );
  fleet.config = { ...fleet.config, mirrors, region };
  fleet.intercept = (request) =>
    request.nodeId === 'origin' ? refuseConnection() : respond(request);
  return fleet;
}

async function lookupRegion(client: FinchpostClient): Promise<string> {
  const { node } = await client.lookupCompanies(SHOP);
  return node.role === 'origin' ? 'origin' : node.region;
}

async function waitForRegion(client: FinchpostClient, region: string): Promise<void> {
  for (let count = 0; (await lookupRegion(client)) !== region; count++) {
    assert.ok(count < 200, `no answer from region ${region} in ${count} lookups`);
    await sleep(100);
  }
}

describe('availability', { concurrency: true }, () => {
  const refusals = {
    'says 429': () => createBusyResponse(429, 7),
    'says 503': () => createBusyResponse(503, 7),
    'closes connections': refuseConnection,
  };
  for (const [name, refuse] of Object.entries(refusals)) {
    it(`the only mirror answers after it ${name} for 7 s`, async () => {
      const recoveredMs = performance.now() + 7000;
      const fleet = createFleet({ near: 1 }, () =>
        performance.now() < recoveredMs ? refuse() : undefined,
      );
      assert.equal(await lookupRegion(await fleet.openClient()), 'near');
    });
  }

  it('the only mirror answers after it is 8 s behind the floor', async () => {
    const fleet = createFleet({ near: 1 }, () => undefined);
    const client = await fleet.openClient();
    await client.lookupCompanies(SHOP);
    const { current } = fleet;
    fleet.current = createVersion({ version: 92 });
    setTimeout(() => (fleet.current = current), 8000);
    assert.equal((await client.lookupCompanies(SHOP)).version, 100n);
  });

  it('a busy region is left without repeating its mirror', async () => {
    let isBusy = false;
    const fleet = createFleet({ near: 200, far: 20 }, ({ nodeId }) =>
      isBusy && nodeId.startsWith('near') ? createBusyResponse() : undefined,
    );
    const client = await fleet.openClient();
    await waitForRegion(client, 'near');
    isBusy = true;
    fleet.requests.length = 0;
    assert.equal(await lookupRegion(client), 'far');
    const requests = fleet.listRequests('/v1/lookup');
    assert.ok(requests.filter(({ nodeId }) => nodeId.startsWith('near')).length < 5);
  });

  it("a proxy's block page in response to a preflight demotes no mirror", async (context) => {
    const fleet = new FakeFleet(16);
    const page = new TextEncoder().encode('<html>Blocked</html>'.repeat(1000));
    fleet.intercept = ({ nodeId }) => (nodeId === 'origin' ? undefined : createResponse(page));
    const parameters = { ...BROWSER_PARAMETERS, preflightThreshold: 1, raceWidth: 2 };
    const client = await fleet.openClient({ parameters });
    context.after(() => client.close());
    assert.equal(await lookupRegion(client), 'origin');
    assert.deepEqual(new Set(fleet.failures.map(({ reason }) => reason)), new Set(['unreachable']));
  });

  it("a proxy's block page demotes no mirror", async () => {
    const fleet = new FakeFleet(6);
    const page = new TextEncoder().encode('<html>Blocked</html>'.repeat(1000));
    fleet.intercept = ({ nodeId }) => (nodeId === 'origin' ? undefined : createResponse(page));
    const client = await fleet.openClient();
    assert.equal(await lookupRegion(client), 'origin');
    assert.deepEqual(new Set(fleet.failures.map(({ reason }) => reason)), new Set(['unreachable']));
    fleet.intercept = () => undefined;
    await waitForRegion(client, 'europe');
  });

  it('a download that makes progress outlasts the attempt timeout', async () => {
    const fleet = createFleet({ near: 1 }, async (request) => {
      if (request.path !== '/v1/lookup') return undefined;
      const body = new Uint8Array(await fleet.serveHonestly(request).arrayBuffer());
      const pull = async (controller: ReadableStreamDefaultController) => {
        await sleep(1200);
        controller.enqueue(body);
        controller.close();
      };
      await sleep(1200);
      return new Response(new ReadableStream({ pull }));
    });
    assert.equal(
      await lookupRegion(await fleet.openClient({ parameters: { attemptTimeoutMillis: 2000 } })),
      'near',
    );
    assert.equal(
      fleet.listRequests('/v1/lookup').filter(({ nodeId }) => nodeId === 'near-0').length,
      1,
    );
  });

  it('a region 80 ms away is left for a nearer one', async () => {
    let isNearOnline = false;
    const connectedIds = new Set<string>();
    const respond = async ({ nodeId }: FakeRequest) => {
      if (nodeId.startsWith('near')) return isNearOnline ? undefined : refuseConnection();
      await sleep(connectedIds.has(nodeId) ? 80 : 240);
      connectedIds.add(nodeId);
      return undefined;
    };
    const client = await createFleet({ near: 4, neighbor: 4 }, respond, null).openClient();
    assert.equal(await lookupRegion(client), 'neighbor');
    isNearOnline = true;
    await waitForRegion(client, 'near');
  });

  it('a losing download stops while the answer waits for its time proof', async () => {
    let releaseProof = () => {};
    const proofRelease = new Promise<undefined>(
      (resolve) => (releaseProof = () => resolve(undefined)),
    );
    const fleet = createFleet({ near: 2 }, ({ nodeId, path }) => {
      if (path === '/v1/time') return proofRelease;
      return nodeId === 'near-0' ? undefined : new Response(new ReadableStream());
    });
    let hasAnswer = false;
    const lookup = lookupRegion(await fleet.openClient()).finally(() => (hasAnswer = true));
    const loser = fleet.listRequests('/v1/lookup').find(({ nodeId }) => nodeId === 'near-1');
    await waitUntil(() => loser?.init.signal?.aborted);
    assert.equal(hasAnswer, false);
    assert.deepEqual(fleet.failures, [], 'a timeout ended the download');
    releaseProof();
    assert.equal(await lookup, 'near');
  });

  it('JSON.stringify and structuredClone accept an answer and the status', async () => {
    const client = await new FakeFleet().openClient();
    const answer = await client.lookupCompanies(SHOP);
    const parsed = JSON.parse(JSON.stringify(answer)) as { version: number; companies: unknown[] };
    assert.deepEqual([parsed.version, parsed.companies.length], [100, 1]);
    assert.equal(structuredClone(answer).version, 100n);
    assert.match(JSON.stringify(client.getStatus()), /"floorVersion":100,/);
  });
});

// These block the event loop for seconds, which would fire the timeouts of concurrent tests.
describe('availability in a large fleet', () => {
  it('the honest mirror among 1,400 is asked again soon after it sheds a request', async () => {
    const isFirstLookup = ({ nodeId, path }: FakeRequest) =>
      path === '/v1/lookup' &&
      fleet.listRequests(path).filter((request) => request.nodeId === nodeId).length === 1;
    const fleet = createFleet({ near: 1, far: 1399 }, (request) => {
      if (request.nodeId !== 'near-0') return refuseConnection();
      return isFirstLookup(request) ? createBusyResponse() : undefined;
    });
    assert.equal(await lookupRegion(await fleet.openClient()), 'near');
    assert.ok(fleet.listRequests('/v1/lookup').length < 100);
  });

  it('an honest mirror is found among 400 that replay one expired root', async () => {
    const expiredFleet = new FakeFleet();
    const fleet = createFleet({ near: 100, far: 301 }, (request) =>
      request.nodeId === 'far-300' || request.path !== '/v1/lookup'
        ? undefined
        : expiredFleet.serveHonestly(request),
    );
    fleet.timeOffsetMs = 400_000;
    fleet.current = createVersion({ version: 101, timestamp: Date.now() + fleet.timeOffsetMs });
    const client = await fleet.openClient();
    assert.equal((await client.lookupCompanies(SHOP)).node.id, 'far-300');
    assert.ok(fleet.failures.some(({ reason }) => reason === 'stale'));
  });

  it('a client that returns after 8 days reads only its region', async () => {
    const fleet = createFleet({ near: 2 }, () => undefined);
    const clock = new AdjustableClock();
    const options = { store: new MemoryStateStore(), clock: clock.readClock };
    await (await fleet.openClient(options)).close();
    clock.wallOffsetMs = 8 * DAY_MS;
    const client = await fleet.openClient(options);
    await client.lookupCompanies(SHOP);
    await waitUntil(() => client.getStatus().mirrors.every(({ status }) => status === 'delisted'));
    const queries = fleet
      .listRequests('/v1/directory')
      .map(({ parameters }) => Buffer.from(parameters.get('q') ?? '', 'base64url'));
    assert.ok(queries.some((query) => query.includes('near/')));
  });
});

import assert from 'node:assert/strict';
import { describe, it, type TestContext } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { LookupError, MemoryStateStore } from '../src/index.js';
import { BROWSER_PARAMETERS } from '../src/policy/policy-parameters.js';
import { Search } from '../src/policy/search.js';
import { AdjustableClock } from './support/adjustable-clock.js';
import { createAddress, createResponse, FakeFleet } from './support/fake-fleet.js';
import { freezeTime } from './support/frozen-time.js';
import { ReferenceTree } from './support/reference-tree.js';
import {
  createRecord,
  createTrustRoot,
  createVersion,
  getOnlineKey,
} from './support/test-network.js';
import { waitUntil } from './support/wait.js';

const SHOP = ['shop.example'];

describe('a lookup', { concurrency: true }, () => {
  it('returns records, absences and further pages', async () => {
    const client = await new FakeFleet().openClient();
    const { companies } = await client.lookupCompanies(
      ['https://WWW.Shop.example/a', 'none.example'],
      { reviewLimit: 2 },
    );
    assert.equal(companies[0]?.score, 'score of shop.example');
    assert.deepEqual(companies[1], {
      company: 'none.example',
      score: null,
      reviews: [],
      cursor: undefined,
    });
    const nextPage = await client.lookupCompanies(SHOP, { cursor: companies[0].cursor });
    assert.deepEqual(nextPage.companies[0]?.reviews, [
      { key: 'review/3', value: 'review/3 of shop.example' },
    ]);
  });

  it('uses POST for a query too long for a URL', async () => {
    const fleet = new FakeFleet();
    const hosts = Array.from({ length: 128 }, (_, index) => `shop-${index}.example`);
    const { companies } = await (
      await fleet.openClient()
    ).lookupCompanies(hosts, { reviewLimit: 0 });
    assert.equal(companies.length, 128);
    assert.equal(fleet.listRequests('/v1/lookup')[0]?.init.method, 'POST');
  });

  it('fails explicitly when every node lies, and succeeds once they stop', async () => {
    const fleet = new FakeFleet();
    const client = await fleet.openClient();
    fleet.intercept = async (request) => {
      const body = new Uint8Array(await fleet.serveHonestly(request).arrayBuffer());
      return createResponse(request.path === '/v1/lookup' ? body.subarray(0, -1) : body);
    };
    await assert.rejects(client.lookupCompanies(SHOP), {
      name: 'LookupError',
      message: /4 nodes \(malformed\)/,
    });
    fleet.intercept = () => undefined;
    assert.equal((await client.lookupCompanies(SHOP)).version, 100n);
  });

  it('is cancelled by its signal and by closing the client', async () => {
    const fleet = new FakeFleet();
    fleet.intercept = () => new Response(null, { status: 503 });
    const client = await fleet.openClient();
    await assert.rejects(client.lookupCompanies(SHOP, { signal: AbortSignal.abort() }), {
      name: 'AbortError',
    });
    await Promise.all([
      assert.rejects(client.lookupCompanies(SHOP), /client is closed/),
      client.close(),
    ]);
  });

  it('hands its floor to a mirror that is behind, without a penalty', async () => {
    const fleet = new FakeFleet(1);
    const client = await fleet.openClient();
    await client.lookupCompanies(SHOP);
    const { note } = fleet.current;
    fleet.intercept = ({ parameters }) =>
      parameters.get('root') === note.toString('base64url')
        ? undefined
        : createResponse(createVersion({ version: 99 }).note, 409);
    assert.equal((await client.lookupCompanies(SHOP)).node.id, 'mirror-0');
    assert.deepEqual(fleet.failures, []);
  });
});

describe('key changes', () => {
  it('are followed across several pages of the trust chain, and stored', async () => {
    const fleet = new FakeFleet(1);
    const store = new MemoryStateStore();
    for (let epoch = 2; epoch <= 40; epoch++) fleet.trustRoots.push(createTrustRoot({ epoch }));
    fleet.current = createVersion({ epoch: 40 });
    await (await fleet.openClient({ store })).lookupCompanies(SHOP);
    assert.equal((await fleet.openClient({ store })).getStatus().keyEpoch, 40n);
  });

  it('void a forged floor at a recovery, which a 409 response reveals', async () => {
    const fleet = new FakeFleet();
    const client = await fleet.openClient();
    fleet.current = createVersion({ version: 2 ** 50 });
    await client.lookupCompanies(SHOP);
    fleet.trustRoots.push(createTrustRoot({ epoch: 2, kind: 'recovery' }));
    fleet.current = createVersion({ version: 101, epoch: 2 });
    assert.equal((await client.lookupCompanies(SHOP)).version, 101n);
  });

  it('after a past recovery are not adopted from a time proof', async () => {
    const fleet = new FakeFleet();
    fleet.trustRoots.push(
      createTrustRoot({ epoch: 2, kind: 'recovery' }),
      createTrustRoot({ epoch: 3 }),
    );
    fleet.current = createVersion({ epoch: 2 });
    assert.equal((await fleet.lookupOnce({ retryDurationMs: 0 })).keyEpoch, 2n);
  });

  it('are not adopted without a root that the new key signed', async () => {
    const fleet = new FakeFleet();
    const client = await fleet.openClient();
    fleet.trustRoots.push(createTrustRoot({ epoch: 2 }));
    fleet.freezeMirrors(createVersion({ epoch: 2, signer: getOnlineKey(1) }));
    assert.equal((await client.lookupCompanies(SHOP)).node.id, 'origin');
    assert.equal(client.getStatus().keyEpoch, 1n);
  });

  it('in an updated configuration retire the stored key', async () => {
    const fleet = new FakeFleet();
    const store = new MemoryStateStore();
    await (await fleet.openClient({ store })).lookupCompanies(SHOP);
    const trustRoot = createTrustRoot({ epoch: 2 });
    fleet.trustRoots.push(trustRoot);
    fleet.config = {
      ...fleet.config,
      trust_root: trustRoot.toString(),
      verifier_key: getOnlineKey(2).verifierKey,
    };
    fleet.current = createVersion({ version: 101, epoch: 2 });
    fleet.freezeMirrors(createVersion({ version: 999 }));
    assert.equal((await (await fleet.openClient({ store })).lookupCompanies(SHOP)).version, 101n);
  });
});

describe('a directory refresh', { concurrency: true }, () => {
  const createEntry = (id: string, members = {}) =>
    createRecord(
      'mirror',
      `europe/${id}`,
      JSON.stringify({ ...createAddress(id), status: 'online', shards: [1], ...members }),
    );

  it('reads every page, ignores unusable entries and keeps configured addresses', async () => {
    const fleet = new FakeFleet(1);
    const store = new MemoryStateStore();
    const entries = [
      ...Array.from({ length: 200 }, (_, index) => createEntry(`listed-${index}`)),
      createEntry('private', { url: 'https://localhost' }),
      createEntry('plain', { url: 'http://plain.example' }),
      createRecord('mirror', 'europe/invalid', '{'),
    ];
    fleet.current = createVersion({ directory: new ReferenceTree(entries, 0) });
    const client = await fleet.openClient({ store });
    await client.refreshDirectory();
    await client.close();
    const { mirrors } = (await fleet.openClient({ store })).getStatus();
    assert.equal(mirrors.length, 201);
    assert.deepEqual(
      mirrors.filter(({ id }) => !id.startsWith('listed')).map(({ id, status }) => [id, status]),
      [['mirror-0', 'delisted']],
    );
  });

  it('is stored without the entries that are as configured', async () => {
    const fleet = new FakeFleet(1);
    fleet.config = {
      ...fleet.config,
      region: 'europe',
      mirrors: [createAddress('mirror-0'), createAddress('distant', 'asia')],
    };
    fleet.current = createVersion({ directory: new ReferenceTree([createEntry('added')], 0) });
    const store = new MemoryStateStore();
    const state = { nodes: [], regionRefreshedAt: 0, fullRefreshedAt: Date.now() };
    await store.updateValue('directory', () => JSON.stringify({ format: 1, value: state }));
    await fleet.lookupOnce({ store });
    assert.doesNotMatch((await store.readValue('directory')) ?? '', /distant/);
    assert.deepEqual(
      (await fleet.openClient({ store })).getStatus().mirrors.map(({ id, status }) => [id, status]),
      [
        ['mirror-0', 'delisted'],
        ['distant', 'online'],
        ['added', 'online'],
      ],
    );
  });

  it('does not turn a configured origin node into a mirror', async () => {
    const fleet = new FakeFleet(0);
    const store = new MemoryStateStore();
    const nodes = [{ ...createAddress('origin'), role: 'mirror', status: 'delisted' }];
    await store.updateValue('directory', () => JSON.stringify({ format: 1, value: { nodes } }));
    fleet.current = createVersion({ directory: new ReferenceTree([createEntry('origin')], 0) });
    const client = await fleet.openClient({ store });
    assert.deepEqual(client.getStatus().mirrors, []);
    await client.refreshDirectory();
    await client.close();
    assert.deepEqual(client.getStatus().mirrors, []);
  });

  it('has no precedence over the configuration once a recovery retires its key', async () => {
    const fleet = new FakeFleet(1);
    const store = new MemoryStateStore();
    const forgedOrigin = createRecord(
      'origin',
      'europe/thief',
      JSON.stringify({ ...createAddress('thief'), status: 'online' }),
    );
    fleet.current = createVersion({
      directory: new ReferenceTree([createEntry('forged'), forgedOrigin], 0),
    });
    const client = await fleet.openClient({ store });
    const configured = client.getStatus().mirrors;
    await client.refreshDirectory();
    fleet.trustRoots.push(createTrustRoot({ epoch: 2, kind: 'recovery' }));
    fleet.current = createVersion({ version: 101, epoch: 2 });
    await client.lookupCompanies(SHOP);
    await client.close();

    const { mirrors } = (await fleet.openClient({ store })).getStatus();
    assert.deepEqual(
      mirrors.filter(({ status }) => status === 'online'),
      configured,
    );
    assert.equal(mirrors.find(({ id }) => id === 'thief')?.status, 'delisted');
  });

  it('completes although the client is closed right after the lookup', async () => {
    const fleet = new FakeFleet(0);
    const store = new MemoryStateStore();
    fleet.current = createVersion({ directory: new ReferenceTree([createEntry('added')], 0) });
    const client = await fleet.openClient({ store });
    fleet.intercept = (request) =>
      request.path === '/v1/directory'
        ? setTimeout(100).then(() => fleet.serveHonestly(request))
        : undefined;
    await client.lookupCompanies(SHOP);
    await client.close();
    assert.equal((await fleet.openClient({ store })).getStatus().mirrors[0]?.id, 'added');
  });

  it('follows a lookup when it is due, and does not raise the floor', async () => {
    const fleet = new FakeFleet(1);
    const directory = new ReferenceTree([createEntry('added')], 0);
    fleet.intercept = ({ path }) => {
      if (path === '/v1/directory') fleet.current = createVersion({ version: 101, directory });
      return undefined;
    };
    let offsetMs = 0;
    const client = await fleet.openClient({
      clock: () => ({ wallMs: Date.now() + offsetMs, monotonicMs: performance.now() }),
    });
    offsetMs = 7 * 3_600_000;
    await client.lookupCompanies(SHOP);
    await waitUntil(() => client.getStatus().mirrors.some(({ id }) => id === 'added'));
    assert.equal(client.getStatus().floorVersion, 100n);
  });

  for (const [name, options] of Object.entries({
    older: { version: 99 },
    stale: { timestamp: 1 },
  })) {
    it(`rejects a directory that is ${name}`, async () => {
      const fleet = new FakeFleet(1);
      const client = await fleet.openClient();
      await client.lookupCompanies(SHOP);
      fleet.current = createVersion({
        ...options,
        directory: new ReferenceTree([createEntry('revoked')], 0),
      });
      fleet.intercept = (request) => {
        request.parameters.delete('min_version');
        return fleet.serveHonestly(request);
      };
      await assert.rejects(client.refreshDirectory(), LookupError);
      assert.equal(client.getStatus().mirrors.length, 1);
    });
  }
});

it('a cursor that has passed through JSON continues the page, and another value is refused', async () => {
  const client = await new FakeFleet().openClient();
  const lookupPage = async (cursor?: Uint8Array | string) =>
    (await client.lookupCompanies(['shop.example'], { reviewLimit: 2, cursor })).companies[0];
  const answer = await client.lookupCompanies(['shop.example'], { reviewLimit: 2 });
  const { companies } = JSON.parse(JSON.stringify(answer)) as { companies: [{ cursor: string }] };
  assert.deepEqual(
    await lookupPage(companies[0].cursor),
    await lookupPage(answer.companies[0]?.cursor),
  );
  await assert.rejects(lookupPage('not base64url'), RangeError);
  await assert.rejects(lookupPage({ 0: 114 } as unknown as Uint8Array), TypeError);
});

it('a burst of lookups runs 32 searches at a time, and a waiting one can be aborted', async () => {
  const fleet = new FakeFleet(0);
  const client = await fleet.openClient({ parameters: { attemptTimeoutMillis: 60_000 } });
  await client.lookupCompanies(['shop.example']);
  const pendingQueries = new Set<string | null>();
  let releaseResponses!: () => void;
  const released = new Promise<undefined>(
    (resolve) => (releaseResponses = () => resolve(undefined)),
  );
  fleet.intercept = ({ path, parameters }) => {
    if (path === '/v1/lookup') pendingQueries.add(parameters.get('q'));
    return released;
  };
  const lookups = Array.from({ length: 200 }, (_, index) =>
    client.lookupCompanies([`shop-${index}.example`]),
  );
  const controller = new AbortController();
  const aborted = client.lookupCompanies(['shop.example'], { signal: controller.signal });
  controller.abort();
  await assert.rejects(aborted, { name: 'AbortError' });
  const searchCount = pendingQueries.size;
  releaseResponses();
  await Promise.all(lookups);
  assert.equal(searchCount, 32);
});

it('with the parameters of a browser, hedges start at most 4 downloads of a slow answer', async (context) => {
  const fleet = new FakeFleet(40);
  const client = await fleet.openClient({ parameters: BROWSER_PARAMETERS });
  context.after(() => client.close());
  const downloaded = waitUntil(() => fleet.listRequests('/v1/lookup').length >= 4).then(() =>
    setTimeout(1200, undefined),
  );
  fleet.intercept = ({ path }) => {
    // The status of a preflight does not matter.
    if (path === '/v1/root')
      return setTimeout(10 * fleet.requests.length, new Response(null, { status: 503 }));
    return path === '/v1/lookup' ? downloaded : undefined;
  };
  await client.lookupCompanies(['shop.example']);
  assert.equal(fleet.listRequests('/v1/lookup').length, 4);
});

/** The client's clock and timers are frozen, so a lookup that waits for any retry or timeout never resolves. */
async function assertLookupBesideRefusals(
  context: TestContext,
  refusedCount: number,
  maxCpuMs: number,
): Promise<void> {
  const fleet = new FakeFleet(1);
  const client = await fleet.openClient({ clock: freezeTime(context) });
  context.after(() => client.close());
  const { version } = await client.lookupCompanies(['shop.example']);
  const servedQuery = fleet.listRequests('/v1/lookup')[0]?.parameters.get('q');
  fleet.intercept = ({ path, parameters }) =>
    path === '/v1/lookup' && parameters.get('q') !== servedQuery
      ? new Response(null, { status: 429 })
      : undefined;
  for (let index = 0; index < refusedCount; index++) {
    client.lookupCompanies([`shop-${index}.example`]).catch(() => undefined);
  }
  const startUsage = process.cpuUsage();
  assert.equal((await client.lookupCompanies(['shop.example'])).version, version);
  const { user, system } = process.cpuUsage(startUsage);
  const cpuMs = (user + system) / 1000;
  assert.ok(cpuMs <= maxCpuMs, `the lookup took ${cpuMs} ms of CPU time, over ${maxCpuMs} ms`);
}

it('searches that nodes refuse do not block another lookup', (context) =>
  assertLookupBesideRefusals(context, 40, 20_000));

it('a burst of 1,000 refused searches does not delay another lookup', (context) =>
  assertLookupBesideRefusals(context, 1000, 3000));

/** Starts 200 lookups, and counts the concurrent requests to which `respond` gives no immediate response. */
async function countConcurrentRequests(
  context: TestContext,
  respond: (nodeId: string, queryCount: number) => Response | undefined,
): Promise<number> {
  const fleet = new FakeFleet(1);
  const client = await fleet.openClient({ parameters: { attemptTimeoutMillis: 60_000 } });
  context.after(() => client.close());
  fleet.intercept = ({ nodeId }) => respond(nodeId, 0);
  await client.lookupCompanies(SHOP);
  const queries = new Set<string | null>();
  let pendingCount = 0;
  const finalCount = waitUntil(() => pendingCount >= 32)
    .then(() => setTimeout(2000))
    .then(() => pendingCount);
  fleet.intercept = ({ nodeId, path, parameters }) => {
    if (path === '/v1/lookup') queries.add(parameters.get('q'));
    const response = respond(nodeId, queries.size);
    if (response || path !== '/v1/lookup') return response;
    pendingCount++;
    return finalCount.then(() => undefined);
  };
  await Promise.all(
    Array.from({ length: 200 }, (_, index) => client.lookupCompanies([`shop-${index}.example`])),
  );
  return finalCount;
}

it('a burst of refused searches retries 32 at a time', async (context) => {
  const requestCount = await countConcurrentRequests(context, (nodeId, queryCount) => {
    if (nodeId === 'origin') throw new TypeError('fetch failed');
    return queryCount > 0 && queryCount < 200 ? new Response(null, { status: 429 }) : undefined;
  });
  // The last search is not refused, so it retains its first permit.
  assert.ok(requestCount <= 33, `${requestCount} concurrent requests`);
});

it('a refused search retains its permit while it awaits an answering node', async (context) => {
  const requestCount = await countConcurrentRequests(context, (nodeId) =>
    nodeId === 'origin' ? undefined : new Response(null, { status: 429 }),
  );
  assert.equal(requestCount, 32);
});

/** Starts 200 lookups that the only mirror refuses, and resolves once it has refused as many requests. */
async function startLookupsWithSilentOrigin(context: TestContext): Promise<FakeFleet> {
  const fleet = new FakeFleet(1);
  const client = await fleet.openClient();
  context.after(() => client.close());
  fleet.intercept = ({ nodeId, path }) =>
    nodeId === 'origin' && path === '/v1/lookup' ? new Promise(() => undefined) : undefined;
  await client.lookupCompanies(SHOP);
  fleet.intercept = ({ nodeId }) =>
    nodeId === 'origin' ? new Promise(() => undefined) : new Response(null, { status: 429 });
  for (let index = 0; index < 200; index++) {
    client.lookupCompanies([`shop-${index}.example`]).catch(() => undefined);
  }
  await waitUntil(() => fleet.failures.length >= 200);
  return fleet;
}

it('mirror selection does not visit the searches that await only the origin', async (context) => {
  const { mock } = context.mock.method(Search.prototype, 'listAttempts');
  const fleet = await startLookupsWithSilentOrigin(context);
  const visitsPerRequest = mock.callCount() / fleet.requests.length;
  assert.ok(visitsPerRequest < 32, `${visitsPerRequest} visits per request`);
});

it('refused searches have at most 64 pending requests to a silent origin', async (context) => {
  const fleet = await startLookupsWithSilentOrigin(context);
  const requests = fleet
    .listRequests('/v1/lookup')
    .filter(({ nodeId, init }) => nodeId === 'origin' && !init.signal?.aborted);
  assert.ok(requests.length <= 64, `${requests.length} pending requests`);
});

for (const hasRecovered of [true, false]) {
  it(`a refused lookup whose timer is delayed retries once before it fails, hasRecovered=${hasRecovered}`, async (context) => {
    const fleet = new FakeFleet(1);
    fleet.config = { ...fleet.config, origins: [] };
    const clock = new AdjustableClock();
    const client = await fleet.openClient({ clock: clock.readClock, retryDurationMs: 21_000 });
    context.after(() => client.close());
    fleet.intercept = ({ path }) => {
      if (path !== '/v1/lookup' || (hasRecovered && clock.wallOffsetMs > 0)) return undefined;
      return new Response(null, {
        status: 429,
        headers: { 'Retry-After': clock.wallOffsetMs > 0 ? '30' : '10' },
      });
    };
    const lookup = client.lookupCompanies(SHOP);
    await waitUntil(() => fleet.failures.length > 0);
    clock.wallOffsetMs = clock.monotonicOffsetMs = fleet.timeOffsetMs = 65_000;
    await (hasRecovered ? lookup : assert.rejects(lookup, LookupError));
    assert.equal(fleet.listRequests('/v1/lookup').length, 2);
  });
}

it('an unknown minTimeSource is refused', () =>
  assert.rejects(new FakeFleet().openClient({ minTimeSource: 'PROOF' as 'proof' }), {
    name: 'RangeError',
    message: /minTimeSource is "PROOF"/,
  }));

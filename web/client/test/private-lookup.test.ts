/** Private lookups against in-memory relays, and gateways on the library's own OHTTP server. */
import assert from 'node:assert/strict';
import { describe, it, type TestContext } from 'node:test';
import fc from 'fast-check';
import { AEAD_AES_128_GCM, CipherSuite, KDF_HKDF_SHA256, KEM_DHKEM_X25519_HKDF_SHA256 } from 'hpke';
import { KeyConfig, MediaType, OHTTPServer } from 'ohttp-ts';
import vectors from '../../../test-vectors/private-lookups.json' with { type: 'json' };
import {
  type ClientOptions,
  createCompanyRanges,
  LookupError,
  MemoryStateStore,
  Query,
} from '../src/index.js';
import { sealRequest } from '../src/oblivious/encapsulation.js';
import { rankGateways } from '../src/oblivious/gateway-ranking.js';
import { createInnerRequest } from '../src/oblivious/private-fetcher.js';
import {
  createAddress,
  createResponse,
  FakeFleet,
  type FakeRequest,
} from './support/fake-fleet.js';
import { freezeTime } from './support/frozen-time.js';
import { ReferenceTree } from './support/reference-tree.js';
import { createRecord, createVersion } from './support/test-network.js';

const SUITE = new CipherSuite(KEM_DHKEM_X25519_HKDF_SHA256, KDF_HKDF_SHA256, AEAD_AES_128_GCM);
const KEY_CONFIG = await KeyConfig.generate(SUITE, 1);
const GATEWAY_KEY = KeyConfig.serialize(KEY_CONFIG);
const GATEWAY = new OHTTPServer([KEY_CONFIG]);
const SCORE = 'score of shop.example';

interface GatewayRequest extends FakeRequest {
  readonly relayId: string;
  readonly headers: Headers;
}

class PrivateFleet extends FakeFleet {
  readonly gatewayRequests: GatewayRequest[] = [];
  readonly directory: ReferenceTree;
  interceptGateway: (request: GatewayRequest) => Response | undefined = () => undefined;
  interceptRelay: (request: FakeRequest) => Response | undefined = () => undefined;

  /** @param members one mirror each, with the members in which its directory entry differs */
  constructor(members: readonly object[] = [{}, {}, {}]) {
    super(members.length);
    const gatewayKey = Buffer.from(GATEWAY_KEY).toString('base64');
    const records = this.config.mirrors.map((mirror, index) => {
      const entry = {
        ...mirror,
        status: 'online',
        operator: mirror.id,
        gateway_key: gatewayKey,
        ...members[index],
      };
      return createRecord('mirror', `europe/${mirror.id}`, JSON.stringify(entry));
    });
    this.directory = new ReferenceTree(records, 0);
    this.current = createVersion({ directory: this.directory });
    this.intercept = (request) =>
      request.path.startsWith('/v1/relay/')
        ? (this.interceptRelay(request) ?? this.#relayRequest(request))
        : undefined;
  }

  /** The test fails if the client ever sends a direct lookup. */
  async openPrivateClient(context: TestContext, options: Partial<ClientOptions> = {}) {
    const client = await this.openClient({ privateLookups: true, ...options });
    context.after(async () => {
      await client.close();
      assert.deepEqual(this.listRequests('/v1/lookup'), []);
    });
    return client;
  }

  async #relayRequest({ nodeId, path, init }: FakeRequest): Promise<Response> {
    const { request, context } = await GATEWAY.decapsulateRequest(
      new Request('https://gateway.example', {
        method: 'POST',
        body: init.body,
        headers: { 'Content-Type': MediaType.REQUEST },
      }),
    );
    const { pathname, searchParams } = new URL(request.url);
    const inner = {
      nodeId: path.replace('/v1/relay/', ''),
      relayId: nodeId,
      path: pathname,
      parameters: searchParams,
      headers: request.headers,
      init: {},
    };
    this.gatewayRequests.push(inner);
    return context.encapsulateResponse(this.interceptGateway(inner) ?? this.serveHonestly(inner));
  }
}

describe('a private client', { concurrency: true }, () => {
  it('tells the gateway only the query and the relay, and the relay only a size', async (context) => {
    const fleet = new PrivateFleet();
    const client = await fleet.openPrivateClient(context);
    const scores = [];
    for (const host of ['shop.example', 'absent.example', 'shop.example'])
      scores.push((await client.lookupCompanies([host])).companies[0]?.score);

    assert.deepEqual(scores, [SCORE, null, SCORE]);
    for (const { nodeId, relayId, parameters, headers } of fleet.gatewayRequests) {
      assert.notEqual(nodeId, relayId);
      assert.deepEqual([...parameters.keys()], ['q']);
      assert.deepEqual([...headers], [['finchpost-relay-operator', relayId]]);
    }
    const relayed = fleet.requests.filter(({ path }) => path.startsWith('/v1/relay/'));
    assert.deepEqual(
      new Set(relayed.map(({ init }) => (init.body as Uint8Array).length)),
      new Set([311]),
    );
  });

  for (const isCurrent of [true, false]) {
    it(`reads the directory only if the configured keys fail, which they ${isCurrent ? 'do not' : 'do'}`, async (context) => {
      const fleet = new PrivateFleet([{}, {}]);
      const key = isCurrent ? Buffer.from(GATEWAY_KEY).toString('base64') : 'AAAA';
      const gateways = {
        'mirror-0': { operator: 'mirror-0', key },
        'mirror-1': { operator: 'mirror-1', key },
      };
      fleet.config = { ...fleet.config, format: 2, gateways };
      const client = await fleet.openPrivateClient(context);

      assert.equal((await client.lookupCompanies(['shop.example'])).companies[0]?.score, SCORE);
      const paths = fleet.requests.map(({ path }) => path).filter((path) => path !== '/v1/time');
      assert.match(paths[0] ?? '', isCurrent ? /^\/v1\/relay\// : /^\/v1\/directory$/);
    });
  }

  for (const [name, members] of Object.entries({
    'of one operator': { operator: 'alice' },
    'of release 0.6.0': { gateway_key: undefined },
    'with an unusable key': { gateway_key: 'AAAA' },
    'that are offline': { status: 'offline' },
  })) {
    it(`fails with two mirrors ${name}`, async (context) => {
      const fleet = new PrivateFleet([members, members]);
      const client = await fleet.openPrivateClient(context, { retryDurationMs: 0 });

      await assert.rejects(client.lookupCompanies(['shop.example']), LookupError);
      assert.deepEqual(fleet.gatewayRequests, []);
    });
  }

  for (const status of [424, 429]) {
    it(`reaches the only working gateway of its relay after status ${status} for the others`, async (context) => {
      const fleet = new PrivateFleet(Array<object>(5).fill({}));
      fleet.config = { ...fleet.config, origins: [], mirrors: fleet.config.mirrors.slice(0, 1) };
      // Without the untried gateways, a search would end at the relay's second failure.
      const parameters = { unreachableSearchMillis: 0, busySearchMillis: 600_000 };
      const client = await fleet.openPrivateClient(context, { parameters });
      const gatewayPaths = new Set<string>();
      fleet.interceptRelay = ({ path }) =>
        gatewayPaths.add(path).size < 4 ? createResponse(new Uint8Array(), status) : undefined;

      assert.equal((await client.lookupCompanies(['shop.example'])).companies[0]?.score, SCORE);
    });
  }

  it('finds a newer gateway if all that it knows are offline', async (context) => {
    const fleet = new PrivateFleet([{}, ...Array<object>(8).fill({ status: 'offline' }), {}]);
    fleet.config = { ...fleet.config, origins: [], mirrors: fleet.config.mirrors.slice(0, 9) };
    const { intercept } = fleet;
    fleet.intercept = (request) =>
      request.nodeId === 'mirror-0' ? intercept(request) : createResponse(new Uint8Array(), 404);
    const client = await fleet.openPrivateClient(context);

    assert.equal((await client.lookupCompanies(['shop.example'])).companies[0]?.score, SCORE);
  });

  it('swaps the roles of two mirrors if only the other order works', async (context) => {
    const fleet = new PrivateFleet([{}, {}]);
    const client = await fleet.openPrivateClient(context);
    const relayIds: string[] = [];
    fleet.interceptRelay = ({ nodeId }) => {
      relayIds.push(nodeId);
      return nodeId === relayIds[0] ? createResponse(new Uint8Array(), 424) : undefined;
    };

    assert.equal((await client.lookupCompanies(['shop.example'])).companies[0]?.score, SCORE);
    assert.equal(new Set(relayIds).size, 2);
  });

  it(
    'never uses a gateway that has decrypted the query as a relay',
    { todo: 'roles expire when the permitted pairs have failed; see journal/private-pairs.md' },
    async (context) => {
      const fleet = new PrivateFleet([{}, {}]);
      const client = await fleet.openPrivateClient(context);
      fleet.interceptGateway = ({ nodeId }) =>
        nodeId === fleet.gatewayRequests[0]?.nodeId
          ? createResponse(new Uint8Array(), 503)
          : undefined;

      // A failed lookup would keep the promise.
      await Promise.allSettled([client.lookupCompanies(['shop.example'])]);

      const gatewayId = fleet.gatewayRequests[0]?.nodeId;
      assert.equal(fleet.gatewayRequests.filter(({ relayId }) => relayId === gatewayId).length, 0);
    },
  );

  it(
    'reaches the only working pair of nine mirrors',
    { todo: 'the search ends first; see journal/bugs/last-private-pair-not-reached.md' },
    async (context) => {
      const fleet = new PrivateFleet(Array<object>(9).fill({}));
      // Shorter than the default of 60 s, to keep the test quick.
      const client = await fleet.openPrivateClient(context, {
        parameters: { busySearchMillis: 10_000, unreachableSearchMillis: 0 },
      });
      const pairKeys = new Set<string>();
      // The last of the 36 unordered pairs works.
      fleet.interceptRelay = ({ nodeId, path }) =>
        pairKeys.add([nodeId, path.replace('/v1/relay/', '')].sort().join()).size < 36
          ? createResponse(new Uint8Array(), 503)
          : undefined;

      assert.equal((await client.lookupCompanies(['shop.example'])).companies[0]?.score, SCORE);
    },
  );

  it('ends its search when every pair has failed', async (context) => {
    const fleet = new PrivateFleet([{}, {}]);
    const parameters = { unreachableSearchMillis: 0, busySearchMillis: 600_000 };
    const client = await fleet.openPrivateClient(context, { parameters });
    fleet.interceptRelay = () => createResponse(new Uint8Array(), 424);

    const signal = AbortSignal.timeout(120_000);
    await assert.rejects(client.lookupCompanies(['shop.example'], { signal }), LookupError);
    const relayed = fleet.requests.filter(({ path }) => path.startsWith('/v1/relay/'));
    assert.equal(new Set(relayed.map(({ nodeId }) => nodeId)).size, 2);
  });

  it('asks for no more filtered reviews than fit a response', async (context) => {
    const fleet = new PrivateFleet();
    const client = await fleet.openPrivateClient(context);

    await client.lookupFiltered('absent.example', { rating: 1 }, { reviewLimit: 50 });

    const query = Buffer.from(fleet.gatewayRequests[0]?.parameters.get('q') ?? '', 'base64url');
    // The last byte is the limit of the range of index entries.
    assert.equal(query.at(-1), 25);
  });

  it('refuses an expired answer', async (context) => {
    const fleet = new PrivateFleet();
    const client = await fleet.openPrivateClient(context, { retryDurationMs: 0 });
    const expired = createVersion({ timestamp: Date.now() - 301_000 });
    fleet.interceptGateway = () =>
      createResponse(expired.createAnswer(new Query(createCompanyRanges('shop.example', 20))));

    await assert.rejects(client.lookupCompanies(['shop.example']), /stale/);
  });

  it('takes no gateways from an expired directory', async (context) => {
    const fleet = new PrivateFleet();
    fleet.current = createVersion({
      directory: fleet.directory,
      timestamp: Date.now() - 3_600_000,
    });
    const client = await fleet.openPrivateClient(context, { retryDurationMs: 0 });

    await assert.rejects(client.lookupCompanies(['shop.example']), /stale/);
    assert.deepEqual(fleet.gatewayRequests, []);
  });

  for (const status of [200, 404, 409, 424, 429]) {
    it(`sends no direct lookup if every relay makes up a response of status ${status}`, async (context) => {
      const fleet = new PrivateFleet();
      const client = await fleet.openPrivateClient(context, { retryDurationMs: 0 });
      const plain = fleet.current.createAnswer(new Query(createCompanyRanges('shop.example', 20)));
      fleet.interceptRelay = () => createResponse(plain, status);

      await assert.rejects(client.lookupCompanies(['shop.example']), LookupError);
    });
  }
});

// On a busy machine, a running clock would add hedges and the origin's attempt to those that these tests expect.
describe('a private client with frozen time', () => {
  it('reads its gateways once, also across restarts', async (context) => {
    const fleet = new PrivateFleet([{}, {}]);
    const options = {
      clock: freezeTime(context),
      store: new MemoryStateStore(),
      parameters: { coldWidth: 1, raceWidth: 1, minHedgeMillis: 2000 },
    };
    const first = await fleet.openPrivateClient(context, options);
    await first.lookupCompanies(['shop.example']);
    await first.close();
    fleet.requests.length = 0;

    await (await fleet.openPrivateClient(context, options)).lookupCompanies(['shop.example']);

    const paths = fleet.requests.map(({ path }) => path).filter((path) => path !== '/v1/time');
    assert.match(paths[0] ?? '', /^\/v1\/relay\//);
  });

  it('makes no mirror both a relay and a gateway when it races two', async (context) => {
    const fleet = new PrivateFleet([{}, {}]);
    const key = Buffer.from(GATEWAY_KEY).toString('base64');
    const gateways = Object.fromEntries(
      fleet.config.mirrors.map(({ id }) => [id, { operator: id, key }]),
    );
    fleet.config = { ...fleet.config, format: 2, gateways };
    const parameters = { coldWidth: 2, raceWidth: 2 };
    const client = await fleet.openPrivateClient(context, {
      clock: freezeTime(context),
      parameters,
    });

    await client.lookupCompanies(['shop.example']);

    assert.equal(fleet.requests.filter(({ path }) => path.startsWith('/v1/relay/')).length, 1);
  });

  it('names a forging gateway, and never asks it again', async (context) => {
    const fleet = new PrivateFleet([{}, {}, {}, {}]);
    const parameters = { coldWidth: 1, raceWidth: 1, minHedgeMillis: 2000 };
    const client = await fleet.openPrivateClient(context, {
      clock: freezeTime(context),
      parameters,
    });
    const forged = createVersion({ data: new ReferenceTree([], 2) });
    let forgerId: string | undefined;
    fleet.interceptGateway = (request) => {
      forgerId ??= request.nodeId;
      if (request.nodeId !== forgerId) return undefined;
      const query = new Query(createCompanyRanges('shop.example', 20));
      const answer = forged.createAnswer(query).subarray(3 + forged.note.length);
      return createResponse(fleet.current.wrapProof(answer));
    };

    assert.equal((await client.lookupCompanies(['shop.example'])).companies[0]?.score, SCORE);
    fleet.gatewayRequests.length = 0;
    await client.lookupCompanies(['shop.example']);

    assert.deepEqual(
      [fleet.failures[0]?.nodeId, fleet.failures[0]?.reason],
      [forgerId, 'bad_proof'],
    );
    assert.ok(fleet.gatewayRequests.every(({ nodeId }) => nodeId !== forgerId));
  });

  it('retries and then leaves a gateway that is below the floor', async (context) => {
    const fleet = new PrivateFleet();
    const client = await fleet.openPrivateClient(context, {
      clock: freezeTime(context),
      parameters: { minHedgeMillis: 2000 },
    });
    await client.lookupCompanies(['shop.example']);
    const old = createVersion({ version: 99 }).createAnswer(
      new Query(createCompanyRanges('shop.example', 20)),
    );
    let oldCount = 2;
    fleet.interceptGateway = () => (oldCount-- > 0 ? createResponse(old) : undefined);

    assert.equal((await client.lookupCompanies(['shop.example'])).version, 100n);
    assert.deepEqual(
      fleet.failures.map(({ reason }) => reason),
      ['behind'],
    );
  });
});

describe('the formats of private lookups', () => {
  const createRequest = () =>
    createInnerRequest(new Query(createCompanyRanges(vectors.company, 0)), vectors.relay_operator);

  it('match the shared vectors', async () => {
    const parseMirror = (key: string) => createAddress(key.split('/')[1] ?? '', key.split('/')[0]);
    const mirrors = vectors.mirrors.split(' ').map(parseMirror);
    for (const { relay, day, gateways } of vectors.rankings) {
      const ranked = rankGateways(parseMirror(relay), mirrors, day);
      assert.equal(ranked.map(({ id }) => id).join(' '), gateways);
    }
    const exchange = await sealRequest(GATEWAY_KEY, createRequest(), 4096);
    assert.deepEqual(
      Buffer.from((await GATEWAY.decapsulate(exchange.request)).request),
      Buffer.concat([Buffer.from(vectors.plaintext, 'base64')], vectors.padded_bytes),
    );
  });

  it('reject or bound whatever a gateway encrypts', async () => {
    const exchange = await sealRequest(GATEWAY_KEY, createRequest(), 4096);
    const { context } = await GATEWAY.decapsulate(exchange.request);
    const prefixes = fc.constantFrom(
      [],
      [1, 0x40, 200],
      [1, 0x40, 200, 0],
      [3, 0x40, 200, 0],
      [1, 0x40, 100],
    );
    await fc.assert(
      fc.asyncProperty(prefixes, fc.uint8Array({ maxLength: 64 }), async (prefix, bytes) => {
        const sealed = await context.encryptResponse(Uint8Array.of(...prefix, ...bytes));
        const body = await exchange.openResponse(sealed).then(
          (response) => response.arrayBuffer(),
          (error: unknown) => assert.ok(error instanceof Error),
        );
        assert.ok((body?.byteLength ?? 0) <= bytes.length);
      }),
      { seed: 1, numRuns: 300 },
    );
  });
});

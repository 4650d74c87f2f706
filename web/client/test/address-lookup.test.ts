import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { it } from 'node:test';
import { decodeQuery } from '../scripts/verdict.js';
import { createAddressStep } from '../src/address-lookup.js';
import { extractPath, type Query, type Resolution, resolveAddress } from '../src/index.js';
import { runSteps } from '../src/lookup-step.js';
import { createRedirectRange } from '../src/redirect.js';
import { normalizeCompanyName } from '../src/seller-name.js';
import { createResponse, FakeFleet } from './support/fake-fleet.js';
import { ReferenceTree } from './support/reference-tree.js';
import { createRecord, createVersion } from './support/test-network.js';

interface Vector {
  readonly name: string;
  readonly address: string;
  readonly redirects: Record<string, string>;
  readonly owner?: string;
  readonly seller?: string;
  readonly company?: string;
}

function createTree(secondTarget = 'shop.example'): ReferenceTree {
  return new ReferenceTree(
    [
      createRecord('shop.example', 'score', '3'),
      createRecord('second.example', 'redirect', `alias ${secondTarget}`),
      createRecord('market.example', 'score', '4.4'),
      createRecord('market.example', 'redirect', 'sellers /stores/{seller}'),
      createRecord('markt.example', 'redirect', 'alias market.example'),
      createRecord('market.example~scam', 'score', '1'),
      createRecord('market.example~own', 'redirect', 'alias shop.example'),
    ],
    2,
  );
}

it('addresses resolve as in the shared vectors', () => {
  const path = join(import.meta.dirname, '../../../test-vectors/redirects.json');
  for (const vector of JSON.parse(readFileSync(path, 'utf8')) as Vector[]) {
    const requested = normalizeCompanyName(vector.address);
    const { owner, seller, company } = requested
      ? resolveAddress(requested, extractPath(vector.address), Object.entries(vector.redirects))
      : ({} as Partial<Resolution>);
    assert.deepEqual(
      [owner, seller, company],
      [vector.owner, vector.seller, vector.company],
      vector.name,
    );
    if (company) assert.equal(normalizeCompanyName(company), company);
  }
});

for (const [address, company, score, queryCount] of [
  ['shop.example/stores/scam', 'shop.example', '3', 1],
  ['absent.example', 'absent.example', null, 1],
  ['market.example/help', 'market.example', '4.4', 1],
  ['second.example', 'shop.example', '3', 2],
  ['market.example/stores/scam', 'market.example~scam', '1', 2],
  ['market.example/stores/new', 'market.example~new', null, 2],
  ['markt.example/stores/own', 'shop.example', '3', 4],
] as const) {
  it(`the final query for ${address} has every redirect and its target`, async () => {
    const fleet = new FakeFleet(1);
    fleet.current = createVersion({ data: createTree() });
    const client = await fleet.openClient();
    const queries: Query[] = [];
    const executeQuery = (query: Query) => (queries.push(query), client.lookupRanges(query));

    const step = createAddressStep(address, { reviewLimit: 124 });
    const { value: answer } = await runSteps(step, executeQuery);

    assert.deepEqual([answer.company, answer.score, queries.length], [company, score, queryCount]);
    assert.deepEqual(
      queries.at(-1)?.ranges.slice(2),
      answer.resolution.dependencies.map(createRedirectRange),
    );
    const options = { filter: {}, reviewLimit: 61, knownRedirects: answer.redirects };
    await runSteps(createAddressStep(address, options), executeQuery);
    assert.equal(queries.length, queryCount + 1);
  });
}

it('a known redirect that has changed is not followed', async () => {
  const fleet = new FakeFleet(1);
  fleet.current = createVersion({ data: createTree('market.example') });
  const knownRedirects = [['second.example', 'alias shop.example']] as const;
  const client = await fleet.openClient();
  assert.equal((await client.lookupAddress('second.example', { knownRedirects })).score, '4.4');
});

it('an alias lookup continues at a version below its first answer', async () => {
  const fleet = new FakeFleet(0);
  fleet.current = createVersion({ version: 25, data: createTree() });
  fleet.intercept = (request) => {
    const response = fleet.serveHonestly(request);
    if (request.path === '/v1/lookup')
      fleet.current = createVersion({ version: 15, data: createTree() });
    return response;
  };
  const client = await fleet.openClient({ retryDurationMs: 0 });
  assert.equal((await client.lookupAddress('second.example')).version, 15n);
  assert.equal(client.getStatus().floorVersion, 15n);
});

it('a mirror that alternates between two versions does not end the lookup', async () => {
  const fleet = new FakeFleet(1);
  const earlier = createVersion({ version: 15, data: createTree() });
  fleet.current = createVersion({ version: 16, data: createTree('market.example') });
  let answerCount = 0;
  fleet.intercept = ({ nodeId, path, parameters }) => {
    if (nodeId === 'origin' || path !== '/v1/lookup') return undefined;
    const query = decodeQuery(Buffer.from(parameters.get('q') ?? '', 'base64url'));
    return createResponse((answerCount++ % 2 ? earlier : fleet.current).createAnswer(query));
  };
  const client = await fleet.openClient();
  assert.equal((await client.lookupAddress('second.example')).company, 'market.example');
});

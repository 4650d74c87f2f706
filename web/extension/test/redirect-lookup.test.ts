import assert from 'node:assert/strict';
import { it } from 'node:test';
import { hashPartitionKey } from '@finchpost/client';
import { createResponse, FakeFleet } from '../../client/test/support/fake-fleet.js';
import { ReferenceTree } from '../../client/test/support/reference-tree.js';
import { createRecord, createVersion } from '../../client/test/support/test-network.js';
import { AnswerCache } from '../src/background/answer-cache.js';
import { lookupSite } from '../src/background/site-lookup.js';
import { ConsentRequiredError } from '../src/background/site-steps.js';

const COVERING_SCORE = '{"rating": 4, "covers_subdomains": true}';
const RULES = 'sellers /stores/{seller}';

function createReviews(company: string, count: number, prefix = 'review/') {
  return Array.from({ length: count }, (_, index) =>
    createRecord(company, `${prefix}${100 + index}`, '{"rating": 1}'),
  );
}

const fleet = new FakeFleet(1);
fleet.current = createVersion({
  data: new ReferenceTree(
    [
      createRecord('market.example', 'score', COVERING_SCORE),
      createRecord('market.example', 'redirect', RULES),
      ...createReviews('market.example', 19),
      ...createReviews('market.example~large', 25),
      createRecord('market.example~scam', 'score', '1'),
      createRecord('tenant.market.example', 'score', '2'),
      createRecord('markt.example', 'redirect', 'alias market.example'),
      createRecord('platform.example', 'score', '5'),
      createRecord('platform.example', 'redirect', RULES),
      createRecord('platform.test', 'redirect', 'alias platform.example'),
      ...createReviews('other-keys.example', 20, 'reply/'),
      ...createReviews('other-keys.example', 1),
    ],
    2,
  ),
});
const client = await fleet.openClient();

function listQueries(): Buffer[] {
  return fleet
    .listRequests('/v1/lookup')
    .map(({ parameters }) => Buffer.from(parameters.get('q') ?? '', 'base64url'));
}

for (const [host, path, company, score, queryCount] of [
  ['absent.example', '/stores/scam', 'absent.example', null, 1],
  ['platform.example', '/help', 'platform.example', '5', 1],
  ['tenant.market.example', '/stores/scam', 'tenant.market.example', '2', 1],
  ['market.example', '/stores/new', 'market.example~new', null, 2],
  ['m.market.example', '/stores/scam', 'market.example~scam', '1', 2],
  ['m.markt.example', '/stores/scam', 'market.example~scam', '1', 3],
  ['tenant.platform.example', '/stores/scam', 'tenant.platform.example', null, 1],
  ['tenant.platform.test', '/stores/scam', 'tenant.platform.test', null, 2],
] as const) {
  it(`${host}${path} shows ${company} after ${queryCount} queries`, async () => {
    const earlierCount = listQueries().length;
    const { answer } = await lookupSite(client, host, undefined, undefined, path);
    const queries = listQueries().slice(earlierCount);
    assert.deepEqual([answer.company, answer.score, queries.length], [company, score, queryCount]);
    const foreignSeller = Buffer.from(hashPartitionKey('platform.example~scam'));
    assert.ok(!queries.some((query) => query.includes(foreignSeller)));
  });
}

it('records before the reviews displace neither the reviews nor their counts', async () => {
  const { answer } = await lookupSite(client, 'market.example');
  assert.deepEqual([answer.reviews.length, answer.counts], [19, [{ rating: 1, count: 19 }]]);
  const { reviews } = (await lookupSite(client, 'other-keys.example')).answer;
  assert.deepEqual(reviews, [{ key: 'review/100', value: '{"rating": 1}' }]);
});

it("a seller's next page takes one query, and is no page of another seller", async () => {
  const lookupPage = async (path: string, page?: Parameters<typeof lookupSite>[2]) =>
    (await lookupSite(client, 'markt.example', page, undefined, path)).answer;
  const { nextPage } = await lookupPage('/stores/large');
  const earlierCount = listQueries().length;
  assert.equal((await lookupPage('/stores/large', nextPage)).reviews.length, 5);
  assert.equal(listQueries().length, earlierCount + 1);
  const { company, score, followsCursor } = await lookupPage('/stores/scam', nextPage);
  assert.deepEqual([company, score, followsCursor], ['market.example~scam', '1', false]);
});

it('neither a cached nor a shared lookup answers for another seller', async () => {
  const cache = new AnswerCache();
  const getCompany = async (path: string) =>
    (await cache.getAnswer(client, 'market.example', undefined, path)).answer.company;
  assert.deepEqual(await Promise.all(['/', '/stores/a', '/stores/b'].map(getCompany)), [
    'market.example',
    'market.example~a',
    'market.example~b',
  ]);
  assert.equal(await getCompany('/stores/c'), 'market.example~c');
  const earlierCount = listQueries().length;
  assert.equal(await getCompany('/stores/c/items'), 'market.example~c');
  assert.equal(listQueries().length, earlierCount);
});

/** Looks a seller up on `host`. From the first query that names it, the version also has `laterRecords`. */
async function lookupDuringEdit(
  host: string,
  laterRecords: readonly (readonly [company: string, score: string])[],
): Promise<string | null> {
  const editedFleet = new FakeFleet(1);
  const setScores = (version: number, scores: typeof laterRecords) => {
    const records = [
      createRecord('market.example', 'redirect', RULES),
      createRecord('markt.example', 'redirect', 'alias market.example'),
      ...[...new Map(scores)].map(([company, score]) => createRecord(company, 'score', score)),
    ];
    editedFleet.current = createVersion({ version, data: new ReferenceTree(records, 2) });
  };
  const initialScore = ['market.example', COVERING_SCORE] as const;
  setScores(100, [initialScore]);
  const seller = Buffer.from(hashPartitionKey('market.example~acme'));
  editedFleet.intercept = ({ parameters }) => {
    if (Buffer.from(parameters.get('q') ?? '', 'base64url').includes(seller))
      setScores(101, [initialScore, ['market.example~acme', '1'], ...laterRecords]);
    return undefined;
  };
  const editedClient = await editedFleet.openClient();
  const { answer } = await lookupSite(editedClient, host, undefined, undefined, '/stores/acme');
  assert.equal(answer.version, '101');
  return answer.score;
}

for (const host of ['m.market.example', 'm.markt.example'])
  it(`${host} shows a seller only at a version whose marketplace covers subdomains`, async () => {
    assert.equal(await lookupDuringEdit(host, []), '1');
    assert.equal(await lookupDuringEdit(host, [['market.example', '4']]), null);
  });

it('a subdomain that gets its first record between two queries shows that record', async () => {
  assert.equal(await lookupDuringEdit('m.market.example', [['m.market.example', '2']]), '2');
});

it("a seller's page does not wait for the lookup of another seller", async () => {
  const slowFleet = new FakeFleet(1);
  slowFleet.current = fleet.current;
  const slowSeller = Buffer.from(hashPartitionKey('market.example~slow'));
  slowFleet.intercept = ({ parameters }) =>
    Buffer.from(parameters.get('q') ?? '', 'base64url').includes(slowSeller)
      ? createResponse(new Uint8Array(), 500)
      : undefined;
  const slowClient = await slowFleet.openClient({ retryDurationMs: 0 });
  const cache = new AnswerCache();
  const outcomes = await Promise.allSettled(
    ['/stores/slow', '/stores/scam'].map((path) =>
      cache.getAnswer(slowClient, 'market.example', undefined, path),
    ),
  );
  assert.deepEqual(
    outcomes.map(({ status }) => status),
    ['rejected', 'fulfilled'],
  );
});

it("a lookup without consent to a seller's id fails only on a seller's page, and sends none", async () => {
  const earlierCount = listQueries().length;
  const lookupPath = (host: string, path: string) =>
    lookupSite(client, host, undefined, undefined, path, false, false);
  for (const host of ['market.example', 'markt.example', 'm.markt.example']) {
    await assert.rejects(lookupPath(host, '/stores/scam'), ConsentRequiredError);
    assert.equal((await lookupPath(host, '/help')).answer.company, 'market.example');
  }
  const seller = Buffer.from(hashPartitionKey('market.example~scam'));
  assert.ok(
    !listQueries()
      .slice(earlierCount)
      .some((query) => query.includes(seller)),
  );
});

it("a seller's next page needs a marketplace that still covers subdomains", async () => {
  const resolution = {
    host: 'platform.example',
    redirects: [['platform.example', RULES]] as const,
  };
  const page = {
    company: 'platform.example~scam',
    sortKey: [...Buffer.from('review/')],
    resolution,
  };
  const host = 'tenant.platform.example';
  const { answer } = await lookupSite(client, host, page, undefined, '/stores/scam');
  assert.equal(answer.company, host);
});

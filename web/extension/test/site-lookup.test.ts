import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { it } from 'node:test';
import { FakeFleet } from '../../client/test/support/fake-fleet.js';
import { ReferenceTree } from '../../client/test/support/reference-tree.js';
import { createRecord, createVersion } from '../../client/test/support/test-network.js';
import { listCandidateHosts, lookupSite } from '../src/background/site-lookup.js';

const COVERING_SCORE = '{"rating": 4, "covers_subdomains": true}';

it('candidate hosts end at the registrable domain', () => {
  assert.deepEqual(listCandidateHosts('eu.www.shop.co.uk'), ['eu.www.shop.co.uk', 'shop.co.uk']);
  assert.deepEqual(listCandidateHosts('potter.myshopify.com'), ['potter.myshopify.com']);
  assert.deepEqual(listCandidateHosts('co.uk'), ['co.uk']);
  assert.deepEqual(listCandidateHosts('shop.www.uk.com'), ['shop.www.uk.com']);
  assert.deepEqual(listCandidateHosts('shop.www.com'), ['shop.www.com', 'www.com']);
});

it('a lookup sends the query that the modelled browsers send', async () => {
  const vectors = JSON.parse(
    readFileSync(new URL('../../../test-vectors/extension-queries.json', import.meta.url), 'utf8'),
  ) as { host: string; query: string }[];
  assert.notEqual(vectors.length, 0);
  for (const { host, query } of vectors) {
    const fleet = new FakeFleet(1);
    await lookupSite(await fleet.openClient(), host);
    const sentQuery = fleet.listRequests('/v1/lookup')[0]?.parameters.get('q') ?? '';
    assert.equal(Buffer.from(sentQuery, 'base64url').toString('base64'), query);
  }
});

it('the most specific company wins, in one request even for a host with many labels', async () => {
  const fleet = new FakeFleet(1);
  const records = ['shop.example', 'a.shop.example'].map((host) =>
    createRecord(host, 'score', COVERING_SCORE),
  );
  fleet.current = createVersion({ data: new ReferenceTree(records, 2) });
  const { answer } = await lookupSite(await fleet.openClient(), `${'a.'.repeat(100)}shop.example`);
  assert.deepEqual([answer.company, answer.score], ['a.shop.example', COVERING_SCORE]);
  assert.equal(
    fleet.listRequests('/v1/lookup').filter(({ nodeId }) => nodeId === 'mirror-0').length,
    1,
  );
});

it("a host gets a parent's records only if its nearest parent with records covers subdomains", async () => {
  const fleet = new FakeFleet(1);
  const records = [
    createRecord('bigcartel.com', 'score', '{"rating": 4.8}'),
    createRecord('text.example', 'score', '{"rating": 4, "covers_subdomains": "false"}'),
    createRecord('unscored.example', 'review/1', COVERING_SCORE),
    createRecord('chain.example', 'score', COVERING_SCORE),
    createRecord('tenants.chain.example', 'score', '{"rating": 2}'),
  ];
  fleet.current = createVersion({ data: new ReferenceTree(records, 2) });
  const client = await fleet.openClient();
  for (const host of [
    'new-shop.bigcartel.com',
    'a.text.example',
    'a.unscored.example',
    'a.tenants.chain.example',
  ]) {
    const parent = host.slice(host.indexOf('.') + 1);
    for (const page of [undefined, { company: parent, sortKey: [...Buffer.from('review/0')] }]) {
      const { answer } = await lookupSite(client, host, page);
      assert.deepEqual([answer.company, answer.score, answer.reviews], [host, null, []]);
    }
  }
  const { answer } = await lookupSite(client, 'outlet.chain.example');
  assert.deepEqual([answer.company, answer.score], ['chain.example', COVERING_SCORE]);
});

it('a host with 46 labels shows its own records, also on later pages', async () => {
  const fleet = new FakeFleet(1);
  const host = `${'a.'.repeat(44)}shop.example`;
  const records = [
    createRecord('shop.example', 'score', COVERING_SCORE),
    ...Array.from({ length: 25 }, (_, index) => createRecord(host, `review/${100 + index}`, '{}')),
  ];
  fleet.current = createVersion({ data: new ReferenceTree(records, 2) });
  const client = await fleet.openClient();
  const { company, reviews, nextPage } = (await lookupSite(client, host)).answer;
  assert.deepEqual([company, reviews.length], [host, 20]);
  assert.equal((await lookupSite(client, host, nextPage)).answer.reviews.length, 5);
});

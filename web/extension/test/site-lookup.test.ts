import assert from 'node:assert/strict';
import { it } from 'node:test';
import { FakeFleet } from '../../client/test/support/fake-fleet.js';
import { ReferenceTree } from '../../client/test/support/reference-tree.js';
import { createRecord, createVersion } from '../../client/test/support/test-network.js';
import { listCandidateHosts, lookupSite } from '../src/background/site-lookup.js';

it('candidate hosts end at the registrable domain', () => {
  assert.deepEqual(listCandidateHosts('eu.www.shop.co.uk'), ['eu.www.shop.co.uk', 'shop.co.uk']);
  assert.deepEqual(listCandidateHosts('potter.myshopify.com'), ['potter.myshopify.com']);
  assert.deepEqual(listCandidateHosts('co.uk'), ['co.uk']);
});

it('the most specific company wins, in one request even for a host with many labels', async () => {
  const fleet = new FakeFleet(1);
  const records = ['shop.example', 'a.shop.example'].map((host) =>
    createRecord(host, 'score', host),
  );
  fleet.current = createVersion({ data: new ReferenceTree(records, 2) });
  const { answer } = await lookupSite(await fleet.openClient(), `${'a.'.repeat(100)}shop.example`);
  assert.deepEqual([answer.company, answer.score], ['a.shop.example', 'a.shop.example']);
  assert.equal(
    fleet.listRequests('/v1/lookup').filter(({ nodeId }) => nodeId === 'mirror-0').length,
    1,
  );
});

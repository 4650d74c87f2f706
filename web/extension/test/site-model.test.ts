/** Compares site lookups with a model of whose page is shown, while the records change between queries. */
import assert from 'node:assert/strict';
import { it } from 'node:test';
import { resolveAddress } from '@finchpost/client';
import fc from 'fast-check';
import { FakeFleet } from '../../client/test/support/fake-fleet.js';
import { ReferenceTree } from '../../client/test/support/reference-tree.js';
import { createRecord, createVersion } from '../../client/test/support/test-network.js';
import { listCandidateHosts, lookupSite } from '../src/background/site-lookup.js';
import type { PageCursor } from '../src/messages.js';

const HOST = 'a.b.shop.example';
const PATH = '/stores/acme';
const TARGET = 'target.example';
const RULES = 'sellers /stores/{seller}';
const CANDIDATES = listCandidateHosts(HOST);
const OWNERS = [...CANDIDATES, TARGET];
const COMPANIES = [...OWNERS, ...OWNERS.map((owner) => `${owner}~acme`)];
const REVIEW = '{"rating": 1}';

const KINDS = ['empty', 'reviews', 'score', 'covering', 'marketplace', 'alias'] as const;
type Kind = (typeof KINDS)[number];
/** What each of `COMPANIES` has at one version. */
type State = readonly Kind[];

function listRecords(state: State, company: string): Record<string, string> {
  const covering = {
    score: `{"covers_subdomains": true, "name": "${company}"}`,
    'review/1': REVIEW,
  };
  return {
    empty: {},
    reviews: { 'review/1': REVIEW, 'review/2': REVIEW },
    score: { score: company },
    covering,
    marketplace: OWNERS.includes(company) ? { ...covering, redirect: RULES } : covering,
    alias: company === TARGET ? {} : { redirect: `alias ${TARGET}` },
  }[state[COMPANIES.indexOf(company)] ?? 'empty'];
}

/** Returns undefined if no company's records apply. */
function findExpectedCompany(state: State): string | undefined {
  const nearest = CANDIDATES.find((host) => Object.keys(listRecords(state, host)).length > 0);
  if (!nearest) return undefined;
  const redirects = COMPANIES.flatMap((company) => {
    const { redirect } = listRecords(state, company);
    return redirect ? [[company, redirect] as const] : [];
  });
  const { owner, company } = resolveAddress(nearest, PATH, redirects);
  const isCovered = listRecords(state, owner).score?.includes('covers_subdomains');
  return nearest === HOST || isCovered ? company : undefined;
}

function createTree(state: State): ReferenceTree {
  const records = COMPANIES.flatMap((company) =>
    Object.entries(listRecords(state, company)).map(([key, value]) =>
      createRecord(company, key, value),
    ),
  );
  return new ReferenceTree(records, 2);
}

const kinds = fc.oneof(fc.constant<Kind>('empty'), fc.constantFrom(...KINDS));
const states = fc.array(kinds, { minLength: COMPANIES.length, maxLength: COMPANIES.length });
const edits = fc.array(fc.tuple(fc.nat(COMPANIES.length - 1), kinds), {
  maxLength: 4,
  size: 'max',
});

for (const action of ['first page', 'score', 'next page', 'filter'] as const) {
  it(`a ${action} shows the company that applies at its version, which alone raises the floor`, async () => {
    const fleet = new FakeFleet(0);
    const client = await fleet.openClient();
    const statesByVersion: State[] = [];
    const publishState = (state: State) => {
      const version = statesByVersion.push(state) - 1;
      fleet.current = createVersion({ version, data: createTree(state) });
    };
    statesByVersion.push([]);

    const checkLookup = async (state: State, pendingEdits: (readonly [number, Kind])[]) => {
      fleet.intercept = () => undefined;
      publishState(state);
      const { answer: first } = await lookupSite(client, HOST, undefined, undefined, PATH);
      const cursor = { company: first.company, resolution: first.resolution };
      const page = (
        {
          'next page': { ...cursor, sortKey: [...Buffer.from('review/2')] },
          filter: { ...cursor, filter: { rating: 1 } },
        } as Record<string, PageCursor | undefined>
      )[action];
      const floors = new Set<bigint | undefined>();
      fleet.intercept = ({ path }) => {
        if (path !== '/v1/lookup') return undefined;
        floors.add(client.getStatus().floorVersion);
        const edit = pendingEdits.shift();
        if (edit) publishState((statesByVersion.at(-1) as State).with(...edit));
        return undefined;
      };

      const { answer } = await lookupSite(client, HOST, page, undefined, PATH, action === 'score');

      const finalState = statesByVersion[Number(answer.version)] as State;
      const company = findExpectedCompany(finalState);
      const { score = null, ...others } = company ? listRecords(finalState, company) : {};
      assert.equal(answer.score, score);
      // Without a score, a score-only answer names the host and claims nothing else.
      if (action !== 'score' || score !== null) assert.equal(answer.company, company ?? HOST);
      const firstKey = answer.followsCursor && page?.sortKey ? 'review/2' : 'review/';
      assert.deepEqual(
        answer.reviews.map(({ key }) => key),
        action === 'score' ? [] : Object.keys(others).filter((key) => key >= firstKey),
      );
      assert.ok(!answer.followsCursor || answer.company === first.company);
      assert.deepEqual([...floors], [BigInt(first.version)]);
      assert.equal(client.getStatus().floorVersion, BigInt(answer.version));
    };
    await fc.assert(
      fc.asyncProperty(states, edits, (state, pendingEdits) =>
        checkLookup(state, [...pendingEdits]),
      ),
      { seed: 1, numRuns: 150 },
    );
    await client.close();
  });
}

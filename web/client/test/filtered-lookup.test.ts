import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { it } from 'node:test';
import { FilteredLookup } from '../src/filtered-lookup.js';
import {
  countReviews,
  hashPartitionKey,
  NotIndexedError,
  type ReviewFilter,
} from '../src/index.js';
import { runSteps } from '../src/lookup-step.js';
import { parseFacets } from '../src/review-index.js';
import { FakeFleet } from './support/fake-fleet.js';
import { ReferenceTree } from './support/reference-tree.js';
import { createVersion } from './support/test-network.js';

const COMPANY = 'shop.example';

interface Review {
  readonly id: number;
  readonly rating: number;
  readonly language: string;
}

function createReviews(count: number): Review[] {
  return Array.from({ length: count }, (_, index) => ({
    id: 1000 + index,
    rating: 1 + (index % 5),
    language: index % 3 === 0 ? 'de' : 'en',
  }));
}

/** Spells out the layout of docs/formats/records.md, with one character per byte. */
function createTree(reviews: readonly Review[], index: 'none' | 'partial' | 'complete') {
  const records = reviews.map((review) => [`review/${review.id}`, JSON.stringify(review)]);
  if (index !== 'none') {
    const counts = new Map<string, number>();
    for (const { id, rating, language } of reviews) {
      const stars = String.fromCharCode(rating);
      counts.set(stars + language, (counts.get(stars + language) ?? 0) + 1);
      for (const facets of [`${stars}\0\0`, `\0${language}`, stars + language])
        records.push([`r\xffi${facets}${id}`, '']);
    }
    const cells = [...counts].map(([facets, count]) => facets + String.fromCharCode(count));
    records.push(['r\xffc', `\x01${index === 'partial' ? '\x08review/9' : '\0'}${cells.join('')}`]);
  }
  return new ReferenceTree(
    records.map(([key = '', value = '']) => ({
      partitionHash: hashPartitionKey(COMPANY),
      sortKey: new Uint8Array(Buffer.from(key, 'latin1')),
      value: new Uint8Array(Buffer.from(value, 'latin1')),
    })),
    2,
  );
}

async function openClient(data: ReferenceTree) {
  const fleet = new FakeFleet(1);
  fleet.current = createVersion({ data });
  return fleet.openClient();
}

it('values have the facets of the shared vectors', () => {
  const path = join(import.meta.dirname, '../../../test-vectors/review-facets.json');
  const vectors = JSON.parse(readFileSync(path, 'utf8')) as (ReviewFilter & { value: string })[];
  for (const { value, rating, language } of vectors) {
    const facets = parseFacets(value);
    assert.deepEqual([facets.rating, facets.language], [rating, language], value);
  }
});

for (const reviewCount of [0, 1, 19, 20, 60]) {
  it(`pages list exactly the matches among ${reviewCount} reviews, in two queries each`, async () => {
    const reviews = createReviews(reviewCount);
    const client = await openClient(createTree(reviews, reviewCount >= 20 ? 'complete' : 'none'));
    const filters: ReviewFilter[] = [
      {},
      { rating: 1 },
      { language: 'de' },
      { rating: 2, language: 'en' },
      { language: 'fr' },
    ];
    for (const filter of filters) {
      const expectedKeys = reviews
        .filter(({ rating }) => rating === (filter.rating ?? rating))
        .filter(({ language }) => language === (filter.language ?? language))
        .map(({ id }) => `review/${id}`);
      const keys = [];
      let cursor: Uint8Array | undefined;
      do {
        let queryCount = 0;
        const step = new FilteredLookup(COMPANY, filter, 7, cursor).createStep();
        const { value: page } = await runSteps(step, (query) => {
          assert.ok(++queryCount <= 2);
          return client.lookupRanges(query);
        });
        assert.equal(page.counts && countReviews(page.counts, filter), expectedKeys.length);
        keys.push(...page.reviews.map(({ key }) => key));
        cursor = page.cursor;
      } while (cursor);
      assert.deepEqual(keys, expectedKeys);
    }
    const [company] = (await client.lookupCompanies([COMPANY], { includeCounts: true })).companies;
    assert.equal(company?.counts && countReviews(company.counts), reviewCount);
  });
}

it('a review that arrives between the queries causes a third', async () => {
  const reviews = createReviews(30);
  const earlier = await openClient(createTree(reviews, 'complete'));
  const later = await openClient(
    createTree([...reviews, { id: 0, rating: 1, language: 'en' }], 'complete'),
  );
  let queryCount = 0;
  const step = new FilteredLookup(COMPANY, { rating: 1 }, 2, undefined).createStep();
  const { value: page } = await runSteps(step, (query) =>
    (queryCount++ === 0 ? earlier : later).lookupRanges(query),
  );
  assert.deepEqual(
    page.reviews.map(({ key }) => key),
    ['review/0', 'review/1000'],
  );
  assert.equal(queryCount, 3);
});

for (const index of ['none', 'partial'] as const) {
  it(`a large company whose index is ${index} has no filtered page and no counts`, async () => {
    const client = await openClient(createTree(createReviews(20), index));
    await assert.rejects(client.lookupFiltered(COMPANY, { rating: 1 }), NotIndexedError);
    assert.equal(client.getStatus().floorVersion, undefined);
    const page = await client.lookupFiltered(COMPANY, {});
    assert.deepEqual([page.reviews.length, page.counts], [20, undefined]);
    const { companies } = await client.lookupCompanies([COMPANY], { includeCounts: true });
    assert.equal(companies[0]?.counts, undefined);
  });
}

it('an index that still has a deprecated language code is not used', async () => {
  const reviews = [...createReviews(20), { id: 2000, rating: 1, language: 'iw' }];
  const client = await openClient(createTree(reviews, 'complete'));
  await assert.rejects(client.lookupFiltered(COMPANY, { language: 'he' }), NotIndexedError);
});

it('an invalid filter or limit is refused', async () => {
  const client = await openClient(createTree([], 'none'));
  await assert.rejects(client.lookupFiltered(COMPANY, { rating: 4.5 }), /rating is 4.5/);
  await assert.rejects(
    client.lookupFiltered(COMPANY, { language: 'German' }),
    /language is "German"/,
  );
  await assert.rejects(client.lookupFiltered(COMPANY, {}, { reviewLimit: 64 }), /expected 0 to 63/);
});

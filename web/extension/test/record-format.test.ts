import assert from 'node:assert/strict';
import { it } from 'node:test';
import { formatCompactCount, parseReview, parseScore } from '../src/ui/record-format.js';

it('a value of an unexpected form is shown whole, as text', () => {
  for (const value of [
    'Great shop',
    'null',
    '',
    '5.1',
    '0x4',
    '[1]',
    '{"rating": 99}',
    '{"rating": "5", "text": {}}',
  ]) {
    assert.deepEqual(parseScore(value), { text: value });
    assert.deepEqual(parseReview(value), { text: value });
  }
});

it('a score that is a number is a rating, and such a review is text', () => {
  for (const value of ['4.5', '04.50', ' 4.5\r\n']) {
    assert.deepEqual(parseScore(value), { name: undefined, rating: 4.5, reviewCount: undefined });
    assert.deepEqual(parseReview(value), { text: value });
  }
});

it('a member of the wrong type is left out', () => {
  assert.deepEqual(parseScore('{"name": [], "rating": 0, "review_count": -1}'), {
    name: undefined,
    rating: 0,
    reviewCount: undefined,
  });
});

it('a count is abbreviated without being overstated', () => {
  assert.deepEqual([0, 999, 1000, 1290, 999_999, 2_300_000].map(formatCompactCount), [
    '0',
    '999',
    '1K',
    '1.2K',
    '999K',
    '2.3M',
  ]);
});

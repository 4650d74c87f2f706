import assert from 'node:assert/strict';
import { it } from 'node:test';
import { parseReview, parseScore } from '../src/ui/record-format.js';

it('a value of an unexpected form is shown whole, as text', () => {
  for (const value of [
    'Great shop',
    'null',
    '4.5',
    '[1]',
    '{"rating": 99}',
    '{"rating": "5", "text": {}}',
  ]) {
    assert.deepEqual(parseScore(value), { text: value });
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

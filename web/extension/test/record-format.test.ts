import assert from 'node:assert/strict';
import { it } from 'node:test';
import { coversSubdomains, parseReview, parseScore } from '../src/ui/record-format.js';

it('a value of an unexpected form is shown whole, as text', () => {
  for (const value of [
    'Great shop',
    'null',
    '',
    '5.1',
    '0x4',
    '[1]',
    '{"rating": 99}',
    '{"rating": "five", "text": {}}',
    '{"rating": ""}',
    '{"rating": "4,5"}',
    '{"rating": {"max": 5}}',
    '{"rating": {"N": "4", "scale": 10}}',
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

it('a quoted or wrapped number is a number', () => {
  for (const [rating, review_count] of [
    ['4.5', '12'],
    [{ $numberDecimal: '4.5' }, { $numberLong: '12' }],
    [{ N: '4.5' }, { N: '12' }],
    [{ doubleValue: 4.5 }, { integerValue: '12' }],
  ]) {
    const value = JSON.stringify({ name: { S: 'Shop' }, rating, review_count });
    assert.deepEqual(parseScore(value), { name: 'Shop', rating: 4.5, reviewCount: 12 });
    assert.equal(parseReview(value).rating, 4.5);
    assert.equal(parseScore(JSON.stringify(rating)).rating, 4.5);
  }
});

it('a score covers subdomains only if its flag means true', () => {
  const readFlag = (flag: unknown) => coversSubdomains(JSON.stringify({ covers_subdomains: flag }));
  for (const flag of [true, 1, '1', 'true', 'TRUE', { BOOL: true }]) assert.ok(readFlag(flag));
  for (const flag of [false, 0, 2, '0', 'false', '', null, [true], { NULL: true }, { BOOL: false }])
    assert.equal(readFlag(flag), false, JSON.stringify(flag));
});

it('a date that is a Unix timestamp is shown as its day', () => {
  const readDate = (date: unknown) => parseReview(JSON.stringify({ rating: 5, date })).date;
  const timestampMs = Date.UTC(2026, 10, 30, 12);
  for (const date of [
    '2026-11-30',
    timestampMs,
    timestampMs / 1000,
    String(timestampMs),
    { $date: { $numberLong: String(timestampMs) } },
  ])
    assert.equal(readDate(date), '2026-11-30');
  assert.deepEqual(['20261130', 20261130, 1e18].map(readDate), ['20261130', undefined, undefined]);
});

it('a text that is not a string is shown as JSON', () => {
  const readText = (text: unknown) => parseReview(JSON.stringify({ rating: 1, text })).text;
  assert.deepEqual([['Late', 'Broken'], 404, null].map(readText), [
    '["Late","Broken"]',
    '404',
    undefined,
  ]);
});

it('a member of the wrong type is left out', () => {
  assert.deepEqual(parseScore('{"name": [], "rating": 0, "review_count": -1}'), {
    name: undefined,
    rating: 0,
    reviewCount: undefined,
  });
});

import assert from 'node:assert/strict';
import { it } from 'node:test';
import { checkReviewLinks, expandTemplate } from '../src/review-links.js';
import { formatHost } from '../src/ui/host-format.js';

it('a review id stays inside its parameter', () => {
  assert.equal(
    expandTemplate(
      'https://a.example/?c={company}&r={review}',
      'shop.example',
      'review/1&c=$&#{company}',
    ),
    'https://a.example/?c=shop.example&r=1%26c%3D%24%26%23%7Bcompany%7D',
  );
});

it('a template has a fixed secure origin and known placeholders', () => {
  checkReviewLinks({
    write: 'https://a.example/{company}',
    report: 'http://a.localhost:1/{review}',
  });
  for (const write of [
    'javascript:alert(1)',
    'http://a.example/',
    'http://localhost.a.example/',
    'https://{company}/',
    'https://a.example{company}',
    'https://a.example/{review}',
    'https://a.example/{Company}',
  ])
    assert.throws(() => checkReviewLinks({ write }), RangeError, write);
});

it('an international name has its own letters, unless it mixes confusable scripts', () => {
  assert.equal(formatHost('xn--bcher-kva.example'), 'bücher.example');
  assert.equal(formatHost('xn--e1afmkfd.example'), 'пример.example');
  assert.equal(formatHost('xn--pple-43d.example'), 'xn--pple-43d.example');
});

import assert from 'node:assert/strict';
import { it } from 'node:test';
import { classifyJsonLd } from '../src/content/structured-data.js';

const createProduct = (members = '', type = 'Product') =>
  `{"@type": "${type}", "offers": {"price": "9"}${members}}`;

it('JSON-LD with the defects of templates is read', () => {
  for (const text of [
    createProduct(', "description": "Blue.\n\tLarge."'),
    createProduct(String.raw`, "name": "Kid\'s 5\" mug; see //shop.example, ]"`),
    createProduct(', "image": ["a",],\n'),
    createProduct(' // The offer.\n /* "name": */'),
    `//<![CDATA[\n${createProduct()}\n//]]>`,
    `<![CDATA[${createProduct()}]]>`,
    `<!-- ${createProduct()}; -->`,
    `{"@type": "WebSite"}, ${createProduct()}`,
  ])
    assert.deepEqual(classifyJsonLd(text), ['product'], text);
});

it('a type may be a name, a prefixed name or a URL', () => {
  for (const type of ['product', 'schema:ProductModel', String.raw`https:\/\/schema.org\/Car`])
    assert.deepEqual(classifyJsonLd(createProduct('', type)), ['product'], type);
  for (const type of ['FinancialProduct', 'ProductionCompany', 'Event'])
    assert.deepEqual(classifyJsonLd(createProduct('', type)), [], type);
});

it("only the page's own subjects count, and a product only with an offer", () => {
  const product = createProduct();
  assert.deepEqual(classifyJsonLd(`[{"@graph": [{"mainEntity": ${product}}]}]`), ['product']);
  assert.deepEqual(classifyJsonLd(`{"@type": "Review", "itemReviewed": ${product}}`), []);
  assert.deepEqual(classifyJsonLd(`{"@type": "BlogPosting", "about": ${product}}`), ['article']);
  assert.deepEqual(classifyJsonLd('{"@type": "Product", "offers": []}'), []);
});

it('a megabyte of unterminated or nested constructs has no subject', () => {
  for (const unit of ['"\\', '/*', ', ', ' ', '[', '{"@graph":', '\\"', '<![CDATA['])
    assert.deepEqual(classifyJsonLd(`,${unit.repeat(1e6 / unit.length)}`), [], unit);
  assert.deepEqual(classifyJsonLd(`${'{"@graph":'.repeat(50_000)}1${'}'.repeat(50_000)}`), []);
});

/** The classifier alone, on parsed pages. privacy.test.ts covers it inside the extension. */
import assert from 'node:assert/strict';
import { join } from 'node:path';
import { after, it } from 'node:test';
import { build } from 'esbuild';
import { launchPlainChromium } from '../support/browser.js';
import { createPagePath, startShopServer } from '../support/sample-shops.js';

const ARTICLE = '<meta property="og:type" content="article">';
const createHeaderLink = (href: string) => `<header><a href="${href}">Link</a></header>`;

const SHOP_PAGES = {
  'a product that is declared an article too': `${ARTICLE}${createHeaderLink('/cart')}
    <script type="application/ld+json">{"@type":"Product","offers":{}}</script>`,
  'Open Graph in a name attribute': '<meta name="og:type" content="og:product">',
  'an Open Graph price': '<meta property="og:price:amount" content="9">',
  'JSON-LD with a character set':
    '<script type="application/ld+json; charset=utf-8">{"@type":"Product","offers":{},}</script>',
  'microdata with two types':
    '<p itemscope itemtype="http://schema.org/Product/ http://schema.org/Book"><i itemprop="price">',
  RDFa: '<p vocab="https://schema.org/" typeof="Product"><i property="offers" typeof="Offer">',
  'prefixed RDFa': '<p typeof="schema:Product"><i rel="schema:offers">',
  'a nested cart route': createHeaderLink('/store/cart/show.php'),
  'a cart route in the query': createHeaderLink('/index.php?controller=cart'),
  'a Polish cart': createHeaderLink('/pl/koszyk'),
  'a cart on the www host': createHeaderLink('//www.site.localhost/varukorg'),
  'a basket and a price': `${createHeaderLink('/basket')}<p>£12</p>`,
  'a cart outside the navigation, and a price': '<a href="/sepet">0</a><b class="price">120</b>',
  'a button with a purchase class': '<button class="btn btnAddToBag">+</button>',
  'a Japanese button and a price': '<p>1,200円</p><button><span>カートに入れる</span></button>',
  'a German input and a price': '<p>9,90 €</p><input type="submit" value="In den Warenkorb">',
};

const OTHER_PAGES = {
  "an article under its shop's header": ARTICLE + createHeaderLink('/cart'),
  'an article that is declared after the header': `${createHeaderLink('/cart')}
    <script type="application/ld+json">{"@type":"BlogPosting"}</script>`,
  'an article with a nested cart route': ARTICLE + createHeaderLink('/topics/cart'),
  'an article with a product widget': `${ARTICLE}<p>$9</p><button class="add-to-cart">Buy</button>`,
  'an article in RDFa about a product':
    '<div typeof="schema:NewsArticle"><p typeof="Product"><i property="offers">',
  'a product without an offer': '<p itemscope itemtype="https://schema.org/Product">$9</p>',
  'a basketball section': `${createHeaderLink('/basket')}<p>Il contratto vale 2 € a biglietto.</p>`,
  'a route that only starts like a cart': createHeaderLink('/cartoons'),
  "another site's cart": createHeaderLink('https://other.example/cart'),
  'an order list for free brochures': `${createHeaderLink('/publikationen/warenkorb')}
    <button>In den Warenkorb</button>`,
  'an affiliate button':
    '<p>$9</p><a class="button add-to-cart" href="https://other.example/7">Add to cart</a>',
  'a tutorial that quotes a label':
    '<p>$9</p><p>Click <code class="add-to-cart">Add to cart</code>',
  'a baggage form': '<button id="add-baggage">Add</button><input name="cart-address">',
};

const { outputFiles } = await build({
  entryPoints: [join(import.meta.dirname, '../../src/content/shop-classification.ts')],
  bundle: true,
  write: false,
  globalName: 'classifier',
});
const server = await startShopServer();
const browser = await launchPlainChromium();
const page = await browser.newPage();
after(async () => {
  await browser.close();
  server.close();
});

async function classifyPage(html: string, preparationScript = ''): Promise<unknown> {
  await page.goto(`http://site.localhost:${server.port}${createPagePath(html)}`);
  return page.evaluate(`${outputFiles[0]?.text};${preparationScript};classifier.isShoppingPage()`);
}

for (const [name, html] of Object.entries(SHOP_PAGES))
  it(`a shop: ${name}`, async () => assert.equal(await classifyPage(html), true));

for (const [name, html] of Object.entries(OTHER_PAGES))
  it(`no shop: ${name}`, async () => assert.equal(await classifyPage(html), false));

it(
  "no shop: an undeclared article under its shop's header",
  { todo: 'it has the markup of a category page' },
  async () => {
    assert.equal(
      await classifyPage(`${createHeaderLink('/cart')}<h1>The history of coffee</h1>`),
      false,
    );
  },
);

it('no shop: a breadcrumb to a directory named cart', async () => {
  const html = createHeaderLink('/source/cart');
  assert.equal(await classifyPage(html), true);
  assert.equal(await classifyPage(html, "history.pushState(0, '', '/source/cart/a.c')"), false);
});

it('links beyond the element limit are not read', async () => {
  const prependLinks = (count: number) =>
    `document.body.insertAdjacentHTML('afterbegin', '<a href="/a"></a>'.repeat(${count}))`;
  assert.equal(await classifyPage(createHeaderLink('/cart'), prependLinks(2999)), true);
  assert.equal(await classifyPage(createHeaderLink('/cart'), prependLinks(3000)), false);
});

# Recognising shops

## The problem

Detection knew a few exact forms: valid JSON-LD, one spelling of a microdata type, seven names of a top-level cart, and buttons with
`add-to-cart` in their name or id. It missed 22 of 140 saved product pages. The opposite error costs more, since a badge sends the host name to a volunteer.

## Method

| Corpus | Commit | Used as |
|---|---|---|
| Zyte's [product](https://github.com/scrapinghub/product-extraction-benchmark) and [article](https://github.com/scrapinghub/article-extraction-benchmark) extraction benchmarks (MIT) | `cba97d7`, `4a3bc97` | 140 product pages, 181 articles |
| Murrough Foley's [WCXB](https://github.com/Murrough-Foley/web-content-extraction-benchmark) (CC BY 4.0) | `c039d5e` | 2,002 pages, with its own page types |
| The evaluation pages of Adrien Barbaresi's [trafilatura](https://github.com/adbar/trafilatura) | `e6133945` | 986 pages, largely German articles; a few are product pages |

None of these pages is in the project. The lowest bit of the first byte of SHA-256 of the host name, without `www.`, splits them, so no host is in both halves.
Only the tuning half was inspected while the rules changed; the other half ran once, afterwards. Chromium parsed each page with `DOMParser`, without
`noscript` elements, and both classifiers ran on it with the page's URL.

No script ran, so a cart that a script renders is missing. Over half of WCXB's pages have no `script` element, and so no JSON-LD, which hides both products and articles.
The labels are the corpora's page types, which do not say whether a site sells. Remarks on single pages below are model-labelled, from the URL and the matching evidence.

## Result

Pages with a badge:

| Pages | Tuning half | Before | After | Other half | Before | After |
|---|---:|---:|---:|---:|---:|---:|
| Zyte products | 79 | 71 | 75 | 61 | 47 | **52** |
| WCXB products | 86 | 77 | 77 | 61 | 52 | **52** |
| WCXB collections | 91 | 33 | 62 | 60 | 36 | **43** |
| Zyte articles | 80 | 0 | 0 | 101 | 0 | **0** |
| WCXB articles | 538 | 24 | 26 | 509 | 22 | **20** |
| trafilatura | 465 | 9 | 10 | 521 | 11 | **13** |
| WCXB forums and documentation | 146 | 0 | 0 | 149 | 0 | **0** |
| WCXB listings and services | 191 | 5 | 7 | 171 | 9 | **10** |

No product or collection page lost its badge. In the other half three articles gained one, each by a nested cart link in the header: on the sites of two
retailers and of a riding association. Three lost it. Nearly all articles with a badge, before and after, are on sites with a cart in their header.

The nine Zyte products that the other half still misses are on five sites. Three sites have a price and no other evidence that these rules know. Two declare both a product and an article.

## Options, on the tuning half

| Option | Gain | Cost | Kept |
|---|---|---|---|
| An element named as a cart (`minicart`, `bag-icon`) and a price | 2 collections, 1 listing | 1 article, 1 service page | No |
| A product without an offer, and a price | 3 products, 2 collections, 1 listing | 1 service page | No |
| A translated button label or nested cart route without a price | No product or collection | A ministry's and a political foundation's news, whose sites have order lists for brochures | No |
| A price as a short text of its own, beside elements named `price` | 1 product, with the second option | 1 article | Yes: class names are translated too |

The last two options changed in one step, so their figures are attributed by the evidence of the pages that changed.
`basket`, `cesta` and `kosar` also name basketball or a journey, so a link with such a name needs a price. That is a precaution; its gain was not measured by itself.

The guess was that structured data would matter most. But WCXB's product pages gained nothing, and the largest gain is on category pages, which seldom declare a product.

## Articles on a shop's site

A header's top-level cart counted on any page, and so on a shop's blog. It now counts on a declared article only beside a product with an offer.
`experiments/shop-detection` repeats the method; it reproduced the counts above, with one trafilatura page in the other half of the split.

| Pages with a badge | Tuning half, before | After | Other half, before | After |
|---|---:|---:|---:|---:|
| Articles | 36 of 1,084 | 14 | 33 of 1,130 | **12** |
| Products | 152 of 165 | 152 | 104 of 122 | **104** |
| Collections | 62 of 91 | 62 | 43 of 60 | **42** |

By their URLs, five of the twelve offer a product or a rental, and one is a catalogue (model-labelled). Requiring an offer beside a purchase control too would remove two articles of the tuning half,
and lose a product and a collection. A page that is recognised only by its cart is now looked up when parsing ends, since the markup of an article can follow the header.

## Time

One check of a page in the other half, on a shared machine: median 1.1 ms before and 0.9 ms after, p99 10.5 and 16.3 ms. A page with `og:type` `product` still needs one query.
The lower bound is one pass of the browser's selector engine per query; the script's own work is capped. Single runs on generated pages, in ms:

| Page | Before | After |
|---|---:|---:|
| 200,000 links to another site's cart | 604 | 361 |
| 200,000 buttons | 151 | 314 |
| 400 nested products around 200,000 elements | 102 | 213 |
| 18 MB of JSON-LD | 1,052 | under 1 |
| 1 MB of empty strings as JSON-LD | 1 | 235, once per script text |

The first version searched each microdata item for an offer, and took 3,770 ms on the nested products. It now queries the offers once.

## The evidence, at `7a349fac`

| Evidence | Counts |
|---|---|
| `og:type` is `product`; a control whose name, id or URL adds to the site's own cart | On any page |
| A product with an offer, or an online store, in JSON-LD, microdata or RDFa; an Open Graph price; a header link such as `/pl/koszyk` or `/store/cart/show.php`; a button with a class such as `add-to-cart` | Once parsing has ended, unless the page declares itself an article. That needs both a product and a top-level cart |
| Any other link to the site's own cart; a button labelled "Add to cart" in one of about 25 languages | Likewise, if the page also shows a price |

An offer of anything but a product, and the marker of a shop platform, do not count. JSON-LD may have comments, raw line breaks and trailing commas.
The check begins while the page is parsed, so the lookup overlaps its loading, and repeats when the page changes: the badge is removed from a page that stops being a shop.
It reads at most 3,000 elements of each kind and a million characters of JSON-LD.

# An article that describes a product was looked up

**Found by** an independent tester of the extension, a model. A page with `og:type` `website`, a `Product` and then an `Article`
was looked up in 10 of 10 loads. So was a page with a link to another site's cart.

**Cause.** Any `og:type` allowed a decision while the page was being parsed, and purchase controls counted whatever their target.

**Fix.** During parsing, only `og:type` `product` or a cart decides. A purchase control must target the page's own host.

**Cost.** A shop with another `og:type` and no cart is looked up only after parsing.

**Test.** `main-path.test.ts`, "looks up a shop while its page is still being parsed, but not a possible article";
`privacy.test.ts`, "looks up pages that sell, and no others".

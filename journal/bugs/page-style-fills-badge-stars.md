# A page's CSS filled the badge's stars

**Found by** an independent tester of the extension, a model. One `@property --empty-star` rule drew five full stars for a rating
of 1.2.

**Cause.** Property registrations also apply inside shadow trees, and the badge's colours were custom properties.

**Fix.** The build substitutes all custom properties (`style-plugin.ts`). The fill and the offset are ordinary inline properties.

**Test.** `page-isolation.test.ts`, "draws the same rating whatever properties and fonts the page registers", which compares
pixels.

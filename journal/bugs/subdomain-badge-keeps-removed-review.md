# On a subdomain, the badge kept a review that the popup had shown as removed

**Found by** an independent tester of the extension's fixes, a model. After the parent's records were deleted, the popup showed "No
reviews" at version 72, and the same tab's badge then the review at version 6.

**Cause.** [The announcement of an answer](badge-shows-review-after-popup.md) was matched by company. The old answer named the
parent and the absence the subdomain. Any other change of the company had the same effect.

**Fix.** The announcement lists every host that the lookup covered. A view withdraws an older answer if its own host or a parent is
among them.

**Cost.** A visible tab also repeats its lookup after a newer answer for another subdomain of its registrable domain.

**Test.** `page-lifecycle.test.ts`, "withdraws a parent's score on a subdomain once the popup has shown its removal".

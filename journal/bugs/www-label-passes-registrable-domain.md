# A registrable domain named `www` showed its public suffix's score

**Found by** an independent tester, a model. The badge on `shop.www.uk.com` read "uk.com, 4.9".

**Cause.** `listCandidateHosts` compared each parent with the registrable domain before normalisation removed `www.`.

**Fix.** It compares afterwards. No other client walks up to parent domains.

**Test.** `site-lookup.test.ts`, "candidate hosts end at the registrable domain".

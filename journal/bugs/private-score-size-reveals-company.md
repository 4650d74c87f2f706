# A private score's size showed that the company is large

**Found by** an independent tester of lookups, a model.

**Symptom.** With 2^20 buckets, a relay saw 4,128 bytes for a company of 200,000 reviews, and 2,080 for every other host.

**Cause.** The padding was 2 KiB plus 1 KiB per further partition, whatever the tree. Proving that `redirect` is absent takes the path to a review.

**Fix.** Each partition is allowed its path in the top tree, 12 levels in its bucket, and two paths of 32 levels, one of which leaves room for the score. The depths are estimates for 2 million reviews; ids that are chosen to deepen the trie can exceed them.

**Cost.** By calculation at 20 bits: one partition takes 4 KiB instead of 2, two take 8 instead of 4, three or four take 16 instead of 4 or 8, and more take 32 instead of 8. Both hops send it, so the volunteers' 8.1 KB per private score become about 12.2 KB, or 0.85 of a direct page, where the target is 0.5. The benchmark was not rerun.

**Tests.** `ObliviousExchangeTest.scoresOfLargeCompaniesHaveTheSizeOfAbsentOnes`. Two tests that asserted 2,048 bytes now assert 4,096.

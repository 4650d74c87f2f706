# `diff` printed part of a large company before it refused its ids

**Found by** an independent tester of the fixes of `diff`, a model.

**Symptom.** Without `--ascending-ids`, `diff` printed 4,000 puts for a company of 6,000 converted reviews, and then exited 1. `write` stored those reviews twice.

**Cause.** Unconverted keys sort before converted ones, so a full batch was printed before the first converted key was seen.

**Fix.** A company's transactions wait in the temporary directory until its last key is compared.

**Rejected.** Holding them in memory would need the size of the largest company.

**Cost.** Temporary space for the differences of one company.

**Tests.** `TakedownTest.diffWithoutTheFlagPrintsNothingForAConvertedCompanyOfSeveralTransactions`.

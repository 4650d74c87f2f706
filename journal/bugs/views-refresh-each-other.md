# Two views refresh each other while their company keeps changing

**Found by** an independent tester of the clients, a model.

**Symptom.** With a score written every 200 ms and lookups of 1.2 s, windows on two hosts of one company made 24 lookups in 30 s, and showed "Checking" half of the time.

**Cause.** Each answer has other records, and so [withdraws the other view's](follow-up-answer-keeps-removed-review.md).

**Kept as that fix's cost.** A limit on the repeats would leave one view on records that the other has shown as changed or removed.

It breaks no promise, so it has no expected failure: docs/guides/extension.md states that a view withdraws its answer when another gets changed records, and bounds no rate of lookups.

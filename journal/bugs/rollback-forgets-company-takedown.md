# A node that returned to 0.5.0 forgot the reviews of removed companies

**Found by** an independent tester of the takedown fixes, a model. A company was removed and given a score during a rolling upgrade. After
the downgrade of a node, `write` published a removed review.

**Cause.** The keys were stored only as `DeletedCompanyKeys`, which 0.5.0 does not read, also under log format 3.

**Fix.** Under format 3, each seal also writes the rows per digest that 0.5.0 reads. To bound the heap, it stops after 25,000 to 50,000, and
a stored backlog keeps the rest for the next versions (`DigestRowBacklog`).

**Cost.** Until format 4, a metadata row per deleted key. A downgrade within 40 versions of a takedown of 1,000,000 reviews still misses
some; docs/design/origin.md says to wait.

**Test.** `OriginStateMachineTest.companyDeletionInFormat3WritesTheRowsOfThePreviousRelease`.

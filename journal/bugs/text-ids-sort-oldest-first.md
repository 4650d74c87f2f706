# Reviews with text ids were shown oldest first

**Found by** a review of release 0.6.0. ObjectIds, UUIDv7, `R101`, 13-digit integers and any id with the date `2026/01/03` passed every check.

**Cause.** The order check covered only integer ids with ISO dates, and `--ascending-ids` converted only integers.

**Fix.** The check compares the dates of all reviews, each as far as it is unambiguous. It refuses a company in which over a third of the adjacent pairs ascend. The
earlier majority rule would accept random ids half of the time. Converted ids get a margin of about ten pairs, in place of no check. `--ascending-ids` mirrors a text id's
characters. From log format 5 the guard treats both forms as one review; otherwise a conversion would lose the earlier takedowns.

**Cost.** A network with such ids must convert them, or pass `--allow-unordered-ids`. Random ids need a prefix from their database: a delete has no date from which to derive one.

**Tests.** `InputRulesTest`, `AscendingIdsTest`, `TakedownTest.textIdConversionShowsTheNewestFirstAndKeepsEveryTakedown`.

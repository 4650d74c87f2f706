# A language filter omitted reviews with a deprecated code

**Found by** an independent tester of reported features, a model. `--language he` returned 5 of 8 Hebrew reviews, and
the menu had "Hebrew" twice.

**Cause.** The index took the first two letters as they were.

**Fix.** Both parsers replace the five deprecated codes, in reviews and in filters. The origin does so from log format
6, and [reindexes](../names-in-format-6.md) stored reviews. Until then, clients treat such a company as not indexed.

**Cost.** One more pass of the backfill. A deployed client that asks an indexed company for `iw` gets no reviews; its
counts list them under `he`.

**Test.** `test-vectors/review-facets.json`;
`ReviewIndexTest.reindexOfFormat5UnderEditsRestartsAndARestoreEndsWithTheRecomputation`.

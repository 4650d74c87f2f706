# Conflicting spellings of a host were merged

**Found by** an independent tester of the moderator's commands, a model. Of the scores for `Shop.example` and `shop.example`, the last one
won without a notice.

**Cause.** Only `www.` counted as another spelling.

**Fix.** Any two spellings with different values for one key are refused. A user name is refused like a path.

**Failed attempt.** Refusing equal values too failed `BulkImportTest`, which expects such harmless duplicates to be accepted.

**Cost.** An input with unnormalised hosts is scanned once more.

**Test.** `ModeratorIntentTest.conflictingHostSpellingsAreRefused`.

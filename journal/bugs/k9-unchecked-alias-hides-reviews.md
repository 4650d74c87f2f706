# An alias written through release 0.6.0 hid reviews

**Found by** an independent tester of upgrades, a model. It was a known issue. The alias was neither checked nor listed,
so later reviews were acknowledged and hidden too.

**Cause.** Only new nodes refuse a redirect before log format 5, and nothing ever looked at the stored ones.

**Fix.** `write` asks for the log format before it sends a redirect. Since other writers do not, the backfill of format
6 reads each company's redirect: it lists a valid alias, and rewrites one that breaks an invariant as `suspended alias
COMPANY`, which lookups ignore. Listing the latter would have kept the reviews hidden, and deleting it would have lost
what the moderator meant.

**Cost.** One search in a loaded trie per company. The reviews return only when the backfill reaches their company.

**Test.** `AliasIndexTest.backfillListsOrSuspendsTheAliasesThatRelease060Stored`, `OriginStubTest`.

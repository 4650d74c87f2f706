# The takedown of a large company exhausted every origin node's heap

**Found by** an independent tester of the origin, a model. With 1,000,000 reviews and 512 MiB heaps, all nodes exited, and again on each
replay.

**Cause.** Applying the entry retained the company's whole trie, a metadata row per key and a boxed digest per key. Nothing bounded the
companies of an entry.

**Fix.** The traversal retains no page, and the digests are stored as sorted arrays (`DeletedCompanyKeys`). That changes no signed byte, so
it also helps a log of format 3. Format 4 bounds the rest (`DeletionLimits`): a company of over 2,000,000 records is journaled as one
wildcard, a transaction with too many companies is refused, and the transactions after a full version are proposed again.

**Cost.** After the takedown of over 2,000,000 records, every new review of that company needs `--allow-reused-id`. Release 0.5.0 does not
read the arrays, so log format 3 [also writes its rows](rollback-forgets-company-takedown.md).

**Test.** `TakedownTest.largeCompanyIsTakenDownInASmallHeap` (192 MiB) and
`WriteApiTest.companyDeletionsAreDividedAmongVersionsButNeverWithinATransaction`.
`OriginStateMachineTest.companyDeletionYieldsThePinnedManifest` pins the manifest that the code yielded before the fix.

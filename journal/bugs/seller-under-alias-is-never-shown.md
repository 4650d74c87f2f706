# A seller's reviews under an alias host were never shown

**Found by** an independent tester of the badge, a model. `review add market-de.example~first` succeeded although that
host was an alias, and so did an alias for a host that had sellers. Both sellers' pages said "No reviews".

**Cause.** A lookup names a seller after the alias's target, but the origin checked only the alias's own partition.

**Fix.** From log format 6, `AliasGuard` refuses a transaction after which a seller of an alias would have a record that
it puts, or a new alias would have a seller with records. Imports check the same. `alias list` reports what format 5
stored. See [the design](../names-in-format-6.md).

**Cost.** One metadata entry per seller, one scan of all names per store, and a hash of each name that a transaction
has. Not measured. A restore from mirrors has no names, so the check of a new alias misses older sellers until their
names are recorded again.

**Test.** `AliasIndexTest.transactionIsRefusedExactlyIfItsResultBreaksAnInvariant`, `RedirectTest.aliasHasNoSellers` and
`importNamesTheLinesThatBreakAnInvariant`.

# After a restore from mirrors, a new alias hides a seller that is itself an alias

**Status:** open. **Found by** an independent tester of aliases and sellers, a model, on real processes.

**Trigger.** After the backup, `alias add market.de~acme acme.example`. Restore from mirrors. `market.de` then becomes an alias of `market.example`.
The write is acknowledged, `market.de/stores/acme` goes from one review to none, and `alias list` names no hidden seller. With a later backup (The control), it is refused.

**Cause.** store/.../SellerIndex.java:41 (`addUnnamedCompanies`) lists an unnamed company only if `redirect == null`, but
`AliasGuard.keepsStoredSeller` counts a seller's `redirect` as a record. Note that `diff` cannot name such an alias unless the dump lists it.

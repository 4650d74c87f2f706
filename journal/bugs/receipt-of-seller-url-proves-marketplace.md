# A receipt for a seller or an alias proved another company's records

**Found by** an independent tester of the commands, a model. `lookup --receipt` of a seller's URL printed the marketplace's score,
and for an alias "no score (proven absent)".

**Cause.** The receipt's query was for the host's own records, without its redirect record.

**Fix.** A receipt is of the address lookup's last answer. Format 2 adds the address and the redirect records, and `verify`
resolves the address again from what the answer proves. Receipts of format 1 still verify, with a notice that they say nothing
about aliases.

**Cost.** A new format, which the previous release's `verify` refuses. At most 124 reviews instead of 127. An alias or seller
takes the same further queries as in a plain lookup.

**Test.** `RootLogScenarioTest.receiptOfAnAliasProvesItsTarget`; `ReceiptTest`, with a receipt that the previous release wrote.

# A receipt's JSON omits reviews without `truncated`

**Status:** open. **Found by** an independent tester of the clients, a model, on real processes.

**Trigger** Plain use: `lookup --json --receipt FILE` for a company with 40 reviews of 10 KB.

**Got** It and `verify --json` print 17 of the 20 requested reviews and no `truncated`, which to a script means that the company has 17. Plain `lookup --json` prints 20. 3 of 3 runs. The control, with short reviews, prints 20.

**Cause** cli/src/main/java/com/finchpost/cli/client/VerifyCommand.java:49: `ReceiptLine` has no such member, and only the text form (line 110) reads the cursor. `lookup --receipt` also does not repeat a query that the byte cap has ended.

# "Hide on this site" did not end a search

**Found by** an independent tester of the extension, a model. A busy mirror received 21 more lookups, the last 58 s after the
click.

**Cause.** Only its timeout ended a search in the worker.

**Fix.** `LookupRegistry` aborts a lookup when its view is removed or the settings forbid it. A search that tabs share ends with
the last of them.

**Test.** `page-lifecycle.test.ts`, "ends its search when the user hides the site or closes the tab".

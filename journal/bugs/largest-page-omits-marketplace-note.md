# With the largest pages, `lookup` does not say that a host is a marketplace

**Status:** open. **Found by** an independent tester of the clients, a model, on real processes.

**Trigger** `lookup --reviews 127 market.example`, or `--counts --reviews 63`.

**Got** The line "is a marketplace; these are its own records, not its sellers'" is missing (2 of 2 runs). With 124 or 61 reviews it appears.

**Cause** cli/src/main/java/com/finchpost/cli/client/LookupCommand.java:268 builds the result without reading `redirect`. Any record rules out an alias, but not a marketplace.

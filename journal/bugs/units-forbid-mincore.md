# The systemd units forbade `mincore`

**Found by** an independent tester of release 0.6.0, a model.

**Symptom.** Under its unit, a node took 138 to 208 µs for a cached lookup instead of 75, and logged nothing.

**Cause.** `@system-service` lacks `mincore`, with which an event loop checks that a page of the page file is in memory. `FileMapping` took the failure for a page that is not, so every hit went through a disk thread.

**Fix.** The units of mirrors, shields and origin nodes allow the call, and its first failure is logged.

**Cost.** None. The call reveals only which pages of the node's own files are cached.

**Test.** `packaging/test-release` runs its cluster under the units' filters, and fails on that log line. With the old unit, a mirror logs it.

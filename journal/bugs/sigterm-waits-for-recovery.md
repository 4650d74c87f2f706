# SIGTERM waited for a whole corruption recovery

- **Found by** a model that read the code. A developer, also a model, then showed it on separate processes.
- **Symptom.** With a damaged table file among 61, and 300 ms per read, a mirror exited 251 s after SIGTERM.
- **Cause.** Closing the store waits for the recovery, which reads every file in native calls.
- **Fix.** The process waits at most 7 s for the mirror to close. It then exited after 7.4 s, and answered all 500 lookups after a restart.
- **Cost.** Such an exit is a crash for the store, which repair covers.
- **Test.** `NodeProcessGuardsTest.processExitsAfterTheTimeoutAlthoughClosingBlocks`.

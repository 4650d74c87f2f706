# After a crash and a clock step back, every Node lookup waited 15 or 31 s

**Found by** an independent tester of the clients, a model.

**Symptom.** The lock of a killed process blocked each lookup of a process whose clock was an hour earlier.

**Cause.** The lock's age was its modification time against the wall clock, and so negative. `close` awaited writes behind that lock without
a timeout.

**Fix.** A lock from the future is stale. Taking it over wrongly costs only a repeated update, because the floor rests on compare-and-swap.
`close` waits at most 3 s.

**Cost.** None.

**Tests.** `state-store.test.ts`, "takes over a lock from before the clock was set back".

# `monitor` did not say which witnesses it had skipped

**Found by** an independent tester of the log of roots, a model.

**Symptom.** A witness had cosigned a forged log, and answered the request for its checkpoint with 404. `monitor` printed
"Consistent" and no warning.

**Cause.** Failed requests and checkpoints beyond the copy were dropped silently, and the count of agreeing nodes included
all that served a root.

**Fix.** The count has only the nodes whose checkpoint was compared, and if there is none, `--once` exits with 3. Warnings name
the other origin nodes, shields and witnesses of the reported log, and each key epoch without a copy.

**Cost.** `--once` waits up to 30 s for the log to reach a witness that is ahead.

**Tests.** `witnessesAndOriginNodesThatWereNotComparedAreNamed` in `LogMonitorTest`.

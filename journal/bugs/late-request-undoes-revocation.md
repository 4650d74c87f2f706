# A delayed request undid a revocation

**Found by** an independent tester of the operator's commands, a model. The first attempts of `add-credential` and `invite` arrived after
their retries and the revocations, and added both again.

**Cause.** Commands had no id, and a revocation left no trace.

**Fix.** From log format 4, `CommandLedger` keeps the reply to each idempotency key, and the hash of each revoked or used-up token.

**Cost.** A new log entry tag, and a permanent metadata row per command and per retired token.

**Test.** `DelayedCommandTest`.

# Repair requests blocked a one-core mirror's readiness and metrics

- **Found by** an independent tester of the HTTP server and the directory, a model.
- **Symptom.** With 1,500 repair requests open, none of 45 `/readyz` requests was answered in 5 s.
- **Cause.** The permit was taken inside a virtual thread. With one carrier it was never contended, so every request waited in the scheduler's queue.
- **Fix.** `RepairScheduler` admits requests before they reach an executor, takes clients in turn, and runs them on the disk threads.
- **Cost.** A node with fewer than four processors serves one repair request per processor at a time.
- **Test.** `RepairAdmissionTest`.

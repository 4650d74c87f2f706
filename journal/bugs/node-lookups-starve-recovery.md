# Concurrent lookups starved the TypeScript client's adoption of a recovery

- **Found by** an independent tester of the fixes, a model. Release 0.5.0 has it too.
- **Symptom.** A mirror with the stolen key raised its version in every answer. With 2 to 32 lookup loops, the client returned forged answers for
  up to 18.7 s after it had received the recovery's chain.
- **Cause.** `TrustStore.adoptChain` was a compare-and-set for which every raised floor was a conflict, and the key epoch in memory changed only after the write.
- **Fix.** The recovery's epoch is recorded as soon as the chain verifies. Answers of earlier epochs are rejected before and after their commit, and by
  `revalidateAnswer`. The adoption takes over the newest floor inside the store's update (a recovery voids it), so only another trust root makes it retry.
  A fresh answer that brings a recovery adopts it before it waits for the acceptance lock.
- **Result.** With 2, 3, 4, 8 and 32 loops, no lookup that started after the chain was sent returned a forged answer.
- **Cost.** One more read of the store per adoption, and one more write for an answer that brings a recovery.
- **Tests.** `recovery-adoption.test.ts`.
- **Rejected attempts.**
  - Replacing the verifier before the write: after a failed write, the next node's root would need no chain, so the check would succeed with nothing stored.
  - Adopting an answer's recovery before its freshness check: a rejected answer must change no trust state.
  - Rejecting the answer after the acceptance lock had counted it as committed: the search kept the lock, and the honest answer waited 5 s.
- **Java** (read, not run) replaces its snapshot under the monitor before the write, and merges inside the write, so it has no such loop.

# Settings could keep removed text in the origin's log for over 4 days

- **Found by** a model that compared docs/guides/moderator.md with docs/design/consensus.md. It was derived from the code, not observed.
- **Symptom.** An idle origin with a version interval of 10 s needs 23 days for two compaction intervals. A larger `retained_entry_count` has the same effect.
- **Cause.** The log was bounded in entries and bytes, but not in time.
- **Fix.** A node compacts at least hourly, and deletes segments that were closed a day earlier. Only a full segment closes, so with a version interval over 1 s the leader also appends a barrier each second.
- **Cost.** A node that was down for over a day may need a checkpoint, whatever `retained_entry_count` says. The store is made durable at least hourly.
- **Test.** `LogRetentionTest` and `IdleLogTest`.

# A restore from a survivor was refused because of a command that it had recovered

**Found by** reading the code; a test then showed it.

**Symptom.** An operator's command lay among the batches of a last version that was sealed by size. The check of the survivor's log reported later writes, although there were none.

**Cause.** A command has no transaction id in the outcome journal, and the timestamps allowed a seal before it.

**Fix.** Entries apply in order. The command counts as part of the recovered version if that has the outcome of an id that first occurs after it in the log.
A retried id does not count, because its outcome can precede the command.

**Cost.** One more pass over the outcome journal. A log with a gap, or of log format 1, gives no such evidence and is still refused.

**Test.** `SurvivorLogTest.versionThatWasSealedBySizeHasEveryWriteUpToItsLastEntry`, with a command.

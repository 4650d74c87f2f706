# Pages of 0.5.0 that contradicted each other

Each pair now says what the code does. Where that is the weaker statement, this is why.

| Stronger statement | Result |
|---|---|
| A refused lookup gets 429; a viewer can read the shard status; no log has the key as plaintext | Kept. The other page was wrong |
| A write reaches honest mirrors within 60 s | Kept, by the fixes to the feed |
| No wrong clock lets an expired root pass | [Impossible without a signer](bugs/k4-expired-root.md) |
| The extension drops no mirror | Impossible with the privacy promise: a request to a tracking mirror carries its identifier |
| A write of log format 1 applies at most once after a restore | Impossible: its id was only on the lost disks |
| SIGTERM finishes every request | Impossible with the exit within 10 s, because a client can read slowly |
| The configuration of 0.4.0 works unchanged | Two of the three upgrade steps of 0.5.0 are themselves fixes, of tracking and of wrong scores |
| A node never queues a request | Admission never does. A lookup must wait for the sections that it forwards |
| Twice the store suffices as disk | Two stores alone take that during a checkpoint copy; the log and the page file are extra |

The stronger statements below were not shown to be impossible. They are open bugs, each with an expected failure.

| Stronger statement | What the code does | Expected failure |
|---|---|---|
| An id may contain spaces | No release accepted one, and the API's schema excluded them | `TransactionTest.knownIssueIdMayContainSpaces` |
| Every page file entry expires within 23 hours | One that is current and still read stays. Its next read would fetch the same bytes again | `EntryCacheTest.knownIssueCurrentEntryThatIsReadLeavesTheDiskWithin23Hours` |
| Removed bytes leave the log within 4 days | Not while a peer copies a checkpoint: without the entries since, it would have to start again | `LogErasureTest.knownIssueSegmentIsDeletedAfterFourDaysWhileAPeerCopiesACheckpoint` |
| At most 2 s of acknowledged writes are unreadable while their signers are down | About 5 s in a burst, in which several versions share a commit of the store | Fixed by [deleting burst mode](burst-mode.md) |

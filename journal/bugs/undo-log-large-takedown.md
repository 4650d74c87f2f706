# One large takedown during a lag made the undo log useless

- **Found by** an independent tester of the mirror fixes, a model. A remainder of [this bug](restart-loses-complete-version.md).
- **Symptom.** A lagging full mirror stored the takedown of a company with 3,000 reviews of 1,000 bytes, and restarted. `restore` advised the backup's version 36, although version 42 was complete. The mirror logged nothing above DEBUG.
- **Cause.** `UndoLog` served no bucket with over 2 MiB of entries, and one missing bucket fails the version. That limit did not measure the heap: it counted neither an entry's objects nor the pages that it loads.
- **Fix.** The limit is 16 MiB of estimated heap, for the entries and for the reverted bucket, which share their values. The mirror warns once if a bucket exceeds it.
  With separate processes, `restore` recovered the last complete version after takedowns of 3,000 and of 9,000 such reviews, in one run each.
- **Cost.** Four concurrent repair requests can each hold one such bucket, and each requested range reverts it again. Neither heap nor time was measured.
  By reading, a bucket whose entries load over 8 MiB of stored pages was refused; before, its heap had no bound. See [that regression](undo-log-scattered-edits.md).
- **Still open.** A larger bucket is not served: about 11,000 values of 1,000 bytes, or 35,000 small ones. Each overwrite of one key counts.
- **Rejected.** The file's whole 64 MiB, because four requests could then fill the heap. Counting only each key's oldest entry, because the time of a read would lose its bound.
- **Tests.** `RestartedMirrorTest.undoLogRevertsATakedownOfTenMegabytes` and `MerkleStoreTest.overlayIsRefusedIfItExceedsMaxHeapBytes`. The expected failure `undoLogRevertsATakedownOfTwentyMegabytes` shows the limit and the warning.

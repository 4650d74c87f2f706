/**
 * Copies the state machine to a peer that the log cannot bring up to date.
 *
 * <p>The peer's {@code CheckpointFetcher} pulls the files with a {@code CheckpointDownload}, and verifies them.
 * Meanwhile, {@code CheckpointExports} suspends the
 * source's log compaction, so that the log still continues the checkpoint when the copy ends. {@code ExclusiveState}
 * keeps the creation and installation of checkpoints from overlapping the application of entries.
 */
package com.finchpost.consensus.checkpoint;

/**
 * Offline operations that create node directories: a new network, a replacement node and a restore.
 *
 * <p>{@code NetworkCreator} writes the keys and configuration of a new Raft group, and gives the first node its store.
 * That store comes from an import ({@code Genesis}) or from a restore ({@code NetworkRestorer}), which has three steps:
 *
 * <ol>
 *   <li><b>Evidence.</b> {@code LocalSources} turns the archive and the backup into temporary {@code WorkingCopy}s, and
 *       only their trust chain is trusted. {@code RestoreSources} keeps the mirrors' signed claims of the newest key
 *       epoch. {@code EvidenceCollector} repairs the newest copy up to the newest claim. If that shows that an earlier
 *       restore lost the copy's version, the step is repeated from the last version that both histories share.
 *   <li><b>Plan.</b> {@code RestorePlanner} turns that evidence into a plan or a refusal, without side effects.
 *   <li><b>Effects.</b> Only {@code NetworkRestorer.applyPlan} writes node directories.
 * </ol>
 *
 * <p>{@code LogReplay} and {@code ArchiveReplay} yield the store of any archived version. {@code BackupVerifier}
 * rehearses the first step, and discards the copy.
 */
package com.finchpost.origin.setup;

/**
 * A persistent cache of byte strings that are derived from subtrees. See docs/design/mirror.md.
 *
 * <p>An entry carries the hash of its subtree, and the reader compares that with the version being served, so nothing
 * is invalidated. The {@code PageFile} is an append-only log of checksummed {@code PageRecord}s in memory-mapped
 * {@code Segment}s, with a lossy {@code PageIndex} from a key to its newest record. Space is reclaimed only by deleting
 * a whole segment. Reads take no lock, and whatever goes wrong in one is a miss.
 *
 * <p>{@code EntryCache} is the policy: by a {@code FrequencySketch} and a {@code WriteBudget}, it decides whether an
 * entry is appended whole, as a {@code BlockDifference}, or not at all.
 */
package com.finchpost.replica.cache;

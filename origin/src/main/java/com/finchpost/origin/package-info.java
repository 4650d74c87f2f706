/**
 * The origin node: one member of the Raft group that takes writes and signs versions. See docs/design/origin.md.
 *
 * <p>{@code write} batches transactions into the replicated log, and the leader appends a seal at each version
 * interval. Every node applies the log in {@code state}, and signs the same bytes. {@code VersionPublisher} gives a
 * version's data to {@code feed} at once, and releases its root after a delay. {@link com.finchpost.origin.OriginNode}
 * wires these parts, and runs each periodic task on its own thread.
 */
package com.finchpost.origin;

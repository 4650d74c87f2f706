/**
 * Publishes the log of roots, which each seal extends in {@code RootLogTable}.
 *
 * <p>On its own thread, the leader signs a checkpoint of committed entries, collects the cosignatures that arrive in
 * time, and replicates the result. So no seal waits for a witness, and every node, backup and archive has the checkpoint.
 */
package com.finchpost.origin.rootlog;

/**
 * A replicated log on Apache Ratis. See docs/design/consensus.md.
 *
 * <p>A caller implements {@link com.finchpost.consensus.StateMachine} and appends to a
 * {@link com.finchpost.consensus.ReplicatedLog}. A failed append is either refused or of unknown outcome
 * ({@code AppendException}). Raft assumes that a disk keeps what it has acknowledged. This module does not: a node that
 * may have an old or empty disk catches up before it votes.
 *
 * <p>The sub-packages are internal, and each depends only on later ones: node, ratis, gate, checkpoint, storage, peer.
 */
package com.finchpost.consensus;

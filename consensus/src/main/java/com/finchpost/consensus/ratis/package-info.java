/**
 * Runs Apache Ratis on the transport and storage of this module, behind guards for its known hazards.
 *
 * <p>{@code DurableReplies} holds back a reply until what it states is on disk. {@code AtomicAppends} and
 * {@code TermRecheck} close the races between an append and a change of term or role.
 * {@code FollowerReplicator} replaces Ratis's appender, which assumes that a follower's
 * log never goes backward, and {@code OrderedAppends} restores the order of its pipelined batches.
 * {@code RatisSettings} has every setting on which safety depends.
 */
package com.finchpost.consensus.ratis;

/**
 * Keeps a mirror's store equal to the network's in the shards that it owns. See docs/design/repair.md.
 *
 * <p>One comparison covers an empty disk, a new shard, missed deltas and damage: {@code StoreRepairer} repairs every
 * owned bucket whose stored hash differs from the top tree's. {@code Resynchronizer} fetches that tree when the feed
 * has a gap. The transfers are those of {@code com.finchpost.replica.repair}; this package chooses what to fetch and
 * from whom, and prefers mirrors to the origin.
 */
package com.finchpost.mirror.repair;

package com.finchpost.origin.control;

import com.finchpost.protocol.tree.TreeLayout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of shard splits.
 *
 * @param shardCount null before the first split, while the store's initial layout applies
 */
public record Sharding(
        @Nullable Integer shardCount, @Nullable PendingSplit pendingSplit) {
    public static final Sharding INITIAL = new Sharding(null, null);

    /**
     * A split that waits for mirrors.
     *
     * @param outdatedMirrorIds the online mirrors that have not confirmed that they follow splits
     */
    public record PendingSplit(int shardCount, long requestedAtMillis, List<String> outdatedMirrorIds) {
        public PendingSplit {
            outdatedMirrorIds = List.copyOf(outdatedMirrorIds);
        }
    }

    /** Throws {@link IllegalArgumentException} if the tree cannot have {@code shardCount} shards. */
    public TreeLayout getLayout(TreeLayout initialLayout) {
        return shardCount == null ? initialLayout : new TreeLayout(initialLayout.bucketBits(), shardCount);
    }
}

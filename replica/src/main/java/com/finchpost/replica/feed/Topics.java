package com.finchpost.replica.feed;

import com.finchpost.protocol.directory.DirectoryEntry;

/** Numbers the feed's topics. A topic has one payload per version and a mesh of its own. */
public final class Topics {
    /** Manifests and summaries, which every mirror follows. Each other topic carries the deltas of one shard. */
    public static final int GLOBAL = 0;

    private Topics() {}

    public static int ofShard(int shard) {
        return shard + 1;
    }

    public static int toShard(int topic) {
        return topic - 1;
    }

    public static boolean isAssigned(int topic, DirectoryEntry mirror) {
        return topic == GLOBAL || mirror.shards().contains(toShard(topic));
    }
}

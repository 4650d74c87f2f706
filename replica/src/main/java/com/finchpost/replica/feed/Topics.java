package com.finchpost.replica.feed;

import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.replica.ReadyShards;
import com.finchpost.server.HttpException;
import com.finchpost.server.Request;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.util.HashMap;
import java.util.Map;

/**
 * Numbers the feed's topics. A topic has one payload per version and a mesh of its own. A payload's shard is an index into
 * the manifest of its own version, so a topic and a version name the same bytes on both sides of a split.
 */
public final class Topics {
    /** Manifests and summaries, which every mirror follows. Each other topic carries the deltas of one shard. */
    public static final int GLOBAL = 0;

    private static final Splitter.MapSplitter VERSIONS_SPLITTER =
            Splitter.on(',').limit(TreeLayout.MAX_SHARD_COUNT + 1).withKeyValueSeparator(':');

    private Topics() {}

    public static int ofShard(int shard) {
        return shard + 1;
    }

    public static int toShard(int topic) {
        return topic - 1;
    }

    /** Returns whether {@code mirror} is assigned {@code topic} of a version that has {@code shardCount} shards. */
    public static boolean isAssigned(int topic, int shardCount, DirectoryEntry mirror) {
        return topic == GLOBAL
                || ReadyShards.coversShard(mirror.shards(), mirror.shardCount(), toShard(topic), shardCount);
    }

    /** Returns the query parameter that holds a version for each topic. */
    static String formatVersions(Map<Integer, Long> versions) {
        return "from=" + Joiner.on(',').withKeyValueSeparator(':').join(versions);
    }

    static Map<Integer, Long> parseVersions(Request request) {
        Map<Integer, Long> versions = new HashMap<>();
        try {
            VERSIONS_SPLITTER
                    .split(request.requireParameter("from"))
                    .forEach((topic, version) -> versions.put(Integer.valueOf(topic), Long.valueOf(version)));
        } catch (IllegalArgumentException e) {
            throw new HttpException(400, "parameter from must have the form TOPIC:VERSION[,TOPIC:VERSION...]");
        }
        return versions;
    }
}

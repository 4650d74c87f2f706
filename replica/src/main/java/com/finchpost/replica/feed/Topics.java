package com.finchpost.replica.feed;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.replica.ReadyShards;
import com.finchpost.server.HttpException;
import com.finchpost.server.Request;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.HashMap;
import java.util.Map;

/**
 * Numbers the feed's topics. A topic has one payload per version and a mesh of its own. A payload's shard is an index into
 * the manifest of its own version, so a topic and a version name the same bytes on both sides of a split.
 */
public final class Topics {
    /** Manifests and summaries, which every mirror follows. Each other topic carries the deltas of one shard. */
    public static final int GLOBAL = 0;

    /** Precedes a u16. Up to 128 shards, every number is below it, so release 0.6.0 reads the same bytes. */
    private static final int WIDE_NUMBER_PREFIX = 0xFF;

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

    /** Writes a topic or a count of topics. */
    @CanIgnoreReturnValue
    static ByteWriter writeNumber(ByteWriter writer, int number) {
        return number < WIDE_NUMBER_PREFIX
                ? writer.writeU8(number)
                : writer.writeU8(WIDE_NUMBER_PREFIX).writeU16(number);
    }

    static int readNumber(ByteReader reader) throws VerificationException {
        int number = reader.readU8();
        if (number < WIDE_NUMBER_PREFIX) {
            return number;
        }
        number = reader.readU16();
        if (number < WIDE_NUMBER_PREFIX || number > TreeLayout.MAX_SHARD_COUNT + 1) {
            throw VerificationException.malformed("a wide topic number is " + number + "; expected "
                    + WIDE_NUMBER_PREFIX + " to " + (TreeLayout.MAX_SHARD_COUNT + 1));
        }
        return number;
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

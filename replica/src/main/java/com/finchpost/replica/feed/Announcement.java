package com.finchpost.replica.feed;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.version.SignedRoot;
import com.google.common.collect.ImmutableSortedMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a node claims to have. Only the root is signed: any other false claim costs one failed download.
 *
 * @param keyEpoch of the node's newest manifest, or 0 if it has none
 * @param root the newest released root that the node knows
 * @param ranges the retained versions of each topic that the node follows
 */
public record Announcement(long keyEpoch, @Nullable SignedRoot root, Map<Integer, VersionRange> ranges) {
    public static final String PATH = "/v1/feed/announcement";
    public static final int MAX_ENCODED_BYTES = 16 * 1024;

    /** The longest that a node holds a long poll. */
    public static final long POLL_TIMEOUT_MILLIS = 5_000;

    private static final int FORMAT = 1;

    /** Keeps arithmetic on announced versions from overflowing. */
    private static final long MAX_COUNTER = 1L << 62;

    public Announcement {
        ranges = ImmutableSortedMap.copyOf(ranges);
    }

    public static Announcement decode(byte[] encoded) throws VerificationException {
        ByteReader reader = new ByteReader(encoded);
        reader.expectFormat("announcement", FORMAT);

        long keyEpoch = readCounter(reader);
        Bytes root = reader.readU16Prefixed();
        Map<Integer, VersionRange> ranges = new HashMap<>();
        for (int remaining = Topics.readNumber(reader); remaining > 0; remaining--) {
            int topic = Topics.readNumber(reader);
            long last = readCounter(reader);
            ranges.put(topic, new VersionRange(last - reader.readVarint(Integer.MAX_VALUE) + 1, last));
        }
        reader.expectEnd();
        return new Announcement(keyEpoch, root.length() == 0 ? null : SignedRoot.decode(root.array()), ranges);
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter()
                .writeU8(FORMAT)
                .writeLong(keyEpoch)
                .writeU16Prefixed(root == null ? Bytes.EMPTY : root.getEncoded());
        Topics.writeNumber(writer, ranges.size());
        ranges.forEach((topic, range) -> Topics.writeNumber(writer, topic)
                .writeLong(range.last())
                .writeVarint(Math.toIntExact(range.last() - range.first() + 1)));
        return writer.toByteArray();
    }

    private static long readCounter(ByteReader reader) throws VerificationException {
        long value = reader.readLong();
        if (value < 0 || value > MAX_COUNTER) {
            throw VerificationException.malformed("announcement has a number above 2^62");
        }
        return value;
    }
}

package com.finchpost.replica.cache;

import com.finchpost.protocol.codec.Hash;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a {@link CacheEntry}. It has no format version, because it never outlives its process.
 *
 * <pre>
 * entry = u32 checksum || u32 header_length || u32 body_length || u64 created_nanos || key || source_hash
 *         || header || body || padding
 * </pre>
 */
final class EntryCodec {
    static final int ALIGNMENT = 16;

    private static final int HEADER_LENGTH_OFFSET = Integer.BYTES;
    private static final int BODY_LENGTH_OFFSET = HEADER_LENGTH_OFFSET + Integer.BYTES;
    private static final int CREATED_OFFSET = BODY_LENGTH_OFFSET + Integer.BYTES;
    private static final int KEY_OFFSET = CREATED_OFFSET + Long.BYTES;
    private static final int SOURCE_HASH_OFFSET = KEY_OFFSET + Hash.BYTES;
    private static final int PREFIX_BYTES = SOURCE_HASH_OFFSET + Hash.BYTES;

    /** Secret, because an outdated location can point into a review, whose author could imitate an entry. */
    private static final int CHECKSUM_MASK = new SecureRandom().nextInt();

    private EntryCodec() {}

    static byte[] encodeEntry(Hash key, CacheEntry entry, long createdNanos) {
        byte[] encoded = new byte[Math.toIntExact(computeLength(entry.header().length, entry.body().length))];
        key.write(encoded, KEY_OFFSET);
        entry.sourceHash().write(encoded, SOURCE_HASH_OFFSET);
        ByteBuffer buffer = ByteBuffer.wrap(encoded)
                .putInt(HEADER_LENGTH_OFFSET, entry.header().length)
                .putInt(BODY_LENGTH_OFFSET, entry.body().length)
                .putLong(CREATED_OFFSET, createdNanos)
                .put(PREFIX_BYTES, entry.header())
                .put(PREFIX_BYTES + entry.header().length, entry.body());
        return buffer.putInt(0, computeChecksum(encoded, entry)).array();
    }

    /**
     * Returns a copy of the entry if it is intact, has {@code key}, and {@code filter} accepts its source hash. Only
     * copies are checked, because {@code encoded} can change during the call.
     */
    static @Nullable CacheEntry decodeEntry(ByteBuffer encoded, Hash key, Predicate<Hash> filter) {
        byte[] prefix = copyBytes(encoded, 0, PREFIX_BYTES);
        ByteBuffer fields = ByteBuffer.wrap(prefix);
        int headerLength = fields.getInt(HEADER_LENGTH_OFFSET);
        int bodyLength = fields.getInt(BODY_LENGTH_OFFSET);
        Hash sourceHash = Hash.read(prefix, SOURCE_HASH_OFFSET);
        if (!readKey(prefix, 0).equals(key)
                || computeLength(headerLength, bodyLength) != encoded.limit()
                || !filter.test(sourceHash)) {
            return null;
        }
        var entry = new CacheEntry(
                sourceHash,
                copyBytes(encoded, PREFIX_BYTES, headerLength),
                copyBytes(encoded, PREFIX_BYTES + headerLength, bodyLength));
        return computeChecksum(prefix, entry) == fields.getInt(0) ? entry : null;
    }

    /** Returns the length of the entry at {@code offset}, or 0 if no entry starts there and ends by {@code limit}. */
    static int readLength(byte[] segment, int offset, int limit) {
        if (limit - offset < PREFIX_BYTES) {
            return 0;
        }
        ByteBuffer fields = ByteBuffer.wrap(segment);
        long length =
                computeLength(fields.getInt(offset + HEADER_LENGTH_OFFSET), fields.getInt(offset + BODY_LENGTH_OFFSET));
        return length <= limit - offset ? (int) length : 0;
    }

    static Hash readKey(byte[] segment, int offset) {
        return Hash.read(segment, offset + KEY_OFFSET);
    }

    /** Returns the {@link System#nanoTime} at which the entry was encoded. */
    static long readCreatedNanos(byte[] segment, int offset) {
        return ByteBuffer.wrap(segment).getLong(offset + CREATED_OFFSET);
    }

    private static long computeLength(int headerLength, int bodyLength) {
        long length = PREFIX_BYTES + Integer.toUnsignedLong(headerLength) + Integer.toUnsignedLong(bodyLength);
        return Math.ceilDiv(length, ALIGNMENT) * ALIGNMENT;
    }

    private static int computeChecksum(byte[] prefix, CacheEntry entry) {
        CRC32C checksum = new CRC32C();
        checksum.update(prefix, HEADER_LENGTH_OFFSET, PREFIX_BYTES - HEADER_LENGTH_OFFSET);
        checksum.update(entry.header());
        checksum.update(entry.body());
        return (int) checksum.getValue() ^ CHECKSUM_MASK;
    }

    private static byte[] copyBytes(ByteBuffer source, int offset, int length) {
        if (source.hasArray()) {
            // Unlike an allocation followed by ByteBuffer.get, this does not zero the new array first.
            int start = source.arrayOffset() + offset;
            return Arrays.copyOfRange(source.array(), start, start + length);
        }
        byte[] copy = new byte[length];
        source.get(offset, copy);
        return copy;
    }
}

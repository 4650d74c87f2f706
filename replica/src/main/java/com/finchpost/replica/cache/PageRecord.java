package com.finchpost.replica.cache;

import com.finchpost.protocol.codec.Hash;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One record of a {@link Segment}. Without a name, its body is a {@link BlockDifference} from the previous record.
 *
 * <pre>
 * record = u32 checksum || u64 key_id || u64 previous_location || source_hash
 *          || u16 name_length || u32 header_length || u32 body_length || name || header || body
 * </pre>
 *
 * @param previousLocation the location of the key's previous record, or 0
 */
record PageRecord(CacheKey key, long previousLocation, CacheEntry entry) {
    /** Holds any page of 20 reviews. */
    static final int MAX_BYTES = 500 * 1024;

    private static final int KEY_ID_OFFSET = Integer.BYTES;
    private static final int PREVIOUS_OFFSET = KEY_ID_OFFSET + Long.BYTES;
    private static final int SOURCE_HASH_OFFSET = PREVIOUS_OFFSET + Long.BYTES;
    private static final int NAME_LENGTH_OFFSET = SOURCE_HASH_OFFSET + Hash.BYTES;
    private static final int HEADER_LENGTH_OFFSET = NAME_LENGTH_OFFSET + Character.BYTES;
    private static final int BODY_LENGTH_OFFSET = HEADER_LENGTH_OFFSET + Integer.BYTES;

    /** The size of the fields before the name. */
    static final int PREFIX_BYTES = BODY_LENGTH_OFFSET + Integer.BYTES;

    @FunctionalInterface
    interface ByteSource {
        /** Returns a copy of the bytes at {@code location}, or null if they are unavailable. */
        byte @Nullable [] readBytes(long location, int length);
    }

    /** Returns the record that starts with {@code prefix} at {@code location}, or null unless all of it is intact. */
    static @Nullable PageRecord readRecord(ByteSource source, long location, byte[] prefix, long salt) {
        ByteBuffer fields = ByteBuffer.wrap(prefix);
        int nameLength = fields.getChar(NAME_LENGTH_OFFSET);
        int headerLength = fields.getInt(HEADER_LENGTH_OFFSET);
        int bodyLength = fields.getInt(BODY_LENGTH_OFFSET);
        if (Integer.toUnsignedLong(headerLength) + Integer.toUnsignedLong(bodyLength) > MAX_BYTES) {
            return null;
        }
        byte[] name = source.readBytes(location + PREFIX_BYTES, nameLength);
        byte[] header = source.readBytes(location + PREFIX_BYTES + nameLength, headerLength);
        byte[] body = source.readBytes(location + PREFIX_BYTES + nameLength + headerLength, bodyLength);
        if (name == null || header == null || body == null) {
            return null;
        }
        var record = new PageRecord(
                new CacheKey(fields.getLong(KEY_ID_OFFSET), name),
                readPreviousLocation(prefix),
                new CacheEntry(readSourceHash(prefix), header, body));
        return record.computeChecksum(prefix, location, salt) == fields.getInt(0) ? record : null;
    }

    static Hash readSourceHash(byte[] prefix) {
        return Hash.read(prefix, SOURCE_HASH_OFFSET);
    }

    static long readPreviousLocation(byte[] prefix) {
        return ByteBuffer.wrap(prefix).getLong(PREVIOUS_OFFSET);
    }

    boolean isDifference() {
        return key.name().length == 0;
    }

    int getLength() {
        return PREFIX_BYTES + key.name().length + entry.header().length + entry.body().length;
    }

    ByteBuffer encodeRecord(long location, long salt) {
        ByteBuffer encoded = ByteBuffer.allocate(getLength())
                .putInt(0)
                .putLong(key.id())
                .putLong(previousLocation)
                .put(entry.sourceHash().toByteArray())
                .putChar((char) key.name().length)
                .putInt(entry.header().length)
                .putInt(entry.body().length)
                .put(key.name())
                .put(entry.header())
                .put(entry.body());
        return encoded.putInt(0, computeChecksum(encoded.array(), location, salt))
                .flip();
    }

    /** The salt is secret, because a damaged location can point into a review, whose author could imitate a record. */
    private int computeChecksum(byte[] prefix, long location, long salt) {
        CRC32C checksum = new CRC32C();
        checksum.update(prefix, KEY_ID_OFFSET, PREFIX_BYTES - KEY_ID_OFFSET);
        checksum.update(key.name());
        checksum.update(entry.header());
        checksum.update(entry.body());
        return (int) checksum.getValue() ^ Long.hashCode(location * salt);
    }
}

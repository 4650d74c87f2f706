package com.finchpost.replica.cache;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/**
 * The start of a {@link Segment}. The format number also covers the encodings of the entries.
 *
 * <pre>
 * header = "FPPF" || u32 format || u32 sequence || u64 salt || u64 created_millis || u64 oldest_version || u32 checksum
 * </pre>
 *
 * @param salt a random odd number that all segments of one page file share
 * @param oldestVersion every record of the segment is valid at this version or a later one
 */
record SegmentHeader(int sequence, long salt, long createdMillis, long oldestVersion) {
    static final int BYTES = 4 * Integer.BYTES + 3 * Long.BYTES;

    private static final int MAGIC = 0x46505046;
    /** Format 1 has the same layout, but may hold zstd frames that a peer encoded. */
    private static final int FORMAT = 2;

    static SegmentHeader decodeHeader(ByteBuffer encoded) throws IOException {
        encoded.position(2 * Integer.BYTES);
        var header = new SegmentHeader(encoded.getInt(), encoded.getLong(), encoded.getLong(), encoded.getLong());
        if (header.sequence <= 0 || !header.encodeHeader().equals(encoded.rewind())) {
            throw new IOException("no intact segment header of format " + FORMAT);
        }
        return header;
    }

    ByteBuffer encodeHeader() {
        ByteBuffer encoded = ByteBuffer.allocate(BYTES)
                .putInt(MAGIC)
                .putInt(FORMAT)
                .putInt(sequence)
                .putLong(salt)
                .putLong(createdMillis)
                .putLong(oldestVersion);
        int checksum = Hashing.crc32c()
                .hashBytes(encoded.array(), 0, encoded.position())
                .asInt();
        return encoded.putInt(checksum).flip();
    }

    String getFileName() {
        return HexFormat.of().toHexDigits(sequence) + ".segment";
    }
}

package com.finchpost.replica.cache;

import com.finchpost.protocol.codec.Hash;
import java.util.zip.CRC32C;

/**
 * Bytes derived from a subtree, valid for as long as that subtree has {@code sourceHash}.
 *
 * @param header a separate array, so that {@code body} can be sent as it is
 * @param createdNanos the {@link System#nanoTime} at which the bytes were derived
 */
@SuppressWarnings("ArrayRecordComponent")
public record CacheEntry(Hash sourceHash, byte[] header, byte[] body, long createdNanos) {
    public CacheEntry(Hash sourceHash, byte[] body) {
        this(sourceHash, new byte[0], body, System.nanoTime());
    }

    int getLength() {
        return header.length + body.length;
    }

    int computeChecksum() {
        CRC32C checksum = new CRC32C();
        checksum.update(header);
        checksum.update(body);
        return (int) checksum.getValue();
    }
}

package com.finchpost.replica.cache;

import com.finchpost.protocol.codec.Hash;

/**
 * Bytes derived from a subtree, valid for as long as that subtree has {@code sourceHash}.
 *
 * @param header a separate array, so that {@code body} can be sent as it is
 */
@SuppressWarnings("ArrayRecordComponent")
public record CacheEntry(Hash sourceHash, byte[] header, byte[] body) {
    public CacheEntry(Hash sourceHash, byte[] body) {
        this(sourceHash, new byte[0], body);
    }
}

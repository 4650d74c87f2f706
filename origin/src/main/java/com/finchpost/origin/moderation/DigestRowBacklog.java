package com.finchpost.origin.moderation;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.store.WriteTransaction;
import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;

/**
 * Writes a {@link RemovedKeys} row per digest while the log format still admits release 0.5.0, which does not read
 * {@link DeletedCompanyKeys}. Rows take heap until their commit, so the excess waits for later versions in a stored stack of chunks.
 */
public final class DigestRowBacklog {
    private static final Bytes CHUNK_COUNT_KEY = Bytes.ofUtf8("removed-backlog-count");

    /** Also the size of a chunk, so a version writes fewer than twice as many. */
    private static final int ROWS_PER_VERSION = 25_000;

    private DigestRowBacklog() {}

    /** Adds the {@code digests} of the version being sealed, and writes the rows of the newest chunks. */
    public static void writeVersion(WriteTransaction store, ImmutableLongArray digests) {
        Bytes countRow = store.getMetadata(CHUNK_COUNT_KEY);
        long chunkCount = countRow == null ? 0 : Longs.fromByteArray(countRow.array());
        for (List<Long> chunk : Lists.partition(digests.asList(), ROWS_PER_VERSION)) {
            ByteBuffer row = ByteBuffer.allocate(chunk.size() * Long.BYTES);
            chunk.forEach(row::putLong);
            store.putMetadata(encodeChunkKey(chunkCount++), Bytes.wrap(row.array()));
        }
        for (int rowCount = 0; chunkCount > 0 && rowCount < ROWS_PER_VERSION; ) {
            Bytes key = encodeChunkKey(--chunkCount);
            ByteBuffer chunk = ByteBuffer.wrap(
                    Objects.requireNonNull(store.getMetadata(key)).array());
            for (; chunk.hasRemaining(); rowCount++) {
                RemovedKeys.recordDigest(store, Bytes.wrap(Longs.toByteArray(chunk.getLong())));
            }
            store.deleteMetadata(key);
            store.putMetadata(CHUNK_COUNT_KEY, Bytes.wrap(Longs.toByteArray(chunkCount)));
        }
    }

    private static Bytes encodeChunkKey(long chunkIndex) {
        return Bytes.ofUtf8("removed-backlog/" + chunkIndex);
    }
}

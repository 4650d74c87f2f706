package com.finchpost.origin.moderation;

import com.finchpost.origin.log.LogFormat;
import com.finchpost.origin.state.LostVersions;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;
import com.google.common.primitives.Longs;
import java.util.stream.IntStream;

/**
 * The last version whose edits {@link EditVersions} may lack: that of the upgrade to log format 5 or 6, or of a restore from
 * mirrors. No record is known to be unchanged since an earlier version.
 */
public final class UnrecordedEdits {
    private static final Bytes KEY = Bytes.ofUtf8("unrecorded-edits");

    private UnrecordedEdits() {}

    public static void recordLastVersion(WriteTransaction store, long version) {
        store.putMetadata(KEY, Bytes.wrap(Longs.toByteArray(version)));
    }

    /** Records {@code version} if {@code newFormat} has a table of edits that {@code oldFormat} lacks. */
    public static void recordUpgrade(WriteTransaction store, int oldFormat, int newFormat, long version) {
        if (IntStream.of(LogFormat.EDIT_VERSIONS, LogFormat.TAKEDOWN_RECORDS)
                .anyMatch(step -> oldFormat < step && newFormat >= step)) {
            recordLastVersion(store, version);
        }
    }

    /** From log format 6, that also holds if a restore lost {@code version}, and so undid edits without recording which. */
    public static boolean existAfter(StoreReader store, long version) {
        Bytes row = store.getMetadata(KEY);
        return (row != null && Longs.fromByteArray(row.array()) > version)
                || (LostVersions.findRecoveredVersion(store, version).isPresent()
                        && LogFormat.read(store) >= LogFormat.TAKEDOWN_RECORDS);
    }
}

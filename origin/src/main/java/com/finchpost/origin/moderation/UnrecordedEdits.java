package com.finchpost.origin.moderation;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;
import com.google.common.primitives.Longs;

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

    public static boolean existAfter(StoreReader store, long version) {
        Bytes row = store.getMetadata(KEY);
        return row != null && Longs.fromByteArray(row.array()) > version;
    }
}

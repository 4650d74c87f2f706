package com.finchpost.origin.state;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.store.Durability;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.WriteTransaction;
import com.google.common.primitives.Longs;
import java.util.OptionalLong;

/** The version numbers that restores have skipped. A higher version does not include the writes of these. */
public final class LostVersions {
    private static final Bytes PREFIX = Bytes.ofUtf8("lost-versions/");

    private LostVersions() {}

    /** Records the versions after {@code recoveredVersion}, up to and including {@code lastVersion}. */
    public static void recordRange(StateStore store, long recoveredVersion, long lastVersion) {
        try (WriteTransaction transaction = store.records().beginTransaction()) {
            transaction.putMetadata(createKey(lastVersion), Bytes.wrap(Longs.toByteArray(recoveredVersion)));
            transaction.commit(Durability.BUFFERED);
        }
    }

    /** Returns the version that a restore recovered in place of {@code version}, if it skipped that one. */
    public static OptionalLong findRecoveredVersion(StateStore store, long version) {
        try (StoreSnapshot snapshot = store.records().openSnapshot()) {
            return snapshot.scanMetadata(PREFIX, createKey(version), 1).values().stream()
                    .mapToLong(value -> Longs.fromByteArray(value.array()))
                    .filter(recoveredVersion -> recoveredVersion < version)
                    .findFirst();
        }
    }

    private static Bytes createKey(long version) {
        return Bytes.wrap(
                new ByteWriter().writeBytes(PREFIX.array()).writeLong(version).toByteArray());
    }
}

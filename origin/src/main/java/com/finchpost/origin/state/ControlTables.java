package com.finchpost.origin.state;

import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.InvitationRecord;
import com.finchpost.origin.control.KeyEpoch;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.control.Sharding;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.Coordinates;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;
import com.google.common.collect.Maps;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** Stores a {@link ControlState} as one metadata entry per row, so that a seal writes only the changed rows. */
public final class ControlTables {
    private static final Table<KeyEpoch> KEY_EPOCHS = new Table<>(
            "key-epoch/",
            KeyEpoch.class,
            state -> Maps.uniqueIndex(
                    state.keyEpochs(),
                    epoch -> HexFormat.of().toHexDigits(epoch.decodeTrustRoot().getKeyEpoch())));
    private static final Table<Credential> CREDENTIALS =
            new Table<>("credential/", Credential.class, ControlState::credentials);
    private static final Table<InvitationRecord> INVITATIONS =
            new Table<>("invitation/", InvitationRecord.class, ControlState::invitations);
    private static final Table<MirrorRecord> MIRRORS =
            new Table<>("mirror/", MirrorRecord.class, ControlState::mirrors);
    private static final Table<DirectoryEntry> ORIGINS =
            new Table<>("origin/", DirectoryEntry.class, ControlState::origins);
    private static final Table<Coordinates> REGIONS = new Table<>("region/", Coordinates.class, ControlState::regions);

    /** Has no row before the first split is requested. */
    private static final Table<Sharding> SHARDING = new Table<>(
            "sharding",
            Sharding.class,
            state -> state.sharding().equals(Sharding.INITIAL) ? Map.of() : Map.of("", state.sharding()));

    private record Table<V>(String prefix, Class<V> rowType, Function<ControlState, Map<String, V>> selector) {
        SortedMap<String, V> readRows(StoreReader store) {
            SortedMap<String, V> rows = new TreeMap<>();
            store.scanMetadata(Bytes.ofUtf8(prefix), Bytes.EMPTY, Integer.MAX_VALUE)
                    .forEach((key, value) ->
                            rows.put(key.toUtf8().substring(prefix.length()), Json.decode(value.array(), rowType)));
            return rows;
        }

        void writeChanges(WriteTransaction store, ControlState previous, ControlState next) {
            Map<String, V> before = selector.apply(previous);
            Map<String, V> after = selector.apply(next);
            before.keySet().stream()
                    .filter(key -> !after.containsKey(key))
                    .forEach(key -> store.deleteMetadata(Bytes.ofUtf8(prefix + key)));
            after.forEach((key, row) -> {
                if (!row.equals(before.get(key))) {
                    store.putMetadata(Bytes.ofUtf8(prefix + key), Bytes.wrap(Json.encode(row)));
                }
            });
        }
    }

    private ControlTables() {}

    public static ControlState readState(StoreReader store) {
        return new ControlState(
                List.copyOf(KEY_EPOCHS.readRows(store).values()),
                CREDENTIALS.readRows(store),
                INVITATIONS.readRows(store),
                MIRRORS.readRows(store),
                ORIGINS.readRows(store),
                SHARDING.readRows(store).getOrDefault("", Sharding.INITIAL),
                REGIONS.readRows(store));
    }

    public static void writeChanges(WriteTransaction store, ControlState previous, ControlState next) {
        List.of(KEY_EPOCHS, CREDENTIALS, INVITATIONS, MIRRORS, ORIGINS, SHARDING, REGIONS)
                .forEach(table -> table.writeChanges(store, previous, next));
    }
}

package com.finchpost.store;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.store.engine.Column;
import com.finchpost.store.engine.EngineBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A transaction's uncommitted changes to the metadata. */
final class MetadataUpdate {
    private final StoreSnapshot base;
    private final List<Bytes> deletedPrefixes = new ArrayList<>();

    /** Changes made after the prefix deletions. An empty optional is a deletion. */
    private final NavigableMap<Bytes, Optional<Bytes>> changes = new TreeMap<>();

    MetadataUpdate(StoreSnapshot base) {
        this.base = base;
    }

    void putOrDelete(Bytes key, @Nullable Bytes value) {
        changes.put(key, Optional.ofNullable(value));
    }

    void deletePrefix(Bytes prefix) {
        changes.tailMap(prefix).keySet().removeIf(key -> MetadataKeys.hasPrefix(key, prefix));
        deletedPrefixes.add(prefix);
    }

    @Nullable
    Bytes getValue(Bytes key) {
        return isUnchanged(key)
                ? base.getMetadata(key)
                : changes.getOrDefault(key, Optional.empty()).orElse(null);
    }

    NavigableMap<Bytes, Bytes> scanEntries(Bytes prefix, Bytes fromKey, int limit) {
        NavigableMap<Bytes, Bytes> entries = base.scanMetadata(prefix, fromKey, limit, this::isUnchanged);
        changes.tailMap(fromKey).forEach((key, change) -> {
            if (change.isPresent() && MetadataKeys.hasPrefix(key, prefix)) {
                entries.put(key, change.get());
            }
        });
        while (entries.size() > limit) {
            entries.pollLastEntry();
        }
        return entries;
    }

    void writeChanges(EngineBatch batch) {
        for (Bytes prefix : deletedPrefixes) {
            batch.deleteRange(Column.METADATA, MetadataKeys.encodeKey(prefix), MetadataKeys.encodeUpperBound(prefix));
        }
        changes.forEach(
                (key, change) -> batch.putOrDelete(Column.METADATA, MetadataKeys.encodeKey(key), change.orElse(null)));
    }

    private boolean isUnchanged(Bytes key) {
        return !changes.containsKey(key)
                && deletedPrefixes.stream().noneMatch(prefix -> MetadataKeys.hasPrefix(key, prefix));
    }
}

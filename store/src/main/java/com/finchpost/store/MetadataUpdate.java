package com.finchpost.store;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.store.engine.Column;
import com.finchpost.store.engine.EngineBatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A transaction's uncommitted changes to the metadata. */
final class MetadataUpdate {
    private static final int KEYS_PER_READ = 512;
    private static final int MIN_PARALLEL_CHANGES = 32_768;
    private static final int HEAP_BYTES_PER_CHANGE = 256;

    private final StoreSnapshot base;
    private final List<Bytes> deletedPrefixes = new ArrayList<>();

    /** Changes made after the prefix deletions. An empty optional is a deletion. Their order is often nearly that of the keys. */
    private final Map<Bytes, Optional<Bytes>> changes = new LinkedHashMap<>();

    MetadataUpdate(StoreSnapshot base) {
        this.base = base;
    }

    void putOrDelete(Bytes key, @Nullable Bytes value) {
        changes.put(key, Optional.ofNullable(value));
    }

    void deletePrefix(Bytes prefix) {
        changes.keySet().removeIf(key -> MetadataKeys.hasPrefix(key, prefix));
        deletedPrefixes.add(prefix);
    }

    @Nullable
    Bytes getValue(Bytes key) {
        return isUnchanged(key)
                ? base.getMetadata(key)
                : changes.getOrDefault(key, Optional.empty()).orElse(null);
    }

    Map<Bytes, Bytes> getEntries(List<Bytes> keys) {
        Map<Bytes, Bytes> entries = new ConcurrentHashMap<>();
        ParallelTasks.processItems(Lists.partition(keys, KEYS_PER_READ), 2, chunk -> {
            List<Bytes> unchangedKeys = new ArrayList<>();
            for (Bytes key : chunk) {
                if (isUnchanged(key)) {
                    unchangedKeys.add(key);
                } else {
                    changes.getOrDefault(key, Optional.empty()).ifPresent(value -> entries.put(key, value));
                }
            }
            entries.putAll(base.getAllMetadata(unchangedKeys));
        });
        return entries;
    }

    long estimateHeapBytes() {
        return (long) changes.size() * HEAP_BYTES_PER_CHANGE;
    }

    NavigableMap<Bytes, Bytes> scanEntries(Bytes prefix, Bytes fromKey, int limit) {
        NavigableMap<Bytes, Bytes> entries = base.scanMetadata(prefix, fromKey, limit, this::isUnchanged);
        changes.forEach((key, change) -> {
            if (change.isPresent() && key.compareTo(fromKey) >= 0 && MetadataKeys.hasPrefix(key, prefix)) {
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
        ParallelTasks.writeItems(
                List.copyOf(changes.entrySet()),
                MIN_PARALLEL_CHANGES,
                batch,
                (change, part) -> part.putOrDelete(
                        Column.METADATA,
                        MetadataKeys.encodeKey(change.getKey()),
                        change.getValue().orElse(null)));
    }

    private boolean isUnchanged(Bytes key) {
        return !changes.containsKey(key)
                && !Iterables.any(deletedPrefixes, prefix -> MetadataKeys.hasPrefix(key, prefix));
    }
}

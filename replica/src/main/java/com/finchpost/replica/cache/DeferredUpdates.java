package com.finchpost.replica.cache;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.codec.Hash;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A write-back buffer for the updates of keys in a {@link PageFile}. It keeps each key's recent states on the heap, as
 * differences that continue a record of the file, and evicts the key that was updated least recently. So a key that
 * changes in every version is never written, and any other once for all its updates. Thread-safe; the reads block.
 */
final class DeferredUpdates {
    /** A longer chain is shortened to half, which are the states that clients and pending refreshes can still need. */
    private static final int MAX_DIFFERENCE_COUNT = 8;

    private static final int KEY_OVERHEAD_BYTES = 256;
    private static final int DIFFERENCE_OVERHEAD_BYTES = 112;

    /** The newest state of a key that has left the buffer. */
    record Eviction(CacheKey key, CacheEntry entry, BooleanSupplier isServed) {}

    /** {@code differences} are oldest first, and continue the record at {@code fileLocation}. */
    private record Chain(long fileLocation, List<CacheEntry> differences, BooleanSupplier isServed) {
        long getHeapBytes() {
            return KEY_OVERHEAD_BYTES
                    + differences.stream()
                            .mapToLong(difference -> DIFFERENCE_OVERHEAD_BYTES + difference.body().length)
                            .sum();
        }
    }

    private final PageFile file;
    private final ChainReader chainReader;
    private final long maxBytes;

    @GuardedBy("this")
    private final LinkedHashMap<Long, Chain> chainsById = new LinkedHashMap<>();

    @GuardedBy("this")
    private long heapBytes;

    DeferredUpdates(PageFile file, ChainReader chainReader, long maxBytes) {
        this.chainReader = chainReader;
        this.file = file;
        this.maxBytes = maxBytes;
    }

    synchronized long getHeapBytes() {
        return heapBytes;
    }

    boolean containsKey(long id) {
        return findChain(id) != null;
    }

    /** Returns the newest state of {@code id} that {@code filter} accepts, if that is in this buffer. */
    @Nullable
    RecordChain loadState(long id, Predicate<Hash> filter) {
        Chain chain = findChain(id);
        for (int count = chain == null ? 0 : chain.differences().size(); count > 0; count--) {
            if (filter.test(requireNonNull(chain).differences().get(count - 1).sourceHash())) {
                return rebuildState(chain, count);
            }
        }
        return null;
    }

    /** Adds the newest state of {@code key}. Returns false if the file lacks the key, or the block is too large. */
    boolean addState(CacheKey key, CacheEntry entry, BooleanSupplier isServed) {
        long id = key.id();
        Chain chain = findChain(id);
        chain = chain == null ? new Chain(file.findLocation(id), List.of(), isServed) : shortenChain(chain);
        RecordChain previous = rebuildState(chain, chain.differences().size());
        CacheEntry difference =
                previous == null || !Arrays.equals(previous.key().name(), key.name())
                        ? null
                        : computeDifference(previous.entry(), entry);
        if (difference == null) {
            replaceChain(id, null);
            return false;
        }
        List<CacheEntry> differences = new ArrayList<>(chain.differences());
        differences.add(difference);
        replaceChain(id, new Chain(chain.fileLocation(), List.copyOf(differences), isServed));
        return true;
    }

    /** Removes a key if the buffer is over its limit. The caller writes its state, and repeats this until it is null. */
    @Nullable
    Eviction pollEviction() {
        for (Chain chain = pollExcessChain(); chain != null; chain = pollExcessChain()) {
            RecordChain state = rebuildState(chain, chain.differences().size());
            if (state != null) {
                return new Eviction(state.key(), state.entry(), chain.isServed());
            }
        }
        return null;
    }

    /** A chain ends when the file gets a later record of its key. */
    private synchronized @Nullable Chain findChain(long id) {
        Chain chain = chainsById.get(id);
        if (chain != null && chain.fileLocation() != file.findLocation(id)) {
            replaceChain(id, null);
            return null;
        }
        return chain;
    }

    private synchronized void replaceChain(long id, @Nullable Chain chain) {
        Chain previous = chainsById.remove(id);
        heapBytes -= previous == null ? 0 : previous.getHeapBytes();
        if (chain != null) {
            chainsById.put(id, chain);
            heapBytes += chain.getHeapBytes();
        }
    }

    private synchronized @Nullable Chain pollExcessChain() {
        if (heapBytes <= maxBytes) {
            return null;
        }
        Chain chain = requireNonNull(chainsById.pollFirstEntry()).getValue();
        heapBytes -= chain.getHeapBytes();
        return chain;
    }

    private Chain shortenChain(Chain chain) {
        int count = chain.differences().size();
        if (count < MAX_DIFFERENCE_COUNT) {
            return chain;
        }
        int mergedCount = count - MAX_DIFFERENCE_COUNT / 2 + 1;
        RecordChain stored = rebuildState(chain, 0);
        RecordChain merged = rebuildState(chain, mergedCount);
        CacheEntry difference =
                stored == null || merged == null ? null : computeDifference(stored.entry(), merged.entry());
        List<CacheEntry> differences = new ArrayList<>();
        if (difference != null) {
            differences.add(difference);
            differences.addAll(chain.differences().subList(mergedCount, count));
        }
        return new Chain(chain.fileLocation(), differences, chain.isServed());
    }

    private @Nullable RecordChain rebuildState(Chain chain, int differenceCount) {
        RecordChain stored = chainReader.readChain(file.findRecord(chain.fileLocation(), 1, _ -> true, true));
        if (stored == null || differenceCount == 0) {
            return stored;
        }
        List<CacheEntry> differences = chain.differences().subList(0, differenceCount);
        byte[] body =
                BlockDifference.applyDifferences(stored.entry().body(), Lists.transform(differences, CacheEntry::body));
        return body == null
                ? null
                : new RecordChain(
                        stored.key(),
                        new CacheEntry(differences.getLast().sourceHash(), body),
                        stored.location(),
                        stored.baseLocation(),
                        stored.baseBytes(),
                        stored.differenceCount() + differenceCount);
    }

    private static @Nullable CacheEntry computeDifference(CacheEntry base, CacheEntry entry) {
        byte[] difference = BlockDifference.computeDifference(base.body(), entry.body());
        return difference == null ? null : new CacheEntry(entry.sourceHash(), difference);
    }
}

package com.finchpost.replica.lookup;

import static java.util.function.Function.identity;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.BucketQuery;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.Replica;
import com.finchpost.replica.cache.EntryCache;
import com.finchpost.server.HttpException;
import com.finchpost.server.Metrics;
import com.finchpost.store.StoreException;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.transport.MemoryAccount;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Supplies verified sections, each a list of buffers: from the cache, else from the store, else from a
 * {@link SectionSource}. Thread-safe and non-blocking.
 */
public final class SectionLoader {
    private static final Logger LOG = LoggerFactory.getLogger(SectionLoader.class);

    /** Forwarded sections beyond this are not written, so that a slow disk cannot fill the heap. */
    private static final int MAX_PENDING_WRITE_BYTES = 2 << 20;

    private final Replica replica;
    private final SectionSource forwarder;
    private final Executor diskExecutor;
    private final SectionCache directCache;
    private final SectionCache privateCache;
    private final LoadQuota loadQuota = new LoadQuota();
    private final Semaphore writePermits = new Semaphore(MAX_PENDING_WRITE_BYTES);

    // Separate, because a peer's request that joined a forwarded load could wait for itself.
    private final Map<LoadKey, CompletableFuture<List<byte[]>>> storeLoads = new ConcurrentHashMap<>();
    private final Map<LoadKey, CompletableFuture<FileSection>> fileLoads = new ConcurrentHashMap<>();
    private final Map<LoadKey, CompletableFuture<List<byte[]>>> forwardedLoads = new ConcurrentHashMap<>();

    private final LongAdder hitCount;
    private final LongAdder coalescedCount;
    private final LongAdder storeCount;
    private final LongAdder forwardedCount;

    /** A load that may not ask {@code relayOperator} can fail where another succeeds, so the two are not coalesced. */
    private record LoadKey(
            Query subQuery, Hash bucketHash, @Nullable String relayOperator) {}

    /** The page file's section of a bucket. An outdated one is the base of a difference; a missing one is empty. */
    private record FileSection(List<byte[]> buffers, boolean isCurrent) {
        static final FileSection MISSING = new FileSection(List.of(), false);
    }

    public SectionLoader(
            Replica replica,
            SectionSource forwarder,
            BooleanSupplier forwardsMostLookups,
            EntryCache entries,
            Executor diskExecutor,
            Metrics metrics) {
        this.replica = replica;
        this.forwarder = forwarder;
        this.diskExecutor = diskExecutor;
        directCache = new SectionCache(entries, replica, forwardsMostLookups);
        privateCache = directCache.createPrivateView();
        hitCount = createCounter(metrics, "cache");
        coalescedCount = createCounter(metrics, "coalesced");
        storeCount = createCounter(metrics, "store");
        forwardedCount = createCounter(metrics, "forwarded");
        metrics.registerGauge("finchpost_section_cache_bytes", "Estimated size of the cache's heap buffer.", () ->
                (double) entries.getBufferBytes());
        metrics.registerGauge(
                "finchpost_section_cache_file_bytes", "Size of the page file.", () -> (double) entries.getFileBytes());
        metrics.registerCounter("finchpost_section_cache_written_bytes_total", "Bytes appended to the page file.", () ->
                (double) entries.getWrittenBytes());
    }

    /** Returns the quota under which handlers call {@link #loadSection}. */
    LoadQuota getLoadQuota() {
        return loadQuota;
    }

    SectionCache getCache() {
        return directCache;
    }

    private SectionCache selectCache(@Nullable String relayOperator) {
        return relayOperator == null ? directCache : privateCache;
    }

    /** Counts a section that the {@link AnswerCache} has supplied. */
    void recordCacheHit() {
        hitCount.increment();
        directCache.getEntries().recordRequest();
    }

    /** Returns a copy of a cached section, which it charges to {@code memory}. */
    @Nullable
    List<byte[]> findCachedSection(
            TreeId tree, BucketQuery bucket, Hash bucketHash, @Nullable String relayOperator, MemoryAccount memory) {
        List<byte[]> section = selectCache(relayOperator).findSection(tree, bucket, bucketHash);
        if (section == null) {
            return null;
        }
        hitCount.increment();
        return chargeSection(section, memory);
    }

    /**
     * Loads a section that {@link #findCachedSection} lacks, and charges it to {@code memory}. The future fails if no
     * permitted source has it, or if {@code memory} refuses a charge.
     *
     * @param relayOperator of a private lookup; null for any other request
     * @param forwardListener runs if the load waits for another node; null forbids that
     */
    CompletableFuture<List<byte[]>> loadSection(
            TreeId tree,
            BucketQuery bucket,
            Hash bucketHash,
            @Nullable String relayOperator,
            @Nullable Runnable forwardListener,
            MemoryAccount memory) {
        var key = new LoadKey(bucket.query(), bucketHash, relayOperator);
        Supplier<CompletableFuture<List<byte[]>>> fallback = () -> {
            if (forwardListener == null || tree != TreeId.DATA) {
                return CompletableFuture.failedFuture(createNotHeldException());
            }
            return loadRemoteSection(bucket, key, forwardListener, memory);
        };
        try (StoreSnapshot snapshot = replica.acquireSnapshot(tree, bucket.bucketIndex(), bucketHash)) {
            if (snapshot == null) {
                return fallback.get();
            }
        }
        return loadOnce(storeLoads, key, memory, identity(), () -> {
                    storeCount.increment();
                    return readFromDisk(() -> readSection(tree, bucket, key, memory));
                })
                .exceptionallyCompose(error ->
                        MemoryAccount.isRefusal(error) ? CompletableFuture.failedFuture(error) : fallback.get());
    }

    /** Loads the section of a bucket that the store lacks: from the page file, else from another node. */
    private CompletableFuture<List<byte[]>> loadRemoteSection(
            BucketQuery bucket, LoadKey key, Runnable forwardListener, MemoryAccount memory) {
        CompletableFuture<FileSection> cached = selectCache(key.relayOperator()).mayContainSection(bucket)
                ? loadOnce(
                        fileLoads,
                        key,
                        memory,
                        FileSection::buffers,
                        () -> readFromDisk(() -> readFileSection(bucket, key)))
                : CompletableFuture.completedFuture(FileSection.MISSING);
        return cached.thenCompose(section -> {
            if (section.isCurrent()) {
                hitCount.increment();
                return CompletableFuture.completedFuture(section.buffers());
            }
            forwardListener.run();
            return loadOnce(
                    forwardedLoads,
                    key,
                    memory,
                    identity(),
                    () -> forwardSection(bucket, key, Iterables.getFirst(section.buffers(), null), memory));
        });
    }

    private FileSection readFileSection(BucketQuery bucket, LoadKey key) {
        SectionCache cache = selectCache(key.relayOperator());
        List<byte[]> current = cache.loadSection(TreeId.DATA, bucket, key.bucketHash());
        if (current != null) {
            return new FileSection(current, true);
        }
        byte[] outdated = cache.loadBaseSection(bucket, _ -> true);
        return outdated == null ? FileSection.MISSING : new FileSection(List.of(outdated), false);
    }

    private CompletableFuture<List<byte[]>> forwardSection(
            BucketQuery bucket, LoadKey key, byte @Nullable [] outdated, MemoryAccount memory) {
        forwardedCount.increment();
        return forwarder
                .fetchSection(bucket, key.bucketHash(), outdated, key.relayOperator(), memory)
                .thenApply(section -> {
                    cacheSection(selectCache(key.relayOperator()), bucket, key.bucketHash(), section);
                    return List.of(section);
                });
    }

    private void cacheSection(SectionCache cache, BucketQuery bucket, Hash bucketHash, byte[] section) {
        cache.bufferSection(bucket, bucketHash, section);
        if (writePermits.tryAcquire(section.length)) {
            var _ = CompletableFuture.supplyAsync(() -> cache.putSection(bucket, bucketHash, section), diskExecutor)
                    .whenComplete((_, _) -> writePermits.release(section.length));
        }
    }

    private <T> CompletableFuture<T> readFromDisk(Supplier<T> reader) {
        long queuedNanos = System.nanoTime();
        return CompletableFuture.supplyAsync(
                () -> {
                    loadQuota.recordReadStart(queuedNanos);
                    return reader.get();
                },
                diskExecutor);
    }

    /** Runs {@code loader}, unless the same load is already in {@code pendingLoads}, and charges the result. */
    private <T> CompletableFuture<T> loadOnce(
            Map<LoadKey, CompletableFuture<T>> pendingLoads,
            LoadKey key,
            MemoryAccount memory,
            Function<T, List<byte[]>> toBuffers,
            Supplier<CompletableFuture<T>> loader) {
        UnaryOperator<T> charger = loaded -> {
            var _ = chargeSection(toBuffers.apply(loaded), memory);
            return loaded;
        };
        CompletableFuture<T> result = new CompletableFuture<>();
        CompletableFuture<T> pending = pendingLoads.putIfAbsent(key, result);
        if (pending != null) {
            coalescedCount.increment();
            // The pending load is charged to another client, whose lack of memory must not fail this one.
            return pending.thenApply(charger)
                    .exceptionallyCompose(error -> pending.isCompletedExceptionally() && MemoryAccount.isRefusal(error)
                            ? loadOnce(pendingLoads, key, memory, toBuffers, loader)
                            : CompletableFuture.failedFuture(error));
        }
        var _ = CompletableFuture.completedFuture(loader)
                .thenCompose(Supplier::get)
                .whenComplete((section, error) -> {
                    pendingLoads.remove(key);
                    var _ = error == null ? result.complete(section) : result.completeExceptionally(error);
                });
        return result.thenApply(charger);
    }

    private static List<byte[]> chargeSection(List<byte[]> section, MemoryAccount memory) {
        long byteCount = 0;
        for (byte[] buffer : section) {
            byteCount += buffer.length;
        }
        memory.charge(byteCount);
        return section;
    }

    /** The store checks every page and value against the bucket hash. */
    private List<byte[]> readSection(TreeId tree, BucketQuery bucket, LoadKey key, MemoryAccount memory) {
        try (StoreSnapshot snapshot = replica.acquireSnapshot(tree, bucket.bucketIndex(), key.bucketHash());
                MemoryAccount workingMemory = memory.fork()) {
            if (snapshot == null) {
                throw createNotHeldException();
            }
            return selectCache(key.relayOperator()).readSection(snapshot, tree, bucket, workingMemory);
        } catch (StoreException e) {
            LOG.debug("Store read failed", e);
            replica.reportCorruption(tree, bucket.bucketIndex());
            throw new HttpException(404, "node's copy of the bucket is unreadable");
        }
    }

    private static HttpException createNotHeldException() {
        return new HttpException(404, "node does not hold the bucket with this hash");
    }

    private static LongAdder createCounter(Metrics metrics, String source) {
        return metrics.registerCounter(
                "finchpost_sections_total", "Bucket sections requested, by source.", "source", source);
    }
}

package com.finchpost.replica.lookup;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.BucketQuery;
import com.finchpost.protocol.proof.BucketSection;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.PublishedVersion;
import com.finchpost.replica.Replica;
import com.finchpost.server.HttpException;
import com.finchpost.server.Metrics;
import com.finchpost.server.Response;
import com.finchpost.store.StoreException;
import com.finchpost.store.StoreSnapshot;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verified, encoded sections: from memory, else from the store, else from a {@link SectionSource}. Thread-safe and
 * non-blocking.
 *
 * <p>An entry is valid exactly while its bucket has the entry's hash, so nothing expires. The map's key is the
 * sub-query as it appears in a URL, which lets a single-bucket lookup find its entry without decoding the query, and
 * makes a bucket's new section replace its old one.
 */
public final class SectionCache {
    private static final Logger LOG = LoggerFactory.getLogger(SectionCache.class);

    private static final String DIRECTORY_KEY_PREFIX = "/";
    /** The objects of an entry, its cached path, and an answer's signed root and path. */
    private static final int ENTRY_OVERHEAD_BYTES = 1600;

    /** A decoded sub-query is about three times as large as its key. */
    private static final int BYTES_PER_KEY_CHARACTER = 4;

    private final Replica replica;
    private final SectionSource forwarder;
    private final Executor diskExecutor;
    private final LoadQuota loadQuota = new LoadQuota();
    private final Cache<String, CachedSection> entries;

    // Separate, because a peer's request that joined a forwarded load could wait for itself.
    private final Map<LoadKey, CompletableFuture<byte[]>> storeLoads = new ConcurrentHashMap<>();
    private final Map<LoadKey, CompletableFuture<byte[]>> forwardedLoads = new ConcurrentHashMap<>();

    private final LongAdder hitCount;
    private final LongAdder coalescedCount;
    private final LongAdder storeCount;
    private final LongAdder forwardedCount;

    private record LoadKey(String cacheKey, Hash bucketHash) {}

    public SectionCache(
            Replica replica, SectionSource forwarder, long maxBytes, Executor diskExecutor, Metrics metrics) {
        this.replica = replica;
        this.forwarder = forwarder;
        this.diskExecutor = diskExecutor;
        entries = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maxBytes)
                .weigher((String key, CachedSection entry) ->
                        ENTRY_OVERHEAD_BYTES + BYTES_PER_KEY_CHARACTER * key.length() + entry.getSection().length)
                .build();
        hitCount = createCounter(metrics, "cache");
        coalescedCount = createCounter(metrics, "coalesced");
        storeCount = createCounter(metrics, "store");
        forwardedCount = createCounter(metrics, "forwarded");
        var eviction = entries.policy().eviction().orElseThrow();
        metrics.registerGauge("finchpost_section_cache_bytes", "Estimated size of the section cache.", () ->
                (double) eviction.weightedSize().orElse(0));
    }

    /** Returns the quota under which handlers call {@link #getSection}. */
    LoadQuota getLoadQuota() {
        return loadQuota;
    }

    /** Returns the answer to a single-bucket data query, if its section is cached for {@code version}. */
    @Nullable
    Response findAnswer(String encodedQuery, PublishedVersion version) {
        CachedSection entry = encodedQuery.startsWith(DIRECTORY_KEY_PREFIX) ? null : entries.getIfPresent(encodedQuery);
        Response answer = entry == null ? null : entry.findAnswer(version);
        if (answer != null) {
            hitCount.increment();
        }
        return answer;
    }

    /** Returns the section for {@code bucketHash}. The future fails if no permitted source has it. */
    CompletableFuture<byte[]> getSection(TreeId tree, BucketQuery bucket, Hash bucketHash, boolean mayForward) {
        String encodedQuery = BinaryParameters.encode(bucket.query().encode());
        LoadKey key = new LoadKey(tree == TreeId.DATA ? encodedQuery : DIRECTORY_KEY_PREFIX + encodedQuery, bucketHash);
        CachedSection entry = entries.getIfPresent(key.cacheKey());
        if (entry != null && entry.getBucketHash().equals(bucketHash)) {
            hitCount.increment();
            return CompletableFuture.completedFuture(entry.getSection());
        }
        CompletableFuture<byte[]> stored =
                loadOnce(storeLoads, key, bucket, () -> readSection(tree, bucket, bucketHash));
        if (!mayForward || tree != TreeId.DATA) {
            return stored;
        }
        return stored.exceptionallyCompose(_ -> loadOnce(forwardedLoads, key, bucket, () -> {
            forwardedCount.increment();
            return forwarder.fetchSection(bucket, bucketHash);
        }));
    }

    /** Runs {@code loader} and caches its result, unless the same load is already in {@code pendingLoads}. */
    private CompletableFuture<byte[]> loadOnce(
            Map<LoadKey, CompletableFuture<byte[]>> pendingLoads,
            LoadKey key,
            BucketQuery bucket,
            Supplier<CompletableFuture<byte[]>> loader) {
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        CompletableFuture<byte[]> pending = pendingLoads.putIfAbsent(key, result);
        if (pending != null) {
            coalescedCount.increment();
            return pending;
        }
        BiConsumer<byte @Nullable [], @Nullable Throwable> completion = (section, error) -> {
            if (section != null) {
                entries.put(key.cacheKey(), new CachedSection(bucket, key.bucketHash(), section));
            }
            pendingLoads.remove(key);
            var _ = section != null ? result.complete(section) : result.completeExceptionally(requireNonNull(error));
        };
        try {
            var _ = loader.get().whenComplete(completion);
        } catch (RuntimeException e) {
            completion.accept(null, e);
        }
        return result;
    }

    private CompletableFuture<byte[]> readSection(TreeId tree, BucketQuery bucket, Hash bucketHash) {
        if (bucketHash.equals(TreeHashes.EMPTY_BUCKET)) {
            return CompletableFuture.completedFuture(BucketSection.encode(new ProofNode.EmptyBucket(), bucket.query()));
        }
        StoreSnapshot snapshot = replica.acquireSnapshot(tree, bucket.bucketIndex(), bucketHash);
        if (snapshot == null) {
            throw new HttpException(404, "node does not hold the bucket with this hash");
        }
        storeCount.increment();
        long queuedNanos = System.nanoTime();
        return CompletableFuture.supplyAsync(
                () -> {
                    loadQuota.recordReadStart(queuedNanos);
                    return proveSection(snapshot, tree, bucket);
                },
                diskExecutor);
    }

    /** Builds a section and closes {@code snapshot}. The store checks every page and value against the bucket hash. */
    private byte[] proveSection(StoreSnapshot snapshot, TreeId tree, BucketQuery bucket) {
        try (snapshot) {
            return BucketSection.encode(
                    snapshot.prove(tree, bucket.bucketIndex(), bucket.query().ranges()), bucket.query());
        } catch (StoreException e) {
            LOG.debug("Store read failed", e);
            replica.reportCorruption(tree, bucket.bucketIndex());
            throw new HttpException(404, "node's copy of the bucket is unreadable");
        }
    }

    private static LongAdder createCounter(Metrics metrics, String source) {
        return metrics.registerCounter(
                "finchpost_sections_total", "Bucket sections requested, by source.", "source", source);
    }
}

package com.finchpost.replica.lookup;

import static com.finchpost.transport.MemoryAccount.UNLIMITED;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.BucketQuery;
import com.finchpost.protocol.proof.BucketSection;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.PublishedVersion;
import com.finchpost.replica.Replica;
import com.finchpost.replica.cache.EntryCache;
import com.finchpost.replica.cache.RecordChain;
import com.finchpost.server.Metrics;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Revalidates the recently read forwarded sections of the page file between the publication of a version and its
 * activation. The file keeps a section's earlier states, which clients still read in that time. Thread-safe.
 */
public final class Refresher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Refresher.class);

    /**
     * Refreshing follows the mirror's own traffic, so an idle mirror adds no load to the holders. At its peak, a higher
     * limit would saturate one core at 3,000 edits/s; see journal/mirror-at-peak.md.
     */
    static final int REFRESHES_PER_READ = 4;

    private static final int MAX_SAVED_REFRESH_COUNT = 512;
    private static final Duration VERSION_TIMEOUT = Duration.ofSeconds(1);

    private final Replica replica;
    private final SectionCache cache;
    private final RefreshSource source;
    private final Executor executor;
    private final LongAdder refreshCount;

    /** Accessed by one task at a time. */
    private int refreshBudget;

    private volatile boolean closed;

    private record Candidate(long keyId, int readCount) {}

    private record Refresh(BucketQuery bucket, Hash baseHash, SectionBatch.Entry entry) {}

    private Refresher(Replica replica, SectionCache cache, RefreshSource source, Executor executor, Metrics metrics) {
        this.replica = replica;
        this.cache = cache;
        this.source = source;
        this.executor = executor;
        refreshCount = metrics.registerCounter(
                "finchpost_refreshed_sections_total", "Sections revalidated before a client asked for them.");
    }

    /** Refreshes the forwarded sections of {@code sections} on {@code executor}, which reads the disk, until closed. */
    public static Refresher start(
            Replica replica, SectionLoader sections, RefreshSource source, Executor executor, Metrics metrics) {
        var refresher = new Refresher(replica, sections.getCache(), source, executor, metrics);
        refresher.waitForNextVersion(replica.getLatestVersion());
        return refresher;
    }

    @Override
    public void close() {
        closed = true;
    }

    private void waitForNextVersion(long lastVersion) {
        var _ = replica.waitUntil(() -> replica.getLatestVersion() != lastVersion, VERSION_TIMEOUT)
                .thenRunAsync(() -> processLatestVersion(lastVersion), executor);
    }

    private void processLatestVersion(long lastVersion) {
        PublishedVersion latest = replica.getLatest();
        PublishedVersion previous = replica.findVersion(lastVersion);
        if (closed) {
            return;
        }
        try {
            if (latest != null && previous != null && latest.getVersion() != lastVersion) {
                selectRefreshes(previous.topTree(), latest.topTree()).values().stream()
                        .flatMap(refreshes -> Lists.partition(refreshes, SectionBatch.MAX_ENTRY_COUNT).stream())
                        .forEach(refreshes -> sendBatch(latest.getVersion(), refreshes));
            }
        } catch (RuntimeException | VerificationException e) {
            LOG.warn("Refreshing sections failed", e);
        }
        waitForNextVersion(latest == null ? -1 : latest.getVersion());
    }

    private Map<Integer, List<Refresh>> selectRefreshes(TopTree previous, TopTree latest) throws VerificationException {
        refreshBudget = (int)
                Math.min(MAX_SAVED_REFRESH_COUNT, refreshBudget + REFRESHES_PER_READ * cache.takeRepeatedReadCount());
        Map<Integer, List<Refresh>> refreshesByShard = new HashMap<>();
        for (Candidate candidate : selectCandidates(previous, latest)) {
            RecordChain stored = cache.getEntries().loadChain(candidate.keyId());
            Refresh refresh = stored == null ? null : prepareRefresh(stored, latest);
            if (refresh == null) {
                continue;
            }
            refreshesByShard
                    .computeIfAbsent(source.getShard(refresh.bucket().query()), _ -> new ArrayList<>())
                    .add(refresh);
            refreshBudget--;
        }
        return refreshesByShard;
    }

    /** Returns as many recently read keys of the changed buckets as the budget allows, most read first. */
    private List<Candidate> selectCandidates(TopTree previous, TopTree latest) {
        EntryCache entries = cache.getEntries();
        return Arrays.stream(latest.findDifferingBuckets(previous, 0, latest.getBucketCount()))
                .boxed()
                .flatMapToLong(bucketIndex -> entries.listIds(bucketIndex, latest.getBucketBits()))
                .mapToObj(keyId -> new Candidate(keyId, entries.getReadCount(keyId)))
                .filter(candidate -> candidate.readCount() > 0)
                .collect(Comparators.greatest(refreshBudget, Comparator.comparingInt(Candidate::readCount)));
    }

    /** Returns null if the section needs no holder, or is too large for a difference. */
    private @Nullable Refresh prepareRefresh(RecordChain stored, TopTree topTree) throws VerificationException {
        Query query = Query.decode(stored.key().name());
        BucketQuery bucket = query.splitByBucket(topTree.getBucketBits()).getFirst();
        Hash bucketHash = topTree.getBucketHash(bucket.bucketIndex());
        Hash baseHash = stored.entry().sourceHash();
        try (StoreSnapshot snapshot = replica.acquireSnapshot(TreeId.DATA, bucket.bucketIndex(), bucketHash)) {
            if (snapshot != null || bucketHash.equals(baseHash) || bucketHash.equals(TreeHashes.EMPTY_BUCKET)) {
                return null;
            }
        }
        SectionBase base = SectionBase.fromSection(stored.entry().body(), query, UNLIMITED);
        return base == null
                ? null
                : new Refresh(
                        bucket,
                        baseHash,
                        new SectionBatch.Entry(query, bucketHash, Bytes.wrap(base.getFingerprints())));
    }

    private void sendBatch(long version, List<Refresh> refreshes) {
        var batch = new SectionBatch(version, Lists.transform(refreshes, Refresh::entry));
        var _ = source.sendBatch(batch, response -> storeSections(refreshes, batch.decodeResponse(response)));
    }

    private int storeSections(List<Refresh> refreshes, List<Bytes> results) throws VerificationException {
        int sectionCount = 0;
        for (int index = 0; index < refreshes.size(); index++) {
            if (results.get(index).length() > 0) {
                storeSection(refreshes.get(index), results.get(index).array());
                sectionCount++;
            }
        }
        return sectionCount;
    }

    private void storeSection(Refresh refresh, byte[] result) throws VerificationException {
        Query query = refresh.entry().subQuery();
        Hash bucketHash = refresh.entry().bucketHash();
        // The base is read again, so that a pending request takes little heap.
        byte[] outdated = cache.loadBaseSection(refresh.bucket(), refresh.baseHash()::equals);
        SectionBase base = outdated == null ? null : SectionBase.fromSection(outdated, query, UNLIMITED);
        if (base == null) {
            return;
        }
        byte[] section = base.decodeResponse(result, UNLIMITED);
        if (CompressedBlock.readContentLength(section, query.getMaxAnswerBytes())
                <= SectionDifference.MAX_CONTENT_BYTES) {
            // The cache compresses the content itself, so that no client gets the peer's frame.
            section = CompressedBlock.decompress(section, SectionDifference.MAX_CONTENT_BYTES);
            BucketSection.verify(section, query, bucketHash);
            if (cache.putSection(refresh.bucket(), bucketHash, section)) {
                refreshCount.increment();
            }
        }
    }
}

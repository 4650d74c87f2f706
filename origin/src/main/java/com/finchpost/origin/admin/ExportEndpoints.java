package com.finchpost.origin.admin;

import static java.util.Objects.requireNonNull;

import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.JsonBodies;
import com.finchpost.origin.journal.JournalPartitions;
import com.finchpost.origin.state.StateHead;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.index.IndexKeys;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpException;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.Router;
import com.finchpost.server.TrafficClass;
import com.finchpost.store.CompanyNames;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieSearch;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;

/**
 * Streams every record of one version, as pages in key order. A page's cursor is the index of a bucket in its upper
 * half and a rank in that bucket in its lower half, so a request can be repeated.
 */
public final class ExportEndpoints {
    /** An abandoned snapshot would keep deleted records on disk. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

    private static final int MAX_EXPORT_COUNT = 8;
    private static final int PAGE_BYTES = 2 << 20;
    private static final int RECORD_OVERHEAD_BYTES = 100;

    /** Requesting this cursor releases the snapshot. */
    static final long END_CURSOR = (1L << Limits.MAX_BUCKET_BITS) << Integer.SIZE;

    private final ReplicatedState state;
    private final Cache<String, StoreSnapshot> snapshotsById = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_EXPORT_COUNT)
            .expireAfterAccess(IDLE_TIMEOUT)
            .<String, StoreSnapshot>removalListener(
                    removed -> requireNonNull(removed.getValue()).close())
            .build();

    public ExportEndpoints(ReplicatedState state) {
        this.state = state;
    }

    public void registerRoutes(Router router, Executor executor) {
        router.post(RecordApi.EXPORTS_PATH, TrafficClass.OPERATIONS, 2, Handler.ofBlocking(executor, this::openExport));
        router.get(
                RecordApi.EXPORTS_PATH + "/{id}", TrafficClass.OPERATIONS, Handler.ofBlocking(executor, this::getPage));
    }

    public void releaseIdleExports() {
        snapshotsById.cleanUp();
    }

    private Response openExport(Request request) throws InterruptedException {
        state.authenticateAfterBarrier(request, Credential.Role.MODERATOR);
        StoreSnapshot snapshot = state.openCurrentSnapshot();
        var export = new RecordApi.Export(
                UUID.randomUUID().toString(), StateHead.read(snapshot).version());
        snapshotsById.put(export.id(), snapshot);
        return JsonBodies.createResponse(export);
    }

    private Response getPage(Request request) throws InterruptedException {
        state.authenticateAfterBarrier(request, Credential.Role.MODERATOR);
        String id = request.getPathParameter("id");
        long cursor = request.requireLongParameter("cursor");
        if (cursor >= END_CURSOR) {
            snapshotsById.invalidate(id);
            return JsonBodies.createResponse(new RecordApi.ExportPage(List.of(), null));
        }
        StoreSnapshot snapshot = snapshotsById.getIfPresent(id);
        if (snapshot == null || !snapshot.tryRetain()) {
            throw new HttpException(404, "the export has expired, or its origin node has restarted; start it again");
        }
        try (snapshot) {
            return JsonBodies.createResponse(readPage(snapshot, cursor));
        }
    }

    private static RecordApi.ExportPage readPage(StoreSnapshot snapshot, long cursor) {
        List<RecordApi.ExportedRecord> records = new ArrayList<>();
        int bucketCount = 1 << snapshot.getBucketBits(TreeId.DATA);
        long pageBytes = 0;
        int rank = (int) Math.min(cursor & 0xFFFF_FFFFL, Integer.MAX_VALUE);
        for (int bucketIndex = (int) (cursor >> Integer.SIZE); bucketIndex < bucketCount; bucketIndex++, rank = 0) {
            TrieNode bucket = snapshot.getTrie(TreeId.DATA, bucketIndex);
            List<TrieLeaf> leaves = new ArrayList<>();
            for (; bucket != null && rank < bucket.leafCount() && pageBytes < PAGE_BYTES; rank++) {
                TrieLeaf leaf = TrieSearch.getLeaf(bucket, rank);
                if (IndexKeys.isDerived(leaf.key().sortKey())) {
                    // The summary's value can be stored between those of the preceding and the following leaves.
                    readAdjacentLeaves(snapshot, leaves, records);
                    leaves.clear();
                    var endKey = new RecordKey(leaf.key().partitionHash(), IndexKeys.DERIVED_END);
                    rank = TrieSearch.findRank(bucket, endKey) - 1;
                    continue;
                }
                leaves.add(leaf);
                pageBytes += RECORD_OVERHEAD_BYTES + leaf.key().sortKey().length() + leaf.valueLength();
            }
            readAdjacentLeaves(snapshot, leaves, records);
            if (pageBytes >= PAGE_BYTES) {
                return new RecordApi.ExportPage(records, ((long) bucketIndex << Integer.SIZE) + rank);
            }
        }
        return new RecordApi.ExportPage(records, END_CURSOR);
    }

    private static void readAdjacentLeaves(
            StoreSnapshot snapshot, List<TrieLeaf> leaves, List<RecordApi.ExportedRecord> records) {
        Multimaps.asMap(Multimaps.index(leaves, leaf -> leaf.key().partitionHash()))
                .forEach((hash, companyLeaves) -> readCompany(snapshot, hash, companyLeaves, records));
    }

    private static void readCompany(
            StoreSnapshot snapshot, Hash hash, List<TrieLeaf> leaves, List<RecordApi.ExportedRecord> records) {
        if (JournalPartitions.isJournalPartition(hash)) {
            return;
        }
        CompanyId company = CompanyNames.findCompany(snapshot, hash);
        String companyHash = company.name() == null ? company.formatHash() : null;
        Streams.forEachPair(
                leaves.stream(),
                snapshot.readAdjacentValues(TreeId.DATA, leaves).stream(),
                (leaf, value) -> records.add(new RecordApi.ExportedRecord(
                        company.name(), companyHash, leaf.key().sortKey().toUtf8(), value.toUtf8())));
    }
}

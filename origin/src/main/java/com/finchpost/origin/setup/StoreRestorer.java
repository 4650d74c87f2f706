package com.finchpost.origin.setup;

import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.replica.repair.BucketJob;
import com.finchpost.replica.repair.FixedVersionTarget;
import com.finchpost.replica.repair.RepairJob;
import com.finchpost.replica.repair.RepairRunner;
import com.finchpost.replica.repair.RepairSource;
import com.finchpost.replica.repair.TopTreeJob;
import com.finchpost.server.Metrics;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieSearch;
import com.finchpost.transport.HttpTransport;
import com.google.common.collect.Iterators;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Rolls a whole store, such as a restored backup, forward to one version that other nodes still have. */
public final class StoreRestorer {
    /** How long busy and failing sources are retried without progress. Outlasts the restart of a mirror's proxy. */
    private static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(20);

    /** The same for sources that lack the data: a version's deltas arrive after its manifest. */
    private static final Duration UNAVAILABLE_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final Duration TIME_SLICE = Duration.ofMinutes(1);

    private static final int MUTATIONS_PER_COMMIT = 1024;

    private final RepairRunner runner;
    private final List<String> sourceUrls;
    private final Map<String, PeerOutcome> lastOutcomes = new ConcurrentHashMap<>();

    /** Creates a restorer. The nodes at {@code sourceUrls} are untrusted, and each may hold only some shards. */
    public StoreRestorer(HttpTransport transport, List<String> sourceUrls) {
        this.runner = new RepairRunner(transport, new Metrics());
        this.sourceUrls = List.copyOf(sourceUrls);
    }

    /**
     * Makes both trees of {@code store} equal to the version of {@code header}, which the caller has authenticated, and
     * syncs it. Metadata is unchanged. Nothing else may write to the store meanwhile.
     *
     * @throws IOException if no source supplies some part; the store is then between versions, and another call resumes
     */
    public void restoreVersion(MerkleStore store, VersionHeader header) throws IOException, InterruptedException {
        try (StoreSnapshot base = store.openSnapshot()) {
            restoreVersion(store, header, base, List.of());
        }
    }

    /**
     * Also restores a version that is older than the sources' newest.
     *
     * @param base an earlier state of {@code store}, which supplies the buckets that a failed call has overwritten
     * @param laterHeaders authenticated versions, oldest first, whose directory is used if no source has that of {@code
     *     header}. A mirror stores the directory ahead of late deltas, and has only its newest one after a restart
     */
    void restoreVersion(MerkleStore store, VersionHeader header, StoreSnapshot base, List<VersionHeader> laterHeaders)
            throws IOException, InterruptedException {
        lastOutcomes.clear();
        TopTree stored;
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            stored = snapshot.getTopTree(TreeId.DATA);
        }
        TopTreeJob topTreeJob = new TopTreeJob(header, stored);
        completeJob(topTreeJob, "the top tree", header);
        FixedVersionTarget target = new FixedVersionTarget(store, header, topTreeJob.getTopTree());
        VersionHeader directoryHeader = restoreDirectory(target, laterHeaders);

        // No shard is smaller than one part, so a source that holds any of a part holds all of it.
        int partSize = Math.max(1, stored.getBucketCount() / TreeLayout.MAX_SHARD_COUNT);
        for (int first = 0; first < stored.getBucketCount(); first += partSize) {
            int[] differing = Arrays.stream(stored.findDifferingBuckets(target.topTree(), first, first + partSize))
                    .filter(bucketIndex -> !tryCopyBucket(base, target, bucketIndex))
                    .toArray();
            completeJob(
                    new BucketJob(TreeId.DATA, differing, () -> target, new ConcurrentHashMap<>()),
                    "buckets " + first + " to " + (first + partSize - 1),
                    header);
        }
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            for (TreeId tree : TreeId.values()) {
                VersionHeader expected = tree == TreeId.DIRECTORY ? directoryHeader : header;
                if (!snapshot.getTopTree(tree).getRootHash().equals(expected.getRoot(tree))) {
                    throw new IOException("store is corrupt: its " + tree + " tree differs from version "
                            + header.version() + " after repair");
                }
            }
        }
        store.sync();
    }

    /** Makes only the directory of {@code store} that of {@code header}, and returns false if no source supplies it. */
    boolean tryRestoreDirectory(MerkleStore store, VersionHeader header) throws InterruptedException {
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            var _ = restoreDirectory(
                    new FixedVersionTarget(store, header, snapshot.getTopTree(TreeId.DATA)), List.of());
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Returns the body bytes of all requests and responses so far. */
    public long getTransferredBytes() {
        return runner.getTransferredBytes();
    }

    /** Returns the header whose directory is now stored. */
    private VersionHeader restoreDirectory(FixedVersionTarget target, List<VersionHeader> laterHeaders)
            throws IOException, InterruptedException {
        try {
            completeJob(target.createDirectoryJob(), "the directory", target.header());
            return target.header();
        } catch (IOException e) {
            List<VersionHeader> remaining = laterHeaders.stream()
                    .filter(header ->
                            !header.directoryRoot().equals(target.header().directoryRoot()))
                    .toList();
            if (remaining.isEmpty()) {
                throw e;
            }
            return restoreDirectory(
                    new FixedVersionTarget(target.store(), remaining.getFirst(), target.topTree()), remaining);
        }
    }

    /** Copies a bucket from {@code base}, or returns false if its hash there differs from that in {@code target}. */
    private static boolean tryCopyBucket(StoreSnapshot base, FixedVersionTarget target, int bucketIndex) {
        if (!base.getBucketHash(TreeId.DATA, bucketIndex).equals(target.getBucketHash(TreeId.DATA, bucketIndex))) {
            return false;
        }
        try (StoreSnapshot current = target.openSnapshot()) {
            Stream<Mutation> deletes = streamLeaves(current, bucketIndex)
                    .filter(leaf -> base.findLeaf(TreeId.DATA, leaf.key()) == null)
                    .map(leaf -> new Mutation.Delete(leaf.key()));
            Stream<Mutation> puts = streamLeaves(base, bucketIndex)
                    .filter(leaf -> !leaf.equals(current.findLeaf(TreeId.DATA, leaf.key())))
                    .map(leaf -> new Mutation.Put(leaf.key(), base.readValue(TreeId.DATA, leaf)));
            Iterators.partition(Stream.concat(deletes, puts).iterator(), MUTATIONS_PER_COMMIT)
                    .forEachRemaining(mutations -> target.applyPatch(TreeId.DATA, mutations));
        }
        return true;
    }

    private static Stream<TrieLeaf> streamLeaves(StoreSnapshot snapshot, int bucketIndex) {
        TrieNode root = snapshot.getTrie(TreeId.DATA, bucketIndex);
        return root == null
                ? Stream.empty()
                : IntStream.range(0, root.leafCount()).mapToObj(rank -> TrieSearch.getLeaf(root, rank));
    }

    /** A source whose last request failed is asked only once no other has the data, since it can cost a timeout. */
    private void completeJob(RepairJob job, String partName, VersionHeader header)
            throws IOException, InterruptedException {
        Queue<String> idleUrls =
                new ConcurrentLinkedQueue<>(selectSources(PeerOutcome.VERIFIED, PeerOutcome.UNAVAILABLE));
        AtomicLong progressNanos = new AtomicLong(System.nanoTime());
        RepairSource.Selector selector = () -> {
            String url = idleUrls.poll();
            return url == null
                    ? null
                    : new RepairSource(url, result -> {
                        lastOutcomes.put(url, result.outcome());
                        if (result.outcome() == PeerOutcome.VERIFIED) {
                            progressNanos.set(System.nanoTime());
                            idleUrls.add(url);
                        }
                    });
        };
        for (long roundStartNanos = System.nanoTime();
                !runner.runJob(job, selector, TIME_SLICE);
                roundStartNanos = System.nanoTime()) {
            // Measured to the start of the round, so that one request timeout does not use up the retries.
            long stalledNanos = roundStartNanos - progressNanos.get();
            if (idleUrls.isEmpty()) {
                if (stalledNanos < FAILURE_TIMEOUT.toNanos()) {
                    idleUrls.addAll(selectSources(PeerOutcome.BUSY, PeerOutcome.FAILED));
                }
                if (stalledNanos < UNAVAILABLE_TIMEOUT.toNanos()) {
                    idleUrls.addAll(selectSources(PeerOutcome.UNAVAILABLE));
                }
            }
            if (idleUrls.isEmpty()) {
                throw new IOException("none of " + sourceUrls.size() + " sources supplied " + partName + " of version "
                        + header.version());
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    private List<String> selectSources(PeerOutcome... outcomes) {
        return sourceUrls.stream()
                .filter(url -> List.of(outcomes).contains(lastOutcomes.getOrDefault(url, PeerOutcome.VERIFIED)))
                .toList();
    }
}

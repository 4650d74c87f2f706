package com.finchpost.mirror.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.mirror.peer.CapturedLog;
import com.finchpost.mirror.storage.DeltaBatch;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.ShardSet;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.ShardDelta;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.replica.PublishedVersion;
import com.finchpost.replica.Replica;
import com.finchpost.replica.repair.BucketJob;
import com.finchpost.replica.repair.FixedVersionTarget;
import com.finchpost.replica.repair.RepairRunner;
import com.finchpost.replica.repair.RepairSource;
import com.finchpost.replica.repair.TopTreeJob;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.replica.testing.TestServer;
import com.finchpost.server.Metrics;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.PurgeRequest;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The versions that a mirror offers to a restore, if it restarts while a delta is late. */
@Tag("integration")
class RestartedMirrorTest extends FleetTestBase {
    private static final Duration COPY_TIMEOUT = Duration.ofSeconds(10);

    @Test
    void partialMirrorKeepsTheVersionOfItsLateShardWhenItFollowsAPeer() throws Exception {
        origin.sealVersion(List.of(createPut(0, "old"), createPut(1, "old")));
        VersionHeader complete = origin.getReplica().getLatest().header();
        stopWithLateDelta(List.of(1), List.of());

        Replica restarted = startMirror("mirror", "europe", List.of(1)).replica();

        assertThat(restarted.getVersions()).extracting(PublishedVersion::header).contains(complete);
        assertThat(restarted.findManifest(complete.version()).header()).isEqualTo(complete);
        assertThat(restarted.getServedRoot().getVersion()).isEqualTo(complete.version() + 1);
    }

    /** An expected failure for docs/known-issues.md: it passes only while its last assertion fails. */
    @Test
    void mirrorThatStoredOnlySomeDeltasOfAVersionCanCompleteThePreviousOne() throws Exception {
        // Shard 1 is empty, so a holder of shard 0 can supply the whole version.
        origin.sealVersion(List.of(createPut(0, "old")));
        PublishedVersion previous = origin.getReplica().getLatest();
        // A partial mirror has no undo log.
        stopWithLateDelta(List.of(0), List.of(createPut(0, "new")));

        TestMirror restarted = addMirror("mirror", "europe", List.of(0));
        await().atMost(TIMEOUT).until(() -> restarted.replica().getServedRoot() != null);

        assertThat(restarted.replica().findManifest(previous.getVersion())).isNotNull();
        boolean isCopied = tryCopyVersion(restarted, previous);
        assertThrows(AssertionError.class, () -> assertThat(isCopied).isTrue());
    }

    @Test
    void fullMirrorWithOneLateDeltaCanCompleteThePreviousVersion() throws Exception {
        origin.sealVersion(List.of(createPut(0, "old"), createPut(1, "old")));
        PublishedVersion previous = origin.getReplica().getLatest();
        stopWithLateDelta(ALL_SHARDS, List.of(createPut(0, "new")));
        origin.getServer().setFault(TestServer.Fault.STALL);
        TestMirror restarted = restartWithoutOrigin();
        assertThat(restarted.replica().findManifest(previous.getVersion())).isNotNull();
        assertThat(tryCopyVersion(restarted, previous)).isTrue();
    }

    @Test
    void mirrorOnItsSavedRootForwardsToAHolderOfItsStoredDirectoryAndKeepsItsSeeds() throws Exception {
        origin.sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "4")));
        TestMirror holder = startHolder("holder", "europe");
        origin.getReplica()
                .activate(origin.publishVersion(
                        TreeId.DIRECTORY, List.of(holder.entry().toMutation(DirectoryEntry.MIRROR_PARTITION))));
        stopMirror(startMirror("mirror", "europe", List.of()));
        origin.getServer().setFault(TestServer.Fault.STALL);

        TestMirror restarted = addMirror("mirror", "europe", List.of());
        DirectoryEntry seed = TestMirror.createEntry("seed", "europe", origin.getServer(), List.of());
        List<DirectoryEntry> origins = restarted.peers().getOrigins();
        restarted.peers().setDirectory(List.of(seed), origins);
        await().atMost(TIMEOUT).until(() -> restarted.replica().getServedRoot() != null);

        assertThat(restarted.server().sendLookup(SCORE_QUERY, "").get().status())
                .isEqualTo(200);
        assertThat(restarted.peers().getMirrors()).containsExactly(seed, holder.entry());
        assertThat(restarted.peers().getOrigins()).isEqualTo(origins);
    }

    @Test
    void partialMirrorOffersTheVersionOfItsLateShardBeyondTheWindow() throws Exception {
        VersionHeader complete = origin.sealVersion(List.of(createPut(0, "old"), createPut(1, "old")))
                .header();
        int bucketIndex = createPut(1, "old").partitionHash().getBucketIndex(TestOrigin.BUCKET_BITS);
        Hash bucketHash = origin.getReplica().getLatest().getBucketHash(TreeId.DATA, bucketIndex);
        TestMirror mirror = startMirror("mirror", "europe", List.of(1));
        waitUntilRepaired(mirror);
        Replica replica = mirror.replica();
        offerLatestManifest(replica);
        origin.getServer().setFault(TestServer.Fault.STALL);

        for (int index = 0; index < 2 * Replica.WINDOW_SIZE; index++) {
            var root = origin.sealVersion(List.of(createPut(1, "new " + index)));
            applyLatestVersion(mirror, new DeltaBatch(List.of(), ShardSet.of(TestMirror.SHARD_COUNT, List.of(1))));
            offerLatestManifest(replica);
            replica.activate(root);
        }

        assertThat(replica.findManifest(complete.version())).isNotNull();
        assertThat(replica.findRepairBucketHash(TreeId.DATA, bucketIndex, bucketHash::equals))
                .isNotNull();
        assertThat(replica.findBucketHash(TreeId.DATA, bucketIndex, bucketHash::equals))
                .isNull();
        try (StoreSnapshot snapshot = replica.acquireSnapshot(TreeId.DATA, bucketIndex, bucketHash)) {
            assertThat(snapshot).isNotNull();
        }
    }

    @Test
    void fullMirrorAnswersIfItsOnlySourceFailsAfterSupplyingTheTopTree() throws Exception {
        origin.sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "4")));
        TestMirror full = startHolder("full", "europe");
        assertThat(full.server().sendLookup(SCORE_QUERY, "").get().status()).isEqualTo(200);
        origin.sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "5")));

        origin.getServer().rewriteBodies("/v1/repair/records", _ -> new byte[0]);
        resynchronizeMirror(full);
        origin.getServer().setFault(TestServer.Fault.STALL);
        Thread.sleep(Replica.MAX_FALLBACK_DURATION);

        assertThat(full.server().sendLookup(SCORE_QUERY, "").get().status()).isEqualTo(200);
    }

    @Test
    void fullMirrorKeepsItsLastCompleteVersionThroughARestartAfterALongLag() throws Exception {
        PublishedVersion complete = stopAfterLongLag();

        TestMirror restarted = restartWithoutOrigin();

        assertThat(restarted.replica().findManifest(complete.getVersion()).header())
                .isEqualTo(complete.header());
        assertThat(tryCopyVersion(restarted, complete)).isTrue();
        // Lookups read only snapshots.
        int bucketIndex = createPut(0, "old").partitionHash().getBucketIndex(TestOrigin.BUCKET_BITS);
        assertThat(restarted
                        .replica()
                        .acquireSnapshot(TreeId.DATA, bucketIndex, complete.getBucketHash(TreeId.DATA, bucketIndex)))
                .isNull();
    }

    @Test
    void undoLogRevertsATakedownOfTenMegabytes() throws Exception {
        PublishedVersion complete = stopAfterTakedown(1_000, 10_000);

        assertThat(tryCopyVersion(restartWithoutOrigin(), complete)).isTrue();
    }

    /** An expected failure for docs/known-issues.md: it passes only while its last assertion fails. */
    @Test
    void undoLogRevertsATakedownOfTwentyMegabytes() throws Exception {
        PublishedVersion complete = stopAfterTakedown(200, 100_000);
        TestMirror restarted = restartWithoutOrigin();

        try (var log = new CapturedLog()) {
            boolean isCopied = tryCopyVersion(restarted, complete);

            assertThat(log.readLines("Cannot serve version " + complete.getVersion()))
                    .hasSize(1);
            assertThrows(AssertionError.class, () -> assertThat(isCopied).isTrue());
        }
    }

    @Test
    void undoLogRevertsScatteredDeletesInALargeCompanyForOneReaderAtATime() throws Exception {
        PublishedVersion complete = stopAfterScatteredDeletes(80_000);
        TestMirror restarted = restartWithoutOrigin();
        int bucketIndex = createPut(0, "old").partitionHash().getBucketIndex(TestOrigin.BUCKET_BITS);
        Hash bucketHash = complete.getBucketHash(TreeId.DATA, bucketIndex);

        // The readers below would block if this exception left the lock held.
        assertThrows(
                IllegalStateException.class,
                () -> restarted.replica().readUndoBucket(bucketIndex, bucketHash, _ -> {
                    throw new IllegalStateException("injected reader failure");
                }));
        var readerCount = new AtomicInteger();
        Supplier<Boolean> readBucket = () -> restarted.replica().readUndoBucket(bucketIndex, bucketHash, _ -> {
            assertThat(readerCount.incrementAndGet()).isEqualTo(1);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
            readerCount.decrementAndGet();
        });
        List<CompletableFuture<Boolean>> results = IntStream.range(0, 4)
                .mapToObj(_ -> CompletableFuture.supplyAsync(
                        readBucket, Thread.ofPlatform().daemon()::start))
                .toList();

        for (CompletableFuture<Boolean> result : results) {
            assertThat(result.get(1, TimeUnit.MINUTES)).isTrue();
        }
    }

    /** An expected failure for docs/known-issues.md: it passes only while its last assertion fails. */
    @Test
    void undoLogRevertsScatteredDeletesInACompanyOfThirtyMegabytes() throws Exception {
        PublishedVersion complete = stopAfterScatteredDeletes(200_000);
        TestMirror restarted = restartWithoutOrigin();

        try (var log = new CapturedLog()) {
            boolean isCopied = tryCopyVersion(restarted, complete);

            assertThat(log.readLines("Cannot serve version " + complete.getVersion()))
                    .hasSize(1);
            assertThrows(AssertionError.class, () -> assertThat(isCopied).isTrue());
        }
    }

    @Test
    void undoLogSurvivesATornEntryAndRepairPatchesAndIsDeletedOnceTheStoreIsComplete() throws Exception {
        PublishedVersion complete = stopAfterLongLag();
        Files.write(getUndoLogPath(), new byte[] {0, 0, 0, 99, 1}, StandardOpenOption.APPEND);
        origin.getServer().setFault(TestServer.Fault.NONE);
        origin.sealVersion(List.of(createPut(0, "repaired")));
        TestMirror partial = startMirror("partial", "europe", List.of(0));
        waitUntilRepaired(partial);
        origin.getServer().setFault(TestServer.Fault.STALL);

        TestMirror follower = startMirror("mirror", "europe", ALL_SHARDS);
        await().atMost(TIMEOUT).until(() -> follower.getStoredHash(0).equals(partial.getStoredHash(0)));
        stopMirror(follower);
        TestMirror restarted = startMirror("mirror", "europe", ALL_SHARDS);
        assertThat(tryCopyVersion(restarted, complete)).isTrue();

        origin.getServer().setFault(TestServer.Fault.NONE);
        waitUntilRepaired(restarted);
        await().atMost(TIMEOUT).until(() -> !Files.exists(getUndoLogPath()));
        assertThat(tryCopyVersion(restarted, complete)).isFalse();
    }

    /** The offsets are in the first frame's length, the manifest, and the first entry. */
    @ParameterizedTest
    @ValueSource(ints = {0, 40, -1})
    void damagedUndoLogDoesNotStopTheMirror(int offset) throws Exception {
        stopAfterLongLag();
        byte[] content = Files.readAllBytes(getUndoLogPath());
        content[offset >= 0 ? offset : Ints.fromByteArray(content) + 16] ^= 0x55;
        Files.write(getUndoLogPath(), content);
        origin.getServer().setFault(TestServer.Fault.NONE);

        TestMirror restarted = addMirror("mirror", "europe", List.of());
        resynchronizeMirror(restarted);

        assertThat(getUndoLogPath()).doesNotExist();
        restarted.setOwnedShards(ALL_SHARDS);
        waitUntilRepaired(restarted);
    }

    @Test
    void purgeRequestDeletesTheUndoLogOfAnIncompleteMirror() throws Exception {
        origin.sealVersion(List.of(createPut(1, "old")));
        TestMirror mirror = startHolder("mirror", "europe");
        origin.sealVersion(List.of(createPut(0, "old")));
        applyLatestVersion(mirror, new DeltaBatch(List.of(createPut(0, "old")), ShardSet.EMPTY));
        offerLatestManifest(mirror.replica());
        assertThat(getUndoLogPath()).doesNotExist();
        origin.getServer().setFault(TestServer.Fault.STALL);
        applyWithLateShard(mirror, createPut(0, "new"));
        assertThat(getUndoLogPath()).exists();

        List<Mutation> request =
                List.of(PurgeRequest.createMutation(origin.getReplica().getLatestVersion()));
        mirror.store()
                .applyVersion(
                        origin.publishVersion(TreeId.DIRECTORY, request).header(),
                        new VersionSummary(Map.of(), request).encode(),
                        new DeltaBatch(List.of(), ShardSet.of(TestMirror.SHARD_COUNT, List.of(1))));

        await().atMost(TIMEOUT).until(() -> !Files.exists(getUndoLogPath()));
    }

    /** Stops a full mirror that has stored only the deltas of shard 0 for two windows, and returns its last complete version. */
    private PublishedVersion stopAfterLongLag() throws Exception {
        List<Mutation> records = TestOrigin.createRecords(20, 40, 300, new Random(1));
        origin.sealVersion(records);
        origin.sealVersion(List.of(createPut(0, "old"), createPut(1, "old")));
        PublishedVersion complete = origin.getReplica().getLatest();
        TestMirror mirror = startHolder("mirror", "europe");
        offerLatestManifest(mirror.replica());
        origin.getServer().setFault(TestServer.Fault.STALL);

        List<RecordKey> keys = records.stream()
                .map(put -> ((Mutation.Put) put).key())
                .filter(key -> key.partitionHash().getBucketIndex(1) == 0)
                .toList();
        applyWithLateShard(mirror, new Mutation.Delete(keys.get(50)));
        applyWithLateShard(mirror, new Mutation.DeletePartition(keys.getLast().partitionHash()));
        applyWithLateShard(
                mirror, TestOrigin.createPut(new RecordKey(keys.getLast().partitionHash(), Bytes.ofUtf8("a")), "new"));
        for (int index = 0; index < 2 * Replica.WINDOW_SIZE; index++) {
            applyWithLateShard(mirror, createPut(0, "new " + index));
        }
        stopMirror(mirror);
        return complete;
    }

    /** Stops a full mirror that has stored a company's takedown but not shard 1's delta, and returns its last complete version. */
    private PublishedVersion stopAfterTakedown(int reviewCount, int valueBytes) throws Exception {
        return stopAfterEdits(
                reviewCount,
                valueBytes,
                new Mutation.DeletePartition(createPut(0, "old").partitionHash()));
    }

    /** Like {@link #stopAfterTakedown}, but deletes every 20th of {@code reviewCount} reviews of 150 bytes. */
    private PublishedVersion stopAfterScatteredDeletes(int reviewCount) throws Exception {
        Hash partitionHash = createPut(0, "old").partitionHash();
        return stopAfterEdits(
                reviewCount,
                150,
                IntStream.range(0, reviewCount / 20)
                        .mapToObj(index -> new Mutation.Delete(createReviewKey(partitionHash, 20 * index)))
                        .toArray(Mutation[]::new));
    }

    private PublishedVersion stopAfterEdits(int reviewCount, int valueBytes, Mutation... edits) throws Exception {
        Hash partitionHash = createPut(0, "old").partitionHash();
        origin.sealVersion(IntStream.range(0, reviewCount)
                .<Mutation>mapToObj(
                        index -> TestOrigin.createPut(createReviewKey(partitionHash, index), "x".repeat(valueBytes)))
                .toList());
        PublishedVersion complete = origin.getReplica().getLatest();
        TestMirror mirror = startHolder("mirror", "europe");
        offerLatestManifest(mirror.replica());
        origin.getServer().setFault(TestServer.Fault.STALL);
        applyWithLateShard(mirror, edits);
        stopMirror(mirror);
        return complete;
    }

    private static RecordKey createReviewKey(Hash partitionHash, int index) {
        return new RecordKey(partitionHash, Bytes.ofUtf8("review/" + index));
    }

    /** Seals a version that also changes shard 1, and stores only {@code delivered}. */
    private void applyWithLateShard(TestMirror mirror, Mutation... delivered) throws Exception {
        var root = origin.sealVersion(
                Lists.asList(createPut(1, "late " + origin.getReplica().getLatestVersion()), delivered));
        applyLatestVersion(mirror, new DeltaBatch(List.of(delivered), ShardSet.of(TestMirror.SHARD_COUNT, List.of(1))));
        offerLatestManifest(mirror.replica());
        mirror.replica().activate(root);
    }

    private TestMirror restartWithoutOrigin() throws Exception {
        TestMirror restarted = addMirror("mirror", "europe", ALL_SHARDS);
        await().atMost(TIMEOUT).until(() -> restarted.replica().getServedRoot() != null);
        return restarted;
    }

    /** Returns whether repair from {@code source} alone turns an empty store into the data tree of {@code version}. */
    private boolean tryCopyVersion(TestMirror source, PublishedVersion version) throws Exception {
        var runner = new RepairRunner(source.server().getTransport(), new Metrics());
        RepairSource.Selector selector = () -> new RepairSource(source.server().getUrl(), _ -> {});
        Path copyDirectory = Files.createTempDirectory(directory, "copy");
        try (MerkleStore copy = MerkleStore.open(copyDirectory, StoreOptions.forMirror(TestOrigin.BUCKET_BITS))) {
            TopTree empty = TopTree.createEmpty(TestOrigin.BUCKET_BITS);
            var topTreeJob = new TopTreeJob(version.header(), empty);
            if (!runner.runJob(topTreeJob, selector, COPY_TIMEOUT)) {
                return false;
            }
            var target = new FixedVersionTarget(copy, version.header(), topTreeJob.getTopTree());
            int[] bucketIndexes = empty.findDifferingBuckets(target.topTree(), 0, empty.getBucketCount());
            var job = new BucketJob(TreeId.DATA, bucketIndexes, () -> target, new ConcurrentHashMap<>());
            var _ = runner.runJob(job, selector, COPY_TIMEOUT);
            try (StoreSnapshot snapshot = copy.openSnapshot()) {
                return snapshot.getTopTree(TreeId.DATA)
                        .getRootHash()
                        .equals(version.header().dataRoot());
            }
        }
    }

    private Path getUndoLogPath() {
        return directory.resolve("mirror").resolve("undo-log");
    }

    /** Runs a holder of {@code shards} until it has stored only {@code deltas} of a version that changes both shards. */
    private void stopWithLateDelta(List<Integer> shards, List<Mutation> deltas) throws Exception {
        TestMirror mirror = startMirror("mirror", "europe", shards);
        waitUntilRepaired(mirror);
        offerLatestManifest(mirror.replica());
        var root = origin.sealVersion(List.of(createPut(0, "new"), createPut(1, "new")));
        applyLatestVersion(mirror, new DeltaBatch(deltas, ShardSet.of(TestMirror.SHARD_COUNT, List.of(1))));
        offerLatestManifest(mirror.replica());
        mirror.replica().activate(root);
        stopMirror(mirror);
    }

    private static void offerLatestManifest(Replica replica) {
        replica.offerManifest(VersionManifest.sign(
                replica.getLatest().header(),
                VersionManifest.NO_PREVIOUS,
                VersionSummary.EMPTY_DIGEST,
                List.of(ShardDelta.EMPTY_DIGEST, ShardDelta.EMPTY_DIGEST),
                TestOrigin.NETWORK.onlineKey()));
    }

    private static Mutation createPut(int shard, String value) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> TestOrigin.createPut(TestOrigin.createKey(index, 0), value))
                .filter(put -> put.partitionHash().getBucketIndex(1) == shard)
                .findFirst()
                .orElseThrow();
    }
}

package com.finchpost.mirror.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.mirror.peer.Service;
import com.finchpost.mirror.storage.DeltaBatch;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.testing.ReferenceTree;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.ShardSet;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.replica.testing.TestServer;
import com.finchpost.server.HttpException;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.google.common.base.Stopwatch;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class StoreRepairTest extends FleetTestBase {
    private static final String SPLIT_KEYS_PATH = "/v1/repair/split-keys";
    private static final String RECORDS_PATH = "/v1/repair/records";

    @BeforeEach
    void loadRecords() throws Exception {
        origin.publishVersion(
                TreeId.DIRECTORY, List.of(TestOrigin.createPut(RecordKey.of("mirror", "europe/a"), "{}")));
        origin.publishVersion(TreeId.DATA, TestOrigin.createRecords(300, 10, 1000, random));
        sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "4")), true);
    }

    @Test
    void emptyDiskIsFilledFromAPeerWithoutTheOrigin() throws Exception {
        startHolder("source", "asia");
        double originBytes = getServedBytes(origin.getServer());

        startHolder("new", "europe");

        assertThat(getServedBytes(origin.getServer())).isEqualTo(originBytes);
    }

    @Test
    void outdatedMirrorNeverAnswersFromOldDataAndMovesOnlyTheChanges() throws Exception {
        stopMirror(startHolder("outdated", "europe"));
        sealVersion(TestOrigin.createRecords(100, 3, 1000, random), true);
        sealVersion(List.of(new Mutation.Delete(SCORE_KEY)), true);

        TestMirror mirror = startMirror("outdated", "europe", ALL_SHARDS);

        assertThat(mirror.server().lookUpValue(SCORE_KEY)).isEqualTo("absent@5");
        waitUntilRepaired(mirror);
        assertThat(mirror.store().getProgress().transferredBytes()).isBetween(300_000L, 360_000L);
    }

    @Test
    void restartedPartialMirrorDoesNotFetchTheTopTreeAgain() throws Exception {
        stopAfterSavingVersion(startMirror("partial", "europe", List.of()));

        assertThat(startMirror("partial", "europe", List.of())
                        .store()
                        .getProgress()
                        .transferredBytes())
                .isZero();
    }

    @Test
    void restartedMirrorWithoutAnyPeerServesItsSavedFreshRoot() throws Exception {
        stopAfterSavingVersion(startHolder("mirror", "europe"));
        origin.getServer().close();

        TestMirror mirror = addMirror("mirror", "europe", ALL_SHARDS);

        await().atMost(TIMEOUT).until(() -> mirror.replica().getActive() != null);
        assertThat(mirror.server().lookUpValue(SCORE_KEY)).isEqualTo("4@3");
    }

    @Test
    void unreadyHolderSuppliesTheBucketsThatItHas() throws Exception {
        TestMirror partial = startHolder("partial", "europe");
        origin.getServer().setFault(TestServer.Fault.WITHHOLD);
        sealVersion(TestOrigin.createRecords(20, 1, 100, random), false);
        await().atMost(TIMEOUT)
                .until(() -> partial.store().getReadyShards().shards().isEmpty());

        TestMirror mirror = startMirror("new", "europe", ALL_SHARDS);

        await().atMost(TIMEOUT).until(() -> mirror.store().getProgress().transferredBytes() > 2_000_000);
    }

    @Test
    void faultyPeersDoNotPreventRepairFromOneHonestPeer() throws Exception {
        Map<TestServer.Fault, TestMirror> sources = new EnumMap<>(TestServer.Fault.class);
        for (TestServer.Fault fault : TestServer.Fault.values()) {
            sources.put(fault, startHolder("source-" + sources.size(), "europe"));
        }
        TestMirror mirror = startMirror("new", "europe", List.of());
        sources.forEach((fault, source) -> source.server().setFault(fault));
        long originRequestCount = origin.getServer().countRequests(RECORDS_PATH);

        mirror.setOwnedShards(ALL_SHARDS);

        waitUntilRepaired(mirror);
        assertThat(origin.getServer().countRequests(RECORDS_PATH)).isEqualTo(originRequestCount);
    }

    @ParameterizedTest
    @EnumSource(names = {"TAMPER", "WITHHOLD"})
    void originIsUsedWhenEveryPeerIsFaulty(TestServer.Fault fault) throws Exception {
        startHolder("faulty", "europe").server().setFault(fault);

        assertThat(startHolder("new", "europe").server().lookUpValue(SCORE_KEY)).isEqualTo("4@3");
    }

    @Test
    void repairAfterOneFromTheOriginWaitsForMirrorsAgain() throws Exception {
        stopMirror(startHolder("alone", "europe"));
        sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "1")), true);
        startHolder("alone", "europe");
        double originBytes = getServedBytes(origin.getServer());
        Stopwatch stopwatch = Stopwatch.createStarted();

        sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "2")), false);

        await().atMost(TIMEOUT).until(() -> getServedBytes(origin.getServer()) > originBytes);
        assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(Service.REPAIR.getOriginTimeout());
    }

    @Test
    void topTreeComesFromTheOriginWhenManyPeersWithholdIt() throws Exception {
        List<TestMirror> faultyMirrors = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            faultyMirrors.add(startMirror("faulty-" + index, "europe", List.of()));
        }
        faultyMirrors.forEach(faulty -> faulty.server().setFault(TestServer.Fault.STALL));

        assertThat(startMirror("new", "europe", List.of()).replica().getLatestVersion())
                .isEqualTo(3);
    }

    @Test
    void newFleetTakesMostCopiesFromItself() throws Exception {
        List<TestMirror> fleet = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
            fleet.add(addMirror("mirror-" + index, "europe", ALL_SHARDS));
        }

        for (TestMirror mirror : fleet) {
            resynchronizeMirror(mirror);
        }

        fleet.forEach(FleetTestBase::waitUntilRepaired);
        assertThat(fleet.stream()
                        .mapToDouble(mirror -> getServedBytes(mirror.server()))
                        .sum())
                .isGreaterThan(getServedBytes(origin.getServer()));
    }

    @Test
    void missedDeltaIsRepaired() throws Exception {
        TestMirror mirror = startHolder("mirror", "europe");

        sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "5")), false);

        waitUntilRepaired(mirror);
        origin.getServer().setFault(TestServer.Fault.WITHHOLD);
        assertThat(mirror.server().lookUpValue(SCORE_KEY)).isEqualTo("5@4");
    }

    @Test
    void fullMirrorWithALateDeltaAnswersAloneAtItsNewestCompleteVersion() throws Exception {
        TestMirror mirror = startHolder("mirror", "europe");
        List<Mutation> delta = List.of(TestOrigin.createPut(TestOrigin.createKey(7, 0), "edited"));
        SignedRoot root = origin.publishVersion(TreeId.DATA, delta);
        origin.getServer().close();

        applyLatestVersion(mirror, new DeltaBatch(List.of(), ShardSet.of(ALL_SHARDS.size(), ALL_SHARDS)));
        mirror.replica().activate(root);

        assertThat(mirror.server().lookUpValue(SCORE_KEY)).isEqualTo("4@3");
        assertThat(mirror.replica().selectVersion(4).getVersion()).isEqualTo(4);

        mirror.store().applyLateDeltas(new DeltaBatch(delta, ShardSet.EMPTY));

        assertThat(mirror.server().lookUpValue(TestOrigin.createKey(7, 0))).isEqualTo("edited@4");
    }

    @Test
    void shardIsNotReadyWhileItLacksEditsAfterThePinnedVersion() throws Exception {
        TestMirror mirror = startMirror("mirror", "europe", List.of());
        sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "5")), true);

        mirror.setOwnedShards(ALL_SHARDS);

        await().atMost(TIMEOUT).until(() -> mirror.store().getProgress().isComplete());
        assertThat(mirror.isRepaired()).isTrue();
    }

    @Test
    void changedAssignmentDropsOneShardAndFetchesAnother() throws Exception {
        TestMirror mirror = startMirror("mirror", "europe", List.of(0));
        waitUntilRepaired(mirror);
        Hash emptyShardHash = mirror.getStoredHash(1);

        mirror.setOwnedShards(List.of(1));

        waitUntilRepaired(mirror);
        await().atMost(TIMEOUT).until(() -> mirror.getStoredHash(0).equals(emptyShardHash));
        assertThat(mirror.store().getReadyShards().shards()).containsExactly(1);
    }

    /** Release 0.6.0 has no split keys. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void largeBucketResumesAfterFailedSteps(boolean hasSplitKeys) throws Exception {
        sealVersion(TestOrigin.createRecords(1, 8_000, 1000, random), true);
        AtomicInteger responseCount = new AtomicInteger();
        origin.getServer().rewriteBodies(SPLIT_KEYS_PATH, body -> {
            if (!hasSplitKeys) {
                throw new HttpException(404, "no route has this path");
            }
            return body;
        });
        origin.getServer().rewriteBodies(RECORDS_PATH, body -> {
            // Every second full response is lost, so the bucket is complete only if steps resume.
            if (body.length > 500_000 && responseCount.incrementAndGet() % 2 == 0) {
                throw new HttpException(503, "interrupted");
            }
            return body;
        });

        TestMirror mirror = startMirror("mirror", "europe", ALL_SHARDS);

        waitUntilRepaired(mirror);
        assertThat(origin.getServer().countRequests(SPLIT_KEYS_PATH)).isPositive();
        assertThat(mirror.store().getProgress().transferredBytes()).isLessThan(11_000_000L * 6 / 5);
    }

    @Test
    void hugeBucketUnderConstantEditsIsCopiedOnce() throws Exception {
        int reviewCount = 30_000;
        sealVersion(TestOrigin.createRecords(1, reviewCount, 1000, random), true);
        TestMirror mirror = startMirror("mirror", "europe", ALL_SHARDS);

        // Every poll changes the bucket, before and after the repair cursor.
        await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(20)).until(() -> {
            List<Mutation> edits = new ArrayList<>();
            for (int index = 0; index < 20; index++) {
                edits.add(
                        TestOrigin.createRandomPut(TestOrigin.createKey(0, random.nextInt(reviewCount)), 1000, random));
                edits.add(new Mutation.Delete(TestOrigin.createKey(0, random.nextInt(reviewCount))));
            }
            sealVersion(edits, true);
            return mirror.store().getProgress().isComplete();
        });

        assertThat(mirror.isRepaired()).as("one pass suffices").isTrue();
        assertThat(mirror.store().getProgress().transferredBytes()).isLessThan(33_000_000L * 6 / 5);
    }

    @Test
    void bitRotInUnreadDataIsFoundByTheScrub() throws Exception {
        TestMirror stopped = createStoreWithTableFiles();
        Path largestFile;
        try (Stream<Path> files = Files.list(stopped.storeDirectory())) {
            largestFile = files.filter(file -> file.toString().endsWith(".sst"))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
        }
        byte[] contents = Files.readAllBytes(largestFile);
        contents[contents.length / 2] ^= 1;
        Files.write(largestFile, contents);
        scrubPeriod = Duration.ofMillis(500);

        TestMirror mirror = startMirror("mirror", "europe", ALL_SHARDS);

        await().atMost(TIMEOUT).until(() -> mirror.store().getProgress().transferredBytes() > 0);
        waitUntilRepaired(mirror);
        try (StoreSnapshot actual = mirror.replica().acquireLatestSnapshot();
                StoreSnapshot expected = origin.getStore().openSnapshot()) {
            for (int bucketIndex = 0; bucketIndex < 1 << TestOrigin.BUCKET_BITS; bucketIndex++) {
                assertThat(actual.readRecords(TreeId.DATA, bucketIndex))
                        .isEqualTo(expected.readRecords(TreeId.DATA, bucketIndex));
            }
        }
    }

    @Test
    void unopenableStoreIsReplaced() throws Exception {
        Files.writeString(createStoreWithTableFiles().storeDirectory().resolve("CURRENT"), "invalid");

        assertThat(startHolder("mirror", "europe").store().getProgress().transferredBytes())
                .isGreaterThan(3_000_000);
    }

    @Test
    void sourcesOfANewKeyEpochDoNotLagForTheirLowerVersionNumbers() throws Exception {
        TestMirror mirror = addMirror("mirror", "europe", List.of());
        mirror.replica()
                .publish(
                        TestOrigin.NETWORK
                                .signRoot(1_000, 1, new ReferenceTree(TestOrigin.BUCKET_BITS, Map.of()))
                                .header(),
                        TopTree.createEmpty(TestOrigin.BUCKET_BITS),
                        origin.getStore().openSnapshot());
        mirror.replica().addTrustRoot(TestNetwork.createEpoch(2, false).trustRoot());

        // Discards the results of earlier probes.
        List<DirectoryEntry> origins = mirror.peers().getOrigins();
        mirror.peers().setDirectory(List.of(), List.of());
        mirror.peers().setDirectory(List.of(), origins);

        await().atMost(TIMEOUT).until(() -> !mirror.holders().listReadyOrigins().isEmpty());
    }

    private void stopAfterSavingVersion(TestMirror mirror) {
        await().atMost(TIMEOUT).until(() -> Files.exists(mirror.storeDirectory().resolveSibling("top-tree")));
        stopMirror(mirror);
    }

    /** Reopening a store moves its write-ahead log into table files. */
    private TestMirror createStoreWithTableFiles() throws Exception {
        stopMirror(startHolder("mirror", "europe"));
        TestMirror mirror = startHolder("mirror", "europe");
        stopMirror(mirror);
        return mirror;
    }

    private static double getServedBytes(TestServer server) {
        return server.getHttpServer().getMetrics().getTotal("finchpost_repair_served_bytes_total");
    }
}

package com.finchpost.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.testing.ReferenceTree;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.ShardDelta;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.replica.testing.OriginTestBase;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.replica.testing.TestServer;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.finchpost.transport.HttpResponse;
import com.google.common.base.Ticker;
import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaTest extends OriginTestBase {
    @Test
    void versionWithoutRootIsNotActive() throws Exception {
        SignedRoot first = origin.sealVersion(List.of());
        origin.publishVersion(TreeId.DATA, List.of());

        assertThat(origin.getReplica().getActiveRoot()).isEqualTo(first);
    }

    @Test
    void olderRootDoesNotReplaceNewerRoot() throws Exception {
        SignedRoot first = origin.publishVersion(TreeId.DATA, List.of());
        SignedRoot second = origin.sealVersion(List.of());
        origin.getReplica().activate(first);

        assertThat(origin.getReplica().getActiveRoot()).isEqualTo(second);
    }

    @Test
    void rootThatPrecedesItsVersionIsActivatedOnPublication() throws Exception {
        SignedRoot root = origin.sealVersion(List.of());
        Replica replica = createReplica(InstantSource.system());

        replica.activate(root);
        assertThat(replica.getActiveRoot()).isNull();
        publishLatest(replica);

        assertThat(replica.getActiveRoot()).isEqualTo(root);
    }

    @Test
    void activeVersionOutlivesTheWindow() throws Exception {
        SignedRoot root = origin.sealVersion(List.of());
        for (int index = 0; index < 2 * Replica.WINDOW_SIZE; index++) {
            origin.publishVersion(TreeId.DATA, List.of());
        }

        assertThat(origin.getReplica().getActiveRoot()).isEqualTo(root);
        assertThat(origin.getReplica().getVersions()).hasSize(Replica.WINDOW_SIZE + 1);
    }

    @Test
    void snapshotOfLastCompleteVersionOutlivesTheWindowUntilReleased() throws Exception {
        Replica replica = createReplica(InstantSource.system());
        replica.setHoldsAllShards(true);
        RecordKey key = RecordKey.of("shop.example", "score");
        VersionHeader complete =
                origin.sealVersion(List.of(TestOrigin.createPut(key, "4"))).header();
        publishLatest(replica);
        replica.offerManifest(VersionManifest.sign(
                complete,
                VersionManifest.NO_PREVIOUS,
                VersionSummary.EMPTY_DIGEST,
                List.of(ShardDelta.EMPTY_DIGEST),
                TestNetwork.deriveKey("online")));
        int bucketIndex = key.partitionHash().getBucketIndex(complete.bucketBits());
        Hash bucketHash = replica.getLatest().getBucketHash(TreeId.DATA, bucketIndex);

        for (int index = 0; index < 2 * Replica.WINDOW_SIZE; index++) {
            origin.sealVersion(List.of(TestOrigin.createPut(key, "5")));
            publishLatest(replica);
        }

        assertThat(replica.findBucketHash(TreeId.DATA, bucketIndex, bucketHash::equals))
                .isNull();
        assertThat(replica.findRepairBucketHash(TreeId.DATA, bucketIndex, bucketHash::equals))
                .isNotNull();
        try (StoreSnapshot snapshot = replica.acquireSnapshot(TreeId.DATA, bucketIndex, bucketHash)) {
            assertThat(snapshot).isNotNull();
        }
        replica.releaseRestorePoint();
        origin.sealVersion(List.of());
        publishLatest(replica);
        assertThat(replica.acquireSnapshot(TreeId.DATA, bucketIndex, bucketHash))
                .isNull();
    }

    @Test
    void forgedAndPaddedRootsAreRejected() {
        SignedRoot root = origin.publishVersion(TreeId.DATA, List.of());
        SigningKey otherKey = TestNetwork.deriveKey("other");

        assertThatThrownBy(() -> origin.getReplica().activate(SignedRoot.sign(root.header(), otherKey)))
                .isInstanceOf(VerificationException.class);
        assertThatThrownBy(() -> origin.getReplica()
                        .activate(new SignedRoot(root.header(), root.note().addSignature(otherKey))))
                .hasMessageContaining("more than one signature");
        assertThat(origin.getReplica().getActiveRoot()).isNull();
    }

    @Test
    void validRootOfOtherContentsIsNotServedAndRaisesTheForkAlert() throws Exception {
        VersionHeader header = origin.publishVersion(TreeId.DATA, List.of(TestOrigin.createPut(SCORE_KEY, "4")))
                .header();
        origin.getReplica()
                .activate(TestOrigin.NETWORK.signRoot(
                        header.version(),
                        header.timestampMillis(),
                        new ReferenceTree(TestOrigin.BUCKET_BITS, Map.of())));

        assertThat(origin.getReplica().getActiveRoot()).isNull();
        assertThat(origin.getReplica().getForkDetector().getAlert()).endsWith("version " + header.version());
    }

    @Test
    void onlyAnAuthenticConflictRaisesTheForkAlertAndARecoveryEndsIt() throws Exception {
        Replica replica = origin.getReplica();
        SignedRoot genuine = origin.sealVersion(List.of());
        SignedRoot other = TestOrigin.NETWORK.signRoot(
                genuine.getVersion(), 1, new ReferenceTree(TestOrigin.BUCKET_BITS, Map.of()));

        replica.checkForFork(genuine);
        assertThatThrownBy(() -> replica.checkForFork(SignedRoot.sign(other.header(), TestNetwork.deriveKey("other"))))
                .isInstanceOf(VerificationException.class);
        assertThat(replica.getForkDetector().getAlert()).isNull();

        replica.checkForFork(other);
        assertThat(origin.getServer().getHttpServer().getMetrics().getTotal("finchpost_fork_detected"))
                .isOne();

        replica.addTrustRoot(TestNetwork.createEpoch(2, true).trustRoot());
        assertThat(replica.getForkDetector().getAlert()).isNull();
    }

    @Test
    void rotationKeepsEarlierEpochsAndRecoveryVoidsThem() throws Exception {
        Replica replica = origin.getReplica();
        SignedRoot root = origin.publishVersion(TreeId.DATA, List.of());
        replica.addTrustRoot(TestNetwork.createEpoch(2, false).trustRoot());
        replica.activate(root);
        assertThat(replica.getActiveRoot()).isEqualTo(root);

        replica.addTrustRoot(TestNetwork.createEpoch(3, true).trustRoot());

        assertThat(replica.getVersions()).isEmpty();
        assertThatThrownBy(() -> replica.activate(root)).hasMessageContaining("key epoch is 1");
    }

    @Test
    void trustRootThatSkipsAnEpochIsRejected() {
        assertThatThrownBy(() -> origin.getReplica()
                        .addTrustRoot(TestNetwork.createEpoch(3, false).trustRoot()))
                .isInstanceOf(VerificationException.class);
    }

    @Test
    void expiredRootIsRefusedWithRetryAfter() throws Exception {
        SignedRoot root = origin.sealVersion(List.of());
        AtomicLong nowMillis = new AtomicLong(root.header().timestampMillis() + Limits.MAX_ROOT_AGE_MILLIS - 1);
        Replica replica = createReplica(() -> Instant.ofEpochMilli(nowMillis.get()));
        TestServer server = closeAfterTest(new TestServer(directory.resolve("expiring"), runtime));
        ReplicaEndpoints.registerOrigin(
                server.getHttpServer(), runtime, replica, origin.getCache(), TestOrigin::signTime);
        publishLatest(replica);
        replica.activate(root);
        assertThat(server.lookUpValue(SCORE_KEY)).isEqualTo("absent@1");

        nowMillis.addAndGet(2);

        HttpResponse response = server.sendLookup(SCORE_QUERY, "").join();
        assertThat(response.status()).isEqualTo(429);
        assertThat(response.getRetryAfter()).isPresent();
    }

    @Test
    void activeVersionAdvancesIfTheBudgetHoldsOnlyOneOlderTree() throws Exception {
        AtomicLong nowNanos = new AtomicLong();
        Replica replica = createReplica(
                createTicker(nowNanos),
                4 * TopTree.createEmpty(TestOrigin.BUCKET_BITS).getMaxHeapBytes());
        List<SignedRoot> roots = new ArrayList<>();
        int servedSeconds = 0;

        for (int index = 0; index < 60; index++) {
            nowNanos.addAndGet(SECONDS.toNanos(1));
            roots.add(origin.publishVersion(TreeId.DATA, TestOrigin.createRecords(200, 1, 8, random)));
            publishLatest(replica);
            if (index >= 2) {
                replica.activate(roots.get(index - 2));
            }
            if (replica.getActive() != null) {
                servedSeconds++;
                assertThat(replica.getLatestVersion() - replica.getActive().getVersion())
                        .isLessThan(30);
            }
        }

        assertThat(servedSeconds).isGreaterThan(50);
    }

    @Test
    void windowFitsItsHeapShareAndKeepsTheVersionsThatAwaitRoots() throws Exception {
        long heapBytes = 12 * TopTree.createEmpty(TestOrigin.BUCKET_BITS).getMaxHeapBytes();
        Replica replica = createReplica(Ticker.systemTicker(), heapBytes);
        List<SignedRoot> roots = new ArrayList<>();

        for (int index = 0; index < Replica.WINDOW_SIZE; index++) {
            roots.add(origin.publishVersion(TreeId.DATA, TestOrigin.createRecords(200, 1, 8, random)));
            publishLatest(replica);
            if (index >= 2) {
                replica.activate(roots.get(index - 2));
                assertThat(replica.getActiveRoot()).isEqualTo(roots.get(index - 2));
            }
        }

        long[] byteCounts =
                TopTree.measureUnsharedBytes(Lists.transform(replica.getVersions(), PublishedVersion::topTree));
        assertThat(LongStream.of(byteCounts).sum()).isBetween(1L, heapBytes * 3 / 10);

        for (int index = 0; index < Replica.WINDOW_SIZE; index++) {
            origin.publishVersion(TreeId.DATA, List.of());
            publishLatest(replica);
        }
        assertThat(replica.getVersions()).hasSize(Replica.WINDOW_SIZE + 1);
    }

    @Test
    void partialMirrorServesASupersededVersionOnlyForTheFallbackDuration() throws Exception {
        AtomicLong nowNanos = new AtomicLong();
        Replica replica = createReplica(createTicker(nowNanos), Long.MAX_VALUE);
        TestServer server = startOutdatedMirror(replica, nowNanos, 1);

        nowNanos.addAndGet(Replica.MAX_FALLBACK_DURATION.toNanos() - 1);
        assertThat(server.lookUpValue(SCORE_KEY)).isEqualTo("4@1");
        nowNanos.incrementAndGet();
        assertThat(server.sendLookup(SCORE_QUERY, "").join().status()).isEqualTo(429);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2 * Replica.WINDOW_SIZE})
    void fullMirrorServesItsCompleteVersionUntilExpiryOnlyIfNoLaterOneHasASource(int laterVersionCount)
            throws Exception {
        AtomicLong nowNanos = new AtomicLong();
        Replica replica = createReplica(createTicker(nowNanos), Long.MAX_VALUE);
        replica.setHoldsAllShards(true);
        TestServer server = startOutdatedMirror(replica, nowNanos, laterVersionCount);

        nowNanos.addAndGet(Replica.MAX_FALLBACK_DURATION.toNanos());
        assertThat(server.lookUpValue(RecordKey.of("unchanged.example", "score")))
                .isEqualTo("absent@" + (1 + laterVersionCount));
        assertThat(server.sendLookup(SCORE_QUERY, "&min_version=2").join().status())
                .isEqualTo(429);

        nowNanos.set(MILLISECONDS.toNanos(Limits.MAX_ROOT_AGE_MILLIS) - 1);
        assertThat(server.lookUpValue(SCORE_KEY)).isEqualTo("4@1");
        nowNanos.incrementAndGet();
        assertThat(server.sendLookup(SCORE_QUERY, "").join().status()).isEqualTo(429);

        origin.sealVersion(List.of());
        publishLatest(replica);
        assertThat(replica.getVersions()).hasSizeLessThanOrEqualTo(Replica.WINDOW_SIZE);
    }

    /** Starts a mirror whose store stays at version 1, while each later version changes the score. */
    private TestServer startOutdatedMirror(Replica replica, AtomicLong nowNanos, int laterVersionCount)
            throws Exception {
        Path nodeDirectory = directory.resolve("outdated");
        TestServer server = closeAfterTest(new TestServer(nodeDirectory, runtime));
        NodeCache cache = closeAfterTest(
                NodeCache.start(nodeDirectory, NodeCache.Limits.ofFile(8 << 20), replica, runtime.getClock()));
        ReplicaEndpoints.registerOrigin(
                server.getHttpServer(), runtime, replica, cache.getEntries(), TestOrigin::signTime);
        replica.activate(origin.sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "4"))));
        publishLatest(replica);
        // An outage of the origin does not shorten the fallback.
        nowNanos.addAndGet(SECONDS.toNanos(100));
        MerkleStore emptyStore = closeAfterTest(
                MerkleStore.open(directory.resolve("empty"), StoreOptions.forMirror(TestOrigin.BUCKET_BITS)));
        for (int index = 0; index < laterVersionCount; index++) {
            SignedRoot root = origin.sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "5." + index)));
            replica.publish(root.header(), origin.getReplica().getLatest().topTree(), emptyStore.openSnapshot());
            replica.activate(root);
        }
        return server;
    }

    @Test
    void versionBeforeALongGapIsNoFallback() throws Exception {
        Replica replica = origin.getReplica();
        VersionHeader first = origin.sealVersion(List.of()).header();
        SignedRoot later = TestOrigin.NETWORK.signRoot(
                first.version() + 30,
                first.timestampMillis() + 30_000,
                new ReferenceTree(TestOrigin.BUCKET_BITS, Map.of()));

        replica.publish(
                later.header(), replica.getLatest().topTree(), origin.getStore().openSnapshot());
        replica.activate(later);

        assertThat(replica.isServable(replica.findVersion(first.version()))).isFalse();
    }

    private Replica createReplica(InstantSource clock) {
        return closeAfterTest(new Replica(List.of(TestOrigin.NETWORK.trustRoot()), clock));
    }

    private Replica createReplica(Ticker ticker, long heapBytes) {
        return closeAfterTest(
                new Replica(List.of(TestOrigin.NETWORK.trustRoot()), InstantSource.system(), ticker, heapBytes));
    }

    private static Ticker createTicker(AtomicLong nowNanos) {
        return new Ticker() {
            @Override
            public long read() {
                return nowNanos.get();
            }
        };
    }

    private void publishLatest(Replica replica) {
        PublishedVersion latest = origin.getReplica().getLatest();
        replica.publish(latest.header(), latest.topTree(), origin.getStore().openSnapshot());
    }
}

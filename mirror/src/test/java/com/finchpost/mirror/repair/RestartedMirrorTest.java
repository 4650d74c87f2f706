package com.finchpost.mirror.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.mirror.storage.DeltaBatch;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.ShardSet;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.ShardDelta;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.replica.PublishedVersion;
import com.finchpost.replica.Replica;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.replica.testing.TestServer;
import com.finchpost.store.StoreSnapshot;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The versions that a mirror offers to a restore, if it restarts while a delta is late. */
class RestartedMirrorTest extends FleetTestBase {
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

    /** An expected failure for the README's known issues: it passes only while its last assertion fails. */
    @Test
    void mirrorThatStoredOnlySomeDeltasOfAVersionCanCompleteThePreviousOne() throws Exception {
        origin.sealVersion(List.of(createPut(0, "old"), createPut(1, "old")));
        PublishedVersion previous = origin.getReplica().getLatest();
        stopWithLateDelta(ALL_SHARDS, List.of(createPut(0, "new")));

        Replica restarted = addMirror("mirror", "europe", ALL_SHARDS).replica();
        await().atMost(TIMEOUT).until(() -> restarted.findManifest(previous.getVersion()) != null);

        int bucketIndex = createPut(0, "old").partitionHash().getBucketIndex(TestOrigin.BUCKET_BITS);
        try (StoreSnapshot snapshot =
                restarted.acquireSnapshot(TreeId.DATA, bucketIndex, previous.getBucketHash(TreeId.DATA, bucketIndex))) {
            assertThrows(AssertionError.class, () -> assertThat(snapshot).isNotNull());
        }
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

    /** An expected failure for the README's known issues: it passes only while its last assertion fails. */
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

        int status = full.server().sendLookup(SCORE_QUERY, "").get().status();
        assertThat(status).isIn(200, 429);
        assertThrows(AssertionError.class, () -> assertThat(status).isEqualTo(200));
    }

    /** An expected failure for the README's known issues: it passes only while its last assertion fails. */
    @Test
    void fullMirrorKeepsItsLastCompleteVersionThroughARestartAfterALongLag() throws Exception {
        origin.sealVersion(List.of(createPut(0, "old"), createPut(1, "old")));
        PublishedVersion complete = origin.getReplica().getLatest();
        int bucketIndex = createPut(0, "old").partitionHash().getBucketIndex(TestOrigin.BUCKET_BITS);
        Hash bucketHash = complete.getBucketHash(TreeId.DATA, bucketIndex);
        TestMirror mirror = startMirror("mirror", "europe", ALL_SHARDS);
        waitUntilRepaired(mirror);
        offerLatestManifest(mirror.replica());
        origin.getServer().setFault(TestServer.Fault.STALL);
        for (int index = 0; index < 2 * Replica.WINDOW_SIZE; index++) {
            Mutation delivered = createPut(0, "new " + index);
            var root = origin.sealVersion(List.of(delivered, createPut(1, "new " + index)));
            applyLatestVersion(
                    mirror, new DeltaBatch(List.of(delivered), ShardSet.of(TestMirror.SHARD_COUNT, List.of(1))));
            offerLatestManifest(mirror.replica());
            mirror.replica().activate(root);
        }
        try (StoreSnapshot snapshot = mirror.replica().acquireSnapshot(TreeId.DATA, bucketIndex, bucketHash)) {
            assertThat(snapshot).isNotNull();
        }

        stopMirror(mirror);
        Replica restarted = addMirror("mirror", "europe", ALL_SHARDS).replica();
        await().atMost(TIMEOUT).until(() -> restarted.findManifest(complete.getVersion()) != null);

        try (StoreSnapshot snapshot = restarted.acquireSnapshot(TreeId.DATA, bucketIndex, bucketHash)) {
            assertThrows(AssertionError.class, () -> assertThat(snapshot).isNotNull());
        }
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

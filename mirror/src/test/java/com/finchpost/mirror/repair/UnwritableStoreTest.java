package com.finchpost.mirror.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.mirror.peer.DirectoryTracker;
import com.finchpost.mirror.storage.ShardOwnership;
import com.finchpost.mirror.sync.StoreSink;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.ShardDelta;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file at the store's path makes every attempt to open it fail, as a full disk does. */
@Tag("integration")
class UnwritableStoreTest extends FleetTestBase {

    private Path storePath;

    @BeforeEach
    void blockStore() throws Exception {
        storePath = Files.createFile(
                Files.createDirectories(directory.resolve("mirror")).resolve("store"));
        origin.sealVersion(List.of());
    }

    @Test
    void mirrorFollowsTheDirectoryAndForwardsUntilItsStoreOpens() throws Exception {
        TestMirror mirror = startMirror(
                "mirror", "europe", List.of(SCORE_KEY.partitionHash().getBucketIndex(1)));
        var tracker = new DirectoryTracker(
                directory.resolve("peers.json"),
                "mirror",
                "europe",
                List.of(),
                List.of(),
                mirror.peers().getScheduler());
        var sink = new StoreSink(
                mirror.replica(),
                mirror.store(),
                tracker,
                new ShardOwnership(storePath.getParent(), null, mirror.store()));
        var entryKey = new RecordKey(DirectoryEntry.MIRROR_PARTITION, Bytes.ofUtf8("europe/mirror"));
        SignedRoot root = origin.publishVersion(
                TreeId.DIRECTORY, List.of(new Mutation.Put(entryKey, Bytes.wrap(Json.encode(mirror.entry())))));

        sink.resynchronize(VersionManifest.sign(
                root.header(),
                VersionManifest.NO_PREVIOUS,
                VersionSummary.EMPTY_DIGEST,
                Collections.nCopies(TestMirror.SHARD_COUNT, ShardDelta.EMPTY_DIGEST),
                TestOrigin.NETWORK.onlineKey()));

        assertThat(tracker.getPeerTable().getOwnEntry()).isEqualTo(mirror.entry());
        sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "4")), true);
        assertThat(mirror.server().lookUpValue(SCORE_KEY)).isEqualTo("4@3");
        assertThat(mirror.store().getDiskFailure()).contains(storePath.toString());

        Files.delete(storePath);
        waitUntilRepaired(mirror);
    }

    @Test
    void quotaCheckAndSplitKeepTheAssignedShards() throws Exception {
        TestMirror mirror = startMirror("mirror", "europe", ALL_SHARDS);
        var ownership = new ShardOwnership(storePath.getParent(), 1L << 30, mirror.store());

        ownership.updateShards(2, mirror.entry());
        ownership.updateShards(4, mirror.entry().withShardCount(4));

        assertThat(ownership.getOwnedShards()).containsExactlyInAnyOrder(0, 1, 2, 3);
    }

    @Test
    void everyShardThatMissesEditsStopsBeingReady() throws Exception {
        TestMirror mirror = startMirror("mirror", "europe", ALL_SHARDS);
        assertThat(mirror.store().getReadyShards().shards()).hasSameElementsAs(ALL_SHARDS);

        sealVersion(TestOrigin.createRecords(100, 1, 8, random), true);

        await().atMost(TIMEOUT)
                .until(() -> mirror.store().getReadyShards().shards().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storeOfAnotherNetworkIsReplaced(boolean unwritableAtStart) throws Exception {
        Path foreignStore = directory.resolve("foreign");
        MerkleStore.open(foreignStore, StoreOptions.forMirror(TestOrigin.BUCKET_BITS + 1))
                .close();
        Path link = Files.createSymbolicLink(directory.resolve("link"), foreignStore);
        origin.sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "4")));
        TestMirror mirror = addMirror("mirror", "europe", ALL_SHARDS);
        if (unwritableAtStart) {
            resynchronizeMirror(mirror);
        }

        Files.move(link, storePath, StandardCopyOption.ATOMIC_MOVE);
        resynchronizeMirror(mirror);

        waitUntilRepaired(mirror);
        assertThat(foreignStore).isEmptyDirectory();
    }
}

package com.finchpost.mirror.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.server.HandlerDecorator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A split must deliver every edit exactly once, in order, and without a resynchronisation. */
@Tag("integration")
class ShardSplitTest {
    private static final List<List<Integer>> ASSIGNMENTS =
            List.of(List.of(0, 1), List.of(2, 3), FeedNetwork.ALL_SHARDS);

    private FeedNetwork network;

    @BeforeEach
    void startNetwork(@TempDir Path directory) throws IOException {
        network = new FeedNetwork(directory, 2);
    }

    @AfterEach
    void stopNetwork() {
        network.close();
    }

    @Test
    void fleetKeepsItsUpstreams() throws IOException {
        for (int index = 0; index < 18; index++) {
            network.addMirror(ASSIGNMENTS.get(index / 6), SyncConfig.DEFAULT);
        }
        network.publishDirectory();
        awaitNewVersions(network.mirrors);

        network.setShardCount(4);

        assertSplitIsFollowed();
        assertThat(network.mirrors)
                .allMatch(mirror ->
                        mirror.countDrops(DropReason.INVALID) == 0 && mirror.countDrops(DropReason.WITHHELD) == 0);
    }

    @Test
    void mirrorThatWasCutOffCatchesUpFromAPeerThatHasSplit() throws IOException {
        RecordingMirror relay = addRelay(ASSIGNMENTS.get(1));
        RecordingMirror subject = addFollower(relay);
        subject.followMirrors();
        await().atMost(RecordingMirror.TIMEOUT)
                .until(() -> subject.synchronizer.getStatus().upstreams().isEmpty());
        awaitNewVersions(List.of(relay));

        network.setShardCount(4);
        awaitNewVersions(List.of(relay));
        subject.followMirrors(relay);

        assertSplitIsFollowed();
    }

    @Test
    void lateDeltasOfAShardAreStoredOnceAndBeforeThoseOfItsParts() throws IOException {
        RecordingMirror relay = addRelay(ASSIGNMENTS.get(1));
        RecordingMirror subject = addFollower(relay);
        relay.fault = FeedFault.hideShard(1);
        await().atMost(RecordingMirror.TIMEOUT).until(() -> subject.lateShards.equals(Set.of(1)));

        network.setShardCount(4);
        await().atMost(RecordingMirror.TIMEOUT).until(() -> subject.lateShards.equals(Set.of(2, 3)));
        relay.fault = HandlerDecorator.NONE;

        assertSplitIsFollowed();
    }

    @Test
    void mirrorWithABlockedStoreRelaysThePartsOfItsShard() throws IOException {
        RecordingMirror relay = addRelay(ASSIGNMENTS.get(1));
        RecordingMirror downstream = addFollower(relay);
        var commitEnd = new CompletableFuture<Void>();
        relay.commitHook = commitEnd::join;
        try {
            awaitNewVersions(List.of(downstream));
            network.setShardCount(4);
            awaitNewVersions(List.of(downstream));
        } finally {
            commitEnd.complete(null);
        }

        assertSplitIsFollowed();
    }

    private RecordingMirror addRelay(List<Integer> shards) throws IOException {
        RecordingMirror relay = network.addMirror(shards, SyncConfig.DEFAULT);
        network.publishDirectory();
        awaitNewVersions(List.of(relay));
        return relay;
    }

    private RecordingMirror addFollower(RecordingMirror upstream) throws IOException {
        RecordingMirror follower = network.addMirror(upstream.entry.shards(), SyncConfig.DEFAULT);
        follower.followMirrors(upstream);
        awaitNewVersions(List.of(follower));
        return follower;
    }

    private void awaitNewVersions(List<RecordingMirror> mirrors) {
        long version = network.getVersion() + 3;
        mirrors.forEach(mirror -> mirror.awaitVersion(version));
    }

    private void assertSplitIsFollowed() {
        awaitNewVersions(network.mirrors);
        for (RecordingMirror mirror : network.mirrors) {
            assertThat(mirror.shardCount).isEqualTo(4);
            assertThat(mirror.resynchronizedVersions).hasSize(1);
            mirror.assertEditsAreExact();
            assertThat(FeedNetwork.ALL_SHARDS)
                    .filteredOn(shard -> !mirror.listEditVersions(shard).isEmpty())
                    .isEqualTo(mirror.entry.shards());
        }
    }
}

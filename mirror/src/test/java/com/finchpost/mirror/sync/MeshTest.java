package com.finchpost.mirror.sync;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.mirror.peer.Service;
import com.finchpost.mirror.peer.VirtualScheduler;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.tree.ShardSet;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.replica.feed.FeedCredential;
import com.finchpost.replica.feed.Topics;
import com.finchpost.server.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MeshTest {
    private static final Set<Integer> ALL_SHARDS =
            IntStream.range(0, 16).boxed().collect(toSet());

    private final VirtualScheduler scheduler = new VirtualScheduler();
    private final PeerTable peers = new PeerTable("self", "region-0", List.of(), List.of(), scheduler);
    private final List<DirectoryEntry> subscriptions = new ArrayList<>();
    private final Mesh mesh = new Mesh(peers, this::subscribe, new Metrics());
    private long nowMillis;

    @Test
    void fullMirrorAmongFullMirrorsHasEightUpstreamsWithTwoRemote() {
        setFleet(_ -> List.copyOf(ALL_SHARDS));

        runSeconds(10, ALL_SHARDS, Set.of());

        assertThat(subscriptions).hasSize(8).filteredOn(MeshTest::isRemote).hasSize(2);
    }

    @Test
    void partialMirrorLinksToHoldersOfItsShardAndOfOthers() {
        setPartialFleet();

        runSeconds(10, Set.of(5), Set.of());

        assertThat(subscriptions).hasSize(8).anyMatch(entry -> !entry.shards().contains(5));
        assertThat(listHolders(5))
                .hasSizeGreaterThanOrEqualTo(Mesh.SHARD_DEGREE)
                .filteredOn(MeshTest::isRemote)
                .hasSize(2);
    }

    @Test
    void fullMirrorAmongPartialMirrorsCoversEveryShardWithoutChurn() {
        setPartialFleet();

        runSeconds(60, ALL_SHARDS, Set.of());

        assertThat(ALL_SHARDS)
                .allSatisfy(shard -> assertThat(listHolders(shard)).hasSize(3));
        assertThat(subscriptions).hasSize(48);
    }

    @Test
    void searchLinksAreBoundedAndEndWhenNoTopicIsOverdue() {
        setPartialFleet();

        runSeconds(30, Set.of(5), Set.of(Topics.ofShard(5)));
        assertThat(subscriptions).hasSizeGreaterThan(16);
        assertThat(mesh.getUpstreams())
                .filteredOn(upstream -> !upstream.isClosed())
                .hasSize(10);

        runSeconds(30, Set.of(5), Set.of());
        assertThat(mesh.getUpstreams()).hasSize(8);
    }

    @Test
    void replacementsAreRateLimitedWhenEveryPeerFails() {
        setPartialFleet();

        for (int second = 0; second < 60; second++) {
            runSeconds(1, Set.of(5), Set.of());
            mesh.getUpstreams().forEach(upstream -> upstream.close(DropReason.UNREACHABLE, "timeout"));
        }

        assertThat(subscriptions).hasSizeBetween(40, 50);
    }

    @Test
    void mirrorWithAnOverdueTopicTriesEverySilentHolderWithinTwoMinutes() {
        setPartialFleet();

        for (int round = 0; round < 40; round++) {
            runSeconds(3, Set.of(5), Set.of(Topics.ofShard(5)));
            mesh.getUpstreams().forEach(upstream -> upstream.close(DropReason.UNREACHABLE, "timeout"));
        }

        assertThat(subscriptions)
                .containsAll(peers.getMirrors().stream()
                        .filter(entry -> entry.shards().contains(5))
                        .toList());
    }

    @Test
    void upstreamThatForgesASectionIsDroppedAndNotSelectedAgain() {
        setPartialFleet();
        runSeconds(10, Set.of(5), Set.of());
        DirectoryEntry forger = subscriptions.getFirst();

        peers.getPeer(forger).recordOutcome(Service.LOOKUP, PeerOutcome.INVALID, "bad proof");
        runSeconds(120, Set.of(5), Set.of(Topics.GLOBAL));

        assertThat(mesh.getUpstreams())
                .noneMatch(upstream -> upstream.getEntry().equals(forger));
        assertThat(subscriptions).containsOnlyOnce(forger);
    }

    private static boolean isRemote(DirectoryEntry entry) {
        return !entry.region().equals("region-0");
    }

    private Upstream subscribe(DirectoryEntry entry) {
        subscriptions.add(entry);
        return new Upstream(
                entry, peers.getPeer(entry), new FeedCredential("self", ""), null, null, new SyncExecutor(scheduler));
    }

    private void setPartialFleet() {
        setFleet(index -> List.of(index / 8 % 16));
    }

    private void setFleet(IntFunction<List<Integer>> shardsByIndex) {
        peers.setDirectory(
                IntStream.range(0, 1_400)
                        .mapToObj(index -> FeedNetwork.createEntry(
                                "mirror-" + index,
                                "region-" + index % 8,
                                "https://mirror-" + index + ".example",
                                16,
                                shardsByIndex.apply(index)))
                        .toList(),
                List.of());
    }

    private void runSeconds(int seconds, Set<Integer> shards, Set<Integer> overdueTopics) {
        for (long endMillis = nowMillis + seconds * 1_000L; nowMillis < endMillis; nowMillis += 200) {
            mesh.updateUpstreams(new ShardSet(16, shards), overdueTopics, nowMillis);
            scheduler.advanceTime(Duration.ofMillis(200));
        }
    }

    private List<DirectoryEntry> listHolders(int shard) {
        return mesh.getUpstreams().stream()
                .map(Upstream::getEntry)
                .filter(entry -> entry.shards().contains(shard))
                .toList();
    }
}

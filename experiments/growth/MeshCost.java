package com.finchpost.mirror.sync;

import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.mirror.peer.VirtualScheduler;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.tree.ShardSet;
import com.finchpost.replica.feed.FeedCredential;
import com.finchpost.server.Metrics;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The CPU share of a Mesh among 14,000 holders of 128 shards that all refuse connections, in virtual time. Argument: their status. Needs mirror's test classes. */
public final class MeshCost {
    public static void main(String[] arguments) {
        for (int ownedCount : List.of(1, 1, 16, 128)) {
            var scheduler = new VirtualScheduler();
            var peers = new PeerTable("self", "region-0", List.of(), List.of(), scheduler);
            peers.setDirectory(IntStream.range(0, 14_000).mapToObj(index -> FeedNetwork.createEntry(
                    "mirror-" + index, "region-" + index % 8, "https://mirror-" + index + ".example", 128, List.of(index / 8 % 128))
                    .withStatus(DirectoryEntry.Status.valueOf(arguments[0]))).toList(), List.of());
            var mesh = new Mesh(peers, entry -> new Upstream(
                    entry, peers.getPeer(entry), new FeedCredential("self", ""), null, null, new SyncExecutor(scheduler)), new Metrics());
            var shards = ShardSet.of(128, IntStream.range(0, ownedCount).boxed().toList());
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            for (long millis = 0; millis < 60_000; millis += 200) {
                mesh.updateUpstreams(shards, Set.of(0, 1), millis);
                mesh.getUpstreams().forEach(upstream -> upstream.close(DropReason.UNREACHABLE, "refused"));
                scheduler.advanceTime(Duration.ofMillis(200));
            }
            System.out.printf("%d shards: %.2f%% of a core%n", ownedCount,
                    (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 60e7);
        }
    }
}

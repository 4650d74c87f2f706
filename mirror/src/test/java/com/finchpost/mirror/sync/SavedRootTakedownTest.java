package com.finchpost.mirror.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.mirror.peer.DirectoryTracker;
import com.finchpost.mirror.peer.Scheduler;
import com.finchpost.mirror.repair.FleetTestBase;
import com.finchpost.mirror.repair.TestMirror;
import com.finchpost.mirror.storage.ShardOwnership;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.replica.feed.FeedLog;
import com.finchpost.replica.testing.TestOrigin;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A full mirror without a feed learns of a newer root, whose version has a takedown. */
@Tag("integration")
class SavedRootTakedownTest extends FleetTestBase {
    @Test
    void takedownIsServedAlthoughNoPeerHasEveryChangedBucket() throws Exception {
        origin.sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "4")));
        TestMirror full = startHolder("full", "europe");
        origin.sealVersion(List.of(new Mutation.Delete(SCORE_KEY)));
        SignedRoot root = origin.sealVersion(TestOrigin.createRecords(20, 1, 10, random));
        TestMirror partial = startMirror("partial", "europe", List.of(1));
        waitUntilRepaired(partial);
        full.peers().setDirectory(List.of(full.entry(), partial.entry()), List.of());

        assertRootIsServedWithinAMinute(full, root);
    }

    @Test
    void takedownInALargeBucketTransfersOnlyTheDifference() throws Exception {
        origin.sealVersion(TestOrigin.createRecords(1, 2_000, 1_000, random));
        TestMirror full = startHolder("full", "europe");
        long initialBytes = full.store().getProgress().transferredBytes();
        SignedRoot root = origin.sealVersion(List.of(new Mutation.Delete(TestOrigin.createKey(0, 17))));

        assertRootIsServedWithinAMinute(full, root);

        waitUntilRepaired(full);
        assertThat(full.store().getProgress().transferredBytes() - initialBytes).isLessThan(initialBytes / 10);
    }

    private void assertRootIsServedWithinAMinute(TestMirror mirror, SignedRoot root) throws Exception {
        Scheduler scheduler = mirror.peers().getScheduler();
        var sink = new StoreSink(
                mirror.replica(),
                mirror.store(),
                new DirectoryTracker(
                        directory.resolve("peers.json"), "full", "europe", List.of(), List.of(), scheduler),
                new ShardOwnership(directory, null, mirror.store()));
        var applier = new VersionApplier(
                scheduler,
                new FeedLog(120, 1 << 20),
                () -> ShardHistory.of(TestMirror.SHARD_COUNT),
                sink,
                () -> null,
                _ -> {});
        sink.activateRoot(root);
        applier.setTargetHeader(root.header());
        Thread thread = Thread.ofPlatform().start(applier);
        try {
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(
                            () -> assertThat(mirror.replica().getServedRoot().getVersion())
                                    .isEqualTo(root.getVersion()));
        } finally {
            applier.stop();
            thread.join();
        }
    }
}

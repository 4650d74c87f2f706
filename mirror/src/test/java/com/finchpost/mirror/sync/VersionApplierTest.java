package com.finchpost.mirror.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.mirror.peer.VirtualScheduler;
import com.finchpost.mirror.storage.DeltaBatch;
import com.finchpost.mirror.storage.SavedVersions;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.version.PayloadDigest;
import com.finchpost.protocol.version.ShardDelta;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.replica.Replica;
import com.finchpost.replica.feed.FeedLog;
import com.finchpost.replica.feed.Payload;
import com.finchpost.replica.feed.Topics;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a full mirror's applier for 10 minutes of virtual time, on a feed of one version per second. */
@Timeout(60)
class VersionApplierTest {
    private static final int RETAINED_VERSION_COUNT = 120;
    private static final int VERSION_COUNT = 600;

    private final TestNetwork network = TestNetwork.create();
    private final VirtualScheduler scheduler = new VirtualScheduler();
    private final FeedLog log = new FeedLog(RETAINED_VERSION_COUNT, 32 << 20);
    private final SlowSink sink = new SlowSink();
    private SignedRoot releasedRoot;
    private final VersionApplier applier =
            new VersionApplier(scheduler, log, () -> ShardHistory.of(1), sink, () -> releasedRoot, _ -> {});
    private Hash previousHash = VersionManifest.NO_PREVIOUS;
    private long sealedVersion;

    @ParameterizedTest
    @ValueSource(ints = {4, 9, 15, 20})
    void slowStoreTrailsTheFeedByUnderAMinuteAndStaysComplete(int commitSeconds) {
        runApplier((_, _) -> commitSeconds);

        assertThat(sink.maxPublicationLag).isLessThanOrEqualTo(60);
        assertThat(sink.maxStoreLag).isLessThan(Replica.WINDOW_SIZE);
        assertNoDeltaIsLost();
    }

    @Test
    void singleStalledCommitEnlargesNoBatch() {
        runApplier((commitIndex, _) -> commitIndex == 20 ? 60 : 2);

        assertThat(sink.maxStoreLag).isEqualTo(8);
        assertNoDeltaIsLost();
    }

    @Test
    void storeWithHalfTheThroughputOfTheFeedDelaysNoVersionUntilAResynchronization() {
        runApplier((_, versionCount) -> 2 * versionCount);

        assertThat(sink.maxPublicationLag).isLessThan(RETAINED_VERSION_COUNT);
    }

    private void assertNoDeltaIsLost() {
        assertThat(sink.edits)
                .hasSizeGreaterThan(VERSION_COUNT - 60)
                .isEqualTo(LongStream.rangeClosed(2, sink.storedVersion)
                        .mapToObj(version -> FeedNetwork.createEdit(0, version))
                        .toList());
    }

    /** {@code secondsByCommit} takes the index of a commit and its number of versions. */
    private void runApplier(IntBinaryOperator secondsByCommit) {
        sink.secondsByCommit = secondsByCommit;
        log.resetTopic(Topics.GLOBAL, 1);
        log.resetTopic(Topics.ofShard(0), 1);
        sealVersion();
        applier.run();
    }

    private void sealVersion() {
        scheduler.advanceTime(Duration.ofSeconds(1));
        sealedVersion++;
        var header = new VersionHeader(
                TestNetwork.NETWORK_ID,
                1,
                sealedVersion,
                1_000 * sealedVersion,
                2,
                TreeHashes.EMPTY_BUCKET,
                TreeHashes.EMPTY_BUCKET);
        var delta = new ShardDelta(List.of(FeedNetwork.createEdit(0, sealedVersion)));
        VersionManifest manifest = VersionManifest.sign(
                header,
                previousHash,
                VersionSummary.EMPTY_DIGEST,
                List.of(PayloadDigest.of(delta.encode())),
                network.onlineKey());
        log.appendPayload(Payload.ofSummary(manifest, new VersionSummary(Map.of(), List.of())));
        log.appendPayload(Payload.ofDelta(Topics.ofShard(0), sealedVersion, delta));
        previousHash = manifest.computeHash();
        releasedRoot = SignedRoot.sign(header, network.onlineKey());
        if (sealedVersion == VERSION_COUNT) {
            applier.stop();
        }
    }

    /** Versions are sealed while it commits. */
    private final class SlowSink implements VersionSink {
        private final List<Mutation> edits = new ArrayList<>();
        private IntBinaryOperator secondsByCommit;
        private int commitCount;
        private long publishedVersion;
        private long storedVersion = 1;
        private long maxPublicationLag;
        private long maxStoreLag;

        @Override
        public void resynchronize(VersionManifest manifest) {
            publishedVersion = manifest.getVersion();
            sealVersion();
        }

        @Override
        public void applyVersion(VersionManifest manifest, byte[] encodedSummary, DeltaBatch deltas) {
            applyLateDeltas(deltas);
            publishedVersion = manifest.getVersion();
            maxStoreLag = Math.max(maxStoreLag, publishedVersion - storedVersion);
        }

        @Override
        public void applyLateDeltas(DeltaBatch deltas) {
            if (Iterables.addAll(edits, deltas.mutations())) {
                IntStream.range(0, secondsByCommit.applyAsInt(commitCount++, Iterables.size(deltas.mutations())))
                        .forEach(_ -> sealVersion());
                storedVersion = edits.getLast().partitionHash().word1();
                maxPublicationLag = Math.max(maxPublicationLag, sealedVersion - publishedVersion);
            }
        }

        @Override
        public boolean holdsCompleteVersion(long version) {
            return version == storedVersion && publishedVersion - version < Replica.WINDOW_SIZE;
        }

        @Override
        public Set<Integer> getOwnedShards() {
            return Set.of(0);
        }

        @Override
        public void resynchronizeToHeader(VersionHeader header) {}

        @Override
        public void activateRoot(SignedRoot root) {}

        @Override
        public void checkForFork(SignedRoot root) {}

        @Override
        public void checkForFork(VersionManifest previous, VersionManifest next) {}

        @Override
        public SignedRoot getActiveRoot() {
            return null;
        }

        @Override
        public SavedVersions getSavedVersions() {
            return null;
        }
    }
}

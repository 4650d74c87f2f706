package com.finchpost.mirror.sync;

import static com.finchpost.mirror.sync.RecordingMirror.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.mirror.peer.CapturedLog;
import com.finchpost.mirror.peer.Service;
import com.finchpost.replica.feed.Announcement;
import com.finchpost.replica.feed.FeedCredential;
import com.finchpost.replica.feed.FeedFixtures;
import com.finchpost.replica.feed.FeedServer;
import com.finchpost.replica.feed.PayloadQuery;
import com.finchpost.server.HandlerDecorator;
import com.finchpost.server.Metrics;
import com.finchpost.server.Response;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpTransport;
import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
@Tag("integration")
class SynchronizerTest {
    private static final HandlerDecorator REFUSE_ALL =
            (_, _) -> _ -> Response.ofText(503, "down").toFuture();

    @TempDir
    Path directory;

    private FeedNetwork network;

    @BeforeEach
    void startNetwork() throws IOException {
        network = new FeedNetwork(directory);
    }

    @AfterEach
    void stopNetwork() {
        network.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void fleetWithFaultyMirrorsGetsEveryEditWithinTenOriginCopies(int pushUpstreams) throws IOException {
        // The second version releases the first root. Each further one would save fallback budget for the measured
        // versions, by an amount that depends on the duration of the set-up.
        await().atMost(TIMEOUT).until(() -> network.getVersion() >= 2);
        network.stopSealing();
        for (int index = 0; index < 40; index++) {
            network.addMirror(
                    index % 5 < 2 ? FeedNetwork.ALL_SHARDS : List.of(index % FeedNetwork.SHARD_COUNT),
                    new SyncConfig(null, pushUpstreams));
        }
        network.mirrors.subList(0, 8).forEach(mirror -> mirror.fault = REFUSE_ALL);
        network.mirrors.subList(8, 11).forEach(mirror -> mirror.fault = FeedFault.FORGED_DELTA.createDecorator());
        startAtCommonVersion();
        awaitNewVersions(1, network.mirrors);
        Metrics metrics = network.originServer.getMetrics();
        double sentBefore = metrics.getTotal(FeedServer.SENT_BYTES_METRIC);
        double streamBefore = metrics.getTotal(FeedServer.STREAM_BYTES_METRIC);

        awaitNewVersions(20, network.mirrors);

        double sentBytes = metrics.getTotal(FeedServer.SENT_BYTES_METRIC) - sentBefore;
        assertThat(sentBytes / (metrics.getTotal(FeedServer.STREAM_BYTES_METRIC) - streamBefore))
                .isBetween(1.0, 10.0);
        network.mirrors.forEach(RecordingMirror::assertEditsAreExact);
    }

    @ParameterizedTest
    @EnumSource
    void lyingUpstreamIsDroppedAndNothingForgedIsAppliedOrRelayed(FeedFault fault) throws IOException {
        RecordingMirror faultyUpstream = network.addRelay();
        RecordingMirror honest = network.addRelay();
        awaitNewVersions(1, List.of(honest));
        RecordingMirror subject = addFollower(faultyUpstream);
        RecordingMirror downstream = addFollower(subject);

        faultyUpstream.fault = fault.createDecorator();
        await().atMost(TIMEOUT).until(() -> subject.countDrops(fault.expectedReason) > 0);
        subject.followMirrors(faultyUpstream, honest);

        awaitNewVersions(1, List.of(subject, downstream));
        subject.assertEditsAreExact();
        assertThat(subject.resynchronizedVersions).hasSize(1);
        assertThat(downstream.countDrops(DropReason.INVALID)).isZero();
        if (fault.expectedReason == DropReason.INVALID) {
            assertThat(Service.values()).noneMatch(subject.peers.getPeer(faultyUpstream.entry)::acceptsRequests);
        }
    }

    @Test
    void blockedCommitHoldsNoCarrierThreadAndDelaysNoRelay() throws IOException {
        RecordingMirror subject = network.addRelay();
        RecordingMirror downstream = addFollower(subject);
        var committingThread = new CompletableFuture<Thread>();
        var commitEnd = new CompletableFuture<Void>();
        subject.commitHook = () -> {
            committingThread.complete(Thread.currentThread());
            commitEnd.join();
        };
        try {
            // The store's native calls pin a virtual thread's carrier, of which a one-core mirror has one.
            assertThat(committingThread).succeedsWithin(TIMEOUT).returns(false, Thread::isVirtual);
            awaitNewVersions(5, List.of(downstream));
        } finally {
            commitEnd.complete(null);
        }
    }

    @Test
    void upstreamThatSendsHtmlIsLogged() throws IOException {
        RecordingMirror proxy = network.addMirror();
        proxy.fault = (_, _) ->
                _ -> Response.of(200, "text/html", "<html>".getBytes(UTF_8)).toFuture();
        try (var log = new CapturedLog()) {
            network.addMirror().followMirrors(proxy);

            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(log.readLines(proxy.entry.url()))
                            .singleElement()
                            .asString()
                            .contains("WARN", "text/html"));
        }
    }

    @Test
    void stalledDownloadIsHedgedBeforeItsTimeout() throws IOException {
        RecordingMirror stallingUpstream = network.addRelay();
        RecordingMirror honest = network.addRelay();
        awaitNewVersions(1, List.of(honest));
        RecordingMirror subject = addFollower(stallingUpstream);
        CompletableFuture<Response> stalledResponse = new CompletableFuture<>();
        stallingUpstream.fault =
                (route, handler) -> route.path().equals(PayloadQuery.PATH) ? _ -> stalledResponse : handler;
        await().atMost(TIMEOUT).until(() -> stalledResponse.getNumberOfDependents() > 0);

        subject.followMirrors(stallingUpstream, honest);

        awaitNewVersions(1, List.of(subject));
        assertThat(subject.server.getMetrics().getTotal("finchpost_sync_overtaken_downloads_total"))
                .isPositive();
        subject.assertEditsAreExact();
    }

    @Test
    void upstreamThatOmitsAnAssignedShardIsDroppedAsLagging() throws IOException {
        RecordingMirror withholdingUpstream = network.addRelay();
        withholdingUpstream.fault = FeedFault.hideShard(1);
        RecordingMirror subject = addFollower(withholdingUpstream, network.addRelay());

        await().atMost(TIMEOUT).until(() -> subject.countDrops(DropReason.LAGGING) > 0);
    }

    @Test
    void lateDeltaDelaysNoOtherTopicAndIsAppliedInOrder() throws IOException {
        RecordingMirror relay = network.addRelay();
        RecordingMirror subject = addFollower(relay);

        relay.fault = FeedFault.hideShard(1);
        await().atMost(TIMEOUT)
                .until(() -> subject.listEditVersions(0).getLast()
                        > subject.listEditVersions(1).getLast() + 5);
        assertThat(subject.getActiveRoot().getVersion())
                .isGreaterThan(subject.listEditVersions(1).getLast());
        await().atMost(TIMEOUT).until(() -> subject.lateShards.contains(1));
        relay.fault = HandlerDecorator.NONE;

        await().atMost(TIMEOUT).until(() -> subject.lateShards.isEmpty());

        awaitNewVersions(1, List.of(subject));
        subject.assertEditsAreExact();
    }

    @Test
    void lateDeltaIsStoredAlthoughNoVersionFollows() throws IOException {
        RecordingMirror relay = network.addRelay();
        RecordingMirror honest = network.addRelay();
        awaitNewVersions(1, List.of(honest));
        RecordingMirror subject = addFollower(relay);
        relay.fault = FeedFault.hideShard(1);
        await().atMost(TIMEOUT)
                .until(() ->
                        subject.appliedVersion > subject.listEditVersions(1).getLast() + 5);
        network.stopSealing();
        await().atMost(TIMEOUT).until(() -> subject.appliedVersion == network.getVersion());

        subject.followMirrors(honest);

        await().atMost(TIMEOUT).until(() -> subject.listEditVersions(1).getLast() == network.getVersion());
        subject.assertEditsAreExact();
    }

    @Test
    void completeStoreTakesNoDeltaOfAVersionUntilItHasAll() throws IOException {
        RecordingMirror relay = network.addRelay();
        RecordingMirror subject = network.addMirror();
        subject.complete = true;
        subject.followMirrors(relay);
        awaitNewVersions(1, List.of(subject));

        relay.fault = FeedFault.hideShard(1);

        await().atMost(TIMEOUT)
                .until(() ->
                        subject.appliedVersion > subject.listEditVersions(1).getLast() + 5);
        assertThat(subject.listEditVersions(0)).isEqualTo(subject.listEditVersions(1));
        relay.fault = HandlerDecorator.NONE;
        awaitNewVersions(1, List.of(subject));
        subject.assertEditsAreExact();
    }

    @Test
    void deltasStartDirectlyAfterTheVersionThatAssignsTheShards() throws IOException {
        RecordingMirror relay = network.addRelay();
        awaitNewVersions(3, List.of(relay));

        RecordingMirror subject = addFollower(relay);

        assertThat(subject.listEditVersions(0).getFirst()).isEqualTo(subject.resynchronizedVersions.getFirst() + 1);
    }

    @Test
    void gapWithinRetentionIsFilledFromTheFeed() throws IOException {
        RecordingMirror subject = missVersions(40);

        assertThat(subject.resynchronizedVersions).hasSize(1);
        subject.assertEditsAreExact();
    }

    @Test
    void gapBeyondRetentionResynchronizesAlthoughAFaultyUpstreamOffersTheMissingVersions() throws IOException {
        network.addRelay().fault = FeedFault.claimEverythingAndStall();
        assertThat(missVersions(200).resynchronizedVersions.getLast()).isGreaterThan(200);
    }

    @Test
    void rotationIsRelayedWithoutResynchronizing() throws IOException {
        RecordingMirror subject = addFollower(network.addRelay());

        network.startNextEpoch(false);

        awaitNewVersions(2, List.of(subject));
        assertThat(subject.getActiveRoot().header().keyEpoch()).isEqualTo(2);
        assertThat(subject.resynchronizedVersions).hasSize(1);
        subject.assertEditsAreExact();
    }

    @Test
    void recoveryVoidsAHugeVersionAndSurvivesARestart() throws IOException {
        RecordingMirror subject = addFollower(network.addRelay());
        network.setVersion(1L << 60);
        awaitNewVersions(1, List.of(subject));

        network.recoverAtVersion(1_000);

        await().atMost(TIMEOUT)
                .until(() -> subject.getActiveRoot().getVersion() < 2_000 && subject.appliedVersion < 2_000);
        subject.close();
        String id = subject.entry.id();
        try (var restarted = new RecordingMirror(
                id, "region-0", List.of(), SyncConfig.DEFAULT, directory.resolve(id), network.runtime)) {
            assertThat(restarted.trustRoots).hasSize(2);
        }
    }

    @Test
    void trustChainIsSavedOnceTheDiskAcceptsWritesAgain() throws IOException {
        RecordingMirror subject = addFollower(network.addRelay());
        // A directory at the file's path makes every write fail.
        Path trustFile =
                Files.createDirectory(directory.resolve(subject.entry.id()).resolve("trust.json"));
        network.startNextEpoch(false);
        awaitNewVersions(2, List.of(subject));

        Files.delete(trustFile);

        await().atMost(TIMEOUT).until(() -> Files.exists(trustFile));
        assertThat(new TrustChainStore(trustFile, subject.trustRoots.getFirst(), _ -> {}).getKeyEpoch())
                .isEqualTo(2);
    }

    @Test
    void mirrorWithoutSlotOrWorkingPeerFallsBackToTheOrigin() throws IOException {
        RecordingMirror dead = network.addMirror();
        dead.fault = REFUSE_ALL;
        RecordingMirror subject = network.addMirror();

        // The subject is not in its own directory, so it computes no slot for itself.
        subject.peers.setDirectory(List.of(dead.entry), network.origins);

        awaitNewVersions(10, List.of(subject));
        subject.assertEditsAreExact();
    }

    /** A real store then repairs the buckets that differ from the top tree. */
    @Test
    void deltasThatPrecedeTheOnlyHoldersStartAreSkipped() throws IOException {
        RecordingMirror firstHolder = network.addRelay();
        RecordingMirror manifestSource = network.addMirror(List.of(1), SyncConfig.DEFAULT);
        manifestSource.peers.setDirectory(List.of(manifestSource.entry), network.origins);
        RecordingMirror subject = network.addMirror(List.of(0), SyncConfig.DEFAULT);
        subject.followMirrors(firstHolder, manifestSource);
        awaitNewVersions(1, List.of(subject));
        subject.followMirrors(manifestSource);
        await().atMost(TIMEOUT)
                .until(() -> subject.synchronizer.getStatus().upstreams().size() == 1);
        long missedVersion = network.getVersion() + 1;
        awaitNewVersions(5, List.of(manifestSource));
        RecordingMirror laterHolder = network.addRelay();
        awaitNewVersions(1, List.of(laterHolder));

        subject.followMirrors(manifestSource, laterHolder);

        awaitNewVersions(1, List.of(subject));
        List<Long> versions = subject.listEditVersions(0);
        assertThat(versions).isSorted().doesNotHaveDuplicates().doesNotContain(missedVersion);
        assertThat(versions)
                .containsSequence(
                        LongStream.rangeClosed(laterHolder.listEditVersions(0).getFirst(), versions.getLast())
                                .boxed()
                                .toList());
        assertThat(subject.resynchronizedVersions).hasSize(1);
    }

    @Test
    void falseGapInAShardDiscardsNoDelta() throws IOException {
        RecordingMirror liar = network.addRelay();
        liar.fault = FeedFault.claimShardGap(1L << 40);
        RecordingMirror subject = addFollower(liar, network.addRelay());
        var commitEnd = new CompletableFuture<Void>();
        subject.commitHook = commitEnd::join;
        try {
            // 10 s, which exceeds every gap timer.
            long endVersion = network.getVersion() + 50;
            await().atMost(TIMEOUT).until(() -> network.getVersion() >= endVersion);
        } finally {
            commitEnd.complete(null);
        }

        awaitNewVersions(1, List.of(subject));
        subject.assertEditsAreExact();
    }

    @Test
    void mirrorRestartsAtTheNewestRootIfRetainedVersionsArriveTooSlowly() throws IOException {
        RecordingMirror subject = network.addRelay();
        awaitNewVersions(1, List.of(subject));
        network.stopSealing();
        network.originFault = FeedFault.throttleDownloads();

        for (int index = 0; index < 100; index++) {
            network.sealVersion();
        }

        await().atMost(TIMEOUT).until(() -> subject.getActiveRoot().getVersion() == network.getVersion() - 1);
    }

    @Test
    void subscriberGetsTheSameAnnouncementAtMostOnceASecond() throws IOException {
        network.stopSealing();
        RecordingMirror greedy = network.addMirror();
        HttpTransport transport = greedy.server.createTransport(null, AddressPolicy.ALLOW_PRIVATE);
        HttpRequest request = HttpRequest.get(network.originServer.getLocalUrl() + Announcement.PATH)
                .withHeader(
                        FeedCredential.HEADER,
                        FeedFixtures.signCredential(greedy.entry.id(), FeedCredential.ORIGIN_AUDIENCE)
                                .formatHeaderValue())
                .withTimeout(TIMEOUT);
        Stopwatch stopwatch = Stopwatch.createStarted();

        for (int count = 0; count < 5; count++) {
            assertThat(transport.send(request).join().status()).isEqualTo(200);
        }

        assertThat(stopwatch.elapsed()).isGreaterThan(Duration.ofSeconds(3));
    }

    @Test
    void refusedAnnouncementCancelsNoDownloadFromTheOrigin() throws IOException {
        var refusal = new CompletableFuture<Boolean>();
        var delayedExecutor = CompletableFuture.delayedExecutor(1, SECONDS);
        network.originFault = (route, handler) -> request -> {
            if (route.path().equals(PayloadQuery.PATH)) {
                return handler.handle(request).thenCombineAsync(refusal, (response, _) -> response, delayedExecutor);
            }
            if (request.query().isEmpty()) {
                return handler.handle(request);
            }
            return CompletableFuture.supplyAsync(
                    () -> {
                        refusal.complete(true);
                        return Response.ofText(429, "exhausted");
                    },
                    CompletableFuture.delayedExecutor(600, MILLISECONDS));
        };
        RecordingMirror subject = network.addRelay();

        await().atMost(TIMEOUT).until(() -> subject.appliedVersion > 0);
    }

    @Test
    void stalledMirrorsMoveToARootWithoutPayloadsAndRejoinTheFeed() throws IOException {
        RecordingMirror relay = network.addRelay();
        RecordingMirror running = addFollower(relay);
        running.followMirrors();
        relay.fault = FeedFault.hideAllTopics();
        await().atMost(TIMEOUT)
                .until(() -> running.synchronizer.getStatus().upstreams().isEmpty());
        awaitNewVersions(5, List.of(relay));
        network.stopSealing();
        long rootVersion = network.getVersion() - 1;
        RecordingMirror started = network.addMirror();
        List<RecordingMirror> subjects = List.of(running, started);

        started.followMirrors(relay);
        await().atMost(TIMEOUT).until(() -> started.appliedVersion == rootVersion);
        running.followMirrors(started);
        await().atMost(TIMEOUT).until(() -> running.appliedVersion == rootVersion);

        for (int index = 0; index < 2; index++) {
            network.sealVersion();
        }
        network.publishDirectory();
        for (RecordingMirror subject : subjects) {
            subject.awaitVersion(network.getVersion() - 1);
            assertThat(subject.resynchronizedVersions).isSorted();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stalledMirrorsMoveToARootOfALaterKeyEpochAndRejoinTheFeed(boolean isRecovery) throws IOException {
        network.setVersion(10_000);
        RecordingMirror relay = network.addRelay();
        RecordingMirror running = addFollower(relay);
        running.followMirrors();
        relay.fault = FeedFault.hideAllTopics();
        await().atMost(TIMEOUT)
                .until(() -> running.synchronizer.getStatus().upstreams().isEmpty());
        awaitNewVersions(3, List.of(relay));
        if (isRecovery) {
            network.recoverAtVersion(1_000);
        } else {
            network.startNextEpoch(false);
        }
        await().atMost(TIMEOUT).until(() -> relay.getActiveRoot().header().keyEpoch() == 2);
        network.stopSealing();
        long rootVersion = network.getVersion() - 1;
        RecordingMirror started = network.addMirror();
        List<RecordingMirror> subjects = List.of(running, started);

        running.followMirrors(relay);
        await().atMost(TIMEOUT).until(() -> running.appliedVersion == rootVersion);
        // This upstream announces a root of key epoch 2, and payloads of key epoch 1.
        started.followMirrors(running);
        await().atMost(TIMEOUT).until(() -> started.appliedVersion == rootVersion);

        relay.fault = HandlerDecorator.NONE;
        network.sealVersion();
        network.sealVersion();
        network.publishDirectory();
        for (RecordingMirror subject : subjects) {
            await().atMost(TIMEOUT).until(() -> subject.appliedVersion == network.getVersion());
            assertThat(subject.trustRoots).hasSize(2);
            assertThat(subject.countDrops(DropReason.INVALID)).isZero();
        }
    }

    @Test
    void stalledMirrorMovesToAnOlderRootWhileTheNewestIsUnavailable() throws IOException {
        RecordingMirror older = network.addRelay();
        RecordingMirror newer = network.addRelay();
        awaitNewVersions(1, List.of(older, newer));
        older.followMirrors();
        await().atMost(TIMEOUT)
                .until(() -> older.synchronizer.getStatus().upstreams().isEmpty());
        awaitNewVersions(5, List.of(newer));
        network.stopSealing();
        long newestVersion = network.getVersion() - 1;
        newer.awaitVersion(newestVersion);
        older.fault = FeedFault.hideAllTopics();
        newer.fault = FeedFault.hideAllTopics();
        RecordingMirror subject = network.addMirror();
        subject.unavailableVersion = newestVersion;

        subject.followMirrors(older, newer);

        await().atMost(TIMEOUT)
                .until(() -> subject.appliedVersion == older.getActiveRoot().getVersion());
        subject.unavailableVersion = -1;
        await().atMost(TIMEOUT).until(() -> subject.appliedVersion == newestVersion);
    }

    @Test
    void slowStoreDelaysNoVersionForAMinuteAndLosesNoDelta() throws IOException {
        RecordingMirror subject = network.addRelay();
        subject.complete = true;
        awaitNewVersions(1, List.of(subject));
        network.stopSealing();
        subject.editDelay = Duration.ofSeconds(1);
        for (int index = 0; index < 80; index++) {
            network.sealVersion();
        }

        await().atMost(TIMEOUT).until(() -> subject.appliedVersion >= network.getVersion() - 1);

        subject.editDelay = Duration.ZERO;
        subject.awaitVersion(network.getVersion() - 1);
        subject.assertEditsAreExact();
    }

    @Test
    void slowCompleteStoreTrailsThePublishedVersionByOneCommitAtMost() throws IOException {
        RecordingMirror subject = network.addRelay();
        subject.complete = true;
        awaitNewVersions(1, List.of(subject));
        network.stopSealing();
        List<Long> versionLags = new CopyOnWriteArrayList<>();
        subject.commitHook = () -> versionLags.add(
                subject.appliedVersion - subject.listEditVersions(0).getLast());
        subject.editDelay = Duration.ofSeconds(1);
        for (int index = 0; index < 50; index++) {
            network.sealVersion();
        }

        subject.awaitVersion(network.getVersion() - 1);

        assertThat(Collections.max(versionLags)).isEqualTo(8);
        subject.assertEditsAreExact();
    }

    /** Call while sealing is stopped. Prevents the gap of {@link #deltasThatPrecedeTheOnlyHoldersStartAreSkipped}. */
    private void startAtCommonVersion() {
        network.publishDirectory();
        await().atMost(TIMEOUT)
                .until(() ->
                        network.mirrors.stream().allMatch(mirror -> mirror.appliedVersion == network.getVersion()));
        network.resumeSealing();
    }

    private RecordingMirror missVersions(int versionCount) throws IOException {
        RecordingMirror subject = network.addRelay();
        awaitNewVersions(1, List.of(subject));
        subject.followMirrors();
        await().atMost(TIMEOUT)
                .until(() -> subject.synchronizer.getStatus().upstreams().isEmpty());
        for (int index = 0; index < versionCount; index++) {
            network.sealVersion();
        }
        network.publishDirectory();
        awaitNewVersions(1, List.of(subject));
        return subject;
    }

    private RecordingMirror addFollower(RecordingMirror... upstreams) throws IOException {
        RecordingMirror follower = network.addMirror();
        follower.followMirrors(upstreams);
        awaitNewVersions(1, List.of(follower));
        return follower;
    }

    private void awaitNewVersions(int versionCount, List<RecordingMirror> mirrors) {
        long version = network.getVersion() + versionCount;
        mirrors.forEach(mirror -> mirror.awaitVersion(version));
    }
}

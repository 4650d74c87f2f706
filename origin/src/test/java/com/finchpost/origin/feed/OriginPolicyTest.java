package com.finchpost.origin.feed;

import static com.finchpost.replica.feed.FeedCredential.ORIGIN_AUDIENCE;
import static com.finchpost.replica.feed.FeedFixtures.signCredential;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.feed.FeedCredential;
import com.finchpost.replica.feed.FeedFixtures;
import com.finchpost.replica.feed.FeedLog;
import com.finchpost.replica.feed.Payload;
import com.finchpost.replica.feed.SlotSchedule;
import com.finchpost.replica.feed.Topics;
import com.finchpost.server.HttpException;
import com.google.common.base.Ticker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("simulation")
class OriginPolicyTest {
    private static final List<DirectoryEntry> MIRRORS = FeedFixtures.createEntries("mirror", 400);
    private static final List<DirectoryEntry> ORIGINS = FeedFixtures.createEntries("origin", 1);
    private static final List<FeedCredential> CREDENTIALS = MIRRORS.stream()
            .map(mirror -> signCredential(mirror.id(), ORIGIN_AUDIENCE))
            .toList();

    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
    private final long startNanos = System.nanoTime();
    private long tickerOffsetNanos;
    private final Ticker ticker = new Ticker() {
        @Override
        public long read() {
            return System.nanoTime() + tickerOffsetNanos;
        }
    };
    private final FeedLog log = new FeedLog(120, Long.MAX_VALUE);
    private final OriginPolicy policy = new OriginPolicy(TestNetwork.NETWORK_ID, "origin-0", log, scheduler, ticker);
    private final Map<FeedCredential, CompletableFuture<Void>> requests = new HashMap<>();
    private final LongAdder sentBytes = new LongAdder();

    @BeforeEach
    void suspendTimeouts() {
        // Occupies the only thread, so that no queued request expires on a slow machine.
        var _ = scheduler.submit(() -> new CompletableFuture<>().get());
        policy.setDirectory(MIRRORS, ORIGINS);
    }

    @AfterEach
    void stopScheduler() {
        scheduler.shutdownNow();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 50})
    void egressStaysWithinTenCopiesWhenEveryMirrorAsksForEveryVersion(int backlogVersions) {
        for (int index = 0; index < 200; index++) {
            requestFromAll(CREDENTIALS, Math.max(1, sealVersion() - backlogVersions));
        }

        assertThat(sentBytes.doubleValue() / log.getAppendedBytes()).isBetween(OriginPolicy.FALLBACK_COPIES, 10.0);
    }

    @Test
    void mirrorGetsAnUnassignedTopicOnlyUpToItsReassignment() {
        DirectoryEntry mirror = MIRRORS.getFirst().withStatus(DirectoryEntry.Status.OFFLINE);
        FeedCredential credential = CREDENTIALS.getFirst();
        policy.setDirectory(List.of(mirror.withShards(List.of(0, 1))), ORIGINS);
        for (int version = 1; version <= 40; version++) {
            if (version == 20) {
                policy.setDirectory(List.of(mirror.withShards(List.of(0))), ORIGINS);
            }
            sealVersion();
            IntStream.range(0, 3).forEach(shard -> FeedFixtures.appendPayload(log, Topics.ofShard(shard), 10));
        }

        assertThat(policy.readBatch(credential, Map.of(0, 40L, 1, 40L, 2, 40L, 3, 40L))
                        .getNow(List.of()))
                .extracting(Payload::topic)
                .containsExactly(0, 1);
        assertThat(policy.readBatch(credential, Map.of(2, 20L)).getNow(List.of()))
                .isNotEmpty();
        assertThatThrownBy(() -> policy.readBatch(credential, Map.of(2, 40L))).hasMessageContaining("assigned none");
    }

    @Test
    void nodeWithoutADirectoryCallsNoMirrorUnlisted() {
        OriginPolicy starting = new OriginPolicy(TestNetwork.NETWORK_ID, "origin-0", log, scheduler, ticker);

        assertThatThrownBy(() -> starting.admitSubscriber(new FeedCredential("mirror", "")))
                .hasMessageContaining("catching up");
    }

    @Test
    void slotHolderGetsAPayloadOnceWithoutQueueing() {
        long version = sealVersion();
        String holderId = new SlotSchedule(MIRRORS, ORIGINS)
                .getSlots(Topics.GLOBAL, 1_000)
                .getFirst()
                .mirrorId();
        FeedCredential holder = signCredential(holderId, ORIGIN_AUDIENCE);
        requestFromAll(
                CREDENTIALS.stream()
                        .filter(credential -> !credential.equals(holder))
                        .toList(),
                version);

        assertThat(policy.readBatch(holder, Map.of(Topics.GLOBAL, version)).getNow(List.of()))
                .hasSize(1);
        assertThat(policy.readBatch(holder, Map.of(Topics.GLOBAL, version))).isNotDone();
    }

    @Test
    void lateSlotHolderGetsWhatItsPredecessorHasNotDownloaded() {
        long downloadedVersion = sealVersion();
        FeedCredential predecessor = findFirstSlotHolder(downloadedVersion);
        assertThat(policy.readBatch(predecessor, Map.of(Topics.GLOBAL, downloadedVersion)))
                .isDone();
        long newestVersion = 0;
        for (int index = 0; index < 15; index++) {
            newestVersion = sealVersion();
        }
        FeedCredential successor = findFirstSlotHolder(newestVersion);
        // Exhausts the fallback queue's budget.
        requestFromAll(
                CREDENTIALS.stream()
                        .filter(credential -> !credential.equals(successor))
                        .toList(),
                downloadedVersion);

        assertThat(policy.readBatch(successor, Map.of(Topics.GLOBAL, downloadedVersion)))
                .isNotDone();
        assertThat(policy.readBatch(successor, Map.of(Topics.GLOBAL, downloadedVersion + 1))
                        .getNow(List.of()))
                .hasSize(15);
        assertThat(policy.readBatch(successor, Map.of(Topics.GLOBAL, downloadedVersion + 1)))
                .isNotDone();
    }

    @Test
    void egressStaysWithinTheBudgetWhenSlotHoldersDownloadOnlyBacklogs() {
        for (int round = 0; round < 20; round++) {
            long firstVersion = sealVersion();
            for (int index = 1; index < 24; index++) {
                sealVersion();
            }
            for (FeedCredential credential : CREDENTIALS) {
                var _ = policy.readBatch(credential, Map.of(Topics.GLOBAL, firstVersion))
                        .thenAccept(batch -> sentBytes.add(Payload.sumLengths(batch)));
            }
        }

        assertThat(sentBytes.doubleValue() / log.getAppendedBytes()).isBetween(7.5, 9.0);
    }

    @Test
    void mirrorThatAsksRarelyOvertakesThoseThatAskConstantly() {
        long version = 0;
        for (int index = 0; index < 30; index++) {
            version = sealVersion();
            requestFromAll(CREDENTIALS.subList(0, 10), version);
        }
        CompletableFuture<List<Payload>> batch = policy.readBatch(CREDENTIALS.get(200), Map.of(Topics.GLOBAL, version));
        assertThat(batch).isNotDone();
        long sentBefore = sentBytes.sum();
        CompletableFuture<Long> sentWhenServed = batch.thenApply(_ -> sentBytes.sum());

        for (int index = 0; index < 30; index++) {
            sealVersion();
        }

        assertThat(sentWhenServed).isCompletedWithValue(sentBefore);
    }

    @Test
    void fallbackQueueGetsTheBudgetOfSilentSlotHolders() {
        for (int index = 0; index < 100; index++) {
            // No slot grants a version this old.
            requestFromAll(CREDENTIALS, Math.max(1, sealVersion() - 50));
        }

        assertThat(sentBytes.doubleValue() / log.getAppendedBytes()).isBetween(6.5, 7.5);
    }

    @Test
    void delistedMirrorsDoNotDelayAListedOne() {
        // An offline mirror has no slot.
        List<DirectoryEntry> offline = FeedFixtures.setStatus(MIRRORS, DirectoryEntry.Status.OFFLINE, _ -> true);
        policy.setDirectory(
                FeedFixtures.setStatus(
                        offline, DirectoryEntry.Status.DELISTED, mirror -> !mirror.equals(offline.getLast())),
                ORIGINS);
        for (int index = 0; index < 30; index++) {
            requestFromAll(CREDENTIALS, sealVersion());
            sealVersion();

            assertThat(requests.get(CREDENTIALS.getLast())).isCompleted();
        }
    }

    @Test
    void volunteersDoNotDelayAShield() {
        // An offline mirror has no slot.
        List<DirectoryEntry> entries =
                new ArrayList<>(FeedFixtures.setStatus(MIRRORS, DirectoryEntry.Status.OFFLINE, _ -> true));
        entries.add(entries.removeLast().toShield());
        policy.setDirectory(entries, ORIGINS);
        for (int index = 0; index < 30; index++) {
            requestFromAll(CREDENTIALS, sealVersion());
            sealVersion();

            assertThat(requests.get(CREDENTIALS.getLast())).isCompleted();
        }
    }

    @Test
    void newRequestReplacesTheQueuedOneOfTheSameMirror() {
        long version = sealVersion();
        requestFromAll(CREDENTIALS, version);

        assertThat(policy.readBatch(CREDENTIALS.getLast(), Map.of(Topics.GLOBAL, version)))
                .isNotDone();
        assertThat(requests.get(CREDENTIALS.getLast())).isCompletedExceptionally();
    }

    @Test
    void credentialOfAnotherKeyAudienceNetworkOrMirrorIsRefused() {
        policy.admitSubscriber(CREDENTIALS.getFirst());
        for (FeedCredential credential : List.of(
                FeedCredential.sign(
                        TestNetwork.NETWORK_ID, "mirror-0", ORIGIN_AUDIENCE, TestNetwork.deriveKey("mirror-1")),
                FeedCredential.sign("other", "mirror-0", ORIGIN_AUDIENCE, TestNetwork.deriveKey("mirror-0")),
                signCredential("mirror-0", "mirror-1"),
                signCredential("unlisted", ORIGIN_AUDIENCE))) {
            assertThatThrownBy(() -> policy.admitSubscriber(credential)).isInstanceOf(HttpException.class);
        }
    }

    @Test
    void cachedCredentialEndsWithItsDirectoryEntry() {
        policy.admitSubscriber(CREDENTIALS.getFirst());

        policy.setDirectory(MIRRORS.subList(1, 10), ORIGINS);

        assertThatThrownBy(() -> policy.admitSubscriber(CREDENTIALS.getFirst()))
                .hasMessageContaining("does not list mirror mirror-0");
    }

    @Test
    void debtOfALargePayloadDelaysNoLaterManifest() {
        policy.setDirectory(FeedFixtures.setStatus(MIRRORS, DirectoryEntry.Status.OFFLINE, _ -> true), ORIGINS);
        long largeVersion = sealVersion(5_000_000);
        for (int index = 0; index < 20; index++) {
            sealVersion(500);
        }
        requestFromAll(CREDENTIALS.subList(0, 20), largeVersion);

        CompletableFuture<List<Payload>> batch =
                policy.readBatch(CREDENTIALS.getFirst(), Map.of(Topics.GLOBAL, largeVersion + 1));
        sealVersion(500);

        assertThat(batch.getNow(List.of())).isNotEmpty();
        assertThat(sentBytes.doubleValue() / log.getAppendedBytes())
                .as("copies, with those of the unused slots")
                .isBetween(6.0, 8.5);
    }

    @Test
    void requestForACheckpointOvertakesDownloads() {
        policy.setDirectory(FeedFixtures.setStatus(MIRRORS, DirectoryEntry.Status.OFFLINE, _ -> true), ORIGINS);
        long version = sealVersion();
        for (FeedCredential credential : CREDENTIALS) {
            var _ = policy.readBatch(credential, Map.of(Topics.GLOBAL, version, Topics.ofShard(0), version));
        }

        CompletableFuture<List<Payload>> batch =
                policy.readBatch(CREDENTIALS.getFirst(), Map.of(Topics.GLOBAL, version));
        sealVersion();

        assertThat(batch.getNow(List.of())).isNotEmpty();
    }

    @Test
    void announcementsShareTheBudgetWithPayloadsAndReachEveryMirror() {
        policy.setDirectory(FeedFixtures.setStatus(MIRRORS, DirectoryEntry.Status.OFFLINE, _ -> true), ORIGINS);
        Set<FeedCredential> served = new HashSet<>();
        LongAdder announcementBytes = new LongAdder();

        for (int index = 0; index < 20; index++) {
            requestFromAll(CREDENTIALS, sealVersion(20_000));
            policy.serveAnnouncements();
            for (FeedCredential credential : CREDENTIALS) {
                var _ = policy.admitAnnouncement(credential, 1_000).thenRun(() -> {
                    served.add(credential);
                    announcementBytes.add(1_000);
                });
            }
        }

        assertThat((sentBytes.doubleValue() + announcementBytes.doubleValue()) / log.getAppendedBytes())
                .isLessThan(8.5);
        assertThat(sentBytes.doubleValue() / log.getAppendedBytes()).isGreaterThan(3);
        assertThat(served).hasSameSizeAs(CREDENTIALS);
    }

    @Test
    void slotHolderGetsAnnouncementsWhenTheBudgetIsExhausted() {
        sealVersion();
        String holderId = new SlotSchedule(MIRRORS, ORIGINS)
                .getSlots(Topics.GLOBAL, 1_000)
                .getFirst()
                .mirrorId();

        assertThat(CREDENTIALS.stream()
                        .filter(credential ->
                                policy.admitAnnouncement(credential, 100_000).isDone()))
                .hasSizeLessThan(CREDENTIALS.size() / 2);
        assertThat(policy.admitAnnouncement(signCredential(holderId, ORIGIN_AUDIENCE), 1_000))
                .isCompleted();
    }

    @Test
    void payloadsKeepHalfOfTheBudgetBesideAnnouncementsAndADebt() {
        policy.setDirectory(FeedFixtures.setStatus(MIRRORS, DirectoryEntry.Status.OFFLINE, _ -> true), ORIGINS);
        long largeVersion = sealVersion(5_000_000);
        sealVersion();
        requestFromAll(CREDENTIALS.subList(0, 20), largeVersion);
        sentBytes.reset();

        for (int index = 0; index < 20; index++) {
            for (FeedCredential credential : CREDENTIALS) {
                var _ = policy.admitAnnouncement(credential, 1_000);
            }
            requestFromAll(CREDENTIALS, sealVersion());
        }

        assertThat(sentBytes.doubleValue() / (20 * 10_000))
                .as("copies, of a budget of 7")
                .isGreaterThan(3.3);
    }

    @Test
    void slotHoldersAnnouncementsStayWithinTheBudgetOfAnIdleStream() {
        policy.setDirectory(
                IntStream.range(0, MIRRORS.size())
                        .mapToObj(index -> MIRRORS.get(index).withShards(List.of(index % 16)))
                        .toList(),
                ORIGINS);
        sealVersion(1_100);
        // Exhausts the burst allowance.
        for (FeedCredential credential : CREDENTIALS) {
            var _ = policy.admitAnnouncement(credential, 100_000);
        }

        // Resets the cluster time after the slow verification of the credentials, so that no term starts below.
        sealVersion(1_100);
        var _ = countAdmittedAnnouncements();

        long admittedCount = countAdmittedAnnouncements();

        assertThat(admittedCount).isGreaterThanOrEqualTo(SlotSchedule.SLOTS_PER_TOPIC);
        assertThat(admittedCount * 420.0).isLessThan(8.5 * 1_100);
        for (int index = 0; index < 24; index++) {
            sealVersion(1);
        }
        assertThat(countAdmittedAnnouncements())
                .as("first announcements of new terms")
                .isGreaterThan(16 * 2);
    }

    @Test
    void knownIssueFirstAnnouncementsOfSlotsAreCharged() {
        policy.setDirectory(
                IntStream.range(0, MIRRORS.size())
                        .mapToObj(index -> MIRRORS.get(index).withShards(List.of(index % 16)))
                        .toList(),
                ORIGINS);
        sealVersion(1_100);

        long admittedBytes = 420 * countAdmittedAnnouncements();

        assertThatThrownBy(() -> assertThat(admittedBytes).isLessThan(AnnouncementQueue.MAX_BUDGET_BYTES + 9_350))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void mirrorsWithoutAMeshStayWithin60VersionsOfAnIdleStream() {
        requestIdleStream(48, 120);

        assertThat(sentBytes.sum()).isGreaterThan(48 * 60L * 1_100);
    }

    @Test
    void minimumBudgetDoesNotGrowWithTheFleet() {
        requestIdleStream(400, 120);

        long slotBytes = 2L * SlotSchedule.SLOTS_PER_TOPIC * log.getAppendedBytes();
        assertThat(sentBytes.sum())
                .isLessThan(64 * 1024 * (NANOSECONDS.toSeconds(ticker.read() - startNanos) + 1) + slotBytes);
    }

    /** An expected failure: the minimum budget covers about 50 copies of an idle stream. */
    @Test
    void knownIssueHundredsOfMirrorsWithoutAMeshStayWithin60VersionsOfAnIdleStream() {
        requestIdleStream(400, 120);

        assertThat(sentBytes.sum()).isPositive();
        assertThatThrownBy(() -> assertThat(sentBytes.sum()).isGreaterThan(400 * 60L * 1_100))
                .isInstanceOf(AssertionError.class);
    }

    /** Seals one version per second of {@link #ticker}, and requests each for {@code mirrorCount} mirrors. */
    private void requestIdleStream(int mirrorCount, int versionCount) {
        for (int index = 0; index < versionCount; index++) {
            tickerOffsetNanos += SECONDS.toNanos(1);
            requestFromAll(CREDENTIALS.subList(0, mirrorCount), sealVersion(1_100));
        }
    }

    private static FeedCredential findFirstSlotHolder(long version) {
        SlotSchedule.Slot slot = new SlotSchedule(MIRRORS, ORIGINS)
                .getSlots(Topics.GLOBAL, version * 1_000)
                .getFirst();
        return signCredential(slot.mirrorId(), ORIGIN_AUDIENCE);
    }

    private long countAdmittedAnnouncements() {
        return CREDENTIALS.stream()
                .filter(credential -> policy.admitAnnouncement(credential, 420).state() == Future.State.SUCCESS)
                .count();
    }

    private long sealVersion() {
        return sealVersion(10_000);
    }

    private long sealVersion(int byteCount) {
        long version = FeedFixtures.appendPayload(log, Topics.GLOBAL, byteCount);
        policy.recordVersion(
                new VersionHeader(
                        TestNetwork.NETWORK_ID,
                        1,
                        version,
                        version * 1_000,
                        4,
                        TreeHashes.EMPTY_BUCKET,
                        TreeHashes.EMPTY_BUCKET),
                byteCount);
        return version;
    }

    private void requestFromAll(List<FeedCredential> credentials, long version) {
        for (FeedCredential credential : credentials) {
            if (!requests.containsKey(credential) || requests.get(credential).isDone()) {
                requests.put(
                        credential,
                        policy.readBatch(credential, Map.of(Topics.GLOBAL, version))
                                .thenAccept(batch -> sentBytes.add(Payload.sumLengths(batch))));
            }
        }
    }
}

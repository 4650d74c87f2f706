package com.finchpost.mirror.forward;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.mirror.repair.FleetTestBase;
import com.finchpost.mirror.repair.TestMirror;
import com.finchpost.mirror.storage.DeltaBatch;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.ShardSet;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.replica.lookup.SectionHandler;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.replica.testing.TestServer;
import com.finchpost.server.Metrics;
import com.finchpost.server.admission.MemoryBudget;
import com.finchpost.transport.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("integration")
class ForwarderTest extends FleetTestBase {
    private static final int COMPANY_COUNT = 100;

    @BeforeEach
    void loadRecords() throws Exception {
        sealVersion(
                IntStream.range(0, COMPANY_COUNT)
                        .mapToObj(index -> TestOrigin.createPut(TestOrigin.createKey(index, 0), "review-" + index))
                        .toList(),
                true);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void faultyRegionalHolderIsBypassedThroughAnotherRegion(TestServer.Fault fault) throws Exception {
        TestMirror faulty = startHolder("faulty", "europe");
        startHolder("remote", "asia");
        TestMirror mirror = startMirror("partial", "europe", List.of());
        faulty.server().setFault(fault);
        origin.getServer().setFault(TestServer.Fault.WITHHOLD);

        checkAllCompanies(mirror);
    }

    @Test
    void requestsSpreadOverRegionalHoldersAndAvoidAFaultyOne() throws Exception {
        List<TestMirror> honest = List.of(startHolder("first", "europe"), startHolder("second", "europe"));
        TestMirror faulty = startHolder("faulty", "europe");
        TestMirror mirror = startMirror("partial", "europe", List.of());
        faulty.server().setFault(TestServer.Fault.TAMPER);

        checkAllCompanies(mirror);

        assertThat(honest).allMatch(holder -> holder.server().countRequests(SectionHandler.PATH) > 0);
        assertThat(faulty.server().countRequests(SectionHandler.PATH)).isLessThan(COMPANY_COUNT / 5);
    }

    @Test
    void holderWithoutTheNewestRootSuppliesThatVersionWhileTheOriginIsDown() throws Exception {
        TestMirror holder = startHolder("holder", "europe");
        TestMirror mirror = startMirror("partial", "europe", List.of());
        List<Mutation> delta = List.of(TestOrigin.createPut(SCORE_KEY, "5"));
        SignedRoot root = origin.publishVersion(TreeId.DATA, delta);
        applyLatestVersion(holder, new DeltaBatch(delta, ShardSet.EMPTY));
        applyLatestVersion(mirror, new DeltaBatch(List.of(), ShardSet.EMPTY));
        origin.getServer().close();

        mirror.replica().activate(root);

        assertThat(mirror.server().lookUpValue(SCORE_KEY)).isEqualTo("5@" + root.getVersion());
    }

    @Test
    void sectionBeyondTheClientsShareOfMemoryIsRefusedAfterOneRequest() throws Exception {
        sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "x".repeat(128 * 1024))), true);
        TestMirror holder = startHolder("holder", "europe");
        TestMirror mirror = startMirror("partial", "europe", List.of());
        // After a verified response, the holder gets a request alone.
        assertThat(mirror.server().lookUpValue(TestOrigin.createKey(0, 0))).isEqualTo("review-0@2");
        long requestCount = holder.server().countRequests(SectionHandler.PATH);
        // Enough for the compressed section, but not for verifying it.
        mirror.server().getHttpServer().getMemoryBudget().setLimit(250_000);

        assertThat(mirror.server().sendLookup(SCORE_QUERY, "").join().getBodyText())
                .contains("memory");
        assertThat(holder.server().countRequests(SectionHandler.PATH)).isEqualTo(requestCount + 1);

        mirror.server().getHttpServer().getMemoryBudget().setLimit(2_000_000);
        assertThat(mirror.server().sendLookup(SCORE_QUERY, "").join().status()).isEqualTo(200);
    }

    @Test
    void lookupsAreCountedByWhetherTheyWaitedForAnotherNode() throws Exception {
        startHolder("holder", "europe");
        TestMirror mirror = startMirror("partial", "europe", List.of());

        for (int count = 0; count < 3; count++) {
            assertThat(mirror.server().lookUpValue(TestOrigin.createKey(0, 0))).isEqualTo("review-0@1");
        }

        assertThat(mirror.server().getHttpServer().getMetrics().renderText())
                .contains(
                        "finchpost_lookups_total{source=\"remote\"} 1",
                        "finchpost_lookups_total{source=\"local\"} 2",
                        "finchpost_lookup_duration_seconds_count 3");
    }

    @Test
    void outdatedSectionIsRevalidatedAndReleasesItsMemory() throws Exception {
        RecordKey key = TestOrigin.createKey(0, 0);
        sealVersion(List.of(TestOrigin.createRandomPut(key, 20_000, new Random(1))), true);
        startHolder("holder", "europe");
        TestMirror mirror = startMirror("partial", "europe", List.of());
        String original = mirror.server().lookUpValue(key);
        MemoryBudget budget = mirror.server().getHttpServer().getMemoryBudget();
        // The client's open connection remains charged.
        double idleUtilization = budget.getUtilization();
        sealVersion(List.of(TestOrigin.createPut(TestOrigin.createKey(0, 1), "new")), true);

        assertThat(mirror.server().lookUpValue(key)).isEqualTo(original.replaceFirst("@2$", "@3"));

        Metrics metrics = mirror.server().getHttpServer().getMetrics();
        assertThat(metrics.renderText())
                .containsPattern("encoding=\"section\"} 20\\d{3}\\b")
                .containsPattern("encoding=\"difference\"} \\d{2,3}\\b");
        await().atMost(TIMEOUT).until(() -> budget.getUtilization() <= idleUtilization);
    }

    @Test
    void deadHolderIsBypassedThroughTheOrigin() throws Exception {
        TestMirror holder = startHolder("holder", "europe");
        TestMirror mirror = startMirror("partial", "europe", List.of());
        stopMirror(holder);

        checkAllCompanies(mirror);
    }

    @Test
    void penalizedHolderIsUsedWhenNoOtherSourceRemains() throws Exception {
        TestMirror holder = startHolder("holder", "europe");
        TestMirror mirror = startMirror("partial", "europe", List.of());
        origin.getServer().close();
        holder.server().setFault(TestServer.Fault.TAMPER);
        Query query = Query.of(KeyRange.ofPoint(TestOrigin.createKey(0, 0)));
        assertThat(mirror.server().sendLookup(query, "").join().status()).isEqualTo(429);

        holder.server().setFault(TestServer.Fault.NONE);

        checkAllCompanies(mirror);
    }

    @Test
    void onlyLiveHolderIsFoundBehindManyDeadOnes() throws Exception {
        TestMirror holder = startHolder("holder", "asia");
        TestMirror mirror = startMirror("partial", "europe", List.of());
        origin.getServer().close();
        List<DirectoryEntry> entries = new ArrayList<>(List.of(holder.entry()));
        for (int index = 0; index < 24; index++) {
            // These URLs answer 404 to every request, and their weight ranks them first.
            entries.add(new DirectoryEntry(
                    "dead-" + index,
                    "asia",
                    holder.server().getUrl() + "/dead-" + index,
                    Integer.MAX_VALUE,
                    DirectoryEntry.Status.ONLINE,
                    "",
                    "dead",
                    TestMirror.SHARD_COUNT,
                    ALL_SHARDS));
        }
        mirror.peers().setDirectory(entries, List.of());
        mirror.holders().updateRanking();
        Query query = Query.of(KeyRange.ofPoint(TestOrigin.createKey(0, 0)));

        await().atMost(TIMEOUT)
                .until(() -> mirror.server().sendLookup(query, "").join().status() == 200);

        assertThat(mirror.server().lookUpValue(TestOrigin.createKey(0, 0))).isEqualTo("review-0@1");
    }

    @Test
    void forwardedRequestIsNeverForwardedAgain() throws Exception {
        sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "4")), true);
        TestMirror mirror = startMirror("partial", "europe", List.of());
        Hash bucketHash = mirror.replica()
                .getLatest()
                .getBucketHash(TreeId.DATA, SCORE_KEY.partitionHash().getBucketIndex(TestOrigin.BUCKET_BITS));

        HttpResponse response = mirror.server()
                .getTransport()
                .send(SectionHandler.createRequest(mirror.server().getUrl(), SCORE_QUERY, bucketHash, null))
                .join();

        assertThat(response.status()).isEqualTo(404);
        assertThat(origin.getServer().countRequests(SectionHandler.PATH)).isZero();
    }

    @Test
    void unavailableBucketStateFallsBackToAnOlderVersionButNotBelowMinVersion() throws Exception {
        sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "4")), true);
        TestMirror mirror = startMirror("partial", "europe", List.of());
        assertThat(mirror.server().lookUpValue(SCORE_KEY)).isEqualTo("4@2");
        sealVersion(List.of(), true);
        sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "5")), true);
        origin.getServer().setFault(TestServer.Fault.TAMPER);

        assertThat(mirror.server().lookUpValue(SCORE_KEY)).isEqualTo("4@3");
        assertThat(mirror.server()
                        .sendLookup(SCORE_QUERY, "&min_version=4")
                        .join()
                        .status())
                .isEqualTo(429);
    }

    @Test
    void holderThatInflatesItsResponseIsBypassed() throws Exception {
        TestMirror holder = startHolder("holder", "europe");
        TestMirror mirror = startMirror("partial", "europe", List.of());
        // A block that claims 200,000 bytes of content.
        holder.server()
                .rewriteBodies(
                        SectionHandler.PATH,
                        _ -> new ByteWriter().writeU8(1).writeVarint(200_000).toByteArray());
        mirror.server().getHttpServer().getMemoryBudget().setLimit(250_000);

        assertThat(mirror.server().lookUpValue(TestOrigin.createKey(0, 0))).isEqualTo("review-0@1");
    }

    @Test
    void zstdFrameOfAPeerIsNotRelayed() throws Exception {
        String value = "review ".repeat(500);
        sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, value)), true);
        TestMirror mirror = startMirror("partial", "europe", List.of());
        origin.getServer().rewriteBodies(SectionHandler.PATH, PaddedFrames::padSection);

        assertThat(mirror.server().sendLookup(SCORE_QUERY, "").join().body())
                .containsSequence(PaddedFrames.encodeSection(origin, SCORE_QUERY));
        assertThat(mirror.server().lookUpValue(SCORE_KEY)).isEqualTo(value + "@2");
    }

    private static void checkAllCompanies(TestMirror mirror) throws VerificationException {
        for (int index = 0; index < COMPANY_COUNT; index++) {
            assertThat(mirror.server().lookUpValue(TestOrigin.createKey(index, 0)))
                    .isEqualTo("review-" + index + "@1");
        }
    }
}

package com.finchpost.mirror.forward;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.mirror.peer.Peer;
import com.finchpost.mirror.peer.Service;
import com.finchpost.mirror.repair.FleetTestBase;
import com.finchpost.mirror.repair.TestMirror;
import com.finchpost.mirror.storage.DeltaBatch;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.index.IndexKeys;
import com.finchpost.protocol.oblivious.PrivateLookup;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.ShardSet;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.replica.lookup.SectionBatch;
import com.finchpost.replica.lookup.SectionHandler;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.replica.testing.TestServer;
import com.finchpost.transport.HttpRequest;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("integration")
class RefreshTest extends FleetTestBase {
    private TestMirror holder;
    private TestMirror mirror;

    @BeforeEach
    void readScoreRepeatedly() throws Exception {
        sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "1")), true);
        holder = startHolder("holder", "europe");
        mirror = startMirror("partial", "europe", List.of());
        await().atMost(TIMEOUT)
                .until(() -> !mirror.holders()
                        .selectHolders(0, 1, _ -> true)
                        .usable()
                        .isEmpty());
        for (int count = 0; count < 3; count++) {
            assertThat(mirror.server().lookUpValue(SCORE_KEY)).isEqualTo("1@1");
        }
        await().atMost(TIMEOUT).until(() -> mirror.cache().getEntries().getWrittenBytes() > 0);
    }

    @Test
    void everyVersionIsAnsweredLocallyAndOnlyOnceItIsActive() throws Exception {
        long requestCount = holder.server().countRequests(SectionHandler.PATH);
        SignedRoot edit = publishMutation(TestOrigin.createPut(SCORE_KEY, "2"));
        waitForRefreshCount(1);
        SignedRoot takedown = publishMutation(new Mutation.Delete(SCORE_KEY));
        SignedRoot recreation = publishMutation(TestOrigin.createPut(SCORE_KEY, "4"));
        waitForRefreshCount(2);

        assertThat(mirror.server().lookUpValue(SCORE_KEY)).isEqualTo("1@1");
        mirror.replica().activate(edit);
        assertThat(mirror.server().lookUpValue(SCORE_KEY)).isEqualTo("2@2");
        mirror.replica().activate(takedown);
        assertThat(mirror.server().lookUpValue(SCORE_KEY)).isEqualTo("absent@3");
        mirror.replica().activate(recreation);
        assertThat(mirror.server().lookUpValue(SCORE_KEY)).isEqualTo("4@4");
        assertThat(holder.server().countRequests(SectionHandler.PATH)).isEqualTo(requestCount);
    }

    @Test
    void firstPageWithCountsIsRefreshed() throws Exception {
        Hash company = SCORE_KEY.partitionHash();
        Query query = Query.of(
                CompanyKeys.createScoreRange(company),
                CompanyKeys.createReviewRange(company, CompanyKeys.DEFAULT_PAGE_SIZE),
                KeyRange.ofPoint(IndexKeys.createSummaryKey(company)));
        long writtenBytes = mirror.cache().getEntries().getWrittenBytes();
        for (int count = 0; count < 3; count++) {
            assertThat(mirror.server().sendLookup(query, "").join().status()).isEqualTo(200);
        }
        await().atMost(TIMEOUT).until(() -> mirror.cache().getEntries().getWrittenBytes() > writtenBytes);

        publishMutation(TestOrigin.createPut(SCORE_KEY, "2"));

        // The other section is the score's.
        waitForRefreshCount(2);
    }

    @Test
    void sectionOfAPrivateLookupIsNotRefreshed() throws Exception {
        var lookup = new PrivateLookup(Query.of(CompanyKeys.createReviewRange(SCORE_KEY.partitionHash(), 1)), "relay");
        HttpRequest request = HttpRequest.get(mirror.server().getUrl() + lookup.formatTarget())
                .withHeader(PrivateLookup.OPERATOR_HEADER, lookup.relayOperator());
        long writtenBytes = mirror.cache().getEntries().getWrittenBytes();
        for (int count = 0; count < 3; count++) {
            assertThat(holder.server().getTransport().send(request).join().status())
                    .isEqualTo(200);
        }
        await().atMost(TIMEOUT).until(() -> mirror.cache().getEntries().getWrittenBytes() > writtenBytes);

        // The only key that the refresher can find is that of the score, which was read directly.
        assertThat(mirror.cache()
                        .getEntries()
                        .listIds(
                                SCORE_KEY.partitionHash().getBucketIndex(TestOrigin.BUCKET_BITS),
                                TestOrigin.BUCKET_BITS))
                .hasSize(1);
    }

    @Test
    void sectionsBeyondOneBatchOfAShardAreRefreshedToo() throws Exception {
        int queriesPerCompany = 11;
        // Adjacent buckets, far from the score's. The index holds 16 keys of one company.
        long firstWord = (SCORE_KEY.partitionHash().word0() & Long.MIN_VALUE) ^ Long.MIN_VALUE;
        List<RecordKey> keys = LongStream.range(0, 3)
                .mapToObj(index -> new Hash(firstWord + (index << (Long.SIZE - TestOrigin.BUCKET_BITS)), 1, 2, 3))
                .map(company -> new RecordKey(company, SCORE_KEY.sortKey()))
                .toList();
        mirror.replica().activate(publishMutations(Lists.transform(keys, key -> TestOrigin.createPut(key, "1"))));
        for (int index = 0; index < keys.size() * queriesPerCompany; index++) {
            Hash company = keys.get(index / queriesPerCompany).partitionHash();
            Query query = Query.of(CompanyKeys.createReviewRange(company, 1 + index % queriesPerCompany));
            long writtenBytes = mirror.cache().getEntries().getWrittenBytes();
            for (int count = 0; count < 2; count++) {
                assertThat(mirror.server().sendLookup(query, "").join().status())
                        .isEqualTo(200);
            }
            await().atMost(TIMEOUT)
                    .pollInterval(Duration.ofMillis(5))
                    .until(() -> mirror.cache().getEntries().getWrittenBytes() > writtenBytes);
        }

        publishMutations(Lists.transform(keys, key -> TestOrigin.createPut(key, "2")));

        waitForRefreshCount(SectionBatch.MAX_ENTRY_COUNT + 1);
        assertThat(holder.server().countRequests(SectionBatch.PATH)).isEqualTo(2);
    }

    @Test
    void editsWithoutReadsStopTheRefreshes() throws Exception {
        // The two repeated reads allow eight refreshes.
        for (int count = 1; count <= 8; count++) {
            mirror.replica().activate(publishMutation(TestOrigin.createPut(SCORE_KEY, "edit-" + count)));
            waitForRefreshCount(count);
        }
        mirror.replica().activate(publishMutation(TestOrigin.createPut(SCORE_KEY, "last")));

        await().during(Duration.ofMillis(500)).until(() -> holder.server().countRequests(SectionBatch.PATH) == 8);
        assertThat(mirror.server().lookUpValue(SCORE_KEY)).isEqualTo("last@10");
    }

    @Test
    void forgedBatchBansTheHolderAndIsNotServed() throws Exception {
        holder.server().setFault(TestServer.Fault.TAMPER);
        mirror.replica().activate(publishMutation(TestOrigin.createPut(SCORE_KEY, "2")));
        await().atMost(TIMEOUT).until(mirror.peers().getPeer(holder.entry())::isBanned);

        assertThat(mirror.server().lookUpValue(SCORE_KEY)).isEqualTo("2@2");
    }

    @Test
    void holderWithoutTheRouteStillSuppliesSections() throws Exception {
        Peer peer = mirror.peers().getPeer(holder.entry());
        holder.server().setFault(TestServer.Fault.WITHHOLD);
        mirror.replica().activate(publishMutation(TestOrigin.createPut(SCORE_KEY, "2")));
        await().atMost(TIMEOUT).until(() -> peer.countFailures(Service.REFRESH) > 0);

        assertThat(peer.acceptsRequests(Service.LOOKUP)).isTrue();
        assertThat(origin.getServer().countRequests(SectionBatch.PATH)).isZero();
    }

    @Test
    void zstdFrameOfABatchIsNotRelayed() throws Exception {
        holder.server()
                .rewriteBodies(
                        SectionBatch.PATH,
                        _ -> new ByteWriter()
                                .writeU8(1)
                                .writeVarintPrefixed(Bytes.wrap(
                                        PaddedFrames.padSection(PaddedFrames.encodeSection(origin, SCORE_QUERY))))
                                .toByteArray());

        SignedRoot root = publishMutation(TestOrigin.createPut(SCORE_KEY, "review ".repeat(110)));
        waitForRefreshCount(1);
        mirror.replica().activate(root);

        assertThat(mirror.server().sendLookup(SCORE_QUERY, "").join().body())
                .containsSequence(PaddedFrames.encodeSection(origin, SCORE_QUERY));
    }

    private SignedRoot publishMutation(Mutation mutation) throws Exception {
        return publishMutations(List.of(mutation));
    }

    /** Publishes a version on both mirrors, and returns its root, which neither has. */
    private SignedRoot publishMutations(List<Mutation> mutations) throws Exception {
        SignedRoot root = origin.sealVersion(mutations);
        applyLatestVersion(holder, new DeltaBatch(mutations, ShardSet.EMPTY));
        applyLatestVersion(mirror, new DeltaBatch(List.of(), ShardSet.EMPTY));
        return root;
    }

    private void waitForRefreshCount(int count) {
        await().atMost(TIMEOUT)
                .until(() -> mirror.server()
                        .getHttpServer()
                        .getMetrics()
                        .renderText()
                        .contains("\nfinchpost_refreshed_sections_total " + count));
    }
}

package com.finchpost.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.testing.ReferenceTree;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.replica.lookup.SectionHandler;
import com.finchpost.replica.testing.OriginTestBase;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaEndpointsTest extends OriginTestBase {
    @Test
    void cachedSectionIsServedUnderNewRootsUntilItsBucketChanges() throws Exception {
        origin.sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "4")));
        assertThat(origin.getServer().lookUpValue(SCORE_KEY)).isEqualTo("4@1");
        assertThat(origin.getServer().lookUpValue(SCORE_KEY)).isEqualTo("4@1");

        origin.sealVersion(List.of(TestOrigin.createPut(TestOrigin.createKey(1, 1), "other")));
        assertThat(origin.getServer().lookUpValue(SCORE_KEY)).isEqualTo("4@2");
        assertThat(origin.getServer().getHttpServer().getMetrics().renderText())
                .containsPattern("sections_total\\{source=\"store\"} 1\\b");

        origin.sealVersion(List.of(new Mutation.Delete(SCORE_KEY)));
        assertThat(origin.getServer().lookUpValue(SCORE_KEY)).isEqualTo("absent@3");
    }

    @Test
    void repeatedLookupsStayValidWhileEveryTopTreeLevelChanges() throws Exception {
        origin.sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "4")));
        int bucketIndex = SCORE_KEY.partitionHash().getBucketIndex(TestOrigin.BUCKET_BITS);
        for (int level = 0; level < TestOrigin.BUCKET_BITS; level++) {
            Hash siblingPartition =
                    new Hash((long) (bucketIndex ^ (1 << level)) << (Long.SIZE - TestOrigin.BUCKET_BITS), 0, 0, 0);
            SignedRoot root = origin.sealVersion(
                    List.of(TestOrigin.createPut(new RecordKey(siblingPartition, Bytes.EMPTY), "other")));
            for (int repetition = 0; repetition < 4; repetition++) {
                assertThat(origin.getServer().lookUpValue(SCORE_KEY)).isEqualTo("4@" + root.getVersion());
            }
        }
    }

    @Test
    void busyNodeKeepsAnswersApartByQueryAndVersion() throws Exception {
        RecordKey otherKey = TestOrigin.createKey(7, 0);
        for (int version = 1; version <= 2; version++) {
            origin.sealVersion(List.of(
                    TestOrigin.createPut(SCORE_KEY, "score " + version), TestOrigin.createPut(otherKey, "other")));
            // Beyond AnswerCache.UNCACHED_ANSWER_COUNT.
            for (int repetition = 0; repetition < 300; repetition++) {
                assertThat(origin.getServer().lookUpValue(SCORE_KEY)).isEqualTo("score " + version + "@" + version);
                assertThat(origin.getServer().lookUpValue(otherKey)).isEqualTo("other@" + version);
            }
        }
    }

    @Test
    void postedBatchEqualsTheReferenceAnswer() throws Exception {
        List<Mutation> records = TestOrigin.createRecords(50, 5, 200, random);
        SignedRoot root = origin.sealVersion(records);
        Map<RecordKey, Bytes> model = new TreeMap<>();
        records.forEach(mutation -> ReferenceTree.applyMutation(model, mutation));
        Query query = new Query(IntStream.range(0, 64)
                .mapToObj(index -> CompanyKeys.createReviewRange(
                        TestOrigin.createKey(index, 0).partitionHash(), 2))
                .toList());

        HttpResponse response = origin.getServer()
                .getTransport()
                .send(HttpRequest.post(
                        origin.getServer().getUrl() + "/v1/lookup",
                        ("q=" + BinaryParameters.encode(query.encode())).getBytes(UTF_8)))
                .join();

        assertThat(response.body())
                .isEqualTo(new ReferenceTree(TestOrigin.BUCKET_BITS, model).encodeAnswer(root, TreeId.DATA, query));
    }

    @Test
    void sameQueryOnBothTreesGetsSeparateAnswers() throws Exception {
        origin.publishVersion(TreeId.DIRECTORY, List.of(TestOrigin.createPut(SCORE_KEY, "directory")));
        origin.sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "data")));
        assertThat(origin.getServer().lookUpValue(SCORE_KEY)).isEqualTo("data@2");

        HttpResponse response = origin.getServer()
                .sendGet("/v1/directory?q=" + BinaryParameters.encode(SCORE_QUERY.encode()))
                .join();

        assertThat(Answer.decode(response.body())
                        .verifyProof(TreeId.DIRECTORY, SCORE_QUERY)
                        .getFirst()
                        .findFirstValue())
                .contains(Bytes.ofUtf8("directory"));
        assertThat(origin.getServer().lookUpValue(SCORE_KEY)).isEqualTo("data@2");
    }

    @Test
    void nodeBehindMinVersionAnswersOnceTheClientSuppliesTheRoot() throws Exception {
        SignedRoot first = origin.sealVersion(List.of());
        SignedRoot second = origin.publishVersion(TreeId.DATA, List.of());

        HttpResponse behind =
                origin.getServer().sendLookup(SCORE_QUERY, "&min_version=2").join();
        assertThat(behind.status()).isEqualTo(409);
        assertThat(SignedRoot.decode(behind.body())).isEqualTo(first);

        assertThat(Answer.decode(sendWithRoot(second).body()).getRoot()).isEqualTo(second);
    }

    @Test
    void versionThatNeverArrivesEndsTheWaitWithStatus409() throws Exception {
        origin.sealVersion(List.of());

        assertThat(sendWithRoot(TestOrigin.NETWORK.signRoot(2, 0, new ReferenceTree(0, Map.of())))
                        .status())
                .isEqualTo(409);
    }

    @Test
    void sectionOfAnUnpublishedBucketHashIsNotFound() throws Exception {
        origin.sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "4")));
        HttpRequest request =
                SectionHandler.createRequest(origin.getServer().getUrl(), SCORE_QUERY, TreeHashes.EMPTY_BUCKET, null);

        assertThat(origin.getServer().getTransport().send(request).join().status())
                .isEqualTo(404);
    }

    @Test
    void trustChainStartsAfterTheGivenEpoch() throws Exception {
        TrustRoot second = TestNetwork.createEpoch(2, false).trustRoot();
        origin.getReplica().addTrustRoot(second);

        assertThat(TrustChain.decode(origin.getServer()
                                .sendGet("/v1/trust?after=1")
                                .join()
                                .body())
                        .roots())
                .containsExactly(second);
    }

    @ParameterizedTest
    @CsvSource({
        "/v1/lookup, parameter q is missing",
        "/v1/lookup?q=*, parameter q is not base64url",
        "/v1/lookup?q=AQA, query has 0 ranges",
        "/v1/lookup?q=AQA&min_version=-1, parameter min_version",
        "/v1/lookup?q=AQA&min_version=2&root=AA, parameter root",
        "/v1/time?nonce=AA, parameter nonce has 1 bytes",
        "/v1/trust, parameter after is missing"
    })
    void badRequestIsRefusedWithItsCause(String target, String expectedMessage) throws Exception {
        origin.sealVersion(List.of());

        HttpResponse response = origin.getServer().sendGet(target).join();

        assertThat(response.status()).isEqualTo(400);
        assertThat(response.getBodyText()).contains(expectedMessage);
    }

    private HttpResponse sendWithRoot(SignedRoot root) {
        String parameters = "&min_version=" + root.getVersion() + "&root="
                + BinaryParameters.encode(root.getEncoded().array());
        return origin.getServer().sendLookup(SCORE_QUERY, parameters).join();
    }
}

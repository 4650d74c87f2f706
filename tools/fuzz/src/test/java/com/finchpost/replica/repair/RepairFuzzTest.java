package com.finchpost.replica.repair;

import static com.finchpost.fuzz.Oracles.tryDecode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.finchpost.fuzz.Seeds;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.testing.ReferenceTree;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.store.Durability;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.finchpost.store.WriteTransaction;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

/** A repair between an outdated and a current snapshot, with either side's messages replaced. */
class RepairFuzzTest {
    private static final Fingerprinter FINGERPRINTER = new Fingerprinter(0x9E3779B97F4A7C15L);
    private static final TopTree LOCAL_TOP_TREE = TopTree.createEmpty(6);
    private static final TopTree TARGET_TOP_TREE =
            LOCAL_TOP_TREE.withBucketHashes(Map.of(0, Seeds.HASH, 63, Seeds.HASH));
    private static final int STEP_BITS = 3;

    private static MerkleStore store;
    private static StoreSnapshot local;
    private static StoreSnapshot target;

    /** Answers every request with {@code body}, without a socket. */
    private record FixedTransport(Bytes body) implements HttpTransport {
        @Override
        public CompletableFuture<HttpResponse> send(HttpRequest request) {
            return CompletableFuture.completedFuture(new HttpResponse(200, Map.of(), body.array()));
        }

        @Override
        public boolean isConnected(String url) {
            return true;
        }

        @Override
        public void close() {}
    }

    @BeforeAll
    static void createSnapshots(@TempDir Path directory) throws IOException {
        store = MerkleStore.open(directory.resolve("store"), StoreOptions.forMirror(0));
        local = commitMutations(Stream.of(1, 2, 4, 5, 8)
                .<Mutation>map(index -> new Mutation.Put(createKey(index), Bytes.ofUtf8("old")))
                .toList());
        target = commitMutations(List.of(
                new Mutation.Put(createKey(2), Bytes.ofUtf8("new")),
                new Mutation.Put(createKey(7), Bytes.ofUtf8("new")),
                new Mutation.Delete(createKey(4))));
    }

    @AfterAll
    static void closeStore() {
        local.close();
        target.close();
        store.close();
    }

    static Stream<byte[]> listRangeRequests() {
        return listLocalRanges().map(RepairFuzzTest::encodeRequest);
    }

    /** The server proves every request that it decodes, and a proof without references verifies. */
    @MethodSource("listRangeRequests")
    @FuzzTest
    void fuzzRangeRequest(byte[] input) throws VerificationException {
        for (RangeRequest request : decodeRequests(input)) {
            byte[] proof = encodeProof(request);
            if (request.subtreeCount() == 0 && request.interval().through() == null) {
                var range = new LocalRange(0, target.getBucketHash(TreeId.DATA, 0), null, request.interval());
                assertCorrectPatch(new HashMap<>(), range, RangeProofReader.readPatch(new ByteReader(proof), range));
            }
        }
    }

    static Stream<byte[]> listRangeProofs() {
        return listRangeRequests()
                .map(request -> encodeProof(decodeRequests(request).getFirst()));
    }

    @MethodSource("listRangeProofs")
    @FuzzTest
    void fuzzRangeProof(byte[] input) {
        listLocalRanges()
                .forEach(range -> tryDecode(input, proof -> RangeProofReader.readPatch(new ByteReader(proof), range))
                        .ifPresent(patch -> assertCorrectPatch(
                                range.getSubtrees().isEmpty() ? new HashMap<>() : local.readRecords(TreeId.DATA, 0),
                                range,
                                patch)));
    }

    static Stream<byte[]> listTopTreeRequests() {
        ByteWriter request = new ByteWriter().writeVarint(0).writeVarint(1).writeVarint(0);
        for (int index = 0; index < 1 << STEP_BITS; index++) {
            FINGERPRINTER.writeFingerprint(request, LOCAL_TOP_TREE.getNodeHash(STEP_BITS, index));
        }
        return Stream.of(request.toByteArray());
    }

    /** A response has at most one hash per fingerprint of the request. */
    @MethodSource("listTopTreeRequests")
    @FuzzTest
    void fuzzTopTreeRequest(byte[] input) {
        answerTopTreeRequest(input)
                .ifPresent(response -> assertTrue(response.length * Fingerprinter.BYTES <= input.length * Hash.BYTES));
    }

    static Stream<byte[]> listTopTreeResponses() {
        return listTopTreeRequests()
                .map(request -> answerTopTreeRequest(request).orElseThrow());
    }

    @MethodSource("listTopTreeResponses")
    @FuzzTest
    void fuzzTopTreeResponse(byte[] input) throws RepairException, InterruptedException {
        Hash rootHash = TARGET_TOP_TREE.getRootHash();
        var client = new RepairClient(new FixedTransport(Bytes.wrap(input)), Seeds.MIRROR.url());
        VersionHeader header = Seeds.createHeader(TARGET_TOP_TREE, Seeds.HASH);
        List<TopTreeDiff.Node> differing;
        try {
            differing = TopTreeDiff.fetchDifferences(
                            client,
                            header,
                            LOCAL_TOP_TREE,
                            new TopTreeDiff.Chunk(0, List.of(new TopTreeDiff.Node(0, rootHash))))
                    .nodes();
        } catch (VerificationException _) {
            return;
        }
        assertThat(differing).map(TopTreeDiff.Node::index).contains(0, 7);
        differing.forEach(node -> assertEquals(TARGET_TOP_TREE.getNodeHash(STEP_BITS, node.index()), node.hash()));
    }

    static Stream<byte[]> listMissingBucketsResponses() {
        return Stream.of(new byte[] {5}, new byte[1024]).map(CompressedBlock::encode);
    }

    @MethodSource("listMissingBucketsResponses")
    @FuzzTest
    void fuzzMissingBucketsResponse(byte[] input) throws RepairException, InterruptedException {
        int fromBucket = 8192;
        int toBucket = 2 * fromBucket;
        var client = new RepairClient(new FixedTransport(Bytes.wrap(input)), Seeds.MIRROR.url());
        BitSet missing;
        try {
            missing = MissingBuckets.fetchIndexes(client, fromBucket, toBucket);
        } catch (VerificationException _) {
            return;
        }
        assertEquals(missing.cardinality(), missing.get(fromBucket, toBucket).cardinality());
    }

    /** Inside the proven interval {@code records} become the target's; outside it they do not change. */
    private static void assertCorrectPatch(
            Map<RecordKey, Bytes> records, LocalRange range, RangeProofReader.Patch patch) {
        var proven = new KeyInterval(range.getInterval().after(), patch.cursor());
        Predicate<RecordKey> isProven = key -> !proven.startsAbove(key) && !proven.endsBelow(key);
        Map<RecordKey, Bytes> expected = new HashMap<>(Maps.filterKeys(records, isProven.negate()::test));
        expected.putAll(Maps.filterKeys(target.readRecords(TreeId.DATA, 0), isProven::test));
        patch.mutations().forEach(mutation -> ReferenceTree.applyMutation(records, mutation));
        assertEquals(expected, records);
    }

    private static Stream<LocalRange> listLocalRanges() {
        Hash targetHash = target.getBucketHash(TreeId.DATA, 0);
        TrieNode trie = local.getTrie(TreeId.DATA, 0);
        List<LocalRange> ranges = List.of(
                new LocalRange(0, targetHash, trie, KeyInterval.WHOLE_BUCKET),
                new LocalRange(0, targetHash, trie, new KeyInterval(createKey(2), null)),
                new LocalRange(0, targetHash, null, new KeyInterval(createKey(3), null)));
        ranges.forEach(range -> range.splitUnmatched(1));
        return ranges.stream();
    }

    /** {@link RangeRequest#writeAll} draws a random salt, which a stored input could not reproduce. */
    private static byte[] encodeRequest(LocalRange range) {
        ByteWriter writer = new ByteWriter().writeVarint(1).writeVarint(0);
        FINGERPRINTER.writeFingerprint(writer, range.getTargetHash());
        range.getInterval().write(writer);
        writer.writeVarint(range.getSubtrees().size());
        range.getSubtrees().forEach(subtree -> FINGERPRINTER.writeFingerprint(writer, subtree.hash()));
        return writer.toByteArray();
    }

    private static List<RangeRequest> decodeRequests(byte[] input) {
        return tryDecode(input, encoded -> RangeRequest.readAll(TreeId.DATA, new ByteReader(encoded)))
                .orElse(List.of())
                .stream()
                .filter(request -> request.bucketIndex() == 0)
                .toList();
    }

    private static byte[] encodeProof(RangeRequest request) {
        ByteWriter writer = new ByteWriter();
        RangeProver.writeProof(writer, target, request, FINGERPRINTER);
        return writer.toByteArray();
    }

    private static Optional<byte[]> answerTopTreeRequest(byte[] input) {
        return tryDecode(
                input, request -> TopTreeDiff.answerRequest(new ByteReader(request), FINGERPRINTER, TARGET_TOP_TREE));
    }

    private static StoreSnapshot commitMutations(List<Mutation> mutations) {
        try (WriteTransaction transaction = store.beginTransaction()) {
            mutations.forEach(mutation -> transaction.apply(TreeId.DATA, mutation));
            transaction.commit(Durability.BUFFERED);
        }
        return store.openSnapshot();
    }

    private static RecordKey createKey(int reviewIndex) {
        return RecordKey.of("shop.example", "review/" + reviewIndex);
    }
}

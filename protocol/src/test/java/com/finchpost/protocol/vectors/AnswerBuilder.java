package com.finchpost.protocol.vectors;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.proof.ProofCodec;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.proof.RangeResult;
import com.finchpost.protocol.testing.ReferenceTree;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A valid answer vector whose fields a case overrides, one defect at a time. */
final class AnswerBuilder {
    static final long SIGNED_AT = 1_800_000_000_000L;
    static final long VERSION = 42;
    static final Hash SHOP = RecordKey.hashPartition("shop.example");
    static final Hash LARGE_VALUES = RecordKey.hashPartition("large-values.example");
    static final Hash LONG_KEYS = RecordKey.hashPartition("long-keys.example");
    static final TestNetwork NETWORK = TestNetwork.create();

    ReferenceTree data = new ReferenceTree(4, createRecords());
    TreeId tree = TreeId.DATA;
    Query query = CompanyKeys.createPageQuery(SHOP, 20);
    Query provenQuery;
    SignedRoot root = NETWORK.signRoot(VERSION, SIGNED_AT, data);
    SignedRoot floor;
    List<TrustRoot> trustChain;
    long now = SIGNED_AT + 2000;
    UnaryOperator<ProofNode> proofEditor = UnaryOperator.identity();
    UnaryOperator<byte[]> sectionEncoder = CompressedBlock::encodeUncompressed;
    UnaryOperator<String> noteEditor = UnaryOperator.identity();
    UnaryOperator<byte[]> answerEditor = UnaryOperator.identity();
    UnaryOperator<byte[]> chainEditor = UnaryOperator.identity();

    /** The expected cursor by range index. */
    final Map<Integer, Bytes> cursors = new HashMap<>();

    static Map<RecordKey, Bytes> createRecords() {
        Map<RecordKey, Bytes> records = new HashMap<>();
        for (int index = 0; index < 24; index++) {
            records.put(RecordKey.of("company-" + index + ".example", "score"), Bytes.ofUtf8("score " + index));
        }
        records.put(RecordKey.of("shop.example", "score"), Bytes.ofUtf8("{\"rating\":4.5}"));
        for (int index = 1; index <= 5; index++) {
            records.put(RecordKey.of("shop.example", "review/" + index), Bytes.ofUtf8("Review " + index + " ★"));
            records.put(RecordKey.of("large-values.example", "review/" + index), Bytes.ofUtf8("abcdefgh".repeat(1536)));
        }
        records.put(RecordKey.of("long-keys.example", ""), Bytes.EMPTY);
        records.put(new RecordKey(LONG_KEYS, Bytes.ofUtf8("a".repeat(254)).appendByte(0xFF)), Bytes.ofUtf8("longest"));
        records.put(RecordKey.of("long-keys.example", "é"), Bytes.ofUtf8("above 0x7F"));
        return records;
    }

    AnswerVector buildVector(String name, RejectionReason rejection) {
        byte[] answer = data.encodeAnswer(
                root,
                tree,
                requireNonNullElse(provenQuery, query),
                bucket -> sectionEncoder.apply(
                        ProofCodec.forQuery(bucket.query()).encode(proofEditor.apply(data.proveBucket(bucket)))));
        int proofOffset = 3 + root.getEncoded().length();
        byte[] edited = answerEditor.apply(new ByteWriter()
                .writeU8(answer[0])
                .writeU16Prefixed(
                        Bytes.ofUtf8(noteEditor.apply(root.getEncoded().toUtf8())))
                .writeBytes(answer, proofOffset, answer.length - proofOffset)
                .toByteArray());
        List<AnswerVector.Result> results = IntStream.range(0, query.ranges().size())
                .mapToObj(index -> AnswerVector.Result.of(
                        new RangeResult(data.evaluateRange(query.ranges().get(index)), cursors.get(index))))
                .toList();
        return new AnswerVector(
                name,
                NETWORK.trustRoot().getEncoded().toUtf8(),
                floor == null ? null : floor.getEncoded().toUtf8(),
                trustChain == null
                        ? null
                        : AnswerVector.encodeBase64(chainEditor.apply(new TrustChain(trustChain).encode())),
                now,
                tree,
                AnswerVector.encodeBase64(query.encode()),
                AnswerVector.encodeBase64(edited),
                rejection,
                rejection == null ? root.getVersion() : null,
                rejection == null ? results : null);
    }

    /** Replaces the revealed leaf whose sort key is {@code sortKey}. */
    void replaceLeaf(String sortKey, Function<ProofNode.Leaf, ProofNode> replacement) {
        proofEditor = node -> switch (node) {
            case ProofNode.Branch branch ->
                new ProofNode.Branch(proofEditor.apply(branch.left()), proofEditor.apply(branch.right()));
            case ProofNode.Leaf leaf when leaf.key().sortKey().toUtf8().equals(sortKey) -> replacement.apply(leaf);
            default -> node;
        };
    }

    /** Makes {@code proof} the only bucket of a signed version, as a holder of the online key could. */
    void signProof(ProofNode proof) {
        data = new ReferenceTree(0, Map.of());
        proofEditor = _ -> proof;
        root = SignedRoot.sign(
                new VersionHeader(
                        TestNetwork.NETWORK_ID, 1, VERSION, SIGNED_AT, 0, proof.computeHash(), TreeHashes.EMPTY_BUCKET),
                NETWORK.onlineKey());
    }

    void signWith(TestNetwork network) {
        root = network.signRoot(VERSION, SIGNED_AT, data);
    }
}

package com.finchpost.protocol.vectors;

import static com.finchpost.protocol.RejectionReason.BAD_PROOF;
import static com.finchpost.protocol.RejectionReason.BAD_SIGNATURE;
import static com.finchpost.protocol.RejectionReason.BAD_TRUST_CHAIN;
import static com.finchpost.protocol.RejectionReason.MALFORMED;
import static com.finchpost.protocol.vectors.AnswerBuilder.NETWORK;
import static com.finchpost.protocol.vectors.AnswerBuilder.SHOP;
import static com.finchpost.protocol.vectors.AnswerBuilder.SIGNED_AT;
import static com.finchpost.protocol.vectors.AnswerBuilder.VERSION;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.codec.BlockFragment;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.note.VerifierKey;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.ProofCodec;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.testing.ReferenceTree;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.TrustPolicy;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.github.luben.zstd.Zstd;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The cases of test-vectors/answers.json. */
public final class AnswerVectors {
    private final List<AnswerVector> vectors = new ArrayList<>();

    private AnswerVectors() {}

    public static List<AnswerVector> buildVectors() {
        var cases = new AnswerVectors();
        cases.addValidProofs();
        cases.addInvalidProofs();
        cases.addSubstitutedProofs();
        cases.addEncodingCases();
        cases.addRootCases();
        cases.addTrustChainCases();
        return cases.vectors;
    }

    private void addValidProofs() {
        addAccepted("score and complete page", _ -> {});
        addAccepted("score only", c -> c.query = CompanyKeys.createPageQuery(SHOP, 0));
        addAccepted("first page with a cursor", c -> {
            c.query = CompanyKeys.createPageQuery(SHOP, 2);
            c.cursors.put(1, Bytes.ofUtf8("review/2\0"));
        });
        addAccepted(
                "last page from a cursor",
                c -> c.query = Query.of(CompanyKeys.createReviewRange(SHOP, 2).withLow(Bytes.ofUtf8("review/4\0"))));
        addAccepted(
                "absent company",
                c -> c.query = CompanyKeys.createPageQuery(RecordKey.hashPartition("absent.example"), 20));
        addAccepted(
                "batch of 64 with absences and empty buckets",
                c -> c.query = new Query(IntStream.range(0, 64)
                        .mapToObj(index -> KeyRange.ofPoint(RecordKey.of("company-" + index + ".example", "score")))
                        .toList()));
        addAccepted(
                "repeated and overlapping ranges",
                c -> c.query = Query.of(
                        CompanyKeys.createScoreRange(SHOP),
                        KeyRange.ofPrefix(SHOP, "", 10),
                        CompanyKeys.createScoreRange(SHOP)));
        addAccepted("compressed page that ends exactly at its byte budget", c -> {
            useCompressedPage(c, UnaryOperator.identity());
            c.cursors.put(0, Bytes.ofUtf8("review/2\0"));
        });
        addAccepted("empty key and value, and a cursor after a 255-byte key", c -> {
            c.query = Query.of(KeyRange.ofPrefix(AnswerBuilder.LONG_KEYS, "", 2));
            c.cursors.put(0, Bytes.ofUtf8("a".repeat(253) + "b"));
        });
        addAccepted(
                "keys compare as unsigned bytes",
                c -> c.query = Query.of(KeyRange.ofPrefix(AnswerBuilder.LONG_KEYS, "", 5)));
        addDirectoryCase("directory tree", null, _ -> {});
    }

    private void addDirectoryCase(String name, RejectionReason rejection, Consumer<AnswerBuilder> customizer) {
        addCase(name, rejection, c -> {
            var directory = new ReferenceTree(
                    0,
                    Map.of(
                            RecordKey.of("mirror", "europe/mirror-0"),
                            Bytes.ofUtf8("{}"),
                            RecordKey.of("origin", "europe/origin-0"),
                            Bytes.ofUtf8("{}")));
            c.root = NETWORK.signRoot(VERSION, SIGNED_AT, c.data, directory.getRoot());
            c.data = directory;
            c.tree = TreeId.DIRECTORY;
            c.query = Query.of(KeyRange.ofPrefix(DirectoryEntry.MIRROR_PARTITION, "", 128));
            customizer.accept(c);
        });
    }

    private void addInvalidProofs() {
        addCase(
                "changed value",
                BAD_PROOF,
                c -> c.replaceLeaf("review/3", leaf -> new ProofNode.ValueLeaf(leaf.key(), Bytes.ofUtf8("forged"))));
        for (String sortKey : List.of("review/1", "review/3", "review/5", "score")) {
            addCase(
                    "pruned " + sortKey,
                    BAD_PROOF,
                    c -> c.replaceLeaf(sortKey, leaf -> new ProofNode.Pruned(leaf.computeHash())));
        }
        addCase(
                "matching leaf without its value",
                BAD_PROOF,
                c -> c.replaceLeaf("review/3", leaf -> new ProofNode.HashLeaf(leaf.key(), leaf.valueHash())));
        addCase(
                "absence by a pruned bucket",
                BAD_PROOF,
                c -> c.proofEditor = proof -> new ProofNode.Pruned(proof.computeHash()));
        addCase("absence by an empty bucket", BAD_PROOF, c -> c.proofEditor = _ -> new ProofNode.EmptyBucket());
        addCase("valid proof of a shorter page", BAD_PROOF, c -> c.provenQuery = CompanyKeys.createPageQuery(SHOP, 2));
        addCase("records beyond the limit", BAD_PROOF, c -> {
            c.provenQuery = c.query;
            c.query = CompanyKeys.createPageQuery(SHOP, 2);
        });
        addCase("leaf that is no range's neighbour", BAD_PROOF, c -> {
            c.query = CompanyKeys.createPageQuery(SHOP, 0);
            c.proofEditor = _ -> ReferenceTree.pruneTrie(
                    c.data.buildBucket(SHOP.getBucketIndex(4)),
                    Set.of(RecordKey.of("shop.example", "score")),
                    Set.of(RecordKey.of("shop.example", "review/1")));
        });
        addCase("proof from another version", BAD_PROOF, c -> {
            var records = AnswerBuilder.createRecords();
            records.remove(RecordKey.of("shop.example", "review/3"));
            c.data = new ReferenceTree(4, records);
        });
    }

    private void addSubstitutedProofs() {
        addCase("valid proof of another key", BAD_PROOF, c -> {
            c.query = Query.of(KeyRange.ofPoint(RecordKey.of("shop.example", "review/4")));
            c.provenQuery = Query.of(KeyRange.ofPoint(RecordKey.of("shop.example", "review/1")));
        });
        addCase(
                "byte moved from a key to its value",
                BAD_PROOF,
                c -> c.replaceLeaf(
                        "score",
                        _ -> new ProofNode.ValueLeaf(
                                RecordKey.of("shop.example", "scor"), Bytes.ofUtf8("e{\"rating\":4.5}"))));
        addCase("signed leaves that descend", BAD_PROOF, c -> c.signProof(joinReviews(IntStream.of(2, 1))));
        addCase("signed leaves that repeat", BAD_PROOF, c -> c.signProof(joinReviews(IntStream.of(1, 1))));
        for (int leafCount : List.of(384, 385)) {
            addCase(leafCount + " leaves in a section", leafCount == 384 ? BAD_PROOF : MALFORMED, c -> {
                c.signProof(joinReviews(IntStream.range(100, 100 + leafCount)));
                c.sectionEncoder = CompressedBlock::encode;
            });
        }
    }

    private static ProofNode joinReviews(IntStream reviewIds) {
        return reviewIds
                .<ProofNode>mapToObj(
                        id -> new ProofNode.ValueLeaf(RecordKey.of("shop.example", "review/" + id), Bytes.EMPTY))
                .reduce(ProofNode.Branch::new)
                .orElseThrow();
    }

    private void addEncodingCases() {
        addCase("empty body", MALFORMED, c -> c.answerEditor = _ -> new byte[0]);
        addCase(
                "truncated answer",
                MALFORMED,
                c -> c.answerEditor = answer -> Arrays.copyOf(answer, answer.length - 1));
        addCase(
                "trailing byte after the answer",
                MALFORMED,
                c -> c.answerEditor = answer -> Arrays.copyOf(answer, answer.length + 1));
        addCase(
                "trailing byte inside a section",
                MALFORMED,
                c -> c.sectionEncoder =
                        proof -> CompressedBlock.encodeUncompressed(Arrays.copyOf(proof, proof.length + 1)));
        addCase(
                "unknown answer format",
                MALFORMED,
                c -> c.answerEditor =
                        answer -> ByteBuffer.wrap(answer).put(0, (byte) 2).array());
        addCase(
                "varint that is not in its shortest form",
                MALFORMED,
                c -> c.sectionEncoder = proof -> new ByteWriter()
                        .writeU8(0)
                        .writeU8((proof.length & 0x7F) | 0x80)
                        .writeU8((proof.length >>> 7) | 0x80)
                        .writeU8(0)
                        .writeBytes(proof)
                        .toByteArray());
        addCase(
                "explicit partition hash that has an index",
                MALFORMED,
                c -> c.sectionEncoder = _ -> CompressedBlock.encodeUncompressed(new ProofCodec(List.of())
                        .encode(c.data.proveBucket(c.query.splitByBucket(4).getFirst()))));
        addCase(
                "empty bucket under a branch",
                MALFORMED,
                c -> c.proofEditor = proof -> new ProofNode.Branch(proof, new ProofNode.EmptyBucket()));
        addCase(
                "500,000 nested branches",
                MALFORMED,
                c -> c.sectionEncoder =
                        _ -> CompressedBlock.encode("\1".repeat(500_000).getBytes(UTF_8)));
        addCase(
                "section that expands past the size cap",
                MALFORMED,
                c -> c.sectionEncoder = _ -> CompressedBlock.encode(new byte[20_000_000]));
        addCase("compressed block between raw zstd blocks", null, c -> {
            useCompressedPage(c, UnaryOperator.identity());
            c.cursors.put(0, Bytes.ofUtf8("review/2").appendByte(0));
            c.sectionEncoder = proof -> {
                ByteWriter section = new ByteWriter();
                BlockFragment.compress(Arrays.copyOfRange(proof, 8, proof.length))
                        .embedBetween(Arrays.copyOf(proof, 8), new byte[0])
                        .forEach(section::writeBytes);
                return section.toByteArray();
            };
        });
        addCase(
                "second zstd frame",
                MALFORMED,
                c -> useCompressedPage(
                        c,
                        frame -> new ByteWriter()
                                .writeBytes(frame)
                                .writeBytes(HexFormat.of().parseHex("502a4d1800000000"))
                                .toByteArray()));
        addCase(
                "unused zstd descriptor bit",
                MALFORMED,
                c -> useCompressedPage(
                        c,
                        frame -> ByteBuffer.wrap(frame)
                                .put(4, (byte) (frame[4] | 0x10))
                                .array()));
    }

    private void addRootCases() {
        SigningKey otherKey = TestNetwork.deriveKey("other");
        addAccepted("root exactly 300 s old", c -> c.now = SIGNED_AT + 300_000);
        addCase("root over 300 s old", RejectionReason.STALE, c -> c.now = SIGNED_AT + 300_001);
        addAccepted("root exactly 10 s ahead", c -> c.now = SIGNED_AT - 10_000);
        addCase("root over 10 s ahead", RejectionReason.FUTURE, c -> c.now = SIGNED_AT - 10_001);
        addDirectoryCase("stale directory", RejectionReason.STALE, c -> c.now = SIGNED_AT + 300_001);
        addDirectoryCase("future directory", RejectionReason.FUTURE, c -> c.now = SIGNED_AT - 10_001);
        addDirectoryCase(
                "older directory",
                RejectionReason.ROLLBACK,
                c -> c.floor = NETWORK.signRoot(VERSION + 1, SIGNED_AT, c.data));
        addAccepted("version equal to the floor", c -> c.floor = c.root);
        addCase(
                "version below an expired floor",
                RejectionReason.ROLLBACK,
                c -> c.floor = NETWORK.signRoot(VERSION + 1, 0, c.data));
        addCase("rollback by one above 2^53", RejectionReason.ROLLBACK, c -> {
            c.root = NETWORK.signRoot(1L << 60, SIGNED_AT, c.data);
            c.floor = NETWORK.signRoot((1L << 60) + 1, SIGNED_AT, c.data);
        });
        addAccepted(
                "extra signature by an unknown key",
                c -> c.root = new SignedRoot(c.root.header(), c.root.note().addSignature(otherKey)));
        addCase("signed by an unknown key", BAD_SIGNATURE, c -> c.root = SignedRoot.sign(c.root.header(), otherKey));
        addCase(
                "signed by an offline key",
                BAD_SIGNATURE,
                c -> c.root = SignedRoot.sign(c.root.header(), TestNetwork.OFFLINE_KEYS.getFirst()));
        addCase("changed version", BAD_SIGNATURE, c -> c.noteEditor = note -> note.replace("\n1 42 ", "\n1 43 "));
        addCase(
                "bad signature beside a good one",
                BAD_SIGNATURE,
                c -> c.noteEditor = note -> note
                        + NETWORK.signRoot(1, 0, c.data)
                                .getEncoded()
                                .toUtf8()
                                .lines()
                                .toList()
                                .getLast() + "\n");
        addCase(
                "another network",
                RejectionReason.WRONG_NETWORK,
                c -> c.noteEditor = note -> signAgain(note.replace("\ntest\n", "\nother\n")));
        addCase(
                "manifest in place of a root",
                MALFORMED,
                c -> c.noteEditor = note -> signAgain(note.replace("root 1", "manifest 1")));
        addCase(
                "number with a leading zero",
                MALFORMED,
                c -> c.noteEditor = note -> signAgain(note.replace(" 42 ", " 042 ")));
        addCase(
                "version of 2^63",
                MALFORMED,
                c -> c.noteEditor = note -> signAgain(note.replace(" 42 ", " 9223372036854775808 ")));
        addCase("25 bucket bits", MALFORMED, c -> c.noteEditor = note -> signAgain(note.replace(" 4\n", " 25\n")));
        addCase("unpadded signature", MALFORMED, c -> c.noteEditor = note -> note.replaceFirst("=\n\\z", "\n"));
        addCase("17 signatures", MALFORMED, c -> c.noteEditor = note -> note + "— other AAAAAAAA\n".repeat(16));
    }

    private void addTrustChainCases() {
        TestNetwork second = TestNetwork.createEpoch(2, false);
        TestNetwork third = TestNetwork.createEpoch(3, false);
        TestNetwork recovery = TestNetwork.createEpoch(2, true);
        TrustPolicy policy = second.trustRoot().policy();
        SigningKey offlineKey = TestNetwork.OFFLINE_KEYS.getFirst();
        SigningKey otherKey = TestNetwork.deriveKey("other");
        var replacedKeys = new TrustPolicy("test", 2, false, 1, policy.onlineKey(), List.of(otherKey.getVerifierKey()));

        addCase("later epoch without a chain", RejectionReason.UNKNOWN_EPOCH, c -> c.signWith(second));
        addChainCase("two rotations", null, third, 1, second.trustRoot(), third.trustRoot());
        addChainCase(
                "chain that continues past the root's epoch", null, second, 1, second.trustRoot(), third.trustRoot());
        addChainCase("rotation keeps the floor", RejectionReason.ROLLBACK, second, Long.MAX_VALUE, second.trustRoot());
        addChainCase("recovery voids the floor", null, third, Long.MAX_VALUE, recovery.trustRoot(), third.trustRoot());
        addChainCase("chain that ends early", RejectionReason.UNKNOWN_EPOCH, third, 1, second.trustRoot());
        addChainCase(
                "chain that starts with the trusted epoch",
                BAD_TRUST_CHAIN,
                second,
                1,
                NETWORK.trustRoot(),
                second.trustRoot());
        addChainCase("chain that repeats the root's epoch", null, second, 1, second.trustRoot(), second.trustRoot());
        addChainCase("chain that starts past the root's epoch", BAD_TRUST_CHAIN, second, 1, third.trustRoot());
        addChainCase("skipped epoch", BAD_TRUST_CHAIN, third, 1, third.trustRoot());
        addChainCase(
                "one key signs twice",
                BAD_TRUST_CHAIN,
                second,
                1,
                TrustRoot.sign(policy, List.of(offlineKey, offlineKey)));
        addChainCase(
                "invalid root in the middle",
                BAD_TRUST_CHAIN,
                third,
                1,
                TrustRoot.sign(policy, List.of(offlineKey)),
                third.trustRoot());
        addChainCase(
                "only the new threshold",
                BAD_TRUST_CHAIN,
                second,
                1,
                TrustRoot.sign(replacedKeys, List.of(otherKey, NETWORK.onlineKey())));
        addChainCase(
                "only the old threshold",
                BAD_TRUST_CHAIN,
                second,
                1,
                TrustRoot.sign(replacedKeys, TestNetwork.OFFLINE_KEYS));
        addChainCase(
                "both thresholds",
                null,
                second,
                1,
                TrustRoot.sign(replacedKeys, TestNetwork.OFFLINE_KEYS).addSignature(otherKey));
        addChainCase(
                "threshold of zero",
                BAD_TRUST_CHAIN,
                second,
                1,
                editTrustRoot(second.trustRoot(), "rotation 2", "rotation 0"));
        addChainCase(
                "negative threshold",
                BAD_TRUST_CHAIN,
                second,
                1,
                editTrustRoot(second.trustRoot(), "rotation 2", "rotation -1"));
        addChainCase(
                "trust root signed by online keys",
                BAD_TRUST_CHAIN,
                second,
                1,
                TrustRoot.sign(policy, List.of(offlineKey, NETWORK.onlineKey(), second.onlineKey())));
        addCase("chain whose middle is altered", BAD_TRUST_CHAIN, c -> {
            c.signWith(third);
            c.trustChain = List.of(second.trustRoot(), third.trustRoot());
            c.chainEditor = chain -> new String(chain, ISO_8859_1)
                    .replace("2 rotation", "2 recovery")
                    .getBytes(ISO_8859_1);
        });
        addChainCase(
                "one public key under two names",
                BAD_TRUST_CHAIN,
                second,
                1,
                editTrustRoot(
                        second.trustRoot(),
                        policy.offlineKeys().getLast().toString(),
                        new VerifierKey("alias", offlineKey.getVerifierKey().publicKey()).toString()));
    }

    private void addChainCase(
            String name, RejectionReason rejection, TestNetwork signer, long floorVersion, TrustRoot... chain) {
        addCase(name, rejection, c -> {
            c.signWith(signer);
            c.floor = NETWORK.signRoot(floorVersion, SIGNED_AT, c.data);
            c.trustChain = List.of(chain);
        });
    }

    private void addAccepted(String name, Consumer<AnswerBuilder> customizer) {
        addCase(name, null, customizer);
    }

    private void addCase(String name, RejectionReason rejection, Consumer<AnswerBuilder> customizer) {
        var builder = new AnswerBuilder();
        customizer.accept(builder);
        vectors.add(builder.buildVector(name, rejection));
    }

    static void useCompressedPage(AnswerBuilder builder, UnaryOperator<byte[]> frameEditor) {
        builder.query = Query.of(CompanyKeys.createReviewRange(AnswerBuilder.LARGE_VALUES, 3));
        builder.sectionEncoder = proof -> new ByteWriter()
                .writeU8(1)
                .writeVarint(proof.length)
                .writeVarintPrefixed(Bytes.wrap(frameEditor.apply(Zstd.compress(proof))))
                .toByteArray();
    }

    private static TrustRoot editTrustRoot(TrustRoot root, String target, String replacement) {
        SignedNote note = SignedNote.sign(
                listTextLines(root.note().toString().replace(target, replacement)), TestNetwork.OFFLINE_KEYS.get(0));
        return new TrustRoot(root.policy(), note.addSignature(TestNetwork.OFFLINE_KEYS.get(1)));
    }

    private static String signAgain(String note) {
        return SignedNote.sign(listTextLines(note), NETWORK.onlineKey()).toString();
    }

    private static List<String> listTextLines(String note) {
        return note.lines().takeWhile(line -> !line.isEmpty()).toList();
    }
}

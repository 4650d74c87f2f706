package com.finchpost.protocol.vectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.rootlog.ForkProof;
import com.finchpost.protocol.rootlog.LogProof;
import com.finchpost.protocol.rootlog.LogQuery;
import com.finchpost.protocol.rootlog.WitnessKey;
import com.finchpost.protocol.rootlog.WitnessPolicy;
import com.finchpost.protocol.testing.TestLog;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Builds test-vectors/log-proofs.json. */
final class LogProofVectors {
    private static final int SIZE = 700;
    private static final TestLog LOG = new TestLog(SIZE);
    private static final Checkpoint CHECKPOINT = LOG.signCheckpoint(SIZE, 3);
    private static final SignedRoot ROOT = signLoggedRoot(300);

    record LogProofVector(
            String name,
            String trustRoot,
            WitnessPolicy witnesses,
            List<String> roots,
            String query,
            String proof,
            String verdict) {
        String computeVerdict() throws VerificationException {
            TrustRoot trusted = TrustRoot.decode(trustRoot.getBytes(UTF_8));
            List<SignedRoot> accepted = new ArrayList<>();
            for (String root : roots) {
                accepted.add(SignedRoot.decode(root.getBytes(UTF_8)));
            }
            LogProof decoded;
            try {
                decoded = LogProof.decode(Base64.getDecoder().decode(proof)).withTextsOf(accepted);
                decoded.verify(trusted);
            } catch (VerificationException _) {
                return "invalid";
            }
            Optional<ForkProof> fork = ForkProof.find(List.of(trusted), accepted, List.of(decoded));
            if (fork.isPresent()) {
                var _ = fork.get().verify(trusted);
                return "fork";
            }
            if (!accepted.stream().allMatch(decoded::containsRoot)) {
                return "unlogged";
            }
            return witnesses.hasQuorum(decoded.checkpoint()) ? "witnessed" : "unwitnessed";
        }
    }

    private LogProofVectors() {}

    static List<LogProofVector> buildVectors() {
        LogProof valid = proveOmitted(CHECKPOINT, 300);
        Checkpoint single = LOG.signCheckpoint(SIZE, 1);
        SigningKey second = TestLog.WITNESS_KEYS.get(1);
        SignedNote.Signature ofOtherSize = WitnessKey.cosign(LOG.signCheckpoint(SIZE - 1, 0), second, 1);
        SignedNote.Signature repeated = WitnessKey.cosign(single, TestLog.WITNESS_KEYS.getFirst(), 2);
        SignedNote.Signature unknown = WitnessKey.cosign(single, TestNetwork.deriveKey("other"), 1);
        SigningKey onlineKey = TestLog.NETWORK.onlineKey();
        List<Hash> hashes = valid.hashes();
        return List.of(
                createVector("one root", "witnessed", valid, ROOT),
                createVector("exactly the quorum", "witnessed", proveOmitted(LOG.signCheckpoint(SIZE, 2), 300), ROOT),
                createVector("with its text", "witnessed", proveEntry(300), ROOT),
                createVector(
                        "several roots in any order",
                        "witnessed",
                        proveOmitted(CHECKPOINT, 699, 1, 256, 255),
                        signLoggedRoot(699),
                        signLoggedRoot(1),
                        signLoggedRoot(256),
                        signLoggedRoot(255)),
                createVector("below the quorum", "unwitnessed", proveOmitted(single, 300), ROOT),
                createVector(
                        "cosignature of another checkpoint",
                        "unwitnessed",
                        proveOmitted(single.withNote(single.note().addSignature(ofOtherSize)), 300),
                        ROOT),
                createVector(
                        "one witness twice",
                        "unwitnessed",
                        proveOmitted(single.withNote(single.note().addSignature(repeated)), 300),
                        ROOT),
                createVector(
                        "unknown witness",
                        "unwitnessed",
                        proveOmitted(single.withNote(single.note().addSignature(unknown)), 300),
                        ROOT),
                createVector("root after the checkpoint", "unlogged", proveEntry(699), signLoggedRoot(720)),
                createVector("root before the log", "unlogged", proveEntry(1), TestLog.signRoot(10, "honest")),
                createVector(
                        "another root for the version",
                        "fork",
                        proveEntry(300),
                        TestLog.signRoot(ROOT.getVersion(), "forged")),
                createVector("huge version", "fork", proveEntry(699), replaceVersion(1L << 61)),
                createVector("version before the log, with a current time", "fork", proveEntry(1), replaceVersion(7)),
                createVector(
                        "omitted text of another root",
                        "invalid",
                        valid,
                        TestLog.signRoot(ROOT.getVersion(), "forged")),
                createVector("missing entry", "invalid", valid, ROOT, signLoggedRoot(301)),
                createVector(
                        "missing hash",
                        "invalid",
                        new LogProof(CHECKPOINT, valid.entries(), hashes.subList(1, hashes.size())),
                        ROOT),
                createVector(
                        "surplus hash",
                        "invalid",
                        new LogProof(
                                CHECKPOINT,
                                valid.entries(),
                                Stream.concat(hashes.stream(), Stream.of(hashes.getFirst()))
                                        .toList()),
                        ROOT),
                createVector(
                        "reversed hashes",
                        "invalid",
                        new LogProof(CHECKPOINT, valid.entries(), hashes.reversed()),
                        ROOT),
                createVector(
                        "index outside the log",
                        "invalid",
                        new LogProof(CHECKPOINT, List.of(new LogProof.Entry(SIZE, Bytes.EMPTY)), List.of()),
                        ROOT),
                createVector(
                        "two texts at one index",
                        "invalid",
                        proveOmitted(CHECKPOINT, 300, 300),
                        TestLog.signRoot(ROOT.getVersion(), "forged"),
                        ROOT),
                createVector(
                        "checkpoint by another key",
                        "invalid",
                        proveOmitted(
                                Checkpoint.sign("test", 1, SIZE, CHECKPOINT.hash(), TestNetwork.deriveKey("other")),
                                300),
                        ROOT),
                createVector(
                        "log of another key epoch",
                        "invalid",
                        proveOmitted(Checkpoint.sign("test", 2, SIZE, CHECKPOINT.hash(), onlineKey), 300),
                        ROOT),
                createVector(
                        "log of another network",
                        "invalid",
                        proveOmitted(Checkpoint.sign("other", 1, SIZE, CHECKPOINT.hash(), onlineKey), 300),
                        ROOT));
    }

    private static SignedRoot signLoggedRoot(long index) {
        return TestLog.signRoot(TestLog.FIRST_VERSION + index - 1, "honest");
    }

    private static SignedRoot replaceVersion(long version) {
        VersionHeader header = ROOT.header();
        return SignedRoot.sign(
                new VersionHeader(
                        header.networkId(),
                        1,
                        version,
                        header.timestampMillis(),
                        header.bucketBits(),
                        header.dataRoot(),
                        header.directoryRoot()),
                TestLog.NETWORK.onlineKey());
    }

    private static LogProof proveEntry(long index) {
        return LOG.open().proveRange(CHECKPOINT, index, index + 1);
    }

    private static LogProof proveOmitted(Checkpoint checkpoint, long... indexes) {
        return LOG.open()
                .proveEntries(
                        checkpoint,
                        LongStream.of(indexes)
                                .mapToObj(index -> new LogProof.Entry(index, Bytes.EMPTY))
                                .toList());
    }

    private static LogProofVector createVector(String name, String verdict, LogProof proof, SignedRoot... roots) {
        return new LogProofVector(
                name,
                TestLog.NETWORK.trustRoot().getEncoded().toUtf8(),
                TestLog.WITNESSES,
                Stream.of(roots).map(root -> root.getEncoded().toUtf8()).toList(),
                Base64.getEncoder().encodeToString(LogQuery.of(List.of(roots)).encode()),
                Base64.getEncoder().encodeToString(proof.encode()),
                verdict);
    }
}

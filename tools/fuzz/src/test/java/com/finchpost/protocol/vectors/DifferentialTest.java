package com.finchpost.protocol.vectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.time.Delegation;
import com.finchpost.protocol.time.SignedTime;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.protocol.trust.VerifiedAnswer;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The Java and TypeScript verifiers give the same verdict, including the rejection reason, on mutated input. */
@Tag("faults")
class DifferentialTest {
    private static final Path WEB_DIRECTORY = Path.of(System.getProperty("finchpost.home"), "web");
    private static final long SEED = Long.getLong("finchpost.differential.seed", 1);
    private static final int CASE_COUNT = Integer.getInteger("finchpost.differential.cases", 1000);

    /** Enough calls for V8 to optimise them, after which Node 20's {@code URL.canParse} rejects Latin-1 hosts. */
    private static final int INTERNATIONAL_HOST_COUNT = 20 * CASE_COUNT;

    private static final List<String> ASCII_FRAGMENTS = List.of(
            "shop",
            "Example",
            ".com",
            "www.",
            ".",
            "-",
            "--",
            "_",
            "0",
            "1",
            "0x",
            "f",
            "a".repeat(61),
            "https://",
            "//",
            "/",
            "\\",
            "?",
            "#",
            "@",
            ":",
            ":443",
            " ",
            "\t",
            "\n",
            "\0",
            "%41",
            "[",
            "]",
            "*",
            "+");
    private static final List<String> UNICODE_FRAGMENTS = List.of(
            "shop",
            ".com",
            "www.",
            ".",
            "-",
            "_",
            "1",
            "xn--",
            "xn--bcher-kva",
            "XN--FA-HIA",
            "a".repeat(55),
            "ü",
            "Ü",
            "ß",
            "ẞ",
            "ς",
            "Σ",
            "İ",
            "ı",
            "я",
            "例",
            "テ",
            "한",
            "。",
            "．",
            "Ａ",
            "１",
            "／",
            "＠",
            "ﬁ",
            "™",
            "☃",
            "😀",
            "א",
            "م",
            "١",
            "\u0308",
            "\u00AD",
            "\u00A0",
            "\u200B",
            "\u200C",
            "\u200D",
            "\uFEFF",
            "\uFFFD",
            "\u094D");

    /** The timestamp is a double because TypeScript's is. */
    record Verdict(
            @Nullable RejectionReason rejection,
            @Nullable String expected,
            @Nullable Double timestamp,
            @Nullable Long version,
            @Nullable List<AnswerVector.Result> results) {
        static final Verdict INVALID_HOST = new Verdict(null, null, null, null, null);

        String getLabel() {
            if (rejection != null) {
                return rejection.getWireName();
            }
            return equals(INVALID_HOST) ? "invalid_host" : "accepted";
        }
    }

    private interface Verifier<T> {
        Verdict verifyCase(T vector) throws VerificationException;
    }

    private final Random random = new Random(SEED);
    private final Mutator mutator = new Mutator(random);

    @TempDir
    private Path directory;

    @BeforeAll
    static void installWebPackages() throws Exception {
        if (!Files.exists(WEB_DIRECTORY.resolve("node_modules/.package-lock.json"))) {
            runProcess(new ProcessBuilder("npm", "ci").redirectOutput(ProcessBuilder.Redirect.DISCARD));
        }
    }

    @ParameterizedTest
    @EnumSource
    void mutatedAnswersGetTheSameVerdict(AnswerGenerator.Kind kind) throws Exception {
        var generator = new AnswerGenerator(mutator);
        compareVerdicts(kind.name(), () -> generator.generateVector(kind), vector -> {
            VerifiedAnswer answer = vector.acceptAnswer();
            return new Verdict(
                    null,
                    null,
                    null,
                    answer.root().getVersion(),
                    answer.results().stream().map(AnswerVector.Result::of).toList());
        });
    }

    @Test
    void mutatedTimeProofsGetTheSameVerdict() throws Exception {
        var seeds = TimeProofVectors.buildVectors().stream()
                .filter(vector -> vector.rejection() == null)
                .toList();
        compareVerdicts(
                "time proofs",
                () -> mutateTimeProof(mutator.pickElement(seeds)),
                vector -> new Verdict(null, null, (double) vector.verifyProof(), null, null));
    }

    @Test
    void asciiHostsGetTheSameVerdict() throws Exception {
        compareVerdicts("ASCII hosts", () -> generateHost(ASCII_FRAGMENTS), vector -> normalizeHost(vector.input()));
    }

    /**
     * Node's URL parser omits some of the bidirectional and Punycode rules. That is harmless only if the origin
     * refuses to store the resulting name, because the lookup then ends in a true absence.
     */
    @Test
    void internationalHostsNeverNameDifferentCompanies() throws Exception {
        compareVerdicts(
                "international hosts",
                INTERNATIONAL_HOST_COUNT,
                () -> generateHost(UNICODE_FRAGMENTS),
                vector -> normalizeHost(vector.input()),
                (javaVerdict, typeScriptVerdict) -> javaVerdict.equals(Verdict.INVALID_HOST)
                        && normalizeHost(typeScriptVerdict.expected()).equals(Verdict.INVALID_HOST));
    }

    private TimeProofVectors.TimeProofVector mutateTimeProof(TimeProofVectors.TimeProofVector seed)
            throws VerificationException {
        byte[] encoded = Base64.getDecoder().decode(seed.proof());
        TimeProof proof = TimeProof.decode(encoded);
        SignedTime time = proof.time();
        SigningKey onlineKey = AnswerBuilder.NETWORK.onlineKey();
        Delegation delegation = proof.delegation();
        SignedNote note = time.note();
        if (delegation != null && random.nextBoolean()) {
            delegation = new Delegation(
                    delegation.networkId(),
                    delegation.keyEpoch(),
                    delegation.notBeforeMillis(),
                    delegation.notAfterMillis(),
                    delegation.key(),
                    mutator.mutateAndSign(delegation.note(), List.of(onlineKey)));
        } else {
            note = mutator.mutateAndSign(
                    note, List.of(delegation == null ? onlineKey : TestNetwork.deriveKey("shield")));
        }
        var resigned =
                new SignedTime(time.networkId(), time.keyEpoch(), time.timestampMillis(), time.batchRoot(), note);
        byte[] mutated = random.nextBoolean()
                ? mutator.mutateBytes(encoded)
                : new TimeProof(resigned, proof.steps(), delegation).encode();
        return new TimeProofVectors.TimeProofVector(
                seed.name(),
                seed.trustRoot(),
                seed.nonce(),
                AnswerVector.encodeBase64(mutated),
                seed.acceptsDelegated(),
                null,
                null);
    }

    private TestVectorsTest.HostVector generateHost(List<String> fragments) {
        return new TestVectorsTest.HostVector(
                Stream.generate(() -> mutator.pickElement(fragments))
                        .limit(random.nextInt(1, 7))
                        .collect(Collectors.joining()),
                null);
    }

    private static Verdict normalizeHost(String input) {
        try {
            return new Verdict(null, CompanyHost.normalize(input), null, null, null);
        } catch (IllegalArgumentException _) {
            return Verdict.INVALID_HOST;
        }
    }

    private <T> void compareVerdicts(String groupName, Callable<T> generator, Verifier<T> verifier) throws Exception {
        compareVerdicts(groupName, CASE_COUNT, generator, verifier, (_, _) -> false);
    }

    /** Streams the cases through files, so that memory does not depend on their number. */
    private <T> void compareVerdicts(
            String groupName,
            int caseCount,
            Callable<T> generator,
            Verifier<T> verifier,
            BiPredicate<Verdict, Verdict> areEquivalent)
            throws Exception {
        Path caseFile = directory.resolve("cases.jsonl");
        Path javaFile = directory.resolve("java.jsonl");
        Path typeScriptFile = directory.resolve("typescript.jsonl");
        Map<String, Integer> countsByLabel = new TreeMap<>();
        try (var cases = Files.newBufferedWriter(caseFile);
                var verdicts = Files.newBufferedWriter(javaFile)) {
            for (int index = 0; index < caseCount; index++) {
                T vector = generator.call();
                Verdict verdict = computeVerdict(verifier, vector);
                countsByLabel.merge(verdict.getLabel(), 1, Integer::sum);
                cases.write(Json.encodeLine(vector) + "\n");
                verdicts.write(Json.encodeLine(verdict) + "\n");
            }
        }
        System.out.println(groupName + ": " + countsByLabel);
        runProcess(new ProcessBuilder("npm", "run", "--silent", "verdicts")
                .redirectInput(caseFile.toFile())
                .redirectOutput(typeScriptFile.toFile()));

        List<String> differences = new ArrayList<>();
        try (var cases = Files.newBufferedReader(caseFile);
                var javaVerdicts = Files.newBufferedReader(javaFile);
                var typeScriptVerdicts = Files.newBufferedReader(typeScriptFile)) {
            for (String vector = cases.readLine(); vector != null; vector = cases.readLine()) {
                Verdict javaVerdict = readVerdict(javaVerdicts);
                Verdict typeScriptVerdict = readVerdict(typeScriptVerdicts);
                if (!javaVerdict.equals(typeScriptVerdict) && !areEquivalent.test(javaVerdict, typeScriptVerdict)) {
                    differences.add("Java %s, TypeScript %s: %s"
                            .formatted(javaVerdict.getLabel(), typeScriptVerdict.getLabel(), vector));
                }
            }
        }
        differences.forEach(System.out::println);
        assertTrue(
                differences.isEmpty(),
                () -> "%s, seed %d: %d verdicts differ; first: %s"
                        .formatted(groupName, SEED, differences.size(), differences.getFirst()));
        assertThat(countsByLabel).as("distinct verdicts of %s", groupName).hasSizeGreaterThan(1);
    }

    private static <T> Verdict computeVerdict(Verifier<T> verifier, T vector) {
        try {
            return verifier.verifyCase(vector);
        } catch (VerificationException e) {
            return new Verdict(e.getReason(), null, null, null, null);
        }
    }

    private static Verdict readVerdict(BufferedReader reader) throws IOException {
        return Json.decode(reader.readLine().getBytes(UTF_8), Verdict.class);
    }

    private static void runProcess(ProcessBuilder builder) throws IOException, InterruptedException {
        Process process = builder.directory(WEB_DIRECTORY.toFile()).start();
        String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor())
                .as("exit code of %s: %s", builder.command(), errors)
                .isZero();
    }
}

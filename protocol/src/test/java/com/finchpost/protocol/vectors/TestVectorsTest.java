package com.finchpost.protocol.vectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.trust.VerifiedAnswer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

class TestVectorsTest {
    private static final Path DIRECTORY = Path.of(System.getProperty("finchpost.home"), "test-vectors");

    record HostVector(String input, @Nullable String expected) {}

    @BeforeAll
    static void updateVectorsOnRequest() throws IOException {
        if (Boolean.getBoolean("finchpost.update-vectors")) {
            Files.writeString(
                    DIRECTORY.resolve("answers.json"), Json.encodeIndented(AnswerVectors.buildVectors()) + "\n");
            Files.writeString(
                    DIRECTORY.resolve("time-proofs.json"), Json.encodeIndented(TimeProofVectors.buildVectors()) + "\n");
            Files.writeString(
                    DIRECTORY.resolve("log-proofs.json"), Json.encodeIndented(LogProofVectors.buildVectors()) + "\n");
        }
    }

    @Test
    void encodersReproduceTheCheckedInVectors() throws IOException {
        assertThat(readVectors("answers.json", AnswerVector[].class))
                .containsExactlyElementsOf(AnswerVectors.buildVectors());
        assertThat(readVectors("time-proofs.json", TimeProofVectors.TimeProofVector[].class))
                .containsExactlyElementsOf(TimeProofVectors.buildVectors());
        assertThat(readVectors("log-proofs.json", LogProofVectors.LogProofVector[].class))
                .containsExactlyElementsOf(LogProofVectors.buildVectors());
    }

    @TestFactory
    Stream<DynamicTest> answersGetTheExpectedVerdict() throws IOException {
        return DynamicTest.stream(readVectors("answers.json", AnswerVector[].class), AnswerVector::name, vector -> {
            if (vector.rejection() != null) {
                assertRejected(vector.name(), vector::acceptAnswer, vector.rejection());
                return;
            }
            VerifiedAnswer answer = vector.acceptAnswer();
            assertThat(answer.root().getVersion()).isEqualTo(vector.version());
            assertThat(answer.results().stream().map(AnswerVector.Result::of))
                    .as(vector.name())
                    .containsExactlyElementsOf(vector.results());
        });
    }

    @TestFactory
    Stream<DynamicTest> timeProofsGetTheExpectedVerdict() throws IOException {
        return DynamicTest.stream(
                readVectors("time-proofs.json", TimeProofVectors.TimeProofVector[].class),
                TimeProofVectors.TimeProofVector::name,
                vector -> {
                    if (vector.rejection() != null) {
                        assertRejected(vector.name(), vector::verifyProof, vector.rejection());
                    } else {
                        assertThat(vector.verifyProof()).isEqualTo(vector.timestamp());
                    }
                });
    }

    @TestFactory
    Stream<DynamicTest> logProofsGetTheExpectedVerdict() throws IOException {
        return DynamicTest.stream(
                readVectors("log-proofs.json", LogProofVectors.LogProofVector[].class),
                LogProofVectors.LogProofVector::name,
                vector -> assertThat(vector.computeVerdict()).isEqualTo(vector.verdict()));
    }

    @TestFactory
    Stream<DynamicTest> hostsNormalizeAsExpected() throws IOException {
        return DynamicTest.stream(readVectors("hosts.json", HostVector[].class), HostVector::toString, vector -> {
            if (vector.expected() == null) {
                assertThatThrownBy(() -> CompanyHost.normalize(vector.input()), "%s", vector)
                        .hasMessageContaining("is not a host name");
            } else {
                assertThat(CompanyHost.normalize(vector.input())).isEqualTo(vector.expected());
                assertThat(CompanyHost.normalize(vector.expected())).isEqualTo(vector.expected());
            }
        });
    }

    private static void assertRejected(String name, ThrowingCallable verification, RejectionReason expected) {
        assertThatThrownBy(verification, "%s", name)
                .isInstanceOfSatisfying(
                        VerificationException.class,
                        e -> assertThat(e.getReason())
                                .as("%s: %s", name, e.getMessage())
                                .isEqualTo(expected));
    }

    private static <T> Stream<T> readVectors(String fileName, Class<T[]> type) throws IOException {
        return Stream.of(Json.decode(Files.readAllBytes(DIRECTORY.resolve(fileName)), type));
    }
}

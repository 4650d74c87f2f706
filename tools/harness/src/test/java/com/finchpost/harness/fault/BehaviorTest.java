package com.finchpost.harness.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.client.CompanyPage;
import com.finchpost.client.FinchpostClient;
import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.cluster.MirrorAttempt;
import com.finchpost.harness.data.Dataset;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.index.ReviewFilter;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Each misbehaviour really misbehaves, and the real client catches it and fails over. */
@Tag("faults")
class BehaviorTest {
    private static final Dataset DATASET = new Dataset(1, 1000);
    private static final String COMPANY = DATASET.getCompany(0);
    private static final List<String> MIRROR = List.of("mirror-0");
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    static Path directory;

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.create(
                directory,
                new ClusterSpec()
                        .origins(1)
                        .mirrors(1)
                        .dataset(DATASET)
                        .originSettings(new OriginSettings(200, 200, 0, null)));
        cluster.startAll();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({
        "TAMPER, BAD_PROOF",
        "OMIT, BAD_PROOF",
        "FORGE_ABSENCE, BAD_PROOF",
        "MIX_VERSIONS, BAD_PROOF",
        "LIE_TO_CLIENTS, BAD_PROOF",
        "INTERMITTENT, BAD_PROOF",
        "FREEZE, ROLLBACK",
        "ROLLBACK, ROLLBACK",
        "ENDLESS, MALFORMED"
    })
    void forgeryIsRejectedAndTheAnswerIsStillRight(Behavior behavior, RejectionReason expectedReason) throws Exception {
        Path stateFile = activateAndEdit(behavior);

        await().atMost(TIMEOUT)
                .until(() -> lookupThroughMirror(behavior, stateFile).failures().stream()
                        .anyMatch(failure -> failure.getRejection().equals(Optional.of(expectedReason))));
    }

    /** The first hides an entry of the index, and the last answers that query honestly but hides a review in the next. */
    @ParameterizedTest
    @EnumSource(names = {"OMIT", "FORGE_ABSENCE", "HIDE_ONE_STAR"})
    void hiddenOneStarReviewIsRejectedAndTheFilteredPageIsStillRight(Behavior behavior) throws Exception {
        Path stateFile = activateAndEdit(behavior);
        List<String> expected = IntStream.range(0, DATASET.getReviewCount(0))
                .mapToObj(index -> DATASET.getReview(0, index))
                .filter(review -> review.contains("\"rating\":1,"))
                .limit(20)
                .toList();

        await().atMost(TIMEOUT).until(() -> {
            MirrorAttempt attempt = MirrorAttempt.runLookup(
                    cluster.getClientConfig(),
                    cluster.getMirrors().getFirst(),
                    stateFile,
                    client -> client.lookupFiltered(COMPANY, new ReviewFilter(1, null), 20, null)
                            .join()
                            .page());
            assertThat(attempt.page().reviews())
                    .map(CompanyPage.Review::value)
                    .isNotEmpty()
                    .isEqualTo(expected);
            return attempt.failures().stream()
                    .anyMatch(failure -> failure.getRejection().equals(Optional.of(RejectionReason.BAD_PROOF)));
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"STALL", "TRICKLE", "UNREACHABLE", "OFFLINE"})
    void unresponsiveMirrorIsBypassed(Behavior behavior) throws Exception {
        Path stateFile = activateAndEdit(behavior);

        assertThat(lookupThroughMirror(behavior, stateFile).page().servedBy().id())
                .isEqualTo("origin-0");
    }

    /** Activates {@code behavior}, changes the score, and returns the state of a client that has seen the change. */
    private static Path activateAndEdit(Behavior behavior) throws Exception {
        cluster.setBehavior(MIRROR, behavior);
        cluster.awaitReady(MIRROR);
        long version = cluster.writeTransactions(
                        List.of(Transaction.of(Operation.ofPut(COMPANY, "score", behavior.name()))))
                .getFirst()
                .version();
        Path stateFile = directory.resolve(behavior + ".state");
        ClientConfig config = cluster.getClientConfig();
        try (FinchpostClient client = FinchpostClient.builder(config.withNodes(config.origins(), List.of()))
                .stateFile(stateFile)
                .build()) {
            await().atMost(TIMEOUT)
                    .until(() -> client.lookupCompany(COMPANY, 0).join().version() >= version);
        }
        return stateFile;
    }

    private static MirrorAttempt lookupThroughMirror(Behavior behavior, Path stateFile) throws IOException {
        MirrorAttempt attempt = MirrorAttempt.lookupCompany(
                cluster.getClientConfig(), cluster.getMirrors().getFirst(), stateFile, COMPANY);
        assertThat(attempt.page().score()).isEqualTo(behavior.name());
        assertThat(attempt.page().reviews())
                .map(CompanyPage.Review::value)
                .isEqualTo(IntStream.range(0, 20)
                        .mapToObj(index -> DATASET.getReview(0, index))
                        .toList());
        return attempt;
    }
}

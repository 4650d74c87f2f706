package com.finchpost.client;

import static com.finchpost.client.FakeNetwork.COMPANY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.client.FakeNetwork.Node;
import com.finchpost.client.FakeNetwork.Version;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.AttemptListener;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class VersionFloorTest {
    private final FakeNetwork network = new FakeNetwork();
    private final Node mirror = network.addMirrors("near", 1).getFirst();
    private final List<AttemptException> failures = new CopyOnWriteArrayList<>();
    private final AttemptListener listener = new AttemptListener() {
        @Override
        public void onAttemptFailed(Purpose purpose, NodeAddress node, AttemptException failure) {
            failures.add(failure);
        }
    };

    @TempDir
    private Path directory;

    private ClientBuilder configureDurableClient() {
        return network.configureClient().stateFile(directory.resolve("state"));
    }

    @Test
    void floorRaisedByAnotherClientOfTheFileRejectsAnOlderVersion() throws IOException {
        Version older = network.publishScore(2);
        try (FinchpostClient first = configureDurableClient().build();
                FinchpostClient second = configureDurableClient().build()) {
            assertThat(second.lookupCompany(COMPANY, 0).join().version()).isEqualTo(2);
            network.publishScore(3);
            assertThat(first.lookupCompany(COMPANY, 0).join().version()).isEqualTo(3);
            mirror.freezeAt(older);
            network.origin.freezeAt(older);
            assertThatThrownBy(second.lookupCompany(COMPANY, 0)::join).hasMessageContaining("2 rollback");
        }
    }

    @Test
    void overtakenAnswerIsRepeatedWithoutAFailure() throws IOException {
        CompletableFuture<Void> release = new CompletableFuture<>();
        network.origin.behavior = FakeNetwork.SILENT;
        mirror.behavior = (path, response) -> path.equals("/v1/lookup")
                ? release.thenApply(_ -> response)
                : CompletableFuture.completedFuture(response);
        try (FinchpostClient client =
                network.configureClient().listener(listener).build()) {
            CompletableFuture<CompanyPage> delayed = client.lookupCompany(COMPANY, 0);
            await().until(() -> network.listAskedNodes("/v1/lookup").contains(mirror));
            mirror.behavior = FakeNetwork.HONEST;
            network.publishScore(2);
            assertThat(client.lookupCompany(COMPANY, 0).join().version()).isEqualTo(2);
            release.complete(null);
            assertThat(delayed.join().score()).isEqualTo("score 2");
            assertThat(failures).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queryThatIsSlowerThanEveryConcurrentLookupSucceeds(boolean sharesFile) throws IOException {
        ClientBuilder builder = sharesFile ? configureDurableClient() : network.configureClient();
        try (FinchpostClient slow = builder.listener(listener).build();
                FinchpostClient other = configureDurableClient().build()) {
            FinchpostClient fast = sharesFile ? other : slow;
            QueryResult result = startOvertakenQuery(slow, fast, 2).join();
            assertThat(result.root().getVersion()).isGreaterThanOrEqualTo(3);
            assertThat(fast.lookupCompany(COMPANY, 0).join().version())
                    .isGreaterThan(result.root().getVersion());
            assertThat(failures).isEmpty();
        }
    }

    @Test
    void stallingMirrorCannotRetainTheLockAndFailsAfterFourAnswers() throws IOException {
        try (FinchpostClient slow = configureDurableClient().listener(listener).build();
                FinchpostClient fast = configureDurableClient().build()) {
            assertThat(startOvertakenQuery(slow, fast, 4).join().root().getVersion())
                    .isGreaterThanOrEqualTo(5);
            assertThat(failures)
                    .extracting(Throwable::getMessage)
                    .containsExactly("concurrent lookups overtook 4 answers");
        }
    }

    /**
     * Each response to the query waits until {@code fast} has accepted a newer version: the first {@code stallCount}
     * without a timeout, and later ones for at most 300 ms.
     */
    private CompletableFuture<QueryResult> startOvertakenQuery(
            FinchpostClient slow, FinchpostClient fast, int stallCount) {
        AtomicInteger requestCount = new AtomicInteger();
        network.origin.behavior = FakeNetwork.SILENT;
        mirror.behavior = (path, response) -> {
            if (!path.equals("/v1/directory")) {
                return CompletableFuture.completedFuture(response);
            }
            network.publishScore(requestCount.incrementAndGet() + 1L);
            var delayed = fast.lookupCompany(COMPANY, 0).thenApply(_ -> response);
            return requestCount.get() > stallCount
                    ? delayed.completeOnTimeout(response, 300, TimeUnit.MILLISECONDS)
                    : delayed;
        };
        return slow.executeQuery(TreeId.DIRECTORY, Query.of(KeyRange.ofPrefix(DirectoryEntry.ORIGIN_PARTITION, "", 1)))
                .orTimeout(1, TimeUnit.MINUTES);
    }

    @Test
    void rootComparisonAndDirectoryRefreshDoNotRaiseTheFloor() throws IOException {
        Node newer = network.addMirrors("near", 1).getFirst();
        newer.behavior = (path, response) ->
                (path.equals("/v1/lookup") ? FakeNetwork.SILENT : FakeNetwork.HONEST).respond(path, response);
        AdjustableClock clock = new AdjustableClock();
        FinchpostClient client = network.configureClient().clock(clock).build();
        try (client) {
            Duration refreshInterval = Duration.ofDays(8);
            network.timeOffsetMillis = refreshInterval.minusSeconds(25).toMillis();
            network.publishScore(2);
            network.timeOffsetMillis = refreshInterval.toMillis();
            clock.advanceBoth(refreshInterval);
            network.origin.behavior = FakeNetwork.SILENT;
            mirror.behavior = (path, response) -> {
                if (path.equals("/v1/lookup")) {
                    network.publishScore(27);
                }
                return CompletableFuture.completedFuture(response);
            };
            assertThat(client.lookupCompany(COMPANY, 0).join().version()).isEqualTo(2);
        }
        assertThat(network.listAskedNodes("/v1/directory")).contains(mirror, newer);
        assertThat(client.getFloorVersion()).isEqualTo(2);
    }

    @Test
    void mirrorThatIsBehindReceivesTheFloorsRoot() throws IOException {
        Version older = network.publishScore(2);
        network.publishScore(3);
        try (FinchpostClient client = network.configureClient().build()) {
            client.lookupCompany(COMPANY, 0).join();
            mirror.pinnedVersion = older;
            assertThat(client.lookupCompany(COMPANY, 0).join().version()).isEqualTo(3);
        }
        assertThat(network.requests)
                .anyMatch(request ->
                        request.node().equals(mirror) && request.parameters().containsKey("root"));
    }

    @Test
    void chainOfSeveralPagesIsAdoptedAndKeepsTheFloor() throws IOException {
        network.publishScore(10);
        try (FinchpostClient client =
                configureDurableClient().retryDuration(Duration.ofSeconds(5)).build()) {
            client.lookupCompany(COMPANY, 0).join();
            IntStream.range(0, 40).forEach(_ -> network.startEpoch(false));
            network.publishScore(9);
            assertThatThrownBy(client.lookupCompany(COMPANY, 0)::join).hasMessageContaining("below the floor 10");
            network.publishScore(11);
            assertThat(client.lookupCompany(COMPANY, 0).join().version()).isEqualTo(11);
        }
    }

    @Test
    void recoveryVoidsAForgedFloorAndAForgedTime() throws IOException {
        network.timeOffsetMillis = Duration.ofDays(400).toMillis();
        network.publishScore(Long.MAX_VALUE);
        try (FinchpostClient client = configureDurableClient().build()) {
            client.lookupCompany(COMPANY, 0).join();
            network.timeOffsetMillis = 0;
            network.startEpoch(true);
            network.publishScore(2);
            assertThat(client.lookupCompany(COMPANY, 0).join().version()).isEqualTo(2);
        }
    }

    @Test
    void newerConfigurationRejectsTheOldKeyAndFindsASkippedRecovery() throws IOException {
        Version forged = network.publishScore(Long.MAX_VALUE);
        try (FinchpostClient client = configureDurableClient().build()) {
            client.lookupCompany(COMPANY, 0).join();
        }
        network.startEpoch(true);
        network.startEpoch(false);
        network.publishScore(2);
        mirror.freezeAt(forged);
        try (FinchpostClient client = configureDurableClient().build()) {
            assertThat(client.lookupCompany(COMPANY, 0).join().version()).isEqualTo(2);
        }
    }

    @Test
    void floorThatCannotBeStoredFailsTheLookup() throws IOException {
        Path lockFile = Files.createDirectory(directory.resolve("state.lock"));
        try (FinchpostClient client = configureDurableClient().build()) {
            assertThatThrownBy(client.lookupCompany(COMPANY, 0)::join).hasMessageContaining("state.lock");
            Files.delete(lockFile);
        }
    }

    @Test
    void unrelatedFileIsRefusedAndLeftUnchanged() throws IOException {
        Path file = Files.writeString(directory.resolve("state"), "notes");
        assertThatThrownBy(configureDurableClient()::build).hasMessageContaining("state is not usable: invalid JSON");
        assertThat(file).hasContent("notes");
    }
}

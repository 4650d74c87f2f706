package com.finchpost.client;

import static com.finchpost.client.FakeNetwork.COMPANY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.client.FakeNetwork.Node;
import com.finchpost.client.FakeNetwork.Version;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.AttemptListener;
import com.finchpost.protocol.directory.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VersionFloorTest {
    private final FakeNetwork network = new FakeNetwork();
    private final Node mirror = network.addMirrors("near", 1).getFirst();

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
        List<AttemptException> failures = new CopyOnWriteArrayList<>();
        AttemptListener listener = new AttemptListener() {
            @Override
            public void onAttemptFailed(Purpose purpose, NodeAddress node, AttemptException failure) {
                failures.add(failure);
            }
        };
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
        try (FinchpostClient client = configureDurableClient().build()) {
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

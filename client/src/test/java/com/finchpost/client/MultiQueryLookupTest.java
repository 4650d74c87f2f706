package com.finchpost.client;

import static com.finchpost.client.FakeNetwork.COMPANY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.client.FakeNetwork.Node;
import com.finchpost.client.FakeNetwork.Version;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.index.ReviewFilter;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The floor and the age of lookups that take several queries. Without mirrors, no query is hedged. */
class MultiQueryLookupTest {
    private static final String ALIAS = "alias.example";

    /** Each takes a query of its own. */
    private static final List<String> ADDRESSES = List.of(COMPANY, "b.example");

    private static final int FULL_PAGE = AddressLookup.MAX_REVIEW_COUNT;

    private static final Query DIRECTORY_QUERY = new Query(
            List.of(CompanyKeys.createScoreRange(CompanyId.parse(COMPANY).partitionHash())));

    private final AdjustableClock clock = new AdjustableClock();
    private final FakeNetwork network = new FakeNetwork(clock);
    private final Node node = network.origin;
    private final AtomicInteger answerCount = new AtomicInteger();

    @BeforeEach
    void publishAlias() {
        network.putRecord(ALIAS, "redirect", "alias " + COMPANY);
        network.publishScore(15);
    }

    @Test
    void aliasLookupContinuesAtAVersionBelowItsFirstAnswer() throws IOException {
        Version lagging = network.latest;
        network.publishScore(25);
        runAfterEachAnswer(_ -> node.pinnedVersion = lagging);
        try (FinchpostClient client = openClient()) {
            assertThat(lookupAlias(client).page().version()).isEqualTo(15);
            assertThat(client.getFloorVersion()).isEqualTo(15);
        }
    }

    @Test
    void filteredLookupRaisesTheFloorOnlyIfItReturnsAPage() throws IOException {
        IntStream.range(0, 21).forEach(index -> network.putRecord(COMPANY, "review/" + index, "{}"));
        network.publishScore(16);
        try (FinchpostClient client = openClient()) {
            var filter = new ReviewFilter(1, null);
            assertThatThrownBy(client.lookupFiltered(COMPANY, filter, 20, null)::join)
                    .hasCauseInstanceOf(NotIndexedException.class);
            assertThat(client.getFloorVersion()).isZero();

            var _ = client.lookupFiltered("b.example", filter, 20, null).join();
            assertThat(client.getFloorVersion()).isEqualTo(16);
        }
    }

    @Test
    void nodeThatAlternatesBetweenTwoVersionsDoesNotEndTheLookup() throws IOException {
        Version earlier = network.latest;
        network.putRecord(ALIAS, "redirect", "alias b.example");
        Version later = network.publishScore(16);
        Node liar = network.addMirrors("near", 1).getFirst();
        liar.freezeAt(later);
        liar.behavior = (path, response) -> {
            if (path.equals("/v1/lookup")) {
                liar.freezeAt(liar.pinnedVersion.equals(later) ? earlier : later);
            }
            return CompletableFuture.completedFuture(response);
        };
        try (FinchpostClient client = openClient()) {
            assertThat(lookupAlias(client).page().company()).isEqualTo("b.example");
        }
    }

    @Test
    void batchThatAConcurrentLookupOvertakesIsRepeated(@TempDir Path directory) throws IOException {
        var isRequested = new CompletableFuture<Void>();
        var release = new CompletableFuture<Void>();
        node.behavior = (path, response) -> {
            if (!path.equals("/v1/lookup")) {
                return CompletableFuture.completedFuture(response);
            }
            if (answerCount.incrementAndGet() == 1) {
                network.publishScore(16);
                return CompletableFuture.completedFuture(response);
            }
            isRequested.complete(null);
            return release.thenApply(_ -> response);
        };
        Path stateFile = directory.resolve("state");
        ClientBuilder otherClient = network.configureClient(List.of(network.addNode("other", "near")));
        try (FinchpostClient client =
                network.configureClient().stateFile(stateFile).build()) {
            CompletableFuture<List<ResolvedPage>> pages = client.lookupAddresses(ADDRESSES, FULL_PAGE);
            isRequested.join();
            assertThat(FakeNetwork.lookupOnce(otherClient.stateFile(stateFile)).version())
                    .isEqualTo(16);
            release.complete(null);
            assertThat(listVersions(pages.join())).containsExactly(16L, 16L);
        }
    }

    @Test
    void repeatedListSendsItsQueriesConcurrentlyAndWaitsForNoPermitUnderItsLock(@TempDir Path directory)
            throws Exception {
        BlockingQueue<CompletableFuture<Void>> releases = new LinkedBlockingQueue<>();
        node.behavior = (path, response) -> {
            var release = new CompletableFuture<Void>();
            if (path.equals("/v1/lookup")) {
                releases.add(release);
            } else if (!path.equals("/v1/directory")) {
                release.complete(null);
            }
            return release.thenApply(_ -> response);
        };
        Path stateFile = directory.resolve("state");
        ClientBuilder otherClient = network.configureClient(List.of(network.addNode("other", "near")))
                .stateFile(stateFile);
        try (FinchpostClient client =
                network.configureClient().stateFile(stateFile).build()) {
            CompletableFuture<List<ResolvedPage>> pages = client.lookupAddresses(ADDRESSES, FULL_PAGE);
            List<CompletableFuture<QueryResult>> permitHolders = new ArrayList<>();
            releases.take().complete(null);
            // After the third overtaken round, the list has the longest retention of the lock.
            for (int version = 16; version <= 18; version++) {
                List<CompletableFuture<Void>> pending =
                        version == 16 ? List.of(releases.take()) : List.of(releases.take(), releases.take());
                network.publishScore(version);
                assertThat(FakeNetwork.lookupOnce(otherClient).version()).isEqualTo(version);
                while (version == 18 && permitHolders.size() < 64) {
                    permitHolders.add(client.executeQuery(TreeId.DIRECTORY, DIRECTORY_QUERY));
                }
                pending.forEach(release -> release.complete(null));
            }
            List.of(releases.take(), releases.take()).forEach(release -> release.complete(null));

            assertThat(listVersions(pages.join())).containsExactly(18L, 18L);
            assertThat(permitHolders).noneMatch(CompletableFuture::isDone);
        }
    }

    @Test
    void receiptIsNotBelowTheFloorThatAnotherProcessHasStored(@TempDir Path directory) throws IOException {
        Path stateFile = directory.resolve("state");
        node.freezeAt(network.latest);
        network.publishScore(16);
        try (FinchpostClient client = network.configureClient()
                .stateFile(stateFile)
                .retryDuration(Duration.ZERO)
                .build()) {
            ClientBuilder otherClient = network.configureClient(List.of(network.addNode("other", "near")));
            assertThat(FakeNetwork.lookupOnce(otherClient.stateFile(stateFile)).version())
                    .isEqualTo(16);

            assertThatThrownBy(client.lookupReceipt(COMPANY, 20)::join)
                    .hasMessageMatching("(?s).*version 15.* below .*16.*");
        }
    }

    @Test
    void batchThatExpiresDuringTheNextIsRepeated() throws IOException {
        clock.advanceBoth(Duration.ofSeconds(270));
        Version old = network.latest;
        network.publishScore(16);
        node.pinnedVersion = old;
        runAfterEachAnswer(count -> {
            node.pinnedVersion = null;
            if (count == 2) {
                clock.advanceBoth(Duration.ofSeconds(31));
            }
        });
        try (FinchpostClient client = openClient()) {
            assertThat(listVersions(client.lookupAddresses(ADDRESSES, FULL_PAGE).join()))
                    .containsExactly(16L, 16L);
        }
    }

    @Test
    void batchesAreReturnedInAscendingVersionsAndRaiseTheFloor() throws IOException {
        Version lagging = network.latest;
        network.publishScore(25);
        runAfterEachAnswer(_ -> node.pinnedVersion = lagging);
        try (FinchpostClient client = openClient()) {
            assertThat(listVersions(client.lookupAddresses(ADDRESSES, FULL_PAGE).join()))
                    .containsExactly(15L, 15L);
            assertThat(client.getFloorVersion()).isEqualTo(15);
        }
    }

    private FinchpostClient openClient() throws IOException {
        return network.configureClient().clock(clock).build();
    }

    private static ResolvedPage lookupAlias(FinchpostClient client) {
        return client.lookupAddress(ALIAS, null, 20, null, Map.of()).join();
    }

    private static List<Long> listVersions(List<ResolvedPage> pages) {
        return pages.stream().map(result -> result.page().version()).toList();
    }

    /** {@code action} gets the number of answers that the node has computed. */
    private void runAfterEachAnswer(IntConsumer action) {
        node.behavior = (path, response) -> {
            if (path.equals("/v1/lookup")) {
                action.accept(answerCount.incrementAndGet());
            }
            return CompletableFuture.completedFuture(response);
        };
    }
}

package com.finchpost.benchmark.network;

import com.finchpost.client.CompanyPage;
import com.finchpost.client.CompanyQuery;
import com.finchpost.client.FinchpostClient;
import com.finchpost.client.QueryResult;
import com.finchpost.client.QueryTask;
import com.finchpost.client.fetch.NodeFetcher;
import com.finchpost.client.selection.AttemptListener;
import com.finchpost.client.selection.DeviceClock;
import com.finchpost.client.selection.HedgedSearch;
import com.finchpost.client.selection.NodeDirectory;
import com.finchpost.client.selection.NodeSelector;
import com.finchpost.client.selection.RacePolicy;
import com.finchpost.client.selection.SearchContext;
import com.finchpost.client.selection.SearchPlan;
import com.finchpost.client.selection.SearchRuntime;
import com.finchpost.client.state.AcceptanceLock;
import com.finchpost.client.state.TrustStore;
import com.finchpost.client.time.TimeSynchronizer;
import com.finchpost.harness.load.LoadRecorder;
import com.finchpost.harness.load.SimulatedClient;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.proof.RangeResult;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.transport.HttpTransport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/**
 * The rejected alternative to forwarding: each lookup goes to a holder of its shard. It saves the forwarded bytes, but
 * a client needs a connection per group of shards, so it is cold far more often (journal/routing.md).
 *
 * <p>A client is assembled from the real client's parts, with one selector per shard. It knows its region, and a mirror
 * that answers becomes preferred for all the shards that it holds.
 */
final class DirectRoutingClients implements SimulatedClient.Factory {
    private final Fleet fleet;
    private final List<NodeDirectory> holdersByShard;

    DirectRoutingClients(Fleet fleet) throws IOException {
        this.fleet = fleet;
        List<DirectoryEntry> entries = readDirectory(fleet);
        holdersByShard = IntStream.range(0, entries.getFirst().shardCount())
                .mapToObj(shard -> entries.stream()
                        .filter(entry -> entry.shards().contains(shard))
                        .map(DirectoryEntry::toAddress)
                        .toList())
                .map(holders -> new NodeDirectory(fleet.network.directory().getOrigins(), holders, Set.of()))
                .toList();
    }

    @Override
    public SimulatedClient createClient(int clientIndex, LoadRecorder recorder) throws IOException {
        HttpTransport transport = fleet.network.createTransport(
                fleet.eventLoops, fleet.bindClientAddress(clientIndex).andThen(recorder.createTrafficCounter()));
        var client = new DirectClient(transport, fleet.getClientRegion(clientIndex));
        return new SimulatedClient(client::lookupCompany, transport, () -> {
            client.executor.shutdownNow();
            transport.close();
        });
    }

    private static List<DirectoryEntry> readDirectory(Fleet fleet) throws IOException {
        KeyRange range = KeyRange.ofPrefix(DirectoryEntry.MIRROR_PARTITION, "", Limits.MAX_QUERY_RECORDS);
        List<DirectoryEntry> entries = new ArrayList<>();
        try (FinchpostClient client =
                FinchpostClient.builder(fleet.network).inMemoryState().build()) {
            for (Bytes cursor = range.low(); cursor != null; ) {
                RangeResult page = client.executeQuery(TreeId.DIRECTORY, Query.of(range.withLow(cursor)))
                        .join()
                        .results()
                        .getFirst();
                page.records().forEach(leaf -> entries.add(DirectoryEntry.decode(leaf.value())));
                cursor = page.cursor();
            }
        }
        return entries;
    }

    private final class DirectClient {
        final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        private final List<NodeSelector> selectors;
        private final List<SearchContext> contexts;
        private final TrustStore trust;
        private final NodeFetcher fetcher;
        private final TimeSynchronizer time;

        DirectClient(HttpTransport transport, String region) throws IOException {
            selectors = holdersByShard.stream()
                    .map(holders -> new NodeSelector(holders, region, RacePolicy.DEFAULT, DeviceClock.SYSTEM))
                    .toList();
            contexts = selectors.stream()
                    .map(selector -> new SearchContext(selector, transport::isConnected, AttemptListener.NONE))
                    .toList();
            trust = new TrustStore(fleet.network.trustRoot(), null, selectors.getFirst());
            fetcher = new NodeFetcher(transport, trust);
            time = new TimeSynchronizer(contexts.getFirst(), fetcher, DeviceClock.SYSTEM, executor);
        }

        CompletableFuture<CompanyPage> lookupCompany(String company) {
            return CompletableFuture.supplyAsync(
                    () -> {
                        try {
                            return searchHolders(company);
                        } catch (IOException | InterruptedException e) {
                            throw new CompletionException(e);
                        }
                    },
                    executor);
        }

        private CompanyPage searchHolders(String company) throws IOException, InterruptedException {
            int shardBits = Integer.numberOfTrailingZeros(contexts.size());
            SearchContext context =
                    contexts.get(CompanyHost.hashCompany(company).getBucketIndex(shardBits));
            SearchPlan plan = context.planSearch();
            time.renewIfDue(plan);
            var query = new CompanyQuery(List.of(company), CompanyKeys.DEFAULT_PAGE_SIZE, null);
            var task = new QueryTask(
                    fetcher, time, new AcceptanceLock(trust, SearchRuntime.SYSTEM), TreeId.DATA, query.getQuery());
            var winner = new HedgedSearch<>(context, AttemptListener.Purpose.LOOKUP, plan, task).run();
            NodeAddress holder = winner.node();
            selectors.forEach(selector -> selector.recordSuccess(holder));
            return query.extractPages(new QueryResult(
                            winner.response().root(), winner.response().results(), holder))
                    .getFirst();
        }
    }
}

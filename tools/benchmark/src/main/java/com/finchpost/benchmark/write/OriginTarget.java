package com.finchpost.benchmark.write;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.finchpost.client.FinchpostClient;
import com.finchpost.client.QueryResult;
import com.finchpost.client.write.WriteClient;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.cluster.Polling;
import com.finchpost.harness.data.Dataset;
import com.finchpost.origin.OriginStatus;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteResult;
import com.finchpost.transport.EventLoops;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The origin nodes of a running cluster. Reads are verified. */
final class OriginTarget implements WriteTarget {
    private static final int CONNECTION_COUNT = 4;

    private final LocalCluster cluster;
    private final EventLoops eventLoops = EventLoops.create();
    private final List<WriteClient> writers;
    private final FinchpostClient reader;
    private final AtomicLong acknowledgedVersion = new AtomicLong();

    OriginTarget(LocalCluster cluster) throws IOException {
        this.cluster = cluster;
        AdminConfig config = cluster.getAdminConfig();
        List<String> leaderUrl =
                cluster.findLeader().map(leader -> List.of(leader.url())).orElse(config.origins());
        writers = Stream.generate(() -> WriteClient.create(
                        new AdminConfig(config.format(), leaderUrl, config.token(), config.caCertificate()),
                        eventLoops,
                        Duration.ofMinutes(1),
                        Dataset.EDIT_GUARDS))
                .limit(CONNECTION_COUNT)
                .toList();
        reader = FinchpostClient.builder(cluster.getClientConfig())
                .inMemoryState()
                .build();
    }

    AdminConfig getAdminConfig() throws IOException {
        return cluster.getAdminConfig();
    }

    @Override
    public void writeEdits(List<Operation> edits, int transactionSize) throws InterruptedException {
        List<Transaction> transactions = Lists.partition(edits, transactionSize).stream()
                .map(operations -> new Transaction(null, null, operations))
                .toList();
        WriteClient writer = writers.get(ThreadLocalRandom.current().nextInt(CONNECTION_COUNT));
        for (WriteResult result : writer.writeTransactions(transactions)) {
            checkState(result.outcome() == WriteResult.Outcome.ACKNOWLEDGED, "write failed: %s", result);
            acknowledgedVersion.accumulateAndGet(requireNonNull(result.version()), Math::max);
        }
    }

    @Override
    public void waitForFollowers() throws IOException {
        for (ClusterNode node : cluster.getOrigins()) {
            Polling.waitUntil(
                    node.id() + " to sign the last write",
                    Duration.ofMinutes(5),
                    () -> cluster.getProbe()
                            .fetchPath(node, OriginStatus.PATH)
                            .join()
                            .filter(body ->
                                    Json.decode(body, OriginStatus.class).signedVersion() >= acknowledgedVersion.get())
                            .isPresent());
        }
    }

    @Override
    public List<Optional<String>> readValues(List<Operation> edits) {
        Query query = new Query(edits.stream()
                .map(edit -> KeyRange.ofPoint(CompanyKeys.parseKey(edit.company(), requireNonNull(edit.key()))))
                .toList());
        while (true) {
            QueryResult result = reader.executeQuery(TreeId.DATA, query)
                    .orTimeout(1, TimeUnit.MINUTES)
                    .join();
            if (result.root().getVersion() >= acknowledgedVersion.get()) {
                return result.results().stream()
                        .map(range -> range.findFirstValue().map(Bytes::toUtf8))
                        .toList();
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
        }
    }

    @Override
    public List<ProcessHandle> listProcesses() {
        return Lists.transform(
                cluster.getOrigins(), node -> cluster.findProcess(node.id()).orElseThrow());
    }

    @Override
    public void close() throws IOException {
        try (eventLoops) {
            writers.forEach(WriteClient::close);
            reader.close();
        }
    }
}

package com.finchpost.benchmark.network;

import com.finchpost.client.CompanyPage;
import com.finchpost.client.write.WriteClient;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.ClusterProbe;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.load.Figures;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteResult;
import com.finchpost.transport.EventLoops;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.function.ToDoubleFunction;

/**
 * Measures what lookups must not disturb. It scrapes each node and writes, both on new connections, and derives the
 * progress of signing and of the feed from the scrapes and from the clients' answers.
 */
final class ControlPlaneMonitor implements AutoCloseable {
    /** More frequent scrapes would take a noticeable part of a small uplink. */
    private static final long SCRAPE_INTERVAL_MILLIS = 10_000;

    private static final long WRITE_INTERVAL_MILLIS = 2_000;
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);
    private static final long VERSION_INTERVAL_MILLIS = 1_000;

    /** {@code offlineMirrorCount} is the maximum that any scrape showed. */
    record Summary(
            int scrapeCount,
            int failedScrapeCount,
            int writeCount,
            int failedWriteCount,
            double offlineMirrorCount,
            double failedAuditCount,
            double signingGapSeconds,
            double feedLagSeconds) {}

    private final LocalCluster cluster;
    private final long startMillis;
    private final EventLoops eventLoops = EventLoops.create(1);
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<Boolean>> scrapes = new ArrayList<>();
    private final List<Future<Boolean>> writes = new ArrayList<>();
    private final NavigableMap<Long, Long> signedMillisByVersion = new ConcurrentSkipListMap<>();
    private final Map<ClusterNode, Double> failedAuditCounts = new ConcurrentHashMap<>();
    private final DoubleAccumulator offlineMirrorCount = new DoubleAccumulator(Math::max, 0);
    private final DoubleAccumulator signingGapSeconds = new DoubleAccumulator(Math::max, 0);
    private final DoubleAccumulator feedLagSeconds = new DoubleAccumulator(Math::max, 0);

    ControlPlaneMonitor(LocalCluster cluster, long startSecond, long endSecond) {
        this.cluster = cluster;
        startMillis = startSecond * 1000;
        List<ClusterNode> nodes = cluster.getNodes();
        for (long dueMillis = startMillis; dueMillis < endSecond * 1000; dueMillis += WRITE_INTERVAL_MILLIS) {
            writes.add(scheduleRequest(dueMillis, this::writeRecord));
        }
        long spacingMillis = Math.ceilDiv(SCRAPE_INTERVAL_MILLIS, nodes.size());
        for (long dueMillis = startMillis; dueMillis < endSecond * 1000; dueMillis += spacingMillis) {
            ClusterNode node = nodes.get(scrapes.size() % nodes.size());
            scrapes.add(scheduleRequest(dueMillis, () -> scrapeNode(node)));
        }
    }

    void recordPage(CompanyPage page, long lookupStartMillis) {
        if (lookupStartMillis >= startMillis) {
            signedMillisByVersion.put(page.version(), page.signedAt().toEpochMilli());
            feedLagSeconds.accumulate((lookupStartMillis - page.signedAt().toEpochMilli()) / 1e3);
        }
    }

    /** Waits for the last requests. */
    Summary finishMonitoring() throws InterruptedException, ExecutionException {
        int failedScrapeCount = countFailures(scrapes);
        int failedWriteCount = countFailures(writes);
        signedMillisByVersion.forEach((version, signedMillis) -> {
            Map.Entry<Long, Long> previous = signedMillisByVersion.lowerEntry(version);
            if (previous != null) {
                // Assumes that the versions that no client saw were on time, which maximises the remaining gap.
                long unseenMillis = (version - previous.getKey() - 1) * VERSION_INTERVAL_MILLIS;
                signingGapSeconds.accumulate((signedMillis - previous.getValue() - unseenMillis) / 1e3);
            }
        });
        return new Summary(
                scrapes.size(),
                failedScrapeCount,
                writes.size(),
                failedWriteCount,
                offlineMirrorCount.get(),
                failedAuditCounts.values().stream().reduce(0.0, Double::sum),
                signingGapSeconds.get(),
                feedLagSeconds.get());
    }

    /** Returns the sum of each request count and the maximum of each other figure. */
    static Figures summarizeWorst(List<Summary> summaries) {
        int failedScrapeCount =
                summaries.stream().mapToInt(Summary::failedScrapeCount).sum();
        int failedWriteCount =
                summaries.stream().mapToInt(Summary::failedWriteCount).sum();
        return new Figures()
                .putCount("mirrors_marked_offline", (long) findMax(summaries, Summary::offlineMirrorCount))
                .putCount("failed_audits", (long) findMax(summaries, Summary::failedAuditCount))
                .putCount("failed_operator_requests", failedScrapeCount + failedWriteCount)
                .putCount("failed_writes", failedWriteCount)
                .putCount(
                        "operator_requests",
                        summaries.stream()
                                .mapToInt(summary -> summary.scrapeCount + summary.writeCount)
                                .sum())
                .putRounded("longest_signing_gap_s", findMax(summaries, Summary::signingGapSeconds))
                .putRounded("longest_feed_lag_s", findMax(summaries, Summary::feedLagSeconds));
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
        eventLoops.close();
    }

    private Future<Boolean> scheduleRequest(long dueMillis, Callable<Boolean> request) {
        return threads.submit(() -> {
            Thread.sleep(Math.max(0, dueMillis - System.currentTimeMillis()));
            return request.call();
        });
    }

    private boolean scrapeNode(ClusterNode node) {
        Map<String, Double> samples;
        try (var probe = new ClusterProbe(cluster.getClientConfig())) {
            samples = probe.fetchMetrics(node).join();
        }
        if (samples.isEmpty()) {
            return false;
        }
        offlineMirrorCount.accumulate(samples.getOrDefault("finchpost_origin_mirrors{status=\"offline\"}", 0.0));
        failedAuditCounts.put(node, samples.getOrDefault("finchpost_origin_audits_total{result=\"offline\"}", 0.0));
        signingGapSeconds.accumulate(samples.getOrDefault("finchpost_origin_signing_age_seconds", 0.0));
        feedLagSeconds.accumulate(samples.getOrDefault("finchpost_mirror_root_age_seconds", 0.0));
        return true;
    }

    /** Returns whether the write was acknowledged within {@link #WRITE_TIMEOUT}. Its company is in no dataset. */
    private boolean writeRecord() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        try (WriteClient client = WriteClient.create(cluster.getAdminConfig(), eventLoops, WRITE_TIMEOUT, Set.of())) {
            WriteResult result = client.writeTransactions(
                            List.of(Transaction.of(Operation.ofPut("operator.invalid", "score", "1"))))
                    .getFirst();
            return result.outcome() == WriteResult.Outcome.ACKNOWLEDGED
                    && System.nanoTime() - startNanos <= WRITE_TIMEOUT.toNanos();
        }
    }

    private static int countFailures(List<Future<Boolean>> requests) throws InterruptedException, ExecutionException {
        int failureCount = 0;
        for (Future<Boolean> request : requests) {
            failureCount += request.get() ? 0 : 1;
        }
        return failureCount;
    }

    private static double findMax(List<Summary> summaries, ToDoubleFunction<Summary> figure) {
        return summaries.stream().mapToDouble(figure).max().orElseThrow();
    }
}

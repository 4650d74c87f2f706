package com.finchpost.cli.sync;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.server.Metrics;
import com.google.common.net.HostAndPort;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** The connector's metrics. Thread-safe. */
public final class SyncMetrics {
    private static final double[] LATENCY_BOUNDS_SECONDS = {0.5, 1, 1.5, 2, 2.25, 2.5, 2.75, 3, 4, 5, 10, 60, 600};

    private final Metrics metrics = new Metrics();
    private final LongAdder editCount =
            metrics.registerCounter("finchpost_sync_edits_total", "Puts and deletes that the origin acknowledged.");
    private final LongAdder reconciliationCount =
            metrics.registerCounter("finchpost_sync_reconciliations_total", "Completed reconciliations.");
    private final Metrics.Histogram commitLatency = metrics.registerHistogram(
            "finchpost_sync_commit_seconds",
            "Time from a transaction's commit, by the database's clock, until its edits were acknowledged.",
            LATENCY_BOUNDS_SECONDS);

    private volatile long snapshotNanos = System.nanoTime();
    private volatile Map<SyncState.Status, Long> unsentCounts = Map.of();

    public SyncMetrics() {
        metrics.registerGauge(
                "finchpost_sync_lag_seconds",
                "Age of the last database snapshot that was sent completely, or of this process before the first.",
                () -> (System.nanoTime() - snapshotNanos) / 1e9);
        for (SyncState.Status status : SyncState.Status.values()) {
            metrics.registerGauge(
                    "finchpost_sync_unsent_rows",
                    "Rows that differ from the network, as listed by 'finchpost sync status'.",
                    () -> unsentCounts.getOrDefault(status, 0L),
                    "status",
                    status.getLabel());
        }
    }

    public String renderText() {
        return metrics.renderText();
    }

    /** Serves {@code /metrics} on {@code address}, which has the form HOST:PORT, until the caller stops the server. */
    HttpServer startServer(String address) throws IOException {
        HttpServer server;
        try {
            HostAndPort parsed = HostAndPort.fromString(address);
            server = HttpServer.create(new InetSocketAddress(parsed.getHost(), parsed.getPort()), 0);
        } catch (IOException | IllegalArgumentException | IllegalStateException e) {
            throw new IOException("cannot listen on metrics_listen '" + address + "' (HOST:PORT): " + e, e);
        }
        server.setExecutor(Thread::startVirtualThread);
        server.createContext("/metrics", exchange -> {
            try (exchange) {
                byte[] body = renderText().getBytes(UTF_8);
                exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
        return server;
    }

    void recordEdits(long count) {
        editCount.add(count);
    }

    void recordReconciliation() {
        reconciliationCount.increment();
    }

    void recordTransaction(long commitMillis) {
        commitLatency.observe(Math.max(0, System.currentTimeMillis() - commitMillis) / 1e3);
    }

    /** {@code startNanos} precedes a snapshot whose changes have all been handled. */
    void recordSnapshot(long startNanos) {
        snapshotNanos = startNanos;
    }

    void recordUnsent(Map<SyncState.Status, Long> counts) {
        unsentCounts = counts;
    }
}

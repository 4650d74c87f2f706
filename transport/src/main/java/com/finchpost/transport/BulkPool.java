package com.finchpost.transport;

import static java.util.Objects.requireNonNull;

import com.finchpost.transport.TransportException.Reason;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Spreads the {@link BulkTransfer}s from one endpoint over as many connections as its {@link ParallelismController}
 * allows. Each connection is a subflow, as in Multipath TCP, and the first is the one that all other requests use. The
 * oldest transfer's parts go first, each to the least loaded subflow. State is confined to one loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class BulkPool {
    /** The second part keeps the congestion window full while the request for the next is in transit. */
    private static final int MAX_PARTS_PER_SUBFLOW = 2;

    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long CHECK_INTERVAL_MILLIS = 250;

    private static final Comparator<Subflow> LOAD_ORDER = Comparator.<Subflow>comparingInt(subflow -> subflow.partCount)
            .thenComparingInt(subflow -> subflow.callCount);

    static final class Subflow {
        final ConnectionPool pool;
        int callCount;

        /** The calls whose body is in transfer, which excludes waiting long polls. */
        int partCount;

        long lastUseNanos = System.nanoTime();
        long nextConnectNanos = lastUseNanos;

        Subflow(ConnectionPool pool) {
            this.pool = pool;
        }
    }

    final EventLoop loop;
    private final Supplier<ConnectionPool> poolFactory;
    private final ParallelismController controller = new ParallelismController();
    private final List<Subflow> subflows = new ArrayList<>();
    private final List<BulkTransfer> transfers = new ArrayList<>();
    private long lastProgressNanos;
    private boolean checkScheduled;

    /** {@code poolFactory} must create pools on the loop of {@code sharedPool}. */
    BulkPool(ConnectionPool sharedPool, Supplier<ConnectionPool> poolFactory) {
        this.loop = sharedPool.getLoop();
        this.poolFactory = poolFactory;
        subflows.add(new Subflow(sharedPool));
    }

    /** Thread-safe. */
    CompletableFuture<HttpResponse> submit(HttpRequest request, String target) {
        BulkTransfer transfer = new BulkTransfer(this, request, target);
        loop.execute(() -> {
            transfers.add(transfer);
            controller.raiseMinLimit(requireNonNull(request.bulk()).minConnectionLimit());
            transfer.sendRequest(selectSubflow(), controller.getPartBytes());
            scheduleCheck();
        });
        return transfer.result;
    }

    void removeTransfer(BulkTransfer transfer) {
        transfers.remove(transfer);
        dispatchParts();
    }

    /** Called before a transfer starts to count as receiving. */
    void recordBodyStart() {
        if (transfers.stream().noneMatch(BulkTransfer::isReceiving)) {
            lastProgressNanos = System.nanoTime();
        }
    }

    void recordProgress(int byteCount, long nowNanos) {
        controller.recordProgress(byteCount, nowNanos - lastProgressNanos);
        lastProgressNanos = nowNanos;
    }

    /** Requests waiting parts on subflows with room, and opens the subflows that the remaining work can use. */
    void dispatchParts() {
        int partBytes = controller.getPartBytes();
        int demand = 0;
        for (BulkTransfer transfer : transfers) {
            while (transfer.getUnrequestedBytes() > 0 && selectSubflow().partCount < MAX_PARTS_PER_SUBFLOW) {
                transfer.requestPart(selectSubflow(), partBytes);
            }
            demand += Math.ceilDiv(transfer.getUnrequestedBytes(), partBytes);
        }
        for (Subflow subflow : subflows) {
            demand += subflow.partCount;
        }
        openSubflows(Math.min(demand, controller.getConnectionLimit()));
    }

    /** Returns the least loaded connected subflow within the limit, or else the shared one. */
    Subflow selectSubflow() {
        Subflow best = subflows.getFirst();
        for (Subflow subflow : subflows.subList(1, Math.min(subflows.size(), controller.getConnectionLimit()))) {
            if (subflow.pool.isConnected() && LOAD_ORDER.compare(subflow, best) < 0) {
                best = subflow;
            }
        }
        return best;
    }

    /** Fails all transfers, and closes all connections but the shared one. Thread-safe. */
    void disconnect(Reason reason, String detail) {
        if (loop.isShuttingDown()) {
            return;
        }
        loop.execute(() -> {
            List.copyOf(transfers).forEach(transfer -> transfer.fail(reason, detail));
            while (subflows.size() > 1) {
                subflows.removeLast().pool.close();
            }
        });
    }

    /** Closes the additional connections that have had no call for {@code idleNanos}. */
    void closeIdleSubflows(long idleNanos) {
        long now = System.nanoTime();
        for (Subflow subflow : List.copyOf(subflows.subList(1, subflows.size()))) {
            if (subflow.callCount == 0 && now - subflow.lastUseNanos >= idleNanos) {
                subflows.remove(subflow);
                subflow.pool.close();
            }
        }
    }

    private void openSubflows(int subflowCount) {
        for (int index = 1; index < subflowCount; index++) {
            if (index == subflows.size()) {
                subflows.add(new Subflow(poolFactory.get()));
            }
            Subflow subflow = subflows.get(index);
            long now = System.nanoTime();
            if (!subflow.pool.isConnected() && now - subflow.nextConnectNanos >= 0) {
                subflow.nextConnectNanos = now + RECONNECT_INTERVAL_NANOS;
                subflow.pool.openConnection();
            }
        }
    }

    private void scheduleCheck() {
        if (!checkScheduled && (!transfers.isEmpty() || subflows.size() > 1)) {
            checkScheduled = true;
            loop.schedule(this::checkTimeouts, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void checkTimeouts() {
        checkScheduled = false;
        List.copyOf(transfers).forEach(BulkTransfer::checkTimeouts);
        closeIdleSubflows(IDLE_TIMEOUT_NANOS);
        dispatchParts();
        scheduleCheck();
    }
}

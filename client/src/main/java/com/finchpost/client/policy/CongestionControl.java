package com.finchpost.client.policy;

import com.finchpost.protocol.directory.NodeAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Attempts that share a slow downlink can all time out, although each would succeed alone. So after such a timeout, one
 * exclusive attempt runs while no lookup hedges. Mirrors that stall cause the same timeouts, so exclusive attempts get
 * at most a third of the time.
 */
final class CongestionControl {
    private static final int COOLDOWN_FACTOR = 2;

    /** With 1, a single stalling mirror could suspend the hedges. */
    private static final int MAX_DOWNLOAD_COUNT = 2;

    private record ExclusiveAttempt(Search search, NodeAddress node, long startMillis) {}

    private final PolicyContext context;
    private final PolicyParameters parameters;
    private final ScanSchedule scan;
    private @Nullable ExclusiveAttempt exclusive;
    private long endMillis;
    private long cooldownEndMillis;

    CongestionControl(PolicyContext context, ScanSchedule scan) {
        this.context = context;
        this.scan = scan;
        parameters = context.parameters;
    }

    boolean hasExclusiveAttempt() {
        return exclusive != null;
    }

    /** Returns whether the pending attempt on {@code node}, which has timed out, may have been starved by others. */
    boolean suspectsCongestion(Search search, NodeAddress node) {
        if (exclusive != null || context.nowMillis < cooldownEndMillis || !search.isLookup) {
            return false;
        }
        if (!search.connectedUrls.contains(node.url())) {
            return false;
        }
        // An attempt that has only just started cannot have starved this one.
        List<Search.Attempt> competitors = context.listActiveLookups().stream()
                .flatMap(other -> other.attemptsByUrl.values().stream()
                        .filter(attempt ->
                                other.connectedUrls.contains(attempt.node().url())))
                .filter(attempt -> context.nowMillis - attempt.startMillis() >= 2L * parameters.laterHedgeMillis())
                .toList();
        long nodeCount = competitors.stream()
                .map(attempt -> attempt.node().url())
                .distinct()
                .count();
        // Connections that were merely assumed open also time out together when their mirrors are lost.
        return !competitors.stream().allMatch(Search.Attempt::wasConnected)
                && nodeCount >= parameters.congestionNodeCount();
    }

    void startExclusiveAttempt(Search search, NodeAddress node) {
        grantExclusivity(search, node);
        context.startAttempt(search, node);
    }

    /**
     * A browser cannot stop a download, so it cancels the other preflights once {@link #MAX_DOWNLOAD_COUNT} have responses.
     * A search does so only once, or fast liars could keep cancelling an honest mirror's preflight.
     */
    void limitDownloads(Search search, NodeAddress node) {
        long downloadCount = search.preflightUrls.stream()
                .filter(url -> search.attemptsByUrl.containsKey(url) && search.connectedUrls.contains(url))
                .count();
        if (downloadCount < MAX_DOWNLOAD_COUNT || search.hasLimitedDownloads || context.nowMillis < cooldownEndMillis) {
            return;
        }
        search.hasLimitedDownloads = true;
        scan.requeueRecentAttempts(search);
        context.cancelAttempts(
                search,
                attempt -> search.preflightUrls.contains(attempt.node().url())
                        && !search.connectedUrls.contains(attempt.node().url()));
        if (exclusive == null) {
            grantExclusivity(search, node);
        }
    }

    private void grantExclusivity(Search search, NodeAddress node) {
        exclusive = new ExclusiveAttempt(search, node, context.nowMillis);
        // The other attempts need one timeout to end, and the response gets another to start.
        endMillis = context.nowMillis + 2L * parameters.attemptTimeoutMillis();
    }

    void recordResponseStart(Search search, NodeAddress node) {
        if (exclusive != null
                && exclusive.search().equals(search)
                && exclusive.node().url().equals(node.url())) {
            endMillis = exclusive.startMillis() + parameters.repeatTimeoutMillis();
        }
    }

    /** An answer causes no cooldown, because the next lookup has the same link. */
    void recordAnswer(Search search) {
        if (exclusive != null && exclusive.search().equals(search)) {
            exclusive = null;
        }
    }

    /** Ends the exclusivity of an attempt that has failed, was cancelled or has reached {@code endMillis}. */
    void expireExclusiveAttempt() {
        if (exclusive != null
                && (context.nowMillis >= endMillis || !exclusive.search().isPending(exclusive.node()))) {
            long untilMillis = Math.min(context.nowMillis, endMillis);
            cooldownEndMillis = untilMillis + COOLDOWN_FACTOR * (untilMillis - exclusive.startMillis());
            exclusive = null;
        }
    }
}

package com.finchpost.client.policy;

import com.finchpost.client.policy.Search.Attempt;
import com.finchpost.client.policy.Search.FailedNode;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** The client's scan of all mirrors. One lookup at a time runs it, and the others follow its winner. */
final class ScanSchedule {
    private final PolicyContext context;
    private final PolicyParameters parameters;
    private final MirrorSelector selector;

    /** Mirrors whose attempt was inconclusive. Each is queued at most once per pass, so that the scan advances. */
    private final SequencedSet<String> retryUrls = new LinkedHashSet<>();

    private @Nullable Search scanningSearch;
    private int roundWidth = 1;

    /** Whether other lookups were pending when a scanning one last ended without an answer. */
    private boolean hadOverlappingLookups;

    /** The mirrors taken from the scan's position since the last answer. */
    private long scannedCount;

    ScanSchedule(PolicyContext context, MirrorSelector selector) {
        this.context = context;
        this.selector = selector;
        parameters = context.parameters;
    }

    private boolean isDue(Search search) {
        return search.earlierFailedMillis + context.nowMillis - search.startMillis >= parameters.scanDelayMillis();
    }

    /** The newest lookup takes over the scan, because the deadline of the oldest would soon cancel its attempts. */
    boolean tryAcquireScan(Search search) {
        if (canScan(search) && (scanningSearch == null || !canScan(scanningSearch))) {
            scanningSearch =
                    context.lookups.stream().filter(this::canScan).toList().getLast();
        }
        return search.equals(scanningSearch);
    }

    private boolean canScan(Search search) {
        return !search.isPaused() && isDue(search) && context.lookups.contains(search);
    }

    /** A scan needs no tokens, because one honest mirror must suffice. Returns the width for which no candidate was left. */
    int startRound(Search search) {
        search.scanWidth = Math.min(2 * search.scanWidth, parameters.maxConnectionStarts());
        roundWidth = Math.min(2 * roundWidth, computeMaxWidth(search));
        int width = isRepeatedOutageScan(search) ? Math.min(roundWidth, context.lookups.size()) : roundWidth;
        for (int count = 0; count < width && context.budget.allowsScanConnection(); count++) {
            NodeAddress mirror = selectMirror(search);
            if (mirror == null) {
                return width - count;
            }
            context.startAttempt(search, mirror);
        }
        return 0;
    }

    /** Called before the attempts of {@code search} are cancelled. */
    void requeueRecentAttempts(Search search) {
        for (Attempt attempt : search.attemptsByUrl.values()) {
            if (!attempt.isVerified()
                    && 2 * (context.nowMillis - attempt.startMillis()) < parameters.attemptTimeoutMillis()) {
                requeueMirror(search, attempt.node());
            }
        }
    }

    /** Called before {@code search} ends without an answer. */
    void recordAbandonedSearch(Search search) {
        requeueRecentAttempts(search);
        for (FailedNode failed : search.failuresByUrl.values()) {
            if (failed.failure().isTemporary() && failed.failureCount() == 1) {
                requeueMirror(search, failed.node());
            }
        }
        if (search.equals(scanningSearch)) {
            hadOverlappingLookups = context.lookups.size() > 1;
        }
    }

    void recordAnswer() {
        if (context.lookups.stream().noneMatch(this::isDue)) {
            retryUrls.clear();
            scanningSearch = null;
            roundWidth = 1;
            hadOverlappingLookups = false;
            scannedCount = 0;
        }
    }

    /**
     * Unacceptable authentic answers may show an origin outage, in which each attempt costs an honest mirror a handshake.
     * Overlapping lookups with deadlines would then keep the scan at its full width for the whole outage.
     */
    private int computeMaxWidth(Search search) {
        if (!search.hasVerifiedAnswer) {
            return Math.min(parameters.laterWidth() * search.scanWidth, parameters.maxConnectionStarts());
        }
        boolean hasTakenOver =
                hadOverlappingLookups && context.nowMillis - search.startMillis < parameters.scanDelayMillis();
        return hasTakenOver ? parameters.outageScanWidth() : search.scanWidth;
    }

    /**
     * A whole pass has found no acceptable answer, so no honest mirror was hidden then. Further passes advance by one mirror per
     * round and pending lookup, unless a caller waits for longer than {@code scanDelayMillis}.
     */
    private boolean isRepeatedOutageScan(Search search) {
        return search.hasVerifiedAnswer
                && scannedCount >= context.directory.getMirrors().size()
                && context.nowMillis - search.startMillis < parameters.scanDelayMillis();
    }

    private void requeueMirror(Search search, NodeAddress mirror) {
        if (search.scannedUrls.remove(mirror.url())) {
            retryUrls.add(mirror.url());
        }
    }

    private @Nullable NodeAddress selectMirror(Search search) {
        while (!retryUrls.isEmpty()) {
            NodeAddress mirror = context.directory.findMirror(retryUrls.removeFirst());
            if (mirror != null && search.isCandidate(mirror, context.nowMillis)) {
                return mirror;
            }
        }
        NodeAddress mirror = selector.selectScanned(search);
        if (mirror != null) {
            search.scannedUrls.add(mirror.url());
            scannedCount++;
        }
        return mirror;
    }
}

package com.finchpost.client;

import com.finchpost.client.policy.Failure;
import com.finchpost.client.policy.PolicyEvent.ProbeAnswered;
import com.finchpost.client.policy.PolicyEvent.ProbeFailed;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.Searcher;
import com.finchpost.client.state.DirectoryCache;
import com.finchpost.client.time.PendingAnswer;
import com.finchpost.client.time.TimeSynchronizer;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.proof.RangeResult;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.VerifiedAnswer;
import com.finchpost.transport.ProgressListener;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory queries that a client makes in the background, after a lookup. None raises the floor, because a version
 * that no lookup has returned could exclude the only honest node that the client reaches. Thread-safe.
 */
final class DirectoryMaintenance {
    private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryMaintenance.class);

    /** A silent mirror must not delay a short-lived process for long. */
    private static final Duration PROBE_DRAIN_TIMEOUT = Duration.ofSeconds(1);

    /** A small verifiable request that reveals nothing about the user's lookups. */
    private static final KeyRange PROBE_RANGE = KeyRange.ofPrefix(DirectoryEntry.ORIGIN_PARTITION, "", 1);

    private static final KeyRange ORIGIN_RANGE =
            KeyRange.ofPrefix(DirectoryEntry.ORIGIN_PARTITION, "", Limits.MAX_QUERY_RECORDS);

    private final DirectoryCache cache;
    private final Searcher searcher;
    private final TimeSynchronizer time;
    private final Executor executor;
    private final Duration requestTimeout;
    private final Set<CountDownLatch> probeEndings = ConcurrentHashMap.newKeySet();
    private volatile CountDownLatch refreshEnded = new CountDownLatch(0);

    DirectoryMaintenance(
            DirectoryCache cache,
            Searcher searcher,
            TimeSynchronizer time,
            Executor executor,
            Duration requestTimeout) {
        this.cache = cache;
        this.searcher = searcher;
        this.time = time;
        this.executor = executor;
        this.requestTimeout = requestTimeout;
    }

    void startProbe(NodeAddress mirror) {
        CountDownLatch ended = new CountDownLatch(1);
        probeEndings.add(ended);
        executor.execute(() -> {
            probeMirror(mirror);
            probeEndings.remove(ended);
            ended.countDown();
        });
    }

    void applyRecovery(long keyEpoch) {
        if (cache.applyRecovery(keyEpoch)) {
            publishDirectory();
        }
    }

    /** Synchronized, so that an earlier directory cannot replace a later one. */
    private synchronized void publishDirectory() {
        searcher.setDirectory(cache.getDirectory());
    }

    /** Does not block. {@code source} has just given an accepted answer. */
    void refreshIfDue(NodeAddress source) {
        cache.claimDueRefresh(searcher.getHomeRegion()).ifPresent(refresh -> {
            CountDownLatch ended = new CountDownLatch(1);
            refreshEnded = ended;
            executor.execute(() -> {
                refreshDirectory(source, refresh);
                ended.countDown();
            });
        });
    }

    /** Like {@link #refreshIfDue}, also if the last refresh is recent. */
    void forceRefresh(NodeAddress source) {
        cache.expirePage();
        refreshIfDue(source);
    }

    /** Waits for the tasks that a short-lived process would otherwise never complete. */
    void awaitTasks(Duration refreshTimeout) {
        long startNanos = System.nanoTime();
        long deadlineNanos = startNanos + PROBE_DRAIN_TIMEOUT.toNanos();
        for (CountDownLatch ended : probeEndings) {
            var _ = Uninterruptibles.awaitUninterruptibly(ended, Duration.ofNanos(deadlineNanos - System.nanoTime()));
        }
        var _ = Uninterruptibles.awaitUninterruptibly(
                refreshEnded, refreshTimeout.minusNanos(System.nanoTime() - startNanos));
    }

    private void probeMirror(NodeAddress mirror) {
        try {
            var _ = fetchFreshAnswer(mirror, PROBE_RANGE);
            long startNanos = System.nanoTime();
            VerifiedAnswer answer = fetchFreshAnswer(mirror, PROBE_RANGE);
            long roundTripMillis =
                    Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
            searcher.reportProbe(new ProbeAnswered(mirror, roundTripMillis, time.estimateAgeMillis(answer.root())));
        } catch (AttemptException e) {
            searcher.reportProbe(new ProbeFailed(mirror, e.getFailure()));
        } catch (InterruptedException e) {
            LOGGER.debug("Probe of {} ended without an outcome", mirror.id(), e);
        }
    }

    private void refreshDirectory(NodeAddress source, DirectoryCache.Refresh refresh) {
        try {
            List<DirectoryEntry> origins = new ArrayList<>();
            var _ = readEntries(source, ORIGIN_RANGE, false, origins);
            List<DirectoryEntry> mirrors = new ArrayList<>();
            Bytes endKey = readEntries(source, refresh.range(), refresh.isOnePage(), mirrors);
            cache.applyRefresh(refresh, endKey, origins, mirrors);
            publishDirectory();
        } catch (AttemptException e) {
            // Moves the client to another mirror, so that one mirror cannot withhold the directory for ever.
            boolean isBusy = e.getFailure().kind() == Failure.Kind.BUSY;
            searcher.reportProbe(new ProbeFailed(source, isBusy ? e.getFailure() : Failure.of(Failure.Kind.REJECTED)));
        } catch (InterruptedException | IllegalArgumentException e) {
            LOGGER.debug("Directory refresh from {} failed", source.id(), e);
        }
    }

    /** Adds to {@code entries}, and returns the key before which they are complete. */
    private Bytes readEntries(NodeAddress source, KeyRange range, boolean isOnePage, List<DirectoryEntry> entries)
            throws AttemptException, InterruptedException {
        Bytes cursor = range.low();
        do {
            RangeResult page =
                    fetchFreshAnswer(source, range.withLow(cursor)).results().getFirst();
            page.records().forEach(leaf -> entries.add(DirectoryEntry.decode(leaf.value())));
            cursor = page.cursor();
        } while (cursor != null && !isOnePage);
        return cursor == null ? range.high() : cursor;
    }

    private VerifiedAnswer fetchFreshAnswer(NodeAddress node, KeyRange range)
            throws AttemptException, InterruptedException {
        PendingAnswer pending =
                time.fetchAnswer(node, TreeId.DIRECTORY, Query.of(range), requestTimeout, ProgressListener.NONE);
        time.checkAnswer(pending);
        return pending.getAnswer();
    }
}

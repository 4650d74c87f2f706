package com.finchpost.benchmark.network;

import com.finchpost.client.CompanyPage;
import com.finchpost.client.selection.AttemptListener;
import com.finchpost.harness.load.LoadRecorder;
import com.finchpost.harness.load.LoadReport;
import com.finchpost.harness.load.LoadSchedule;
import com.finchpost.harness.load.SimulatedClient;
import com.finchpost.harness.load.VerifyingClientFactory;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.transport.ChannelCustomizer;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Browsers that stand for a much larger population. An overload comes from more browsers, not from busier ones, so each
 * idle browser skips ahead to the reference's mean interval between lookups. Its backoffs and retry budget then help as
 * little as a real browser's.
 */
final class OverloadBrowsers implements SimulatedClient.Factory {
    static final Duration MAX_TIMELY_WAIT = Duration.ofSeconds(1);

    /** 1M active browsers make 150,000 lookups/s. */
    private static final double MEAN_INTERVAL_MILLIS = 1000 * 1e6 / 150_000;

    /** After this long without an answer, a client may search at a minimum rate. */
    private static final long STARVATION_MILLIS = 30_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final VerifyingClientFactory factory;
    private final List<NodeAddress> origins;
    private final LoadSchedule schedule;
    private final AtomicInteger clientCount = new AtomicInteger();
    private volatile ObjLongConsumer<CompanyPage> pageListener = (_, _) -> {};

    // The second of each event.
    private final Multiset<Long> timelyOriginAnswers = ConcurrentHashMultiset.create();
    private final Multiset<Long> starvedOriginAttempts = ConcurrentHashMultiset.create();
    private final Multiset<Long> overlappingLookups = ConcurrentHashMultiset.create();

    OverloadBrowsers(Fleet fleet, FleetSettings settings, LoadSchedule schedule) {
        factory = fleet.createClientFactory(settings);
        origins = fleet.network.directory().getOrigins();
        this.schedule = schedule;
    }

    /** {@code listener} receives each answer with the start of its lookup, in milliseconds since 1970. */
    void setPageListener(ObjLongConsumer<CompanyPage> listener) {
        pageListener = listener;
    }

    @Override
    public SimulatedClient createClient(int clientIndex, LoadRecorder recorder) throws IOException {
        clientCount.accumulateAndGet(clientIndex + 1, Math::max);
        var browser = new Browser();
        SimulatedClient client = factory.createClient(clientIndex, recorder, browser, ChannelCustomizer.NONE);
        return client.withLookup(company -> browser.startLookup(client, company));
    }

    int countClients() {
        return clientCount.get();
    }

    /** Returns the timely answers per second. Those of origin nodes do not count, as the capacity excludes them. */
    double computeTimelyRate(LoadReport report, long fromSecond, long toSecond) {
        long timelyCount = report.selectSeconds(fromSecond, toSecond).getTotal().countAnswersWithin(MAX_TIMELY_WAIT)
                - countEvents(timelyOriginAnswers, fromSecond, toSecond);
        return (double) Math.max(0, timelyCount) / (toSecond - fromSecond);
    }

    long countStarvedOriginAttempts(long fromSecond, long toSecond) {
        return countEvents(starvedOriginAttempts, fromSecond, toSecond);
    }

    long countOverlappingLookups(long fromSecond, long toSecond) {
        return countEvents(overlappingLookups, fromSecond, toSecond);
    }

    private static long countEvents(Multiset<Long> events, long fromSecond, long toSecond) {
        return LongStream.range(fromSecond, toSecond).map(events::count).sum();
    }

    private final class Browser implements AttemptListener {
        // Guarded by this.
        private int pendingCount;
        private long skippedMillis;
        private long lastStartMillis = NEVER;

        /** The start of the first lookup since the last answer, with the skipped time added. */
        private long unansweredSinceMillis = NEVER;

        CompletableFuture<CompanyPage> startLookup(SimulatedClient client, String company) {
            long startMillis = schedule.readMillis();
            long gapMillis = recordStart(startMillis);
            if (gapMillis > 0) {
                var _ = client.idleTime().skipIdleTime(Duration.ofMillis(gapMillis));
            }
            CompletableFuture<CompanyPage> lookup = client.lookup().apply(company);
            var _ = lookup.whenComplete((page, _) -> recordEnd(page, startMillis));
            return lookup;
        }

        @Override
        public synchronized void onAttemptStarted(Purpose purpose, NodeAddress node) {
            long nowMillis = schedule.readMillis();
            if (origins.contains(node) && nowMillis + skippedMillis - STARVATION_MILLIS >= unansweredSinceMillis) {
                starvedOriginAttempts.add(nowMillis / 1000);
            }
        }

        /** Returns the time to skip. It is 0 during another lookup, whose timers would fire. */
        private synchronized long recordStart(long startMillis) {
            long gapMillis = 0;
            if (pendingCount > 0) {
                overlappingLookups.add(startMillis / 1000);
            } else if (lastStartMillis != NEVER) {
                long intervalMillis = (long) (ThreadLocalRandom.current().nextExponential() * MEAN_INTERVAL_MILLIS);
                gapMillis = Math.max(0, lastStartMillis + intervalMillis - startMillis);
            }
            pendingCount++;
            skippedMillis += gapMillis;
            lastStartMillis = startMillis;
            unansweredSinceMillis = Math.min(unansweredSinceMillis, startMillis + skippedMillis);
            return gapMillis;
        }

        private synchronized void recordEnd(@Nullable CompanyPage page, long startMillis) {
            pendingCount--;
            if (page == null) {
                return;
            }
            long nowMillis = schedule.readMillis();
            unansweredSinceMillis = pendingCount == 0 ? NEVER : nowMillis + skippedMillis;
            if (origins.contains(page.servedBy()) && nowMillis - startMillis <= MAX_TIMELY_WAIT.toMillis()) {
                timelyOriginAnswers.add(startMillis / 1000);
            }
            pageListener.accept(page, startMillis);
        }
    }
}

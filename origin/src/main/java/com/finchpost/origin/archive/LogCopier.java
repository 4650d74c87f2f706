package com.finchpost.origin.archive;

import static java.util.Objects.requireNonNull;

import com.finchpost.consensus.LogPosition;
import com.finchpost.transport.HttpResponse;
import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends the entries of each new version to the archive, from whichever node has them, once {@link BatchVerifier} accepts them. Not thread-safe. */
final class LogCopier {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogCopier.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** A source whose heartbeat is this late is replaced, early enough for a root's {@link ArchiveTracker#TIMEOUT}. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(1);

    /** A source whose request failed is tried last for this long. */
    private static final Duration FAILURE_PENALTY = Duration.ofSeconds(10);

    /** The newest versions are then also requested from a second node, because a lost packet can stall a response. */
    private static final Duration HEDGE_DELAY = Duration.ofMillis(600);

    private static final int MAX_RANGES_IN_FLIGHT = 3;
    private static final int MAX_RANGE_ENTRIES = 50_000;

    private final OriginGroup group;
    private final ArchiveWriter writer;
    private final BatchVerifier verifier;

    /** The nodes that cannot continue the timeline from its current end. */
    private final Set<String> refusingUrls = new HashSet<>();

    private final Map<String, Long> penaltyEndNanos = new HashMap<>();
    private long rangeEntryCount = 1000;

    private record Range(OriginLink link, long lastIndex, CompletableFuture<HttpResponse> response) {}

    private record ReceivedBatch(OriginLink source, LogBatch batch) {}

    LogCopier(OriginGroup group, ArchiveWriter writer) {
        this.group = group;
        this.writer = writer;
        verifier = new BatchVerifier(group);
    }

    /** Copies what one node has beyond the archive, or else waits briefly. */
    void copyEntries() throws IOException, InterruptedException {
        group.updateMembers();
        OriginGroup.Majority majority = group.findMajority().orElse(null);
        List<Timeline> timelines = writer.listTimelines();
        if (majority != null
                && (timelines.isEmpty() || !timelines.getLast().historyId().equals(majority.historyId()))) {
            if (timelines.stream().anyMatch(timeline -> timeline.historyId().equals(majority.historyId()))) {
                throw new IOException("the origin nodes have history %s, which history %s has replaced"
                        .formatted(majority.historyId(), timelines.getLast().historyId()));
            }
            startTimeline(majority);
            return;
        }
        List<String> trustRoots = group.findChangedTrustRoots().orElse(null);
        if (majority != null && trustRoots != null) {
            writer.storeTrustRoots(trustRoots);
        }
        OriginLink.Observation source =
                timelines.isEmpty() ? null : selectSource().orElse(null);
        if (source != null) {
            copyFromSource(source);
        } else if (majority != null && refusingUrls.size() >= group.getMajoritySize()) {
            startTimeline(majority);
        } else {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private Timeline getTimeline() {
        return writer.listTimelines().getLast();
    }

    private void startTimeline(OriginGroup.Majority majority) throws IOException {
        List<Timeline> earlier = writer.listTimelines();
        writer.startTimeline(majority.historyId(), majority.index() + 1);
        refusingUrls.clear();
        if (!earlier.isEmpty()) {
            LOGGER.warn(
                    "The archive has a gap, and needs a new base backup: {}",
                    ArchiveReader.describeGap(earlier.getLast(), getTimeline()));
        }
    }

    private Optional<OriginLink.Observation> selectSource() {
        LogPosition last = getTimeline().getLastPosition();
        List<OriginLink.Observation> observations =
                group.listObservations(getTimeline().historyId());
        for (OriginLink.Observation observation : observations) {
            LogPosition position = observation.state().position();
            if (last.term() > 0 && position.term() > last.term() && position.index() <= last.index()) {
                // An override of the vote gate has dropped archived entries from this node's log.
                refusingUrls.add(observation.link().getUrl());
            }
        }
        // A node that has failed does not delay the others with entries that only it reports.
        boolean isCurrent = group.findMajority()
                .filter(majority -> majority.index() <= last.index())
                .isPresent();
        return observations.stream()
                .filter(observation -> !isCurrent || measurePenaltyNanos(observation.link()) == 0)
                .filter(observation -> observation.state().position().index() > last.index()
                        && !refusingUrls.contains(observation.link().getUrl()))
                .max(Comparator.comparing((OriginLink.Observation observation) -> isResponsive(observation.link()))
                        .thenComparingLong(observation -> -measurePenaltyNanos(observation.link()))
                        .thenComparing(observation -> observation.state().position())
                        .thenComparingLong(OriginLink.Observation::nanos));
    }

    private boolean isHealthy(OriginLink link) {
        return isResponsive(link) && measurePenaltyNanos(link) == 0;
    }

    private long measurePenaltyNanos(OriginLink link) {
        Long endNanos = penaltyEndNanos.get(link.getUrl());
        return endNanos == null ? 0 : Math.max(0, endNanos - System.nanoTime());
    }

    private static boolean isResponsive(OriginLink link) {
        return link.getObservation()
                .filter(observation -> observation.measureAge().compareTo(SILENCE_TIMEOUT) < 0)
                .isPresent();
    }

    private void copyFromSource(OriginLink.Observation source) throws IOException, InterruptedException {
        OriginLink link = source.link();
        long endIndex = source.state().position().index();
        long requestedIndex = getTimeline().getLastIndex();
        Deque<Range> ranges = new ArrayDeque<>();
        try {
            while (getTimeline().getLastIndex() < endIndex) {
                while (ranges.size() < MAX_RANGES_IN_FLIGHT && requestedIndex < endIndex) {
                    ranges.add(requestRange(
                            link, requestedIndex + 1, Math.min(endIndex, requestedIndex + rangeEntryCount)));
                    requestedIndex = ranges.getLast().lastIndex();
                }
                LogBatch batch = receiveBatch(link, ranges.getFirst(), ranges.size() == 1)
                        .orElse(null);
                if (batch == null) {
                    return;
                }
                if (batch.getLastIndex() < ranges.removeFirst().lastIndex()) {
                    // The later ranges are too long as well, and their remainders would be fetched one at a time.
                    cancelRanges(ranges);
                    requestedIndex = batch.getLastIndex();
                }
                writer.appendBatch(batch);
                refusingUrls.clear();
                // Half of the limit, so that few ranges need a second request.
                long byteCount = batch.entries().stream()
                        .mapToLong(LogBatch::measureEntry)
                        .sum();
                rangeEntryCount = Math.clamp(
                        batch.entries().size() * (LogBatch.TARGET_BYTES / 2L) / byteCount, 1, MAX_RANGE_ENTRIES);
            }
        } finally {
            cancelRanges(ranges);
        }
    }

    private static void cancelRanges(Deque<Range> ranges) {
        ranges.forEach(range -> range.response().cancel(false));
        ranges.clear();
    }

    private Range requestRange(OriginLink link, long firstIndex, long lastIndex) {
        return new Range(link, lastIndex, link.requestEntries(getTimeline().historyId(), firstIndex, lastIndex));
    }

    /** Returns empty if the node cannot continue the timeline. */
    private Optional<LogBatch> receiveBatch(OriginLink link, Range range, boolean isLast)
            throws IOException, InterruptedException {
        OriginLink source = link;
        try {
            ReceivedBatch received = awaitBatch(link, range, isLast);
            source = received.source();
            LogBatch batch = received.batch();
            Timeline timeline = getTimeline();
            if (batch.getFirstIndex() != timeline.getLastIndex() + 1 || batch.getLastIndex() > range.lastIndex()) {
                throw new IOException("received entries %d to %d, expected %d to at most %d"
                        .formatted(
                                batch.getFirstIndex(),
                                batch.getLastIndex(),
                                timeline.getLastIndex() + 1,
                                range.lastIndex()));
            }
            if (matchesLastEntry(batch)) {
                verifier.verifyBatch(timeline.historyId(), source, batch);
                return Optional.of(batch);
            }
            LOGGER.warn("Log entry {} of {} differs from the archived one", timeline.getLastIndex(), source.getUrl());
        } catch (OriginLink.CompactedException e) {
            LOGGER.warn("{}: {}", source.getUrl(), e.getMessage());
        } catch (IOException e) {
            penaltyEndNanos.put(source.getUrl(), System.nanoTime() + FAILURE_PENALTY.toNanos());
            throw new IOException(source.getUrl() + ": " + e.getMessage(), e);
        }
        refusingUrls.add(source.getUrl());
        return Optional.empty();
    }

    private boolean matchesLastEntry(LogBatch batch) {
        String digest = getTimeline().lastEntryDigest();
        return digest == null || batch.previousDigest() == null || digest.equals(batch.previousDigest());
    }

    private ReceivedBatch awaitBatch(OriginLink link, Range range, boolean isHedged)
            throws IOException, InterruptedException {
        Stopwatch waitTime = Stopwatch.createStarted();
        Range hedge = null;
        try {
            while (true) {
                try {
                    return new ReceivedBatch(
                            link,
                            OriginLink.decodeBatch(
                                    range.response().get(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)));
                } catch (ExecutionException e) {
                    throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
                } catch (TimeoutException _) {
                    // Still in flight.
                }
                Optional<ReceivedBatch> hedgedBatch = hedge == null ? Optional.empty() : findUsableBatch(hedge);
                if (hedgedBatch.isPresent()) {
                    range.response().cancel(false);
                    return hedgedBatch.get();
                }
                OriginLink other = findOtherSource(link, range.lastIndex()).orElse(null);
                if (other != null
                        && isHedged
                        && hedge == null
                        && waitTime.elapsed().compareTo(HEDGE_DELAY) > 0) {
                    hedge = requestRange(other, getTimeline().getLastIndex() + 1, range.lastIndex());
                } else if (other != null
                        && !isResponsive(link)
                        && (hedge == null || hedge.response().isDone())) {
                    throw new IOException("no heartbeat for " + SILENCE_TIMEOUT.toMillis() + " ms");
                }
            }
        } finally {
            if (hedge != null) {
                hedge.response().cancel(false);
            }
        }
    }

    private Optional<OriginLink> findOtherSource(OriginLink link, long lastIndex) {
        return group.listObservations(getTimeline().historyId()).stream()
                .filter(observation -> observation.state().position().index() >= lastIndex)
                .map(OriginLink.Observation::link)
                .filter(other -> !other.equals(link) && isHealthy(other) && !refusingUrls.contains(other.getUrl()))
                .findFirst();
    }

    /** Ignores a hedge's failure or refusal, which must not count against the first node. */
    private Optional<ReceivedBatch> findUsableBatch(Range hedge) {
        try {
            return hedge.response().state() == Future.State.SUCCESS
                    ? Optional.of(OriginLink.decodeBatch(hedge.response().resultNow()))
                            .filter(this::matchesLastEntry)
                            .map(batch -> new ReceivedBatch(hedge.link(), batch))
                    : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}

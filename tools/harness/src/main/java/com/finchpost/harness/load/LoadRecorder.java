package com.finchpost.harness.load;

import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.AttemptListener.Purpose;
import com.finchpost.protocol.RejectionReason;
import com.finchpost.transport.ChannelCustomizer;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One generator's statistics for each measured second. Thread-safe. */
public final class LoadRecorder {
    /** The URLs and numbers in a failure's message, except an HTTP status. */
    private static final Pattern VARIABLE_TEXT = Pattern.compile("https?://\\S+|(?<!HTTP )\\b\\d+");

    private final Map<String, Long> failureCounts = new ConcurrentHashMap<>();
    private final Queue<String> disturbances = new ConcurrentLinkedQueue<>();
    private final LoadSchedule schedule;
    private final long firstSecond;
    private final List<IntervalStatistics> seconds;
    private final IntervalStatistics unmeasured = new IntervalStatistics();

    LoadRecorder(LoadSchedule schedule) {
        this.schedule = schedule;
        firstSecond = schedule.getFirstMeasuredSecond();
        seconds = Stream.generate(IntervalStatistics::new)
                .limit(schedule.durationSeconds())
                .toList();
    }

    /** Returns a customiser that counts a client's connections and bytes. */
    public ChannelCustomizer createTrafficCounter() {
        return (channel, _) -> channel.pipeline().addLast(new TrafficCounter(this));
    }

    /** Adds to the counter of the current second. */
    void addCount(LoadCounter counter, long amount) {
        getSecond(schedule.readMillis() / 1000).addCount(counter, amount);
    }

    /** Counts a wrong answer in the nearest measured second, so that one during the warm-up also fails the run. */
    void recordWrongAnswer(long second) {
        seconds.get(Math.clamp(second - firstSecond, 0, seconds.size() - 1)).addCount(LoadCounter.WRONG_ANSWERS, 1);
    }

    void recordFailedAttempt(Purpose purpose, AttemptException failure) {
        addCount(
                failure.getRejection().isPresent() ? LoadCounter.REJECTED_RESPONSES : LoadCounter.UNAVAILABLE_RESPONSES,
                1);
        failureCounts.merge(purpose + " " + describeCause(failure), 1L, Long::sum);
    }

    static String describeCause(AttemptException failure) {
        return failure.getRejection()
                .map(RejectionReason::getWireName)
                .orElseGet(() -> VARIABLE_TEXT.matcher(failure.getMessage()).replaceAll("#"));
    }

    void recordDisturbance(String description) {
        disturbances.add(
                "at second " + (schedule.readMillis() / 1000 - schedule.startSecond()) + " of the run, " + description);
    }

    List<String> exportDisturbances() {
        return List.copyOf(disturbances);
    }

    /** Returns the failed attempts by cause, the warm-up's included. */
    Map<String, Long> exportFailureCounts() {
        return Map.copyOf(failureCounts);
    }

    IntervalStatistics getSecond(long second) {
        long index = second - firstSecond;
        return index >= 0 && index < seconds.size() ? seconds.get((int) index) : unmeasured;
    }

    List<IntervalStatistics.Stored> exportSeconds() {
        return IntStream.range(0, seconds.size())
                .mapToObj(index -> seconds.get(index).toStored(firstSecond + index))
                .toList();
    }
}

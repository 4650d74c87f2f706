package com.finchpost.harness.load;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.load.check.AnswerChecker;
import com.finchpost.harness.load.check.WrittenEdit;
import com.finchpost.protocol.write.WriteResult.Outcome;
import com.google.common.math.Quantiles;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The merged and checked results of any number of readers and writers. */
public final class LoadReport {

    private static final List<LoadCounter> COST_COUNTERS = List.of(
            LoadCounter.BYTES_SENT,
            LoadCounter.LOOKUP_ATTEMPTS,
            LoadCounter.TIME_ATTEMPTS,
            LoadCounter.CONNECTS,
            LoadCounter.HANDSHAKES,
            LoadCounter.GENERATOR_CPU_MICROS);

    private final NavigableMap<Long, List<IntervalStatistics.Stored>> seconds;
    private final List<WrittenEdit> edits;
    private final List<String> disturbances;
    private final IntervalStatistics total;
    private final long countedWrongAnswers;
    private final long toSecond;
    private final Map<String, Long> failureCounts = new HashMap<>();
    /** Null if the answers were not checked. */
    private final AnswerChecker.@Nullable Verdict verdict;

    /** Checks the answers. {@code results} must include every writer that the network has had since its import. */
    public LoadReport(List<LoadResult> results) {
        this(results, true);
    }

    /** Without {@code checksAnswers}, which takes most of the time, the report has no figure about wrong answers. */
    public LoadReport(List<LoadResult> results, boolean checksAnswers) {
        List<Dataset> datasets =
                results.stream().map(LoadResult::dataset).distinct().toList();
        checkArgument(datasets.size() == 1, "the results must have one dataset, but have %s", datasets);
        seconds = results.stream()
                .flatMap(result -> result.seconds().stream())
                .collect(Collectors.groupingBy(IntervalStatistics.Stored::second, TreeMap::new, Collectors.toList()));
        edits = results.stream().flatMap(result -> result.edits().stream()).toList();
        disturbances = results.stream()
                .flatMap(result -> Stream.ofNullable(result.disturbances()))
                .flatMap(List::stream)
                .toList();
        results.forEach(result ->
                result.failureCounts().forEach((cause, count) -> failureCounts.merge(cause, count, Long::sum)));
        toSecond = Long.MAX_VALUE;
        total = mergeSeconds(Long.MIN_VALUE, Long.MAX_VALUE);
        countedWrongAnswers = total.getCount(LoadCounter.WRONG_ANSWERS);
        verdict = !checksAnswers
                ? null
                : AnswerChecker.checkAnswers(
                        datasets.getFirst(),
                        edits,
                        results.stream()
                                .flatMap(result -> Stream.ofNullable(result.answers()))
                                .toList());
    }

    private LoadReport(LoadReport whole, long fromSecond, long toSecond) {
        seconds = new TreeMap<>(whole.seconds.subMap(fromSecond, toSecond));
        edits = whole.edits;
        disturbances = whole.disturbances;
        failureCounts.putAll(whole.failureCounts);
        this.toSecond = toSecond;
        total = mergeSeconds(fromSecond, toSecond);
        countedWrongAnswers = whole.countedWrongAnswers;
        verdict = whole.verdict;
    }

    /** Reports only the seconds from {@code fromSecond} to before {@code toSecond}, but every wrong answer. */
    public LoadReport selectSeconds(long fromSecond, long toSecond) {
        return new LoadReport(this, fromSecond, toSecond);
    }

    public IntervalStatistics getTotal() {
        return total;
    }

    /** Returns the number of wrong answers. Identical wrong pages seen by one generator count once. */
    public long countWrongAnswers() {
        return countedWrongAnswers + listMismatches().size();
    }

    /** Describes the ten most frequent causes of failed attempts. */
    public List<String> listFailureCauses() {
        return failureCounts.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(10)
                .map(cause -> cause.getValue() + " failed attempts: " + cause.getKey())
                .toList();
    }

    /** Describes the clock steps and stalls of the generators. With any, the waits do not describe the network. */
    public List<String> listDisturbances() {
        return disturbances;
    }

    public List<String> listMismatches() {
        return requireNonNull(verdict, "the answers were not checked").mismatches();
    }

    /** Returns the edits that ended in the measured seconds, or all of them if there are no reads. */
    public List<WrittenEdit> listMeasuredEdits() {
        return edits.stream()
                .filter(edit -> seconds.isEmpty() || edit.finishedAt() / 1000 >= seconds.firstKey())
                .filter(edit -> edit.finishedAt() / 1000 < toSecond)
                .toList();
    }

    public Figures summarize() {
        long lookupCount = total.countLookups(ClientClass.values());
        Figures figures = new Figures()
                .putCount("lookups", lookupCount)
                .putRounded("lookups_per_second", (double) lookupCount / seconds.size());
        if (verdict != null) {
            figures.putCount("wrong_answers", countWrongAnswers())
                    .putCount("unchecked_companies", verdict.uncheckedCompanyCount());
        }
        figures.putExact("success_ratio", 1 - total.computePerLookup(LoadCounter.FAILED_LOOKUPS));
        putWaits(figures, total);
        figures.putRounded("p999_ms", total.computeWaitMillis(99.9, ClientClass.values()))
                .putRounded(
                        "worst_10s_p99_ms",
                        findWorstWindow(10, window -> window.computeWaitMillis(99, ClientClass.values())))
                .putRounded("origin_share", total.computePerLookup(LoadCounter.ORIGIN_ANSWERS))
                .putRounded("shield_share", total.computePerLookup(LoadCounter.SHIELD_ANSWERS))
                .putRounded(
                        "worst_10s_origin_share",
                        findWorstWindow(10, window -> window.computePerLookup(LoadCounter.ORIGIN_ANSWERS)))
                .putCount("origin_attempts", total.getCount(LoadCounter.ORIGIN_ATTEMPTS))
                .putCount("rejected_responses", total.getCount(LoadCounter.REJECTED_RESPONSES))
                .putCount("unavailable_responses", total.getCount(LoadCounter.UNAVAILABLE_RESPONSES))
                .putRounded("bytes_per_lookup", total.computePerLookup(LoadCounter.BYTES_RECEIVED));
        COST_COUNTERS.forEach(
                counter -> figures.putRounded(formatName(counter) + "_per_lookup", total.computePerLookup(counter)));
        putWrites(figures);
        return figures;
    }

    /** Returns the figures of each second. */
    public List<Figures> listTimeline() {
        return seconds.keySet().stream()
                .map(second -> {
                    IntervalStatistics statistics = mergeSeconds(second, second + 1);
                    Figures figures = new Figures()
                            .putCount("second", second)
                            .putCount("lookups", statistics.countLookups(ClientClass.values()));
                    putWaits(figures, statistics);
                    for (LoadCounter counter : LoadCounter.values()) {
                        figures.putCount(formatName(counter), statistics.getCount(counter));
                    }
                    return figures;
                })
                .toList();
    }

    private static void putWaits(Figures figures, IntervalStatistics statistics) {
        figures.putRounded("p50_ms", statistics.computeWaitMillis(50, ClientClass.values()))
                .putRounded("p99_ms", statistics.computeWaitMillis(99, ClientClass.values()));
        for (ClientClass clientClass : ClientClass.values()) {
            figures.putRounded(formatName(clientClass) + "_p50_ms", statistics.computeWaitMillis(50, clientClass))
                    .putRounded(formatName(clientClass) + "_p99_ms", statistics.computeWaitMillis(99, clientClass));
        }
    }

    private void putWrites(Figures figures) {
        List<WrittenEdit> measured = listMeasuredEdits();
        if (measured.isEmpty()) {
            return;
        }
        for (Outcome outcome : Outcome.values()) {
            figures.putCount(
                    "edits_" + formatName(outcome),
                    measured.stream().filter(edit -> edit.outcome() == outcome).count());
        }
        figures.putRounded(
                "write_p99_ms",
                Quantiles.percentiles()
                        .index(99)
                        .compute(measured.stream().map(WrittenEdit::waitMillis).toList()));
    }

    /** Returns the maximum of {@code figure} over all intervals of {@code windowSeconds}. */
    public double findWorstWindow(int windowSeconds, ToDoubleFunction<IntervalStatistics> figure) {
        return seconds.keySet().stream()
                .limit(Math.max(1, seconds.size() - windowSeconds + 1))
                .mapToDouble(second -> figure.applyAsDouble(mergeSeconds(second, second + windowSeconds)))
                .max()
                .orElse(Double.NaN);
    }

    private IntervalStatistics mergeSeconds(long fromSecond, long toSecond) {
        IntervalStatistics merged = new IntervalStatistics();
        seconds.subMap(fromSecond, toSecond).values().forEach(stored -> stored.forEach(merged::addStored));
        return merged;
    }

    private static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}

package com.finchpost.server;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One node's metrics, rendered in the Prometheus text format. Thread-safe.
 *
 * <p>{@code labels} are alternating names and values. Registering a name and labels again returns the existing counter
 * or histogram, and replaces a supplier. Registration is slow compared with an update, so hot paths keep the result.
 * Suppliers run on a virtual thread at each scrape.
 */
public final class Metrics {
    private static final Pattern NAME = Pattern.compile("[a-zA-Z_][a-zA-Z0-9_]*");

    /** {@code series} maps formatted labels to a LongAdder, DoubleSupplier or Histogram. */
    private record Family(String type, String help, Map<String, Object> series) {}

    private final Map<String, Family> families = new ConcurrentSkipListMap<>();

    /** Counts observations in buckets with fixed upper bounds. */
    public static final class Histogram {
        private final double[] upperBounds;
        private final AtomicLongArray counts;
        private final DoubleAdder sum = new DoubleAdder();

        private Histogram(double[] upperBounds) {
            this.upperBounds = Arrays.stream(upperBounds).sorted().toArray();
            this.counts = new AtomicLongArray(upperBounds.length + 1);
        }

        public void observe(double value) {
            int index = Arrays.binarySearch(upperBounds, value);
            counts.incrementAndGet(index >= 0 ? index : -index - 1);
            sum.add(value);
        }

        private void appendSamples(StringBuilder text, String name, String labels) {
            long count = 0;
            for (int index = 0; index < counts.length(); index++) {
                count += counts.get(index);
                String bound = index < upperBounds.length ? formatValue(upperBounds[index]) : "+Inf";
                appendSample(
                        text,
                        name + "_bucket",
                        labels + (labels.isEmpty() ? "" : ",") + "le=\"" + bound + "\"",
                        (double) count);
            }
            appendSample(text, name + "_sum", labels, sum.sum());
            appendSample(text, name + "_count", labels, (double) count);
        }
    }

    /** Returns a counter. By convention, {@code name} starts with {@code finchpost_} and ends with {@code _total}. */
    public LongAdder registerCounter(String name, String help, String... labels) {
        return (LongAdder)
                getSeries(name, "counter", help).computeIfAbsent(formatLabels(labels), key -> new LongAdder());
    }

    /** Exposes a count that is kept elsewhere. */
    public void registerCounter(String name, String help, DoubleSupplier value, String... labels) {
        getSeries(name, "counter", help).put(formatLabels(labels), value);
    }

    public void registerGauge(String name, String help, DoubleSupplier value, String... labels) {
        getSeries(name, "gauge", help).put(formatLabels(labels), value);
    }

    public Histogram registerHistogram(String name, String help, double[] upperBounds, String... labels) {
        return (Histogram) getSeries(name, "histogram", help)
                .computeIfAbsent(formatLabels(labels), key -> new Histogram(upperBounds));
    }

    /** Returns the sum of a counter or gauge over all label values, or 0 if {@code name} is not registered. */
    public double getTotal(String name) {
        Family family = families.get(name);
        return family == null
                ? 0
                : family.series().values().stream()
                        .mapToDouble(Metrics::readValue)
                        .sum();
    }

    public String renderText() {
        StringBuilder text = new StringBuilder();
        families.forEach((name, family) -> {
            text.append("# HELP %s %s\n# TYPE %s %s\n".formatted(name, escapeText(family.help()), name, family.type()));
            family.series().forEach((labels, series) -> {
                if (series instanceof Histogram histogram) {
                    histogram.appendSamples(text, name, labels);
                } else {
                    appendSample(text, name, labels, readValue(series));
                }
            });
        });
        return text.toString();
    }

    private Map<String, Object> getSeries(String name, String type, String help) {
        Family family = families.computeIfAbsent(name, key -> {
            checkArgument(NAME.matcher(name).matches(), "invalid metric name: %s", name);
            return new Family(type, help, new ConcurrentSkipListMap<>());
        });
        checkArgument(family.type().equals(type), "metric %s is a %s, not a %s", name, family.type(), type);
        return family.series();
    }

    private static double readValue(Object series) {
        return series instanceof LongAdder counter ? counter.doubleValue() : ((DoubleSupplier) series).getAsDouble();
    }

    private static String formatLabels(String[] labels) {
        checkArgument(labels.length % 2 == 0, "labels must be name and value pairs: %s", List.of(labels));
        return IntStream.range(0, labels.length / 2)
                .mapToObj(pair -> labels[2 * pair] + "=\""
                        + escapeText(labels[2 * pair + 1]).replace("\"", "\\\"") + "\"")
                .collect(Collectors.joining(","));
    }

    private static void appendSample(StringBuilder text, String name, String labels, double value) {
        text.append(name)
                .append(labels.isEmpty() ? " " : "{" + labels + "} ")
                .append(formatValue(value))
                .append('\n');
    }

    private static String formatValue(double value) {
        if (Double.isInfinite(value)) {
            return value > 0 ? "+Inf" : "-Inf";
        }
        return value == (double) (long) value ? Long.toString((long) value) : Double.toString(value);
    }

    private static String escapeText(String text) {
        return text.replace("\\", "\\\\").replace("\n", "\\n");
    }
}

package com.finchpost.cli.dashboard;

import com.finchpost.origin.admin.FanOutClient;
import com.finchpost.server.MetricSamples;
import com.finchpost.transport.HttpTransport;
import com.google.common.base.Ascii;
import com.google.common.primitives.Doubles;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Derives the traffic of a set of nodes from successive readings of their metrics. Not thread-safe. */
final class TrafficSampler {
    private static final int MAX_VERSION_LENGTH = 32;
    private static final String SENT_BYTES = "finchpost_network_sent_bytes_total";

    /**
     * What one node reports of itself. Rates are per second.
     *
     * @param softwareVersion null if the node reports none
     * @param ratesByMaxSeconds the lookups that the node answered within each duration
     */
    record Traffic(
            @Nullable String softwareVersion,
            double lookupRate,
            double localRate,
            double shedRate,
            double egressMbps,
            Map<Double, Double> ratesByMaxSeconds) {}

    private Map<String, MetricSamples> previousReadings = Map.of();
    private long previousNanos;
    private int unmeasuredNodeCount;

    /** Returns the traffic since the previous call by URL, for the nodes that answered both times without a restart. */
    Map<String, Traffic> sampleTraffic(HttpTransport transport, List<String> urls) throws InterruptedException {
        long nowNanos = System.nanoTime();
        Map<String, MetricSamples> readings = new FanOutClient(transport, urls)
                .fetchFromAll("/metrics", response -> MetricSamples.parse(response.getBodyText()));
        return recordReadings(readings, nowNanos);
    }

    Map<String, Traffic> recordReadings(Map<String, MetricSamples> readings, long nowNanos) {
        Map<String, Traffic> trafficByUrl = new HashMap<>();
        readings.forEach((url, reading) -> {
            MetricSamples previous = previousReadings.get(url);
            if (previous != null && reading.sumSeries(SENT_BYTES) >= previous.sumSeries(SENT_BYTES)) {
                trafficByUrl.put(
                        url,
                        describeTraffic(reading.computeRates(previous, (double) (nowNanos - previousNanos) / 1e9)));
            }
        });
        unmeasuredNodeCount = readings.size() - trafficByUrl.size();
        previousReadings = readings;
        previousNanos = nowNanos;
        return trafficByUrl;
    }

    /** Returns how many nodes answered the latest call, but have no rate yet. */
    int countUnmeasuredNodes() {
        return unmeasuredNodeCount;
    }

    /** Returns null for a node that did not answer the latest call. */
    @Nullable
    String findSoftwareVersion(String url) {
        MetricSamples reading = previousReadings.get(url);
        return reading == null ? null : describeTraffic(reading).softwareVersion();
    }

    /** Returns the latest call's value of the gauge {@code name}, or null if the node reported none. */
    @Nullable
    Double findGauge(String url, String name) {
        MetricSamples reading = previousReadings.get(url);
        return reading == null ? null : reading.values().get(name);
    }

    /** Returns null while no node reports a lookup. */
    static NetworkSnapshot.@Nullable Lookups summarizeLookups(
            Collection<Traffic> origins, Collection<Traffic> mirrors) {
        double originRate = sumRates(origins, Traffic::lookupRate);
        double mirrorRate = sumRates(mirrors, Traffic::lookupRate);
        double shedRate = sumRates(origins, Traffic::shedRate) + sumRates(mirrors, Traffic::shedRate);
        double totalRate = originRate + mirrorRate;
        if (totalRate + shedRate == 0) {
            return null;
        }
        NavigableMap<Double, Double> ratesByMaxSeconds = new TreeMap<>();
        for (Collection<Traffic> nodes : List.of(origins, mirrors)) {
            nodes.forEach(node -> node.ratesByMaxSeconds()
                    .forEach((seconds, rate) -> ratesByMaxSeconds.merge(seconds, rate, Double::sum)));
        }
        return new NetworkSnapshot.Lookups(
                totalRate,
                findDurationMillis(ratesByMaxSeconds, 0.5 * totalRate),
                findDurationMillis(ratesByMaxSeconds, 0.99 * totalRate),
                shedRate / (totalRate + shedRate),
                mirrorRate == 0 ? null : sumRates(mirrors, Traffic::localRate) / mirrorRate,
                totalRate == 0 ? null : originRate / totalRate);
    }

    static Traffic describeTraffic(MetricSamples rates) {
        Map<Double, Double> ratesByMaxSeconds = new HashMap<>();
        rates.groupByLabel("finchpost_lookup_duration_seconds_bucket").forEach((bound, rate) -> {
            Double seconds = Doubles.tryParse(bound);
            if (seconds != null) {
                ratesByMaxSeconds.put(seconds, rate);
            }
        });
        return new Traffic(
                rates.groupByLabel("finchpost_build_info").keySet().stream()
                        .findAny()
                        .map(version -> Ascii.truncate(version, MAX_VERSION_LENGTH, "..."))
                        .orElse(null),
                rates.sumSeries("finchpost_lookups_total"),
                rates.sumSeries("finchpost_lookups_total{source=\"local\""),
                rates.sumSeries("finchpost_http_shed_requests_total{class=\"client\""),
                rates.sumSeries(SENT_BYTES) * 8 / 1e6,
                ratesByMaxSeconds);
    }

    private static double sumRates(Collection<Traffic> nodes, ToDoubleFunction<Traffic> rate) {
        return nodes.stream().mapToDouble(rate).sum();
    }

    /** Returns the smallest bound within which {@code rate} was answered, or null if it is above all bounds. */
    private static @Nullable Double findDurationMillis(NavigableMap<Double, Double> ratesByMaxSeconds, double rate) {
        return ratesByMaxSeconds.entrySet().stream()
                .filter(bucket -> bucket.getValue() > 0 && bucket.getValue() >= rate)
                .map(bucket -> 1000 * bucket.getKey())
                .findFirst()
                .orElse(null);
    }
}

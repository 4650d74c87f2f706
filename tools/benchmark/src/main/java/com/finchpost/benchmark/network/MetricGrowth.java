package com.finchpost.benchmark.network;

import com.finchpost.replica.feed.FeedServer;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How much each sample of one or several nodes grew in the measured interval. */
record MetricGrowth(Map<String, Double> samples) {
    static MetricGrowth subtractSamples(Map<String, Double> end, Map<String, Double> start) {
        Map<String, Double> growth = new HashMap<>(end);
        start.forEach((name, value) -> growth.merge(name, -value, Double::sum));
        return new MetricGrowth(growth);
    }

    static MetricGrowth sumNodes(List<MetricGrowth> nodes) {
        Map<String, Double> total = new HashMap<>();
        nodes.forEach(node -> node.samples.forEach((name, value) -> total.merge(name, value, Double::sum)));
        return new MetricGrowth(total);
    }

    double sumSamples(String namePrefix) {
        return Maps.filterKeys(samples, name -> name.startsWith(namePrefix)).values().stream()
                .mapToDouble(Double::doubleValue)
                .sum();
    }

    double countStreamCopies(String namePrefix) {
        return sumSamples(namePrefix) / sumSamples(FeedServer.STREAM_BYTES_METRIC);
    }
}

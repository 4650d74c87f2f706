package com.finchpost.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MetricsTest {
    @Test
    void textFormatEscapesLabelsAndAccumulatesBuckets() {
        Metrics metrics = new Metrics();
        metrics.registerCounter("a_total", "A counter.", "peer", "x\"\\\ny").add(2);
        metrics.registerCounter("a_total", "A counter.", "peer", "x\"\\\ny").increment();
        metrics.registerGauge("b", "A gauge.", () -> Double.POSITIVE_INFINITY);
        Metrics.Histogram histogram = metrics.registerHistogram("c_seconds", "A histogram.", new double[] {0.5, 1});
        List.of(0.5, 0.75, 3.0).forEach(histogram::observe);
        assertThat(metrics.renderText()).isEqualTo("""
                # HELP a_total A counter.
                # TYPE a_total counter
                a_total{peer="x\\"\\\\\\ny"} 3
                # HELP b A gauge.
                # TYPE b gauge
                b +Inf
                # HELP c_seconds A histogram.
                # TYPE c_seconds histogram
                c_seconds_bucket{le="0.5"} 1
                c_seconds_bucket{le="1"} 2
                c_seconds_bucket{le="+Inf"} 3
                c_seconds_sum 4.25
                c_seconds_count 3
                """);
    }
}

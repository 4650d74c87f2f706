package com.finchpost.cli.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.cli.dashboard.TrafficSampler.Traffic;
import com.finchpost.server.MetricSamples;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TrafficSamplerTest {
    @Test
    void sumsTheRatesOfAllNodes() {
        Traffic mirror = measureTraffic(formatMetrics(1000, 1000, 7), formatMetrics(1600, 1200, 257));
        Traffic origin = measureTraffic(formatMetrics(0, 0, 0), formatMetrics(200, 0, 0));

        assertThat(mirror.softwareVersion()).isEqualTo("9.9.9");
        assertThat(TrafficSampler.summarizeLookups(List.of(origin), List.of(mirror)))
                .isEqualTo(new NetworkSnapshot.Lookups(100, 1.0, 50.0, 0.2, 0.75, 0.2));
    }

    @Test
    void restartsAndInvalidSamplesAddNothing() {
        Traffic restarted = measureTraffic(formatMetrics(1000, 1000, 7), formatMetrics(5, 5, 0));
        Traffic invalid = measureTraffic("finchpost_lookups_total 0", "<html>\n\nfinchpost_lookups_total NaN\n 7");

        assertThat(TrafficSampler.summarizeLookups(List.of(), List.of(restarted, invalid)))
                .isNull();
    }

    @Test
    void restartedNodeHasAVersionButNoRateUntilItsSecondReading() {
        TrafficSampler sampler = new TrafficSampler();
        long nowNanos = 0;
        for (int sentBytes : List.of(9_000, 10, 20)) {
            var reading =
                    MetricSamples.parse(formatMetrics(0, 0, 0) + "finchpost_network_sent_bytes_total " + sentBytes);

            assertThat(sampler.recordReadings(Map.of("url", reading), ++nowNanos))
                    .hasSize(sentBytes == 20 ? 1 : 0);
            assertThat(sampler.countUnmeasuredNodes()).isEqualTo(sentBytes == 20 ? 0 : 1);
            assertThat(sampler.findSoftwareVersion("url")).isEqualTo("9.9.9");
        }
    }

    private static String formatMetrics(int localCount, int remoteCount, int shedCount) {
        return """
            # TYPE finchpost_lookups_total counter
            finchpost_build_info{version="9.9.9"} 1
            finchpost_lookups_total{source="local"} %d
            finchpost_lookups_total{source="remote"} %d
            finchpost_http_shed_requests_total{class="client",reason="cpu"} %d
            finchpost_lookup_duration_seconds_bucket{le="0.001"} %1$d
            finchpost_lookup_duration_seconds_bucket{le="0.05"} %4$d
            finchpost_lookup_duration_seconds_bucket{le="+Inf"} %4$d
            """.formatted(localCount, remoteCount, shedCount, localCount + remoteCount);
    }

    private static Traffic measureTraffic(String earlier, String later) {
        return TrafficSampler.describeTraffic(
                MetricSamples.parse(later).computeRates(MetricSamples.parse(earlier), 10));
    }
}

package com.finchpost.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.CompanyPage;
import com.finchpost.harness.data.Dataset;
import com.finchpost.transport.EventLoops;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("integration")
class ReadLoadTest {
    private static final Dataset DATASET = new Dataset(1, 1000);

    @Test
    void lowRateWithFourSecondWaitsStartsEveryLookup() throws Exception {
        AtomicLong startedCount = new AtomicLong();

        LoadReport report = runLoad(ReadTraffic.ofReference(150, 10), _ -> {
            startedCount.incrementAndGet();
            return new CompletableFuture<CompanyPage>().orTimeout(4, TimeUnit.SECONDS);
        });

        assertThat(report.getTotal().countLookups(ClientClass.values()))
                .isPositive()
                .isEqualTo(startedCount.get());
    }

    @Test
    void stageChangesRateAndHotShare() throws Exception {
        List<String> companies = new ArrayList<>();

        runLoad(
                new ReadTraffic(
                        50, 10, 0, 0, 0, List.of(new ReadTraffic.Stage(2, 1000, 1)), ReadTraffic.Pattern.REFERENCE),
                company -> {
                    companies.add(company);
                    return CompletableFuture.failedFuture(new IOException("no network"));
                });

        assertThat(companies).hasSizeBetween(850, 1350);
        assertThat(companies.subList(0, 30)).anyMatch(company -> !company.equals(DATASET.getCompany(0)));
        assertThat(companies.subList(200, companies.size())).containsOnly(DATASET.getCompany(0));
    }

    @Test
    void browsingClientIdlesBeforeEachLookupForAMedianOfOneMinute() throws Exception {
        List<Duration> gaps = new ArrayList<>();
        var client = new SimulatedClient(
                _ -> CompletableFuture.failedFuture(new IOException("no network")), () -> {}, () -> {}, gap -> {
                    gaps.add(gap);
                    return ClientClass.COLD;
                });

        LoadReport report =
                runLoad(ReadTraffic.ofReference(1000, 10).withPattern(ReadTraffic.Pattern.BROWSING), client);

        assertThat(report.getTotal().countLookups(ClientClass.WARM)).isZero();
        assertThat(report.getTotal().countLookups(ClientClass.COLD)).isEqualTo(gaps.size());
        assertThat(gaps.stream().sorted().toList().get(gaps.size() / 2))
                .isBetween(Duration.ofSeconds(40), Duration.ofSeconds(90));
    }

    private static LoadReport runLoad(ReadTraffic traffic, Function<String, CompletableFuture<CompanyPage>> lookup)
            throws Exception {
        return runLoad(traffic, new SimulatedClient(lookup, () -> {}, () -> {}));
    }

    private static LoadReport runLoad(ReadTraffic traffic, SimulatedClient client) throws Exception {
        try (EventLoops eventLoops = EventLoops.create(1)) {
            return new LoadReport(List.of(
                    ReadLoad.run(DATASET, traffic, LoadSchedule.startNow(0, 3), (_, _) -> client, eventLoops, 0)));
        }
    }
}

package com.finchpost.mirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.mirror.peer.CapturedLog;
import com.finchpost.store.DiskQuota;
import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskMonitorTest {
    private long nowNanos;

    @Test
    void onlyRefusalsForSizeReportARequiredQuota(@TempDir Path directory) {
        var monitor = new DiskMonitor(directory, Ticker.systemTicker());
        var quota = new DiskQuota(directory, 1_000);

        monitor.reportFailure(new DiskQuota.ExceededException(quota, 1_050));
        assertThat(monitor.pollRequiredQuotaBytes()).isEqualTo(1_050);

        monitor.reportFailure(new DiskQuota.ExceededException(quota, "has 30 files that await compaction"));
        monitor.reportFailure(new IOException("No space left on device"));
        assertThat(monitor.pollRequiredQuotaBytes()).isZero();
    }

    @Test
    void eachSeriesOfFailuresIsLoggedOnceAndNamesTheDisk(@TempDir Path directory) throws IOException {
        var monitor = new DiskMonitor(directory, new Ticker() {
            @Override
            public long read() {
                return nowNanos;
            }
        });
        try (var log = new CapturedLog()) {
            for (int seriesCount = 1; seriesCount <= 2; seriesCount++) {
                assertThat(monitor.getFailure()).isNull();
                for (int retryCount = 0; retryCount < 20; retryCount++) {
                    monitor.reportFailure(new IOException("No space left on device"));
                    nowNanos += DiskMonitor.RETRY_INTERVAL.toNanos();
                }
                assertThat(monitor.getFailure())
                        .contains(
                                directory.toString(),
                                Files.getFileStore(directory).name(),
                                "No space left");
                assertThat(log.readLines(directory.toString())).hasSize(seriesCount);
                nowNanos += 2 * DiskMonitor.RETRY_INTERVAL.toNanos();
            }
        }
    }
}

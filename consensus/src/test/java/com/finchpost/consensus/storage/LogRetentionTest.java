package com.finchpost.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRetentionTest {
    private Instant now = Instant.parse("2030-01-01T00:00:00Z");

    @TempDir
    private Path directory;

    @Test
    void closedSegmentIsPurgedADayAfterItsLastWrite() throws IOException {
        var retention = new LogRetention(directory, 1_000_000, () -> now);
        createSegment("log_1-10", Duration.ofHours(25));
        createSegment("log_11-20", Duration.ofHours(23));
        createSegment("log_inprogress_21", Duration.ZERO);
        assertThat(retention.computePurgeIndex(30, Long.MAX_VALUE)).isEqualTo(10);

        now = now.plus(Duration.ofDays(2));
        assertThat(retention.computePurgeIndex(30, Long.MAX_VALUE)).isEqualTo(20);
    }

    @Test
    void compactionIsDueAfterAnHour() throws IOException {
        var retention = new LogRetention(directory, 1_000_000, () -> now);
        assertThat(retention.computePurgeIndex(1, Long.MAX_VALUE)).isNegative();
        assertThat(retention.countEntry(1)).isFalse();

        now = now.plus(Duration.ofHours(1));
        assertThat(retention.countEntry(1)).isTrue();
    }

    @Test
    void unarchivedEntriesAreKeptUpToFourTimesTheLimitOrADay() throws IOException {
        var retention = new LogRetention(directory, 100, () -> now);
        createSegment("log_1-700", Duration.ofHours(23));
        assertThat(retention.computePurgeIndex(1000, 950)).isEqualTo(900);
        assertThat(retention.computePurgeIndex(1000, 650)).isEqualTo(650);
        assertThat(retention.computePurgeIndex(1000, 0)).isEqualTo(600);

        now = now.plus(Duration.ofHours(1));
        assertThat(retention.computePurgeIndex(1000, 0)).isEqualTo(700);
    }

    private void createSegment(String name, Duration age) throws IOException {
        Files.setLastModifiedTime(Files.createFile(directory.resolve(name)), FileTime.from(now.minus(age)));
    }
}

package com.finchpost.harness.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoundTripCounterTest {
    @Test
    void countsSequentialRoundTripsButNotConcurrentOnes(@TempDir Path directory) throws IOException {
        Path countFile = Files.createFile(directory.resolve("count"));
        var counter = new RoundTripCounter(countFile);
        int firstRequest = counter.stampRequest();
        int concurrentRequest = counter.stampRequest();
        counter.recordDelivery(firstRequest);
        assertThat(readCount(countFile)).isZero();

        counter.recordDelivery(counter.stampResponse());
        counter.recordDelivery(concurrentRequest);
        counter.recordDelivery(counter.stampResponse());
        assertThat(readCount(countFile)).isEqualTo(1);

        counter.recordDelivery(counter.stampRequest());
        counter.recordDelivery(counter.stampResponse());
        assertThat(readCount(countFile)).isEqualTo(2);
    }

    private static int readCount(Path countFile) throws IOException {
        return ByteBuffer.wrap(Files.readAllBytes(countFile)).getInt();
    }
}

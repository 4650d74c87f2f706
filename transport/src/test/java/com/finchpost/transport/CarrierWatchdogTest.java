package com.finchpost.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CarrierWatchdogTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "64, 500"})
    void processWithEveryCarrierPinnedRecoversAndEndsItsTemporaryCarriers(int carrierCount, int loaderCount)
            throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "--enable-native-access=ALL-UNNAMED",
                        "-Djdk.virtualThreadScheduler.parallelism=" + carrierCount,
                        "-cp",
                        System.getProperty("java.class.path"),
                        CarrierDeadlock.class.getName(),
                        String.valueOf(loaderCount))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            assertThat(process.waitFor(Duration.ofMinutes(1)))
                    .as("process has exited")
                    .isTrue();
            assertThat(process.getInputStream()).as("monitor entry count").hasContent("3");
        } finally {
            process.destroyForcibly();
        }
    }
}

package com.finchpost.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("integration")
class CarrierWatchdogTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "64, 500"})
    void processWithEveryCarrierPinnedRecoversAndEndsTheWatchdogThreads(int carrierCount, int loaderCount)
            throws IOException, InterruptedException {
        assertThat(runProgram(CarrierDeadlock.class, carrierCount, String.valueOf(loaderCount)))
                .as("monitor entry count")
                .isEqualTo("3");
    }

    @Test
    void busyCarrierCausesNoTemporaryCarrier() throws IOException, InterruptedException {
        assertThat(runProgram(CarrierOverload.class, 1, "")).isEqualTo("0");
    }

    private static String runProgram(Class<?> program, int carrierCount, String argument)
            throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "--enable-native-access=ALL-UNNAMED",
                        "-Djdk.virtualThreadScheduler.parallelism=" + carrierCount,
                        "-cp",
                        System.getProperty("java.class.path"),
                        program.getName(),
                        argument)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            assertThat(process.waitFor(Duration.ofMinutes(1)))
                    .as("process has exited")
                    .isTrue();
            return process.inputReader(StandardCharsets.UTF_8).readAllAsString();
        } finally {
            process.destroyForcibly();
        }
    }
}

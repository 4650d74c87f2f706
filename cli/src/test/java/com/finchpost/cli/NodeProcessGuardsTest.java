package com.finchpost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

class NodeProcessGuardsTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir
    Path directory;

    private Process process;

    /** Runs until a guard ends the process. */
    public static void main(String[] arguments) throws InterruptedException {
        NodeProcessGuards guards = NodeProcessGuards.installGuards();
        if (arguments[0].equals("thread-start")) {
            try {
                Thread.ofPlatform().stackSize(1L << 60).start(() -> {});
            } catch (OutOfMemoryError _) {
                // A future would hide the error in the same way.
            }
        } else if (arguments[0].equals("blocked-close")) {
            var _ = guards.closeOnExit(new CountDownLatch(1)::await, Duration.ofSeconds(1));
            System.exit(0);
        } else {
            for (int i = 0; i < 10_000; i++) {
                LoggerFactory.getLogger("node").warn("x".repeat(1_000));
            }
            guards.createOutputWriter().println("logged");
        }
        if (arguments[0].equals("error")) {
            Thread.ofVirtual().start(() -> {
                throw new LinkageError("simulated");
            });
        }
        Thread.currentThread().join();
    }

    @AfterEach
    void stopProcess() {
        process.destroyForcibly();
    }

    @Test
    void loggingContinuesWhileNobodyReadsAndTheLossIsReported() throws Exception {
        startProcess("log");
        assertThat(CompletableFuture.supplyAsync(
                        () -> process.inputReader(UTF_8).lines().anyMatch("logged"::equals)
                                && process.errorReader(UTF_8).lines().anyMatch(line -> line.contains("dropped"))))
                .succeedsWithin(TIMEOUT)
                .isEqualTo(true);
    }

    @Test
    void errorInAnyThreadEndsTheProcessAlthoughTheLogIsBlocked() throws Exception {
        startProcess("error");
        assertThat(process.waitFor(TIMEOUT)).isTrue();
        assertThat(process.inputReader(UTF_8).lines()).contains("logged");
        assertThat(process.exitValue()).isEqualTo(1);
    }

    @Test
    void failedThreadStartEndsTheProcessAlthoughTheErrorIsCaught() throws Exception {
        startProcess("thread-start");
        assertThat(process.waitFor(TIMEOUT)).isTrue();
        assertThat(process.errorReader(UTF_8).readAllAsString()).contains("Failed to start");
        assertThat(process.exitValue()).isEqualTo(1);
    }

    @Test
    void processExitsAfterTheTimeoutAlthoughClosingBlocks() throws Exception {
        startProcess("blocked-close");

        assertThat(process.waitFor(TIMEOUT)).isTrue();
        assertThat(process.errorReader(UTF_8).readAllAsString()).contains("timeout of 1 s");
    }

    private void startProcess(String fault) throws IOException {
        process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@" + Path.of("jvm.options").toAbsolutePath(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        getClass().getName(),
                        fault)
                .directory(directory.toFile())
                .start();
    }
}

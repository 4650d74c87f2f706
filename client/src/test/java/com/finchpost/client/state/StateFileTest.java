package com.finchpost.client.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class StateFileTest {
    @TempDir
    private Path directory;

    /** A process that pauses with the lock until its standard input ends. */
    static final class PausingWriter {
        private PausingWriter() {}

        public static void main(String[] arguments) throws IOException {
            StateFile file = StateFile.open(Path.of(arguments[0]));
            try (var _ = file.acquireLock()) {
                file.updateValue(() -> {
                    int floor = file.readValue(Integer.class).orElse(0);
                    pauseProcess();
                    return Math.max(floor, 4);
                });
            }
        }

        private static void pauseProcess() throws IOException {
            System.out.println();
            var _ = System.in.read();
        }
    }

    private Process startPausedWriter() throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        PausingWriter.class.getName(),
                        directory.resolve("state").toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        assertThat(process.getInputStream().read()).isNotEqualTo(-1);
        return process;
    }

    @Test
    void pausedProcessNeitherBlocksNorUndoesAnUpdate() throws Exception {
        Process paused = startPausedWriter();
        StateFile file = StateFile.open(directory.resolve("state"));
        try (var _ = paused.getOutputStream();
                var _ = file.acquireLock()) {
            file.updateValue(() -> 10);
        }
        assertThat(paused.waitFor()).isZero();
        assertThat(file.readValue(Integer.class)).contains(10);
    }

    @Test
    void writersWithoutTheLockLoseNoUpdate() throws IOException {
        StateFile file = StateFile.open(directory.resolve("state"));
        IntStream.range(0, 3).parallel().forEach(_ -> {
            for (int count = 0; count < 10; count++) {
                assertThatCode(() -> file.updateValue(
                                () -> file.readValue(Integer.class).orElse(0) + 1))
                        .doesNotThrowAnyException();
            }
        });
        assertThat(file.readValue(Integer.class)).contains(30);
    }
}

package com.finchpost.client.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HintStoreTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Test
    void hintAfterTheFinalWaitIsNotWritten(@TempDir Path directory) throws IOException {
        var hints = new HintStore(StateFile.open(directory.resolve("state")));
        hints.saveHint("policy", "before");
        hints.waitForWrites(TIMEOUT);
        hints.saveHint("policy", "after");
        hints.waitForWrites(TIMEOUT);

        assertThat(hints.loadHint("policy", String.class)).contains("before");
    }
}

package com.finchpost.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class ElectionBackoffTest {
    @Test
    void majorityWithSlowDisksElectsALeaderAndEndsTheBackoff(@TempDir Path root) throws Exception {
        try (UnguardedGroup group = new UnguardedGroup(root, "first", "second", "lost")) {
            group.voteDelay = Duration.ofMillis(1_800);
            RatisServer first = group.startServer("first");
            group.startServer("second");

            assertThat(group.appendAndRead("entry", "first")).contains("entry");

            assertThat(first.getDivision().properties().maxRpcTimeoutMs())
                    .isEqualTo(RatisSettings.MAX_ELECTION_TIMEOUT.toMillis());
        }
    }
}

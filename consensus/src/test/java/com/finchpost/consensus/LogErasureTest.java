package com.finchpost.consensus;

import static com.finchpost.consensus.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.consensus.TestGroup.Node;
import com.finchpost.consensus.checkpoint.CheckpointExports.Manifest;
import com.finchpost.consensus.peer.PeerClient;
import com.finchpost.consensus.peer.PeerMethod;
import com.finchpost.protocol.codec.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class LogErasureTest {
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);

    /** Expected failure: journal/contradictory-pages.md. */
    @Test
    void knownIssueSegmentIsDeletedAfterFourDaysWhileAPeerCopiesACheckpoint(@TempDir Path root) throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.retainedEntryCount = 10;
            group.formatAndStart();
            Node source = group.awaitLeader();
            try (PeerClient peer = new PeerClient(source.createConfig(), Thread::startVirtualThread)) {
                Manifest manifest = Json.decode(
                        peer.call(source.id, PeerMethod.OPEN_CHECKPOINT, Json.encode("peer"), CALL_TIMEOUT)
                                .get(),
                        Manifest.class);
                appendEntries(group);
                Path segment = source.listFiles("log_1-").getFirst();
                Files.setLastModifiedTime(segment, FileTime.from(Instant.now().minus(Duration.ofDays(5))));

                appendEntries(group);

                assertThrows(AssertionError.class, () -> assertThat(segment).doesNotExist());
                peer.call(source.id, PeerMethod.RELEASE_CHECKPOINT, Json.encode(manifest.exportId()), CALL_TIMEOUT)
                        .get();
                appendEntries(group);
                awaitCondition().untilAsserted(() -> assertThat(segment).doesNotExist());
            }
        }
    }

    /** Appends enough entries to close several segments and to make two compactions due. */
    private static void appendEntries(TestGroup group) {
        for (int index = 0; index < 2 * group.retainedEntryCount; index++) {
            group.append("x".repeat(1_000));
        }
    }
}

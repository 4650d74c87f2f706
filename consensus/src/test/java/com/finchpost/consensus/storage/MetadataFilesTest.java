package com.finchpost.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.consensus.TestGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataFilesTest {
    @TempDir
    Path root;

    @Test
    void majorityWithPartialMetadataFilesRejoinsWithEveryEntry() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            group.append("before");
            for (TestGroup.Node node : group.getPeers(group.awaitLeader())) {
                node.stopAndDeleteMarker();
                assertThat(node.listFiles(MetadataFiles.TERM_FILE_NAME)).hasSize(2);
                for (Path file : node.listFiles(MetadataFiles.TERM_FILE_NAME)) {
                    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 7));
                }
            }

            group.startStoppedNodes();
            group.awaitCaughtUp();
            group.append("after");

            assertThat(group.awaitIdenticalEntries()).containsSubsequence("before", "after");
        }
    }

    /** Discarding a partial membership file relies on this behaviour of Ratis. */
    @Test
    void membershipThatCouldNotBeStoredIsFatal() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.formatAndStart();
            TestGroup.Node node = group.awaitLeader();
            node.stop();
            Path file = node.listFiles(MetadataFiles.MEMBERSHIP_FILE_NAME).getFirst();
            Files.createDirectories(Path.of(file + ".tmp", "prevents-the-write"));

            node.start();

            assertThat(node.state.fatalError).succeedsWithin(Duration.ofMinutes(1));
        }
    }
}

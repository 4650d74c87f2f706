package com.finchpost.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.ratis.RatisServer;
import com.finchpost.consensus.ratis.RatisSettings;
import com.finchpost.consensus.ratis.UnguardedGroup;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogRecoveryTest {
    @TempDir
    Path root;

    private UnguardedGroup group;
    private Path directory;

    /** Entries 1-2 of term 1, 3-4 of term 2 and 5-6 of term 3, in one segment per term. */
    @BeforeEach
    void writeSegments() throws IOException {
        group = new UnguardedGroup(root, "leader", "candidate", "follower");
        RatisServer follower = group.startServer("follower");
        for (int index = 1; index <= 6; index++) {
            follower.appendEntries(group.createAppend((index + 1) / 2, follower.getLastPosition()));
        }
        group.stopServer("follower");
        directory = group.getSegmentDirectory("follower");
    }

    @AfterEach
    void closeGroup() throws IOException {
        group.close();
    }

    private void damageLastEntry(String segment) throws IOException {
        byte[] content = Files.readAllBytes(directory.resolve(segment));
        Arrays.fill(content, content.length - 10, content.length, (byte) 0);
        Files.write(directory.resolve(segment), Arrays.copyOf(content, 4096));
    }

    private List<String> recoverAndList(LogPosition applied) throws IOException {
        LogRecovery.recoverSegments(directory, applied);
        return MoreFiles.listFiles(directory).stream()
                .map(file -> file.getFileName().toString())
                .filter(name -> name.startsWith("log_"))
                .sorted()
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"log_inprogress_5, 3, 5", "log_3-4, 2, 3"})
    void damagedLogKeepsItsPrefixAndAcceptsNewEntries(String segment, long term, long index) throws IOException {
        damageLastEntry(segment);

        RatisServer follower = group.startServer("follower");
        assertThat(follower.getLastPosition()).isEqualTo(new LogPosition(term, index));
        follower.appendEntries(group.createAppend(3, follower.getLastPosition()));
        group.stopServer("follower");

        assertThat(group.startServer("follower").getLastPosition()).isEqualTo(new LogPosition(3, index + 1));
    }

    @Test
    void damageBeforeTheAppliedPositionLosesNoLaterEntry() throws IOException {
        damageLastEntry("log_1-2");

        assertThat(recoverAndList(new LogPosition(1, 2))).containsExactly("log_3-4", "log_inprogress_5");
    }

    @ParameterizedTest
    @CsvSource({"3, 7", "4, 5"})
    void logThatACheckpointSupersedesIsDeleted(long term, long index) throws IOException {
        assertThat(recoverAndList(new LogPosition(term, index))).isEmpty();
    }

    @Test
    void termFileCutAtAnyByteIsReplacedByAHigherTermWithoutAVote() throws IOException {
        Path termFile = directory.resolve(MetadataFiles.TERM_FILE_NAME);
        String complete = Files.readString(termFile).replaceFirst("votedFor=.*", "votedFor=candidate");
        for (int length = 0; length <= complete.length(); length++) {
            Files.writeString(termFile, complete.substring(0, length));
            LogRecovery.recoverSegments(directory, LogPosition.INITIAL);
            assertThat(termFile)
                    .hasContent(
                            length == complete.length()
                                    ? complete
                                    : "term=" + (3 + MetadataFiles.SKIPPED_TERM_COUNT) + "\nvotedFor=\n");
        }
    }

    /** Only a real power loss at the right moment would reveal either setting. */
    @Test
    void ratisCountsAnEntryOnlyAfterASuccessfulFsync() {
        var properties = RatisSettings.createProperties(root, 1);
        assertThat(RaftServerConfigKeys.Log.unsafeFlushEnabled(properties)).isFalse();
        assertThat(RaftServerConfigKeys.Log.asyncFlushEnabled(properties)).isFalse();
    }

    @Test
    void failedLogWriteIsFatal() throws IOException {
        RatisServer follower = group.startServer("follower");
        // A dangling link makes the creation of the next segment fail.
        Files.createSymbolicLink(directory.resolve("log_inprogress_7"), root.resolve("missing/file"));

        assertThatThrownBy(() -> follower.appendEntries(group.createAppend(4, follower.getLastPosition())))
                .isInstanceOf(IOException.class);
        assertThat(group.fatalError).isDone();
    }
}

package com.finchpost.origin.setup;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.consensus.LogPosition;
import com.finchpost.origin.TestSpecs;
import com.finchpost.origin.apply.OriginStateMachine;
import com.finchpost.origin.apply.RecordingListener;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.origin.control.OperatorCommand;
import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.origin.outcome.OutcomeTable;
import com.finchpost.origin.state.StateHead;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.rootlog.PublishedCheckpoint;
import com.finchpost.protocol.testing.TestLog;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SurvivorLogTest {
    private static final StateHead HEAD =
            new StateHead(1, LogPosition.INITIAL, 10, 1_000, VersionManifest.NO_PREVIOUS, new OutcomeTable(0, 0));

    @TempDir
    private Path directory;

    @Test
    void sealsOfADeposedLeaderAreNotTheVersionsOfItsSuccessor() throws IOException {
        SurvivorLog log = new SurvivorLog(directory, HEAD);
        log.addEntry(1, new LogEntry.Seal(2_000, 10, VersionManifest.NO_PREVIOUS).encode());
        log.addEntry(2, new LogEntry.Seal(3_000, 11, VersionManifest.NO_PREVIOUS).encode());
        log.addEntry(3, new LogEntry.Seal(4_000, 11, VersionManifest.NO_PREVIOUS).encode());

        assertThat(log.getCommittedVersion()).isEqualTo(11);
        assertThat(log.containsVersion(createHeader(12, 3_900))).isFalse();
        assertThat(log.containsVersion(createHeader(12, 3_000))).isTrue();
    }

    @Test
    void versionsThatWereSealedBySizeAreCounted() throws IOException {
        SurvivorLog log = new SurvivorLog(directory, HEAD);
        log.addEntry(1, new LogEntry.Seal(2_000, 13, VersionManifest.NO_PREVIOUS).encode());

        assertThat(log.getCommittedVersion()).isEqualTo(13);
        assertThat(log.containsVersion(createHeader(13, 1_003))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void versionThatWasSealedBySizeHasEveryWriteUpToItsLastEntry(boolean hasCommand) throws IOException {
        NetworkCreator.createNetwork(
                TestSpecs.createNetworkSpec(
                        List.of(TestSpecs.createNodeSpec("origin", directory.resolve("run"))),
                        List.of(),
                        true,
                        OriginSettings.DEFAULT),
                directory,
                InputStream.nullInputStream(),
                _ -> {});
        NetworkFiles files = new NetworkFiles(directory);
        Path storeDirectory = files.getNodeFiles("origin").getStoreDirectory();
        try (OriginStateMachine machine = new OriginStateMachine(
                storeDirectory, files.readClusterSecret(), new RecordingListener(new ArrayList<>()))) {
            StateStore store = machine.getStore().orElseThrow();
            SurvivorLog log = new SurvivorLog(storeDirectory, store.readHead());
            String tokenHash = Iterables.getOnlyElement(
                            machine.getControl().credentials().values())
                    .tokenHash();
            byte[] command = new LogEntry.Control(tokenHash, new OperatorCommand.RevokeMirror("mirror")).encode();
            List<byte[]> entries = List.of(
                    encodeBatch(tokenHash, 1),
                    encodeBatch(tokenHash, 2),
                    hasCommand ? command : new LogEntry.FormatUpgrade(LogFormat.LATEST).encode(),
                    encodeBatch(tokenHash, 3),
                    encodeBatch(tokenHash, 4));
            for (int index = 1; index <= entries.size(); index++) {
                machine.apply(new LogPosition(1, index), entries.get(index - 1));
                log.addEntry(index, entries.get(index - 1));
            }
            assertThat(machine.makeDurable().index()).isEqualTo(5);
            StateHead head = store.readHead();

            assertThat(log.hasChangesAfter(store, head.version(), head.timestampMillis()))
                    .isFalse();
            var checkpoint = PublishedCheckpoint.sign(new TestLog(2).signCheckpoint(2, 0), TestLog.NETWORK.onlineKey());
            log.addEntry(6, new LogEntry.RootCheckpoint(checkpoint).encode());
            assertThat(log.hasChangesAfter(store, head.version(), head.timestampMillis()))
                    .as("a checkpoint of the log of roots is no write")
                    .isFalse();
            log.addEntry(7, hasCommand ? command : encodeBatch(tokenHash, 5));
            // A retry has recovered ids, but does not show that the entry before it was recovered.
            log.addEntry(8, encodeBatch(tokenHash, 4));
            assertThat(log.hasChangesAfter(store, head.version(), head.timestampMillis()))
                    .isTrue();
        }
    }

    /** Returns an entry of 5 MB, so that the fourth fills a version. */
    private static byte[] encodeBatch(String tokenHash, int logIndex) {
        Transaction put = Transaction.of(Operation.ofPut("shop.example", "score", "x".repeat(50_000)));
        return new LogEntry.Transactions(
                        tokenHash,
                        IntStream.range(0, 100)
                                .mapToObj(index -> EncodedTransaction.of(logIndex + "-" + index, put))
                                .toList())
                .encode();
    }

    private static VersionHeader createHeader(long version, long timestampMillis) {
        return new VersionHeader(
                "test", 1, version, timestampMillis, 4, VersionManifest.NO_PREVIOUS, VersionManifest.NO_PREVIOUS);
    }
}

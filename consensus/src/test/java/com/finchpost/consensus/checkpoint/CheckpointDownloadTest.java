package com.finchpost.consensus.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.consensus.ListStateMachine;
import com.finchpost.consensus.LogConfig;
import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.Member;
import com.finchpost.consensus.TestGroup;
import com.finchpost.consensus.peer.PeerClient;
import com.finchpost.consensus.peer.PeerMethod;
import com.finchpost.consensus.peer.PeerServer;
import com.finchpost.protocol.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.ratis.util.function.CheckedConsumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class CheckpointDownloadTest {
    private static final String SOURCE_ID = "n0";

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"../escaped", "store/../../escaped", "DIRECTORY/escaped"})
    void fileNameOutsideTheCheckpointDirectoryIsRefused(String fileName) throws IOException {
        var entry = new CheckpointExports.FileEntry(fileName.replace("DIRECTORY", directory.toString()), 0);
        runWithSource(entry, () -> new byte[0], client -> {
            var download = new CheckpointDownload(client, SOURCE_ID, SOURCE_ID);

            assertThatThrownBy(() -> download.copyFiles(directory.resolve("checkpoint"), _ -> {}))
                    .hasMessageContaining("outside the checkpoint directory");
            assertThat(directory.resolve("escaped")).doesNotExist();
        });
    }

    @Test
    void chunkThatTimesOutIsRequestedAgain() throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        CompletableFuture<byte[]> content = new CompletableFuture<>();
        Supplier<byte[]> slowReader = () -> {
            if (requestCount.incrementAndGet() > 1) {
                content.complete(new byte[] {'x'});
            }
            return content.join();
        };
        runWithSource(
                new CheckpointExports.FileEntry("file", 1),
                slowReader,
                client -> new CheckpointDownload(client, SOURCE_ID, SOURCE_ID)
                        .copyFiles(directory.resolve("checkpoint"), _ -> {}));

        assertThat(directory.resolve("checkpoint/file")).hasContent("x");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checkpointIsRefusedIfTheStatePassesItBeforeApplyingStops(boolean passed) throws IOException {
        Path disk = directory.resolve("receiver");
        ListStateMachine.importInitialState(disk);
        byte[] content = Files.readAllBytes(disk.resolve("state.json"));
        ListStateMachine state = new ListStateMachine(disk);
        runWithSource(new CheckpointExports.FileEntry("nested/state.json", content.length), () -> content, client -> {
            var download = new CheckpointFetcher(SOURCE_ID, client, new ExclusiveState(state), _ -> {})
                    .fetchCheckpoint(SOURCE_ID, directory.resolve("checkpoint"), () -> {
                        if (passed) {
                            state.apply(new LogPosition(1, 1), new byte[0]);
                        }
                    });

            assertThat(download.isEmpty()).isEqualTo(passed);
        });
    }

    private void runWithSource(
            CheckpointExports.FileEntry entry,
            Supplier<byte[]> chunkReader,
            CheckedConsumer<PeerClient, IOException> test)
            throws IOException {
        var manifest = new CheckpointExports.Manifest(UUID.randomUUID(), UUID.randomUUID(), null, List.of(entry));
        try (TestGroup group = new TestGroup(directory, 1)) {
            Member source = group.nodes.getFirst().toMember();
            var config = new LogConfig(
                    "test", source.id(), List.of(source), source.address(), Map.of(), directory, null, null, 10);
            try (PeerServer server = new PeerServer(
                            config,
                            Thread::startVirtualThread,
                            (method, _) ->
                                    method == PeerMethod.READ_CHECKPOINT ? chunkReader.get() : Json.encode(manifest));
                    PeerClient client = new PeerClient(config, Thread::startVirtualThread)) {
                server.start();
                test.accept(client);
            }
        }
    }
}

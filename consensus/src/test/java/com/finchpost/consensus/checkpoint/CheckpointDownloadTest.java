package com.finchpost.consensus.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.consensus.LogConfig;
import com.finchpost.consensus.Member;
import com.finchpost.consensus.TestGroup;
import com.finchpost.consensus.peer.PeerClient;
import com.finchpost.consensus.peer.PeerServer;
import com.finchpost.protocol.codec.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointDownloadTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"../escaped", "store/../../escaped", "DIRECTORY/escaped"})
    void fileNameOutsideTheCheckpointDirectoryIsRefused(String fileName) throws IOException {
        var entry = new CheckpointExports.FileEntry(fileName.replace("DIRECTORY", directory.toString()), 0);
        var manifest = new CheckpointExports.Manifest(UUID.randomUUID(), UUID.randomUUID(), null, List.of(entry));
        try (TestGroup group = new TestGroup(directory, 1)) {
            Member source = group.nodes.getFirst().toMember();
            var config = new LogConfig(
                    "test", source.id(), List.of(source), source.address(), Map.of(), directory, null, null, 10);
            try (PeerServer server =
                            new PeerServer(config, Thread::startVirtualThread, (_, _) -> Json.encode(manifest));
                    PeerClient client = new PeerClient(config, Thread::startVirtualThread)) {
                server.start();
                var download = new CheckpointDownload(client, source.id(), source.id());

                assertThatThrownBy(() -> download.copyFiles(directory.resolve("checkpoint"), _ -> {}))
                        .hasMessageContaining("outside the checkpoint directory");
                assertThat(directory.resolve("escaped")).doesNotExist();
            }
        }
    }
}

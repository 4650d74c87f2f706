package com.finchpost.cli.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.cli.CommandResult;
import com.finchpost.protocol.codec.Json;
import com.finchpost.server.ServerConfig;
import com.finchpost.tools.cli.ToolCommands;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class NativeLibraryTest {
    @Test
    void mirrorWithAnUnusableTemporaryDirectoryExitsWithOneLine(@TempDir Path directory) throws Exception {
        Path temporaryDirectory = Files.createFile(directory.resolve("tmp"));
        Path specFile = Files.writeString(directory.resolve("network.json"), """
                {"format": 1, "network_id": "test.example", "origins": [{"id": "a", "region": "r",
                 "url": "http://127.0.0.1:3", "server": {"listen": "127.0.0.1:3"}, "peer_address": "127.0.0.1:2"}]}
                """);
        CommandResult.runSuccessfully(
                "network", "create", "--defer-import", "--spec", specFile, "--directory", directory.resolve("network"));
        JsonNode client = Json.MAPPER.readTree(directory.resolve("network/client.json"));
        Path configFile = Files.write(
                directory.resolve("mirror.json"),
                Json.encode(Map.of(
                        "format",
                        1,
                        "id",
                        "mirror",
                        "region",
                        "europe",
                        "data_directory",
                        directory.toString(),
                        "trust_root",
                        client.get("trust_root"),
                        "origins",
                        client.get("origins"),
                        "mirrors",
                        List.of(),
                        "server",
                        ServerConfig.ofLoopback(0))));

        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Djava.io.tmpdir=" + temporaryDirectory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        ToolCommands.class.getName(),
                        "mirror",
                        "run",
                        "--config",
                        configFile.toString())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                .contains("cannot load a native library", "extracts it to " + temporaryDirectory)
                .doesNotContain("\tat ");
        assertThat(process.waitFor()).isOne();
    }
}

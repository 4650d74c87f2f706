package com.finchpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.files.JsonFiles;
import com.finchpost.harness.cluster.JvmCommand;
import com.finchpost.origin.admin.BackupDownload;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpServer;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Response;
import com.finchpost.server.ServerConfig;
import com.finchpost.server.TrafficClass;
import com.finchpost.tools.cli.ToolCommands;
import com.finchpost.transport.EventLoops;
import com.google.common.io.MoreFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class InterruptedBackupTest {
    @TempDir
    private Path directory;

    @Test
    void localWriteFailureIsNotReportedAsADamagedNode() throws Exception {
        Path backups = directory.resolve("backups");
        try (OriginFixture network =
                new OriginFixture(directory).startNetwork(OriginFixture.formatRecord("shop.example", "score", "4"))) {
            // As on a full disk, the store fails with an I/O error: it cannot create its lock file.
            BackupDownload.Listener listener = (_, _) -> {
                var _ = backups.toFile()
                        .listFiles()[0]
                        .toPath()
                        .resolve("content/LOCK")
                        .toFile()
                        .mkdir();
            };

            assertThatThrownBy(() -> network.getAdminClient().downloadBackup(backups.resolve("monday"), listener))
                    .hasMessageStartingWith("cannot write the backup to " + backups.resolve("monday"))
                    .hasMessageNotContaining("damaged");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void partialDownloadIsDeletedAtExitOrByTheNextBackup(boolean killed) throws Exception {
        CompletableFuture<Void> secondFileRequested = new CompletableFuture<>();
        CompletableFuture<Void> serverResumed = new CompletableFuture<>();
        try (NodeRuntime runtime = NodeRuntime.create(EventLoops.create(1));
                HttpServer origin = HttpServer.create(ServerConfig.ofLoopback(0), directory, runtime)) {
            origin.getRouter()
                    .post(
                            "/v1/admin/backups",
                            TrafficClass.OPERATIONS,
                            0,
                            Handler.ofImmediate(_ ->
                                    Response.ofJson(200, "{\"id\": \"x\", \"file_sizes\": {\"a\": 6, \"b\": 6}}")));
            origin.getRouter().get("/v1/admin/backups/{id}/{file}", TrafficClass.OPERATIONS, request -> {
                if (request.getPathParameter("file").equals("a")) {
                    return Response.ofBinary(new byte[6]).toFuture();
                }
                secondFileRequested.complete(null);
                return serverResumed.thenApply(_ -> Response.ofBinary(new byte[6]));
            });
            origin.start();
            Path config = directory.resolve("admin.json");
            JsonFiles.writeFile(
                    config, new AdminConfig(AdminConfig.FORMAT, List.of(origin.getLocalUrl()), "token", null));
            Path backups = directory.resolve("backups");
            List<String> command = new ArrayList<>(
                    JvmCommand.buildCommand(List.of("-Xmx128m"), List.of(ToolCommands.class.getName())));
            command.addAll(List.of("backup", "--config=" + config, "--output=" + backups.resolve("monday")));

            Process process = new ProcessBuilder(command).start();
            try {
                secondFileRequested.get(1, TimeUnit.MINUTES);
            } finally {
                var _ = killed
                        ? process.toHandle().destroyForcibly()
                        : process.toHandle().destroy();
                process.waitFor();
                serverResumed.complete(null);
            }
            assertThat(MoreFiles.listFiles(backups)).hasSize(killed ? 1 : 0);

            try (OriginFixture network = new OriginFixture(directory)
                    .startNetwork(OriginFixture.formatRecord("shop.example", "score", "4"))) {
                network.runSuccessfully("backup", "--output=" + backups.resolve("tuesday"));
            }
            assertThat(MoreFiles.listFiles(backups)).containsExactly(backups.resolve("tuesday"));
        }
    }
}

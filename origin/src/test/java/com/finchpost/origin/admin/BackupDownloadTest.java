package com.finchpost.origin.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpServer;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Response;
import com.finchpost.server.ServerConfig;
import com.finchpost.server.TrafficClass;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.EventLoops;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.netty.channel.Channel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class BackupDownloadTest {
    private static final int CHUNK_BYTES = AdminApi.BACKUP_CHUNK_BYTES;

    @TempDir
    private Path directory;

    @Test
    void downloadResumesAfterACutWithoutRepeatingStoredChunks() throws Exception {
        byte[] content = new byte[5 * CHUNK_BYTES + 1];
        new Random(1).nextBytes(content);
        Multiset<Integer> requestedOffsets = ConcurrentHashMultiset.create();
        List<Channel> channels = new CopyOnWriteArrayList<>();
        AtomicInteger remainingRefusals = new AtomicInteger();
        ChannelCustomizer link = (channel, _) -> {
            channels.add(channel);
            if (remainingRefusals.getAndDecrement() > 0) {
                var _ = channel.close();
            }
        };
        try (NodeRuntime runtime = NodeRuntime.create(EventLoops.create(1));
                HttpServer origin =
                        HttpServer.create(ServerConfig.ofLoopback(0), directory, runtime.withServerCustomizer(link))) {
            origin.getRouter()
                    .get("/v1/admin/backups/x/{file}", TrafficClass.OPERATIONS, Handler.ofImmediate(request -> {
                        if (request.getPathParameter("file").equals("empty")) {
                            return Response.ofBinary();
                        }
                        int offset = (int) request.requireLongParameter("offset");
                        // The fifth chunk is requested only after the first is stored.
                        if (requestedOffsets.add(offset, 1) == 0 && offset == 4 * CHUNK_BYTES) {
                            remainingRefusals.set(3);
                            // Below the HTTP/2 codec, which would first complete the open streams.
                            channels.stream().filter(Channel::isActive).forEach(channel -> {
                                var _ = channel.pipeline().firstContext().close();
                            });
                        }
                        return Response.ofBinary(
                                Arrays.copyOfRange(content, offset, Math.min(offset + CHUNK_BYTES, content.length)));
                    }));
            origin.start();
            var backup = new AdminApi.Backup("x", Map.of("data", (long) content.length, "empty", 0L));
            try (AdminClient client = new AdminClient(
                    new AdminConfig(AdminConfig.FORMAT, List.of(origin.getLocalUrl()), "token", null))) {
                new BackupDownload(client, (_, _) -> {})
                        .downloadFiles(
                                new AdminClient.Reply(origin.getLocalUrl(), Bytes.wrap(Json.encode(backup))),
                                directory);
            }
        }
        assertThat(Arrays.mismatch(Files.readAllBytes(directory.resolve("data")), content))
                .isEqualTo(-1);
        assertThat(directory.resolve("empty")).isEmptyFile();
        assertThat(requestedOffsets.count(0)).isEqualTo(1);
        assertThat(requestedOffsets.count(4 * CHUNK_BYTES)).isGreaterThan(1);
    }
}

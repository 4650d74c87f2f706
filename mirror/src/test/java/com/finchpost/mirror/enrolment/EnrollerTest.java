package com.finchpost.mirror.enrolment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.mirror.MirrorConfig;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.server.ServerConfig;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EnrollerTest implements HttpTransport {
    private static final String ORIGIN_URL = "https://origin.example";
    private static final DirectoryEntry ENTRY = new DirectoryEntry(
            "mirror",
            "europe",
            "https://mirror.example",
            40,
            DirectoryEntry.Status.OFFLINE,
            "key",
            "alice",
            16,
            List.of());

    private final List<Boolean> hadGatewayKey = new ArrayList<>();
    private String refusal = "";

    @TempDir
    Path directory;

    @Test
    void originOfAnEarlierReleaseGetsTheStatementWithoutTheGatewayKey() throws Exception {
        refusal = "statement: gateway_key: unknown member";

        assertThat(createEnroller().submitStatement(List.of(ORIGIN_URL), "secret"))
                .isEqualTo(ENTRY);
        assertThat(hadGatewayKey).containsExactly(true, false);
    }

    @Test
    void otherRefusalKeepsTheGatewayKey() {
        refusal = "the invitation is exhausted";

        assertThatThrownBy(() -> createEnroller().submitStatement(List.of(ORIGIN_URL), "secret"))
                .hasMessageContaining(refusal);
        assertThat(hadGatewayKey).containsExactly(true);
    }

    @Override
    public CompletableFuture<HttpResponse> send(HttpRequest request) {
        hadGatewayKey.add(new String(request.body(), UTF_8).contains("gateway_key"));
        return CompletableFuture.completedFuture(
                hadGatewayKey.getLast()
                        ? new HttpResponse(400, Map.of(), refusal.getBytes(UTF_8))
                        : new HttpResponse(200, Map.of(), Json.encode(ENTRY)));
    }

    @Override
    public boolean isConnected(String url) {
        return true;
    }

    @Override
    public void close() {}

    private Enroller createEnroller() {
        MirrorConfig config = MirrorConfig.builder(
                        ENTRY.id(),
                        ENTRY.region(),
                        directory,
                        TestNetwork.create().trustRoot())
                .origins(List.of(new NodeAddress("origin", ORIGIN_URL, "europe", 1)))
                .server(ServerConfig.of("127.0.0.1:0"))
                .url(ENTRY.url())
                .build();
        return new Enroller(config, TestNetwork.deriveKey(ENTRY.id()), this, Clock.systemUTC());
    }
}

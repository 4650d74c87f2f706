package com.finchpost.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/** The test's sockets take the role of a reverse proxy. */
class ForwardedClientTest extends ServerFixture {
    private static final ServerConfig CONFIG = ServerConfig.ofLoopback(0).withForwardedHeader("X-Forwarded-For");

    @Test
    void refusalsOfOneClientLeaveTheUplinkToOthers() throws IOException {
        HttpServer server = startServer(CONFIG.withUplinkMbps(1.0));
        assertThat(sendForwarded(server, "/hello", "192.0.2.2")).startsWith("HTTP/1.1 200");

        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int thread = 0; thread < 100; thread++) {
                var _ = executor.submit(() -> {
                    for (int index = 0; index < 40; index++) {
                        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
                            String path = index % 2 == 0 ? "/hello" : "/none";
                            socket.getOutputStream()
                                    .write(formatRequest(path, "192.0.2.1").getBytes(US_ASCII));
                            socket.getInputStream().readAllBytes();
                        }
                    }
                    return null;
                });
            }
        }

        // Of the 11 s that a response to each request would take.
        assertThat(server.getMetrics().getTotal("finchpost_uplink_backlog_seconds"))
                .isLessThan(1);
        await().atMost(TIMEOUT)
                .until(() -> sendForwarded(server, "/hello", "192.0.2.2").startsWith("HTTP/1.1 200"));
    }

    @Test
    void exceededMonthlyCapLeavesOperationsOnlyToLoopback() throws IOException {
        HttpServer server = startServer(CONFIG.withMonthlyTrafficGb(1e-6));
        assertThat(sendForwarded(server, "/metrics", "192.0.2.1")).startsWith("HTTP/1.1 200");

        assertThat(sendForwarded(server, "/metrics", "192.0.2.1")).isEmpty();
        assertThat(sendForwarded(server, "/metrics", "127.0.0.1")).startsWith("HTTP/1.1 200");
    }

    private String sendForwarded(HttpServer server, String path, String clientAddress) throws IOException {
        return exchangeRawText(server, formatRequest(path, clientAddress));
    }

    private static String formatRequest(String path, String clientAddress) {
        return "GET " + path + " HTTP/1.0\r\nX-Forwarded-For: " + clientAddress + "\r\n\r\n";
    }
}

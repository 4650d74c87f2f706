package com.finchpost.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException.Reason;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tests {@link NettyTransport} against the JDK's server, which like some reverse proxies lacks HTTP/2. */
class Http1TransportTest extends ServerFixture {
    private HttpsServer server;
    private String url;

    @BeforeEach
    void startJdkServer() throws IOException {
        ServerConfig.Tls files = createTlsConfig().tls();
        SslContext context = SslContextBuilder.forServer(
                        Path.of(files.certificateFile()).toFile(),
                        Path.of(files.keyFile()).toFile())
                .sslProvider(SslProvider.JDK)
                .build();
        server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(((JdkSslContext) context).context()));
        server.setExecutor(runtime.getExecutor());
        server.start();
        closeAfterTest(() -> server.stop(0));
        url = "https://127.0.0.1:" + server.getAddress().getPort();
    }

    @Test
    void concurrentRequestsOpenConnectionsThatLaterOnesReuse() {
        Set<Integer> clientPorts = ConcurrentHashMap.newKeySet();
        CompletableFuture<Boolean> allConnected = new CompletableFuture<>();
        server.createContext("/", exchange -> {
            clientPorts.add(exchange.getRemoteAddress().getPort());
            if (clientPorts.size() == 5) {
                allConnected.complete(true);
            }
            allConnected.join();
            exchange.sendResponseHeaders(200, 0);
            exchange.getRequestBody().transferTo(exchange.getResponseBody());
            exchange.close();
        });
        HttpTransport transport = createTransport();
        for (int round = 0; round < 3; round++) {
            var responses = Stream.of("a", "b", "c", "d", "e")
                    .map(body -> transport.send(
                            HttpRequest.post(url, body.getBytes(UTF_8)).withTimeout(TIMEOUT)))
                    .toList();
            assertThat(responses)
                    .extracting(response -> response.join().getBodyText())
                    .containsExactly("a", "b", "c", "d", "e");
        }
        assertThat(clientPorts).hasSize(5);
        assertThat(transport.isConnected(url)).isTrue();
    }

    @Test
    void redirectAndContentEncodingAreReturnedUnprocessed() {
        server.createContext("/", exchange -> {
            exchange.getResponseHeaders().add("Location", url + "/other");
            exchange.getResponseHeaders().add("Content-Encoding", "gzip");
            exchange.sendResponseHeaders(302, 3);
            exchange.getResponseBody().write(new byte[] {1, 2, 3});
            exchange.close();
        });
        HttpResponse response = createTransport()
                .send(HttpRequest.get(url).withTimeout(TIMEOUT))
                .join();
        assertThat(response.status()).isEqualTo(302);
        assertThat(response.body()).containsExactly(1, 2, 3);
    }

    @Test
    void truncatedAndEndlessBodiesFail() {
        server.createContext("/truncated", exchange -> {
            exchange.sendResponseHeaders(200, 10);
            exchange.getResponseBody().write(1);
            exchange.getResponseBody().flush();
            throw new IOException("closes the connection");
        });
        server.createContext("/endless", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            while (true) {
                exchange.getResponseBody().write(new byte[4096]);
            }
        });
        HttpTransport transport = createTransport();
        assertThat(awaitFailure(transport.send(
                                HttpRequest.get(url + "/truncated").withTimeout(TIMEOUT)))
                        .getReason())
                .isEqualTo(Reason.CONNECTION_LOST);
        assertThat(awaitFailure(transport.send(HttpRequest.get(url + "/endless").withTimeout(TIMEOUT)))
                        .getReason())
                .isEqualTo(Reason.RESPONSE_TOO_LARGE);
    }
}

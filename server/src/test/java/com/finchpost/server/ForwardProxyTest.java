package com.finchpost.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.TransportException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ForwardProxyTest extends ServerFixture {
    private HttpServer server;
    private ServerSocket proxy;

    @BeforeEach
    void configureProxy() throws IOException {
        server = startServer(createTlsConfig());
        proxy = closeAfterTest(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        System.setProperty("https.proxyHost", "127.0.0.1");
        System.setProperty("https.proxyPort", Integer.toString(proxy.getLocalPort()));
        System.setProperty("http.nonProxyHosts", "");
    }

    @AfterEach
    void clearProperties() {
        List.of("https.proxyHost", "https.proxyPort", "http.nonProxyHosts").forEach(System::clearProperty);
    }

    @Test
    void requestIsTunnelledThroughTheProxy() {
        CompletableFuture<String> head = startTunnel("200 OK");
        assertThat(sendGet(createTransport(), server, "/hello").join().getBodyText())
                .isEqualTo("hello");
        assertThat(head.getNow("")).startsWith("CONNECT 127.0.0.1:" + server.getPort() + " ");
    }

    @Test
    void refusalOfTheProxyIsNamed() {
        var _ = startTunnel("407 Proxy Authentication Required");
        TransportException failure = awaitFailure(sendGet(createTransport(), server, "/hello"));
        assertThat(failure).hasMessageContaining("407");
        assertThat(failure.getReason()).isEqualTo(TransportException.Reason.CONNECT_FAILED);
    }

    @Test
    void addressPolicyAppliesToTheEndpoint() {
        var transport = closeAfterTest(runtime.createTransport(null, AddressPolicy.of(false, List.of())));
        assertThat(awaitFailure(sendGet(transport, server, "/hello")).getReason())
                .isEqualTo(TransportException.Reason.ADDRESS_REFUSED);
    }

    /** The proxy resolves the name again, and may get an address that the policy refuses. */
    @Test
    void knownIssueProxyConnectsToTheCheckedAddress() {
        CompletableFuture<String> head = startTunnel("403 Forbidden");
        var _ = awaitFailure(createTransport()
                .send(HttpRequest.get("https://localhost:" + server.getPort()).withTimeout(TIMEOUT)));
        assertThatThrownBy(() -> assertThat(head.getNow("")).startsWith("CONNECT 127.0.0.1:"))
                .hasMessageContaining("CONNECT localhost:");
    }

    /** Answers one CONNECT request with {@code status}, relays to the server, and returns the request's head. */
    private CompletableFuture<String> startTunnel(String status) {
        CompletableFuture<String> result = new CompletableFuture<>();
        var _ = runtime.getExecutor().submit(() -> {
            try (Socket client = proxy.accept();
                    Socket target = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
                StringBuilder head = new StringBuilder();
                while (head.indexOf("\r\n\r\n") < 0) {
                    head.append((char) client.getInputStream().read());
                }
                result.complete(head.toString());
                client.getOutputStream()
                        .write(("HTTP/1.1 " + status + "\r\ncontent-length: 0\r\n\r\n").getBytes(US_ASCII));
                var _ = runtime.getExecutor()
                        .submit(() -> target.getInputStream().transferTo(client.getOutputStream()));
                return client.getInputStream().transferTo(target.getOutputStream());
            }
        });
        return result;
    }
}

package com.finchpost.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.server.tls.AcmeClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Clock;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client runs in a process of its own, because a test cannot set an environment variable. */
@Tag("integration")
class AcmeProxyTest {
    static final class OrderingProcess {
        public static void main(String[] arguments) {
            var config = new ServerConfig.Acme(List.of("mirror.test"), null, "https://acme.test/dir", null, null);
            new AcmeClient(config, Path.of(arguments[0]), Clock.systemUTC(), (_, _) -> () -> {}).renewIfDue();
        }
    }

    @Test
    void orderUsesTheProxyAndCredentialsOfHttpsProxy(@TempDir Path directory) throws Exception {
        try (var proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            proxy.setSoTimeout(60_000);
            var builder = new ProcessBuilder(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-cp",
                    System.getProperty("java.class.path"),
                    OrderingProcess.class.getName(),
                    directory.toString());
            builder.environment().clear();
            builder.environment().put("HTTPS_PROXY", "http://me:p%40ss@127.0.0.1:" + proxy.getLocalPort());
            Process process = builder.start();
            try {
                assertThat(refuseRequest(proxy)).first().asString().startsWith("CONNECT acme.test:443 ");
                assertThat(refuseRequest(proxy))
                        .anyMatch(line -> line.endsWith(
                                "Basic " + Base64.getEncoder().encodeToString("me:p@ss".getBytes(US_ASCII))));
            } finally {
                process.destroyForcibly().waitFor();
            }
        }
    }

    /** Answers one request with a demand for credentials, and returns the lines of its head. */
    private static List<String> refuseRequest(ServerSocket proxy) throws IOException {
        try (Socket client = proxy.accept()) {
            List<String> head = new BufferedReader(new InputStreamReader(client.getInputStream(), US_ASCII))
                    .lines()
                    .takeWhile(line -> !line.isEmpty())
                    .toList();
            client.getOutputStream().write("""
                    HTTP/1.1 407 Proxy Authentication Required\r
                    proxy-authenticate: Basic realm="proxy"\r
                    connection: close\r
                    content-length: 0\r
                    \r
                    """.getBytes(US_ASCII));
            return head;
        }
    }
}

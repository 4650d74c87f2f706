package com.finchpost.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.finchpost.transport.ClientTls;
import com.finchpost.transport.LoopbackPorts;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;

/** Runs the nginx configuration of docs/guides/serving.md. */
class ReverseProxySampleTest extends ServerFixture {
    private static final Path NGINX = Path.of("/usr/sbin/nginx");

    @Test
    void sampleServesHttp2AndLogsNoQueryWhileTheMirrorIsDown() throws Exception {
        assumeTrue(Files.isExecutable(NGINX), "the Debian package nginx is not installed");
        createTlsConfig();
        HttpServer mirror = startServer(ServerConfig.ofLoopback(0));
        int port = LoopbackPorts.findFreePort();
        String manual = Files.readString(Path.of("../docs/guides/serving.md"));
        int start = manual.indexOf('\n', manual.indexOf("```nginx"));
        String sample = manual.substring(start, manual.indexOf("```", start))
                .replace("listen 443", "listen 127.0.0.1:" + port)
                .replace("8080", Integer.toString(mirror.getPort()))
                .replace("/etc/ssl/mirror", directory.toString());
        Path config = Files.writeString(directory.resolve("nginx.conf"), """
                daemon off; master_process off; pid nginx.pid; error_log nginx.log; events {}
                http {
                    access_log nginx.log;
                    client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
                    %s
                }
                """.formatted(sample));
        Process nginx = new ProcessBuilder(
                        NGINX.toString(), "-p", directory.toString(), "-e", "nginx.log", "-c", config.toString())
                .start();
        closeAfterTest(() -> nginx.destroyForcibly().waitFor());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(
                null,
                ClientTls.createTrustManagers(authority.getCertificatePem()).getTrustManagers(),
                null);
        HttpClient client =
                closeAfterTest(HttpClient.newBuilder().sslContext(context).build());
        HttpRequest request = HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + port + "/hello?q=secret"))
                .build();

        var response = await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> client.send(request, BodyHandlers.ofString()), _ -> true);
        assertThat(response.body()).isEqualTo("hello");
        assertThat(response.version()).isEqualTo(HttpClient.Version.HTTP_2);

        mirror.close();
        assertThatThrownBy(() -> client.send(request, BodyHandlers.ofString())).hasMessageContaining("RST_STREAM");
        assertThat(directory.resolve("nginx.log")).content().doesNotContain("secret", "client:");
    }
}

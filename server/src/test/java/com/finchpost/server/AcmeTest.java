package com.finchpost.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.LoopbackPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs against Pebble, whose DNS server resolves every name to 127.0.0.1. */
@Tag("integration")
class AcmeTest extends ServerFixture {
    private final List<Integer> ports =
            Stream.generate(LoopbackPorts::findFreePort).limit(6).toList();
    private final int acmePort = ports.get(0);
    private final int managementPort = ports.get(1);
    private final int challengePort = ports.get(2);
    private Process pebble;
    private String rootPem;

    @BeforeEach
    void startPebble() throws IOException {
        assumeTrue(Files.isExecutable(Path.of("/usr/bin/pebble")), "the Debian package pebble is not installed");
        ServerConfig.Tls files = createTlsConfig().tls();
        Path config = Files.writeString(directory.resolve("pebble.json"), """
                {"pebble": {"listenAddress": "127.0.0.1:%d", "managementListenAddress": "127.0.0.1:%d",
                  "certificate": "%s", "privateKey": "%s", "httpPort": %d, "tlsPort": %d,
                  "certificateValidityPeriod": 7776000}}
                """.formatted(
                acmePort, managementPort, files.certificateFile(), files.keyFile(), challengePort, challengePort));
        String dnsAddress = "127.0.0.1:" + ports.get(3);
        startProcess(
                "pebble-challtestsrv",
                "-dns01=" + dnsAddress,
                "-management=127.0.0.1:" + ports.get(4),
                "-defaultIPv4=127.0.0.1",
                "-defaultIPv6=",
                "-http01=",
                "-https01=",
                "-tlsalpn01=");
        pebble = startProcess("pebble", "-config", config.toString(), "-dnsserver", dnsAddress);
        HttpTransport transport = createTransport();
        rootPem = await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(
                        () -> {
                            new Socket(InetAddress.getLoopbackAddress(), ports.get(3)).close();
                            return transport
                                    .send(HttpRequest.get("https://127.0.0.1:" + managementPort + "/roots/0"))
                                    .join()
                                    .getBodyText();
                        },
                        pem -> pem.contains("CERTIFICATE"));
    }

    @Test
    void certificateIsIssuedRenewedWhileServingAndReusedWithoutTheAcmeServer() throws Exception {
        HttpServer first = startServer(createAcmeConfig(challengePort));
        assertServesTrustedCertificate(first);
        first.close();
        Path file = directory.resolve("acme/127.0.0.1/certificate.pem");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
        Instant firstExpiry = first.getCertificateExpiry().orElseThrow();

        // Expiry has a resolution of 1 s.
        Thread.sleep(1100);
        Clock dayBeforeExpiry = Clock.fixed(firstExpiry.minus(Duration.ofDays(1)), ZoneOffset.UTC);
        HttpServer renewing = startServer(createAcmeConfig(challengePort), runtime.withClock(dayBeforeExpiry));
        await().atMost(TIMEOUT.multipliedBy(2))
                .until(() -> renewing.getCertificateExpiry().orElseThrow().isAfter(firstExpiry));
        assertServesTrustedCertificate(renewing);
        renewing.close();

        pebble.destroyForcibly().waitFor();
        assertServesTrustedCertificate(startServer(createAcmeConfig(challengePort)));
    }

    @Test
    void unreachableChallengePortFailsTheStartWithAdvice() {
        assertThatThrownBy(() -> startServer(createAcmeConfig(ports.get(5))))
                .isInstanceOf(IOException.class)
                .hasMessageContainingAll("mirror.test", "port 80 must reach challenge_listen");
    }

    private void assertServesTrustedCertificate(HttpServer server) {
        HttpTransport transport = closeAfterTest(runtime.createTransport(rootPem, AddressPolicy.ALLOW_PRIVATE));
        assertThat(sendGet(transport, server, "/hello").join().getBodyText()).isEqualTo("hello");
    }

    private ServerConfig createAcmeConfig(int listenPort) {
        return ServerConfig.ofLoopback(0)
                .withAcme(new ServerConfig.Acme(
                        List.of("mirror.test", "127.0.0.1"),
                        "operator@mirror.test",
                        "https://127.0.0.1:" + acmePort + "/dir",
                        "127.0.0.1:" + listenPort,
                        authority.getCertificatePem()));
    }

    private Process startProcess(String... command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(command[0] + ".log").toFile());
        builder.environment().put("PEBBLE_VA_NOSLEEP", "1");
        Process process = builder.start();
        closeAfterTest(() -> process.destroyForcibly().waitFor());
        return process;
    }
}

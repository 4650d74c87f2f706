package com.finchpost.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.server.tls.CertificateAuthority;
import com.finchpost.server.tls.ServerTls;
import com.finchpost.transport.HttpTransport;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CertificateReloadTest extends ServerFixture {
    @Test
    void replacedFilesApplyToNewConnectionsAndKeepOldOnes() throws Exception {
        HttpServer server = startServer(createTlsConfig());
        HttpTransport oldClient = createTransport();
        assertThat(sendGet(oldClient, server, "/hello").join().status()).isEqualTo(200);

        authority = CertificateAuthority.create("second authority");
        HttpTransport newClient = createTransport();
        assertThat(awaitFailure(sendGet(newClient, server, "/hello"))).hasMessageContaining("TLS handshake failed");
        createTlsConfig();
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> sendGet(newClient, server, "/hello").join().status() == 200);
        assertThat(sendGet(oldClient, server, "/hello").join().status()).isEqualTo(200);
    }

    @Test
    void keyOfAnotherCertificateIsRefusedAndThePreviousOneStays() throws Exception {
        ServerConfig config = createTlsConfig();
        ServerTls tls = new ServerTls(
                Path.of(config.tls().certificateFile()), Path.of(config.tls().keyFile()), new Metrics());
        tls.loadCertificate();
        Optional<Instant> expiry = tls.getExpiry();
        // Expiry has a resolution of 1 s.
        Thread.sleep(1100);
        authority.issueCertificate(
                List.of("127.0.0.1"), Path.of(config.tls().certificateFile()), directory.resolve("other-key.pem"));
        tls.reloadIfChanged();
        assertThat(tls.getExpiry()).isEqualTo(expiry);
        assertThatThrownBy(() -> startServer(config)).hasMessageContaining("key.pem does not match");
    }

    @Test
    void failedReadIsRetriedAlthoughTheFileAttributesAreUnchanged() throws Exception {
        ServerConfig config = createTlsConfig();
        Path certificateFile = Path.of(config.tls().certificateFile());
        ServerTls tls = new ServerTls(certificateFile, Path.of(config.tls().keyFile()), new Metrics());
        tls.loadCertificate();
        int previousBytes = tls.getHandshakeBytes();
        String chain = Files.readString(certificateFile) + authority.getCertificatePem();
        // Permissions do not stop root, so other content of the same size and time causes the failure.
        Files.writeString(certificateFile, "x".repeat(chain.length()));
        FileTime modifiedTime = Files.getLastModifiedTime(certificateFile);
        tls.reloadIfChanged();

        Files.setLastModifiedTime(Files.writeString(certificateFile, chain), modifiedTime);
        tls.reloadIfChanged();

        assertThat(tls.getHandshakeBytes()).isGreaterThan(previousBytes);
    }

    @Test
    void concatenatedFilesWithByteOrderMarksAndCrLfServeTheWholeChain() throws Exception {
        ServerConfig config = createTlsConfig();
        Path certificateFile = Path.of(config.tls().certificateFile());
        Path keyFile = Path.of(config.tls().keyFile());
        ServerTls tls = new ServerTls(certificateFile, keyFile, new Metrics());
        String leaf = Files.readString(certificateFile);
        Files.writeString(certificateFile, leaf + authority.getCertificatePem());
        tls.loadCertificate();
        int expectedBytes = tls.getHandshakeBytes();

        for (String mark : List.of("", "\uFEFF")) {
            Files.writeString(
                    certificateFile,
                    (mark + leaf.strip() + mark + authority.getCertificatePem()).replace("\n", "\r\n"));
            Files.writeString(keyFile, mark + Files.readString(keyFile));
            tls.loadCertificate();
            assertThat(tls.getHandshakeBytes()).isEqualTo(expectedBytes);
        }

        Files.writeString(certificateFile, leaf, StandardCharsets.UTF_16);
        assertThatThrownBy(tls::loadCertificate).hasMessageContaining("certificate.pem is UTF-16");
    }

    @Test
    void fileWithoutACertificateIsNamed() throws Exception {
        ServerConfig config = createTlsConfig();
        Files.writeString(Path.of(config.tls().certificateFile()), "text");
        assertThatThrownBy(() -> startServer(config)).hasMessageContaining("certificate.pem has no PEM certificate");
    }
}

package com.finchpost.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.server.tls.CertificateAuthority;
import com.finchpost.server.tls.ServerTls;
import com.finchpost.transport.HttpTransport;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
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
    void expiredCertificateDoesNotReplaceAValidOne() throws Exception {
        ServerTls tls = loadValidCertificate();
        Optional<Instant> expiry = tls.getExpiry();

        writeCertificate(Instant.now().minusSeconds(7200), Instant.now().minusSeconds(3600));
        tls.reloadIfChanged();

        assertThat(tls.getExpiry()).isEqualTo(expiry);
        assertThatThrownBy(tls::loadCertificate).hasMessageContaining("expired at");
    }

    @Test
    void futureCertificateAppliesOnlyOnceItIsValid() throws Exception {
        ServerTls tls = loadValidCertificate();
        Optional<Instant> expiry = tls.getExpiry();
        Instant notAfter = Instant.now().plusSeconds(7200).truncatedTo(ChronoUnit.SECONDS);

        writeCertificate(Instant.now().plusSeconds(3600), notAfter);
        tls.reloadIfChanged();
        assertThat(tls.getExpiry()).isEqualTo(expiry);

        writeCertificate(Instant.now().plusSeconds(2), notAfter);
        await().atMost(TIMEOUT).untilAsserted(() -> {
            tls.reloadIfChanged();
            assertThat(tls.getExpiry()).contains(notAfter);
        });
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

    private ServerTls loadValidCertificate() throws Exception {
        ServerConfig.Tls files = createTlsConfig().tls();
        ServerTls tls = new ServerTls(Path.of(files.certificateFile()), Path.of(files.keyFile()), new Metrics());
        tls.loadCertificate();
        return tls;
    }

    private void writeCertificate(Instant notBefore, Instant notAfter) throws Exception {
        KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
        X500Name name = new X500Name("CN=localhost");
        writePem("key.pem", new JcaPKCS8Generator(keys.getPrivate(), null));
        writePem(
                "certificate.pem",
                new JcaX509v3CertificateBuilder(
                                name, BigInteger.ONE, Date.from(notBefore), Date.from(notAfter), name, keys.getPublic())
                        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));
    }

    private void writePem(String fileName, Object object) throws Exception {
        try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(directory.resolve(fileName)))) {
            writer.writeObject(object);
        }
    }
}

package com.finchpost.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.server.tls.CertificateAuthority;
import com.finchpost.server.tls.ServerTls;
import com.finchpost.transport.HttpTransport;
import com.google.common.base.Splitter;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.OpenSslEngine;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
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
        // Releases the server's reference to the previous TLS context.
        System.gc();
        assertThat(sendGet(newClient, server, "/hello").join().status()).isEqualTo(200);
        assertThat(sendGet(oldClient, server, "/hello").join().status()).isEqualTo(200);
    }

    @Test
    void closedConnectionReleasesItsEngineWithoutAFinalizer() throws Exception {
        SslHandler handler = (SslHandler) loadValidCertificate().createHandler(ByteBufAllocator.DEFAULT);
        var engine = (ReferenceCountedOpenSslEngine) handler.engine();
        assertThat(engine).isNotInstanceOf(OpenSslEngine.class);

        new EmbeddedChannel(handler).finishAndReleaseAll();

        assertThat(engine.refCnt()).isZero();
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

    @ParameterizedTest
    @CsvSource({
        "leaf:issuer:valid issuer:root:expired, CN=issuer that expired at",
        "leaf:issuer:valid issuer:root:future, CN=issuer that is not valid before",
        "leaf:issuer:valid issuer:parent:valid parent:root:expired, CN=parent that expired at"
    })
    void invalidIntermediateDoesNotReplaceAValidChain(String chain, String expectedMessage) throws Exception {
        ServerTls tls = loadValidCertificate();
        Optional<Instant> expiry = tls.getExpiry();

        writeChain(chain);

        assertThatThrownBy(tls::loadCertificate).hasMessageContaining(expectedMessage);
        assertThat(tls.getExpiry()).isEqualTo(expiry);
    }

    @ParameterizedTest
    @ValueSource(strings = {"root:old-root:expired", "root:root:expired"})
    void expiredCertificateThatClientsDoNotNeedIsAccepted(String extraCertificate) throws Exception {
        ServerTls tls = loadValidCertificate();
        writeChain("leaf:issuer:valid issuer:root:valid");
        tls.loadCertificate();
        int previousBytes = tls.getHandshakeBytes();

        writeChain("leaf:issuer:valid issuer:root:valid " + extraCertificate);
        tls.loadCertificate();

        assertThat(tls.getHandshakeBytes()).isGreaterThan(previousBytes);
        writeChain("leaf:issuer:expired issuer:root:valid");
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
        writePem("key.pem", new JcaPKCS8Generator(keys.getPrivate(), null));
        writePem("certificate.pem", createCertificate("localhost", "localhost", notBefore, notAfter, keys));
    }

    /** Writes one certificate for each {@code subject:issuer:validity} in {@code chain}. All share a key. */
    private void writeChain(String chain) throws Exception {
        KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
        Map<String, Integer> startHoursByValidity = Map.of("expired", -3, "valid", -1, "future", 1);
        List<Object> certificates = new ArrayList<>();
        for (String certificate : Splitter.on(' ').split(chain)) {
            List<String> fields = Splitter.on(':').splitToList(certificate);
            Instant notBefore = Instant.now().plus(startHoursByValidity.get(fields.get(2)), ChronoUnit.HOURS);
            certificates.add(createCertificate(
                    fields.get(0), fields.get(1), notBefore, notBefore.plus(2, ChronoUnit.HOURS), keys));
        }
        writePem("key.pem", new JcaPKCS8Generator(keys.getPrivate(), null));
        writePem("certificate.pem", certificates.toArray());
    }

    private static X509CertificateHolder createCertificate(
            String subject, String issuer, Instant notBefore, Instant notAfter, KeyPair keys) throws Exception {
        return new JcaX509v3CertificateBuilder(
                        new X500Name("CN=" + issuer),
                        BigInteger.ONE,
                        Date.from(notBefore),
                        Date.from(notAfter),
                        new X500Name("CN=" + subject),
                        keys.getPublic())
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()));
    }

    private void writePem(String fileName, Object... objects) throws Exception {
        try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(directory.resolve(fileName)))) {
            for (Object object : objects) {
                writer.writeObject(object);
            }
        }
    }
}

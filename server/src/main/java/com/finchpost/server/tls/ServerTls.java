package com.finchpost.server.tls;

import static java.util.Objects.requireNonNull;

import com.finchpost.server.Metrics;
import com.finchpost.transport.TlsSettings;
import com.google.common.base.Suppliers;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.quic.QuicSslContext;
import io.netty.handler.codec.quic.QuicSslContextBuilder;
import io.netty.handler.codec.quic.QuicSslEngine;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The TLS context of a pair of PEM files. A reload applies to new connections only. Thread-safe. */
public final class ServerTls {
    private static final Logger LOG = LoggerFactory.getLogger(ServerTls.class);

    private static final Cleaner CONTEXT_CLEANER = Cleaner.create();

    /** Only TLS 1.2 uses the cache; TLS 1.3 resumes from stateless tickets. */
    private static final int SESSION_CACHE_SIZE = 1024;

    /** A post-quantum key share, the signature, session tickets and the HTTP/2 settings. */
    private static final int HANDSHAKE_OVERHEAD_BYTES = 1900;

    /** {@code quicContext} is lazy, so that a node without HTTP/3 never loads the QUIC library. */
    private record Loaded(
            SslContext context,
            Supplier<QuicSslContext> quicContext,
            Instant expiry,
            Duration lifetime,
            int handshakeBytes,
            CertificateChain chain) {}

    private final Path certificateFile;
    private final Path keyFile;
    private volatile @Nullable Loaded loaded;
    private String fileVersions = "";
    private String loggedFailure = "";

    public ServerTls(Path certificateFile, Path keyFile, Metrics metrics) {
        this.certificateFile = certificateFile;
        this.keyFile = keyFile;
        metrics.registerGauge(
                "finchpost_certificate_expiry_timestamp_seconds", "When the served TLS certificate expires.", () ->
                        (double) getExpiry().orElse(Instant.EPOCH).getEpochSecond());
        metrics.registerGauge(
                "finchpost_certificate_lifetime_seconds",
                "The validity period of the served TLS certificate.",
                () -> (double) Optional.ofNullable(loaded)
                        .map(Loaded::lifetime)
                        .orElse(Duration.ZERO)
                        .toSeconds());
    }

    /** Reads the files. If they are invalid, the previous certificate stays in use. */
    public synchronized void loadCertificate() throws IOException {
        String versions = readFileVersions();
        List<X509Certificate> chain = Pem.readCertificates(certificateFile);
        PrivateKey key = Pem.readPrivateKey(keyFile);
        if (!isKeyOfCertificate(key, chain.getFirst())) {
            throw new IOException("the key in " + keyFile + " does not match the certificate in " + certificateFile);
        }
        SslContext context = TlsSettings.buildReferenceCountedContext(SslContextBuilder.forServer(key, chain)
                .sessionCacheSize(SESSION_CACHE_SIZE)
                // Netty would compress the chain again in every handshake.
                .option(
                        OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                        OpenSslCertificateCompressionConfig.newBuilder().build()));
        Instant expiry = chain.getFirst().getNotAfter().toInstant();
        Loaded candidate = new Loaded(
                context,
                Suppliers.memoize(
                        () -> QuicSslContextBuilder.forServer(key, null, chain.toArray(X509Certificate[]::new))
                                .applicationProtocols("h3")
                                .earlyData(false)
                                .build()),
                expiry,
                Duration.between(chain.getFirst().getNotBefore().toInstant(), expiry),
                HANDSHAKE_OVERHEAD_BYTES + countEncodedBytes(chain),
                new CertificateChain(chain));
        // Each connection's engine holds a reference of its own.
        CONTEXT_CLEANER.register(candidate, () -> ReferenceCountUtil.release(context));
        checkValidity(candidate.chain());
        loaded = candidate;
        fileVersions = versions;
        loggedFailure = "";
    }

    /** Refuses an invalid {@code candidate} if the served chain is better, and otherwise only warns. */
    private void checkValidity(CertificateChain candidate) throws IOException {
        CertificateChain served = Optional.ofNullable(loaded).map(Loaded::chain).orElse(candidate);
        String leafProblem = candidate.findLeafProblem();
        String problem = leafProblem != null ? leafProblem : candidate.findIntermediateProblem(served);
        if (problem == null) {
            return;
        }
        if (loaded != null
                && served.findLeafProblem() == null
                && (leafProblem != null || served.findIntermediateProblem(served) == null)) {
            throw new IOException("the certificate in " + certificateFile + " " + problem);
        }
        LOG.warn("The certificate in {} {}; clients will refuse it", certificateFile, problem);
    }

    /** Loads the files again if either has changed since the last success, and logs each new outcome. */
    public synchronized void reloadIfChanged() {
        if (fileVersions.equals(readFileVersions())) {
            return;
        }
        try {
            loadCertificate();
            LOG.info("Reloaded the certificate in {}", certificateFile);
        } catch (IOException | IllegalArgumentException e) {
            if (!loggedFailure.equals(e.toString())) {
                loggedFailure = e.toString();
                LOG.warn("Keeping the previous certificate: {}", loggedFailure);
            }
        }
    }

    public Optional<Instant> getExpiry() {
        return Optional.ofNullable(loaded).map(Loaded::expiry);
    }

    /** Returns an estimate of the bytes that a full handshake sends. */
    public int getHandshakeBytes() {
        return getLoaded().handshakeBytes();
    }

    public SslHandler createHandler(ByteBufAllocator allocator) {
        SslHandler handler = getLoaded().context().newHandler(allocator);
        // The connection's request timeout covers the handshake.
        handler.setHandshakeTimeoutMillis(0);
        return handler;
    }

    public QuicSslEngine createQuicEngine(ByteBufAllocator allocator) {
        return getLoaded().quicContext().get().newEngine(allocator);
    }

    private Loaded getLoaded() {
        return requireNonNull(loaded, "no certificate is loaded");
    }

    private static int countEncodedBytes(List<X509Certificate> chain) throws IOException {
        try {
            int byteCount = 0;
            for (X509Certificate certificate : chain) {
                byteCount += certificate.getEncoded().length;
            }
            return byteCount;
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot encode the certificate chain", e);
        }
    }

    private String readFileVersions() {
        return readFileVersion(certificateFile) + "," + readFileVersion(keyFile);
    }

    private static String readFileVersion(Path file) {
        try {
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
            return attributes.fileKey() + " " + attributes.lastModifiedTime() + " " + attributes.size();
        } catch (IOException e) {
            return "unreadable";
        }
    }

    /** The two files are replaced one after the other, so a reload can see a new key with an old certificate. */
    private static boolean isKeyOfCertificate(PrivateKey key, X509Certificate certificate) {
        try {
            Signature signature =
                    Signature.getInstance(key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
            signature.initSign(key);
            byte[] signed = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            return signature.verify(signed);
        } catch (GeneralSecurityException e) {
            return false;
        }
    }
}

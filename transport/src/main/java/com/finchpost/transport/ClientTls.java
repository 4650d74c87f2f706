package com.finchpost.transport;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http2.Http2SecurityUtil;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** Trusted certificate authorities and a session cache. Expensive to create, thread-safe, and meant to be shared. */
public final class ClientTls {
    /**
     * Each role offers the same cipher suites in another order. A node reserves handshakes for each order that it sees, so
     * that a stampede in one role does not lock out the others (docs/design/overload.md).
     */
    public enum Role {
        LOOKUP(0, 0),
        NODE(0, 1),
        OPERATOR(2, 3);

        /** Both suites have the same cipher, and differ in the certificate's key type, so the swap changes no outcome. */
        private final int firstSwappedIndex;

        private final int secondSwappedIndex;

        Role(int firstSwappedIndex, int secondSwappedIndex) {
            this.firstSwappedIndex = firstSwappedIndex;
            this.secondSwappedIndex = secondSwappedIndex;
        }

        private List<String> listCipherSuites() {
            List<String> suites = new ArrayList<>(Http2SecurityUtil.CIPHERS);
            Collections.swap(suites, firstSwappedIndex, secondSwappedIndex);
            return suites;
        }
    }

    private final SslContext context;
    private final AtomicInteger lastSessionKey = new AtomicInteger();

    private ClientTls(SslContext context) {
        this.context = context;
    }

    /**
     * Trusts the Java runtime's certificate authorities, and those in {@code caCertificatePem} if it is given: a
     * network can have a private authority for its origin nodes and public certificates on its mirrors.
     *
     * @throws IllegalArgumentException if {@code caCertificatePem} holds no valid certificate
     */
    public static ClientTls create(@Nullable String caCertificatePem) {
        return create(caCertificatePem, Role.LOOKUP);
    }

    /** Like {@link #create(String)}, which is for lookups. */
    public static ClientTls create(@Nullable String caCertificatePem, Role role) {
        return create(caCertificatePem, role, builder -> {});
    }

    /** Like {@link #create(String)}, with further options set by {@code customizer}. */
    public static ClientTls create(@Nullable String caCertificatePem, Consumer<SslContextBuilder> customizer) {
        return create(caCertificatePem, Role.LOOKUP, customizer);
    }

    private static ClientTls create(
            @Nullable String caCertificatePem, Role role, Consumer<SslContextBuilder> customizer) {
        try {
            SslContextBuilder builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
            if (caCertificatePem != null) {
                builder.trustManager(createTrustManagers(caCertificatePem));
            }
            customizer.accept(builder);
            return new ClientTls(TlsSettings.buildContext(builder, role.listCipherSuites()));
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns trust managers for the runtime's certificate authorities and those in {@code caCertificatePem}. */
    public static TrustManagerFactory createTrustManagers(String caCertificatePem) {
        try {
            List<Certificate> authorities = new ArrayList<>(CertificateFactory.getInstance("X.509")
                    .generateCertificates(new ByteArrayInputStream(
                            TlsSettings.normalizePem(caCertificatePem).getBytes(UTF_8))));
            checkArgument(!authorities.isEmpty(), "ca_certificate holds no PEM certificate");
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            factory.init((KeyStore) null);
            authorities.addAll(List.of(((X509TrustManager) factory.getTrustManagers()[0]).getAcceptedIssuers()));
            KeyStore store = KeyStore.getInstance("PKCS12");
            store.load(null, null);
            for (Certificate authority : authorities) {
                store.setCertificateEntry("authority-" + store.size(), authority);
            }
            factory.init(store);
            return factory;
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalArgumentException("ca_certificate is not a valid PEM certificate: " + e.getMessage(), e);
        }
    }

    /** Returns a new key. Only connections with the same key resume each other's sessions. */
    int allocateSessionKey() {
        return lastSessionKey.incrementAndGet() & Integer.MAX_VALUE;
    }

    SslHandler createHandler(ByteBufAllocator allocator, String host, int sessionKey) {
        // An SSLEngine uses the peer port only as part of its session cache key.
        SslHandler handler = context.newHandler(allocator, host, sessionKey);
        // Until a close completes, a peer that reads nothing can keep sending. The value 0 would disable the timeout.
        handler.setCloseNotifyFlushTimeoutMillis(1);
        return handler;
    }
}

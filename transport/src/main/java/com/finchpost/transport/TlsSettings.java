package com.finchpost.transport;

import io.netty.handler.codec.http2.Http2SecurityUtil;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import java.util.List;
import javax.net.ssl.SSLException;

/** The TLS settings common to clients and servers. */
public final class TlsSettings {
    private TlsSettings() {}

    /** Returns PEM text without byte order marks, in which each block starts a line although files were concatenated. */
    public static String normalizePem(String text) {
        return text.replace("\uFEFF", "").replace("-----BEGIN ", "\n-----BEGIN ");
    }

    /**
     * Builds a BoringSSL context for TLS 1.3 and 1.2, with AEAD ciphers only, that prefers HTTP/2. The caller releases it,
     * and must add each of its handlers to a pipeline. In return, its engines have no finalizer, for which the collector
     * would copy every closed connection (journal/shield-connections.md).
     */
    public static SslContext buildReferenceCountedContext(SslContextBuilder builder) throws SSLException {
        return buildContext(builder, SslProvider.OPENSSL_REFCNT, Http2SecurityUtil.CIPHERS);
    }

    static SslContext buildContext(SslContextBuilder builder, List<String> cipherSuites) throws SSLException {
        return buildContext(builder, SslProvider.OPENSSL, cipherSuites);
    }

    private static SslContext buildContext(SslContextBuilder builder, SslProvider provider, List<String> cipherSuites)
            throws SSLException {
        return builder.sslProvider(provider)
                .protocols("TLSv1.3", "TLSv1.2")
                .ciphers(cipherSuites, SupportedCipherSuiteFilter.INSTANCE)
                .applicationProtocolConfig(new ApplicationProtocolConfig(
                        ApplicationProtocolConfig.Protocol.ALPN,
                        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                        ApplicationProtocolNames.HTTP_2,
                        ApplicationProtocolNames.HTTP_1_1))
                .build();
    }
}

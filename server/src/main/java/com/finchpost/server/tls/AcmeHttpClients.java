package com.finchpost.server.tls;

import com.finchpost.server.ServerConfig;
import com.finchpost.transport.ClientTls;
import com.finchpost.transport.HttpProxy;
import java.net.Authenticator;
import java.net.InetSocketAddress;
import java.net.PasswordAuthentication;
import java.net.ProxySelector;
import java.net.http.HttpClient;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Creates the JDK clients that acme4j needs, with the authorities and the forward proxy of the node's own transport. */
final class AcmeHttpClients {
    static {
        // The JDK reads this once. By default it sends no basic credentials in a CONNECT request.
        System.getProperties().putIfAbsent("jdk.http.auth.tunneling.disabledSchemes", "");
    }

    private AcmeHttpClients() {}

    static HttpClient createClient(ServerConfig.Acme config) throws GeneralSecurityException {
        HttpClient.Builder builder = HttpClient.newBuilder();
        if (config.caCertificate() != null) {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(
                    null, ClientTls.createTrustManagers(config.caCertificate()).getTrustManagers(), null);
            builder.sslContext(context);
        }
        HttpProxy proxy = HttpProxy.findProxy(config.directoryUrl());
        if (proxy != null) {
            builder.proxy(ProxySelector.of(InetSocketAddress.createUnresolved(proxy.host(), proxy.port())));
            if (proxy.userInfo() != null) {
                builder.authenticator(createProxyAuthenticator(proxy));
            }
        }
        return builder.build();
    }

    private static Authenticator createProxyAuthenticator(HttpProxy proxy) {
        return new Authenticator() {
            @Override
            protected @Nullable PasswordAuthentication getPasswordAuthentication() {
                return getRequestorType() == RequestorType.PROXY ? proxy.getCredentials() : null;
            }
        };
    }
}

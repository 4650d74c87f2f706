package com.finchpost.transport;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.netty.channel.ChannelHandler;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.PasswordAuthentication;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A forward proxy that tunnels HTTPS connections with CONNECT.
 *
 * @param userInfo {@code user:password} for basic authentication
 */
public record HttpProxy(String host, int port, @Nullable String userInfo) {
    /** Returns whether this process connects to {@code url} through a proxy. */
    public static boolean isUsedFor(String url) {
        return findProxy(url) != null;
    }

    /** Returns the proxy through which this process connects to {@code url}, or null for a direct connection. */
    public static @Nullable HttpProxy findProxy(String url) {
        return findProxy(Endpoint.parse(url), System.getenv());
    }

    /**
     * Returns the proxy of the JVM's {@code https.proxyHost} or, without that property, of {@code HTTPS_PROXY} in {@code
     * environment}. Returns null for a direct connection.
     *
     * @throws IllegalArgumentException if the variable is no HTTP URL
     */
    static @Nullable HttpProxy findProxy(Endpoint endpoint, Map<String, String> environment) {
        if (!endpoint.secure()) {
            return null;
        }
        if (System.getProperty("https.proxyHost") != null) {
            Proxy proxy = ProxySelector.getDefault()
                    .select(URI.create("https://" + endpoint.formatAuthority()))
                    .getFirst();
            return proxy.type() == Proxy.Type.HTTP && proxy.address() instanceof InetSocketAddress address
                    ? new HttpProxy(address.getHostString(), address.getPort(), null)
                    : null;
        }
        String url = getVariable(environment, "HTTPS_PROXY");
        return url.isEmpty() || isExempt(endpoint, getVariable(environment, "NO_PROXY")) ? null : parseUrl(url);
    }

    public @Nullable PasswordAuthentication getCredentials() {
        if (userInfo == null) {
            return null;
        }
        String[] parts = userInfo.split(":", 2);
        return new PasswordAuthentication(parts[0], (parts.length > 1 ? parts[1] : "").toCharArray());
    }

    ChannelHandler createHandler(InetSocketAddress address) {
        PasswordAuthentication credentials = getCredentials();
        return credentials == null
                ? new HttpProxyHandler(address)
                : new HttpProxyHandler(address, credentials.getUserName(), new String(credentials.getPassword()));
    }

    /** Omits the credentials. */
    @Override
    public String toString() {
        return "proxy " + host + ":" + port;
    }

    private static String getVariable(Map<String, String> environment, String name) {
        return environment
                .getOrDefault(name.toLowerCase(Locale.ROOT), environment.getOrDefault(name, ""))
                .strip();
    }

    private static boolean isExempt(Endpoint endpoint, String exemptions) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(endpoint.host());
        return endpoint.host().equals("localhost")
                || (literal != null && literal.isLoopbackAddress())
                || Splitter.onPattern("[, ]")
                        .omitEmptyStrings()
                        .splitToStream(exemptions.toLowerCase(Locale.ROOT))
                        .map(entry -> entry.replaceFirst("^\\*?\\.", ""))
                        .anyMatch(entry -> entry.equals("*")
                                || entry.equals(endpoint.host() + ":" + endpoint.port())
                                || ("." + endpoint.host()).endsWith("." + entry));
    }

    private static HttpProxy parseUrl(String url) {
        URI uri;
        try {
            uri = URI.create(url.contains("://") ? url : "http://" + url);
        } catch (IllegalArgumentException _) {
            // Its message would quote the password.
            uri = URI.create("");
        }
        checkArgument(
                "http".equalsIgnoreCase(uri.getScheme()) && uri.getHost() != null,
                "HTTPS_PROXY must have the form http://[user:password@]host[:port]");
        return new HttpProxy(uri.getHost(), uri.getPort() < 0 ? 80 : uri.getPort(), uri.getUserInfo());
    }
}

package com.finchpost.transport;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import java.net.URI;
import java.util.Locale;

/**
 * The scheme, host and port of a URL.
 *
 * @param host in lower case; an IPv6 literal has no brackets
 */
record Endpoint(boolean secure, String host, int port) {
    /** Returns {@code url} up to the end of its authority, without validating it. */
    static String extractPrefix(String url) {
        for (int index = url.indexOf("://") + 3; index < url.length(); index++) {
            char character = url.charAt(index);
            if (character == '/' || character == '?') {
                return url.substring(0, index);
            }
        }
        return url;
    }

    /** Throws {@link IllegalArgumentException} unless {@code url} starts with {@code http[s]://host[:port]}. */
    static Endpoint parse(String url) {
        String prefix = extractPrefix(url);
        URI uri = URI.create(prefix.toLowerCase(Locale.ROOT));
        boolean secure = "https".equals(uri.getScheme());
        checkArgument(
                (secure || "http".equals(uri.getScheme()))
                        && uri.getHost() != null
                        && uri.getUserInfo() == null
                        && uri.getFragment() == null
                        && uri.getPort() <= 65535,
                "URL must start with http[s]://host[:port], but starts with %s",
                prefix);
        int port = uri.getPort() >= 0 ? uri.getPort() : getDefaultPort(secure);
        return new Endpoint(secure, HostAndPort.fromString(uri.getHost()).getHost(), port);
    }

    String formatAuthority() {
        return (port == getDefaultPort(secure) ? HostAndPort.fromHost(host) : HostAndPort.fromParts(host, port))
                .toString();
    }

    private static int getDefaultPort(boolean secure) {
        return secure ? 443 : 80;
    }
}

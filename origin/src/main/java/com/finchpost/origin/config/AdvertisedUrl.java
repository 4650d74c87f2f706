package com.finchpost.origin.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.transport.AddressPolicy;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Checks a URL before the signed directory makes browsers, mirrors and the origin call it. */
public final class AdvertisedUrl {
    /** Browsers and Node.js refuse to fetch from these ports, although the origin's audits would succeed. */
    private static final Set<Integer> BLOCKED_PORTS = Set.of(
            1, 7, 9, 11, 13, 15, 17, 19, 20, 21, 22, 23, 25, 37, 42, 43, 53, 69, 77, 79, 87, 95, 101, 102, 103, 104,
            109, 110, 111, 113, 115, 117, 119, 123, 135, 137, 139, 143, 161, 179, 389, 427, 465, 512, 513, 514, 515,
            526, 530, 531, 532, 540, 548, 554, 556, 563, 587, 601, 636, 989, 990, 993, 995, 1719, 1720, 1723, 2049,
            3659, 4045, 4190, 5060, 5061, 6000, 6566, 6665, 6666, 6667, 6668, 6669, 6679, 6697, 10080);

    private static final Pattern HOST_WITH_FINAL_DOT = Pattern.compile("^(https?://[^/:]+)\\.(?=[:/]|$)");
    private static final Pattern DEFAULT_PORT = Pattern.compile("^(?:(https://[^/]+):443|(http://[^/]+):80)(?=/|$)");

    private AdvertisedUrl() {}

    /** Accepts only forms that Java and browsers parse alike, and plain HTTP only on loopback. */
    public static void checkSyntax(String url) {
        checkArgument(
                url.matches(
                                "https?://([a-z0-9.-]+|\\[[0-9a-f:]+])(:[1-9][0-9]{0,4})?(/[A-Za-z0-9_~-][A-Za-z0-9._~-]*)*")
                        && URI.create(url).getHost() != null
                        && URI.create(url).getPort() <= 65_535,
                "url '%s' must have the form https://host[:port][/path], with the host in lower-case ASCII",
                url);
        checkArgument(
                !BLOCKED_PORTS.contains(URI.create(url).getPort()), "url '%s' has a port that browsers block", url);
        String host = extractHost(url);
        checkPunycode(host, url);
        // Browsers read 0x7f000001 and 0177.0.0.1 as IPv4 addresses.
        checkArgument(
                InetAddresses.isInetAddress(host) || !host.matches("(.*\\.)?([0-9]+|0x[0-9a-f]*)\\.?"),
                "url '%s' must write an IPv4 address as four decimal numbers",
                url);
        checkArgument(
                url.startsWith("https:")
                        || host.equals("localhost")
                        || (InetAddresses.isInetAddress(host)
                                && InetAddresses.forString(host).isLoopbackAddress()),
                "url '%s' must use https, because its host is not loopback",
                url);
    }

    /** Resolves the host, blocking, and requires every address to be public. Transports check again as they connect. */
    public static void checkPublic(String url) {
        String host = extractHost(url);
        checkArgument(!host.matches("(.*\\.)?localhost\\.?"), "url '%s' names a private address", url);
        try {
            checkArgument(
                    Stream.of(InetAddress.getAllByName(host)).allMatch(AddressPolicy::isPublic),
                    "url '%s' names a private address",
                    url);
        } catch (UnknownHostException e) {
            throw new IllegalArgumentException("the host of url '" + url + "' does not resolve", e);
        }
    }

    /** Returns {@code url} without a default port or a dot at the end of its host, for comparisons. */
    public static String normalizeUrl(String url) {
        return DEFAULT_PORT
                .matcher(HOST_WITH_FINAL_DOT.matcher(url).replaceFirst("$1"))
                .replaceFirst("$1$2");
    }

    private static void checkPunycode(String host, String url) {
        try {
            if (host.contains("xn--")) {
                var _ = CompanyHost.normalize(host);
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "the host of url '" + url + "' is not a valid international domain name", e);
        }
    }

    private static String extractHost(String url) {
        return HostAndPort.fromString(URI.create(url).getHost()).getHost();
    }
}

package com.finchpost.server;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.net.HostAndPort;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The {@code server} object of a node's configuration. See docs/guides/serving.md.
 *
 * @param listen {@code host:port}; {@code [::]:443} covers IPv4 and IPv6, and port 0 selects a free port
 * @param tls certificate files; without {@code tls} and {@code acme}, {@code listen} must be a loopback address
 * @param forwardedHeader the header in which a reverse proxy on loopback reports the client's address
 * @param uplinkMbps cap on the node's outgoing rate in Mbit/s; null for none
 * @param monthlyTrafficGb cap on the node's sent and received bytes per UTC month, in 10^9 bytes; null for none
 * @param http3 also serves HTTP/3, on the UDP port of {@code listen}; null for false. It saves browsers a round trip
 *     on a new connection, and most loss timeouts. It is off because it adds a round trip after 45 s of idling,
 *     costs three times the CPU, and stalls browsers whose UDP becomes blocked. Turn it on for a mirror with
 *     spare capacity whose clients have lossy links. The figures are in journal/http3.md.
 */
public record ServerConfig(
        String listen,
        @Nullable Tls tls,
        @Nullable Acme acme,
        @Nullable String forwardedHeader,
        @Nullable Double uplinkMbps,
        @Nullable Double monthlyTrafficGb,
        Limits limits,
        @Nullable Boolean http3) {
    /** PEM files, which are reloaded when they change. A relative path starts at the node's data directory. */
    public record Tls(String certificateFile, String keyFile) {}

    /**
     * A certificate from an ACME server. Using it agrees to that server's terms of service.
     *
     * @param directoryUrl Let's Encrypt by default
     * @param challengeListen where the HTTP-01 challenge is served during validation; {@code [::]:80} by default
     * @param caCertificate PEM certificate of the authority of a private ACME server's own HTTPS certificate
     */
    public record Acme(
            List<String> domains,
            @Nullable String email,
            String directoryUrl,
            String challengeListen,
            @Nullable String caCertificate) {
        public Acme(
                List<String> domains,
                @Nullable String email,
                @Nullable String directoryUrl,
                @Nullable String challengeListen,
                @Nullable String caCertificate) {
            checkArgument(!domains.isEmpty(), "acme.domains needs at least one name");
            // The host of a URL has brackets around an IPv6 address.
            this.domains = domains.stream()
                    .map(domain -> domain.replaceFirst("^\\[(.*)]$", "$1"))
                    .toList();
            this.email = email;
            this.directoryUrl = requireNonNullElse(directoryUrl, "https://acme-v02.api.letsencrypt.org/directory");
            this.challengeListen = requireNonNullElse(challengeListen, "[::]:80");
            this.caCertificate = caCertificate;
            checkArgument(
                    this.directoryUrl.startsWith("https://")
                            && URI.create(this.directoryUrl).getHost() != null,
                    "acme.directory_url must be an https URL, but is %s",
                    directoryUrl);
            checkAddress("acme.challenge_listen", this.challengeListen);
        }
    }

    /**
     * Resource limits; null selects the default.
     *
     * @param maxConnections open incoming connections
     * @param maxConcurrentRequests requests in progress, per traffic class
     * @param requestTimeoutMillis for a client to send a request or to read a response, extended for large bodies
     */
    public record Limits(Integer maxConnections, Integer maxConcurrentRequests, Integer requestTimeoutMillis) {
        public static final Limits DEFAULT = new Limits(null, null, null);

        public Limits(
                @Nullable Integer maxConnections,
                @Nullable Integer maxConcurrentRequests,
                @Nullable Integer requestTimeoutMillis) {
            this.maxConnections = requireNonNullElse(maxConnections, 16_384);
            this.maxConcurrentRequests = requireNonNullElse(maxConcurrentRequests, 2_048);
            this.requestTimeoutMillis = requireNonNullElse(requestTimeoutMillis, 10_000);
            checkPositive("limits.max_connections", maxConnections);
            checkPositive("limits.max_concurrent_requests", maxConcurrentRequests);
            checkPositive("limits.request_timeout_millis", requestTimeoutMillis);
        }
    }

    public ServerConfig(
            String listen,
            @Nullable Tls tls,
            @Nullable Acme acme,
            @Nullable String forwardedHeader,
            @Nullable Double uplinkMbps,
            @Nullable Double monthlyTrafficGb,
            @Nullable Limits limits,
            @Nullable Boolean http3) {
        checkAddress("listen", listen);
        checkArgument(tls == null || acme == null, "tls and acme cannot both be set");
        checkPositive("uplink_mbps", uplinkMbps);
        checkPositive("monthly_traffic_gb", monthlyTrafficGb);
        this.listen = listen;
        this.tls = tls;
        this.acme = acme;
        this.forwardedHeader = forwardedHeader == null ? null : forwardedHeader.toLowerCase(Locale.ROOT);
        this.uplinkMbps = uplinkMbps;
        this.monthlyTrafficGb = monthlyTrafficGb;
        this.limits = requireNonNullElse(limits, Limits.DEFAULT);
        this.http3 = http3;
    }

    /** Returns the defaults for {@code listen}: plain HTTP and no caps. */
    public static ServerConfig of(String listen) {
        return new ServerConfig(listen, null, null, null, null, null, null, null);
    }

    public static ServerConfig ofLoopback(int port) {
        return of("127.0.0.1:" + port);
    }

    public ServerConfig withListen(String listen) {
        return new ServerConfig(listen, tls, acme, forwardedHeader, uplinkMbps, monthlyTrafficGb, limits, http3);
    }

    public ServerConfig withTls(@Nullable Tls tls) {
        return new ServerConfig(listen, tls, acme, forwardedHeader, uplinkMbps, monthlyTrafficGb, limits, http3);
    }

    public ServerConfig withAcme(@Nullable Acme acme) {
        return new ServerConfig(listen, tls, acme, forwardedHeader, uplinkMbps, monthlyTrafficGb, limits, http3);
    }

    public ServerConfig withForwardedHeader(@Nullable String forwardedHeader) {
        return new ServerConfig(listen, tls, acme, forwardedHeader, uplinkMbps, monthlyTrafficGb, limits, http3);
    }

    public ServerConfig withUplinkMbps(@Nullable Double uplinkMbps) {
        return new ServerConfig(listen, tls, acme, forwardedHeader, uplinkMbps, monthlyTrafficGb, limits, http3);
    }

    public ServerConfig withMonthlyTrafficGb(@Nullable Double monthlyTrafficGb) {
        return new ServerConfig(listen, tls, acme, forwardedHeader, uplinkMbps, monthlyTrafficGb, limits, http3);
    }

    public ServerConfig withLimits(Limits limits) {
        return new ServerConfig(listen, tls, acme, forwardedHeader, uplinkMbps, monthlyTrafficGb, limits, http3);
    }

    public ServerConfig withHttp3(@Nullable Boolean http3) {
        return new ServerConfig(listen, tls, acme, forwardedHeader, uplinkMbps, monthlyTrafficGb, limits, http3);
    }

    public boolean usesHttp3() {
        return Boolean.TRUE.equals(http3);
    }

    public boolean usesTls() {
        return tls != null || acme != null;
    }

    private static void checkAddress(String key, String address) {
        checkArgument(
                address.matches("(\\[[^]]+]|[^:]+):\\d{1,5}")
                        && HostAndPort.fromString(address).hasPort(),
                "%s must have the form host:port, but is %s",
                key,
                address);
    }

    private static void checkPositive(String key, @Nullable Number value) {
        checkArgument(value == null || value.doubleValue() > 0, "%s must be positive, but is %s", key, value);
    }
}

package com.finchpost.cli.mirror;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.server.Metrics;
import com.finchpost.server.ServerConfig;
import com.finchpost.server.tls.ServerTls;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code mirror join} and {@code witness run} that become a {@link ServerConfig}. */
public final class MirrorServerOptions {
    private static final String PROXIED_LISTEN_ADDRESS = "127.0.0.1:8080";

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "Address to bind. Default: the URL's port on all addresses, or " + PROXIED_LISTEN_ADDRESS
                    + " behind a proxy.")
    private @Nullable String listen;

    @Option(
            names = "--uplink-mbps",
            defaultValue = "40",
            paramLabel = "MBIT_S",
            description = "Cap on the outgoing rate.")
    private double uplinkMbps;

    @Option(
            names = "--monthly-traffic",
            converter = ByteCountConverter.class,
            paramLabel = "SIZE",
            description = "Cap on sent and received bytes per UTC month, such as 2TB.")
    private @Nullable Long monthlyTrafficBytes;

    @Option(
            names = "--certificate",
            paramLabel = "FILE",
            description = "PEM certificate chain; reloaded when it changes.")
    private @Nullable Path certificateFile;

    @Option(names = "--certificate-key", paramLabel = "FILE", description = "PEM private key of --certificate.")
    private @Nullable Path certificateKeyFile;

    @Option(
            names = "--acme",
            description = "Obtain and renew a certificate by ACME, agreeing to the authority's terms of service.")
    private boolean acme;

    @Option(names = "--acme-email", paramLabel = "ADDRESS", description = "Contact address for the ACME account.")
    private @Nullable String acmeEmail;

    @Option(names = "--acme-directory", paramLabel = "URL", description = "ACME directory. Default: Let's Encrypt.")
    private @Nullable String acmeDirectoryUrl;

    @Option(
            names = "--acme-listen",
            paramLabel = "HOST:PORT",
            description = "Address of the HTTP-01 challenge. Default: [::]:80.")
    private @Nullable String acmeListen;

    @Option(
            names = "--acme-ca-certificate",
            paramLabel = "FILE",
            description = "PEM authority of a private ACME server's own certificate.")
    private @Nullable Path acmeCaFile;

    @Option(
            names = "--proxy-header",
            paramLabel = "NAME",
            description =
                    "Run behind a reverse proxy on this machine, which terminates TLS and sets this header, such as X-Forwarded-For.")
    private @Nullable String proxyHeader;

    public ServerConfig buildServerConfig(URI url) throws IOException {
        checkArgument(
                (certificateFile == null) == (certificateKeyFile == null),
                "--certificate and --certificate-key must be given together");
        checkArgument(
                acme || (acmeEmail == null && acmeDirectoryUrl == null && acmeListen == null && acmeCaFile == null),
                "the --acme-* options need --acme");
        boolean https = url.getScheme().equals("https");
        boolean servesTls = acme || certificateFile != null;
        checkArgument(
                !https || servesTls || proxyHeader != null,
                "an https --url needs --acme, --certificate or --proxy-header");
        checkArgument(https || !servesTls, "--acme and --certificate need an https --url");
        int port = url.getPort() >= 0 ? url.getPort() : url.toURL().getDefaultPort();
        String directListen = (servesTls ? "[::]" : url.getHost()) + ":" + port;
        ServerConfig config = ServerConfig.of(
                        requireNonNullElse(listen, proxyHeader == null ? directListen : PROXIED_LISTEN_ADDRESS))
                .withForwardedHeader(proxyHeader)
                .withUplinkMbps(uplinkMbps)
                .withMonthlyTrafficGb(monthlyTrafficBytes == null ? null : monthlyTrafficBytes / 1e9);
        if (certificateFile != null && certificateKeyFile != null) {
            config = config.withTls(new ServerConfig.Tls(
                    resolveReadableFile(certificateFile), resolveReadableFile(certificateKeyFile)));
            // An invalid pair must fail before the enrolment uses up the invitation.
            new ServerTls(certificateFile, certificateKeyFile, new Metrics()).loadCertificate();
        }
        if (acme) {
            config = config.withAcme(new ServerConfig.Acme(
                    List.of(url.getHost()),
                    acmeEmail,
                    acmeDirectoryUrl,
                    acmeListen,
                    acmeCaFile == null ? null : Files.readString(acmeCaFile)));
        }
        return config;
    }

    /** Symbolic links are kept, because renewal tools replace their targets. */
    private static String resolveReadableFile(Path file) {
        checkArgument(Files.isReadable(file), "%s: not a readable file", file);
        return file.toAbsolutePath().toString();
    }
}

package com.finchpost.server.tls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.finchpost.files.DurableFiles;
import com.finchpost.server.ServerConfig;
import com.finchpost.transport.ClientTls;
import com.google.common.net.InetAddresses;
import java.io.Closeable;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.shredzone.acme4j.AccountBuilder;
import org.shredzone.acme4j.Authorization;
import org.shredzone.acme4j.Identifier;
import org.shredzone.acme4j.Order;
import org.shredzone.acme4j.Problem;
import org.shredzone.acme4j.Session;
import org.shredzone.acme4j.Status;
import org.shredzone.acme4j.challenge.Http01Challenge;
import org.shredzone.acme4j.connector.NetworkSettings;
import org.shredzone.acme4j.exception.AcmeException;
import org.shredzone.acme4j.provider.GenericAcmeProvider;
import org.shredzone.acme4j.util.KeyPairUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Obtains and renews a certificate with ACME's HTTP-01 challenge. Its methods block; one thread calls them at a time. */
public final class AcmeClient {
    /** Serves {@code content} at {@code path} over plain HTTP on challenge_listen, until the result is closed. */
    @FunctionalInterface
    public interface ChallengeServer {
        Closeable serveChallenge(String path, String content) throws IOException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(AcmeClient.class);
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);
    private static final double RENEWAL_LIFETIME_FRACTION = 2.0 / 3;

    private final ServerConfig.Acme config;
    private final Path directory;
    private final Clock clock;
    private final ChallengeServer challengeServer;

    public AcmeClient(ServerConfig.Acme config, Path directory, Clock clock, ChallengeServer challengeServer) {
        this.config = config;
        // One directory per ACME server, so that a switch from a staging server does not keep its certificate.
        this.directory = directory.resolve(URI.create(config.directoryUrl()).getHost());
        this.clock = clock;
        this.challengeServer = challengeServer;
    }

    /** Returns the file with both the key and the chain, which a renewal can therefore replace atomically. */
    public Path getCertificateFile() {
        return directory.resolve("certificate.pem");
    }

    /** Orders a certificate unless the stored one is unexpired and covers all domains. */
    public void obtainIfUnusable() throws IOException {
        if (computeElapsedLifetimeFraction() >= 1) {
            orderCertificate();
        }
    }

    /** Orders a certificate in the last third of the stored one's lifetime. A failure is logged. */
    public void renewIfDue() {
        try {
            if (computeElapsedLifetimeFraction() >= RENEWAL_LIFETIME_FRACTION) {
                orderCertificate();
            }
        } catch (IOException e) {
            LOG.warn("Certificate renewal failed and will be retried: {}", e.getMessage());
        }
    }

    /** Returns 1 if the stored certificate is missing, unreadable or for other domains. */
    private double computeElapsedLifetimeFraction() {
        try {
            X509Certificate certificate =
                    Pem.readCertificates(getCertificateFile()).getFirst();
            List<Identifier> covered = certificate.getSubjectAlternativeNames().stream()
                    .map(name -> createIdentifier((String) name.get(1)))
                    .toList();
            Instant start = certificate.getNotBefore().toInstant();
            double elapsedSeconds =
                    (double) Duration.between(start, clock.instant()).toSeconds();
            return covered.containsAll(getIdentifiers())
                    ? elapsedSeconds
                            / Duration.between(start, certificate.getNotAfter().toInstant())
                                    .toSeconds()
                    : 1;
        } catch (IOException | CertificateParsingException e) {
            return 1;
        }
    }

    private void orderCertificate() throws IOException {
        LOG.info("Requesting a certificate for {} from {}", config.domains(), config.directoryUrl());
        try (HttpClient httpClient = createHttpClient()) {
            AccountBuilder account =
                    new AccountBuilder().agreeToTermsOfService().useKeyPair(loadOrCreateAccountKey());
            Optional.ofNullable(config.email()).ifPresent(account::addEmail);
            Order order = account.create(createSession(httpClient))
                    .newOrder()
                    .identifiers(getIdentifiers())
                    .create();
            for (Authorization authorization : order.getAuthorizations()) {
                if (authorization.getStatus() != Status.VALID) {
                    completeChallenge(authorization);
                }
            }
            KeyPair keys = Pem.generateKeyPair();
            order.waitUntilReady(STEP_TIMEOUT);
            order.execute(keys);
            checkValid("the order", order.waitForCompletion(STEP_TIMEOUT), order.getError());
            String chain = order.getCertificate().getCertificateChain().stream()
                    .map(Pem::formatCertificate)
                    .collect(Collectors.joining());
            DurableFiles.writePrivateFile(
                    getCertificateFile(), (Pem.formatPrivateKey(keys.getPrivate()) + chain).getBytes(US_ASCII));
        } catch (AcmeException | GeneralSecurityException | IOException | RuntimeException e) {
            throw new IOException(
                    "cannot get a certificate for %s from %s: %s"
                            .formatted(config.domains(), config.directoryUrl(), e.getMessage()),
                    e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("the certificate order was interrupted", e);
        }
    }

    private void completeChallenge(Authorization authorization)
            throws IOException, AcmeException, InterruptedException {
        String domain = authorization.getIdentifier().getValue();
        Http01Challenge challenge = authorization
                .findChallenge(Http01Challenge.class)
                .orElseThrow(() -> new AcmeException("the server offers no HTTP-01 challenge for " + domain));
        try (Closeable _ = challengeServer.serveChallenge(
                "/.well-known/acme-challenge/" + challenge.getToken(), challenge.getAuthorization())) {
            challenge.trigger();
            checkValid(
                    "the challenge for %s, whose port 80 must reach challenge_listen %s,"
                            .formatted(domain, config.challengeListen()),
                    challenge.waitForCompletion(STEP_TIMEOUT),
                    challenge.getError());
        }
    }

    private static void checkValid(String subject, Status status, Optional<Problem> problem) throws AcmeException {
        if (status != Status.VALID) {
            throw new AcmeException(
                    subject + " failed: " + problem.map(Problem::toString).orElse(status.name()));
        }
    }

    private KeyPair loadOrCreateAccountKey() throws IOException {
        Path file = directory.resolve("account-key.pem");
        if (!Files.exists(file)) {
            StringWriter pem = new StringWriter();
            KeyPairUtils.writeKeyPair(KeyPairUtils.createKeyPair(2048), pem);
            DurableFiles.writePrivateFile(file, pem.toString().getBytes(US_ASCII));
        }
        return KeyPairUtils.readKeyPair(new StringReader(Files.readString(file)));
    }

    private HttpClient createHttpClient() throws GeneralSecurityException {
        HttpClient.Builder builder = HttpClient.newBuilder();
        if (config.caCertificate() != null) {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(
                    null, ClientTls.createTrustManagers(config.caCertificate()).getTrustManagers(), null);
            builder.sslContext(context);
        }
        return builder.build();
    }

    private Session createSession(HttpClient httpClient) {
        return new Session(URI.create(config.directoryUrl()), new GenericAcmeProvider() {
            @Override
            public HttpClient createHttpClient(NetworkSettings settings) {
                return httpClient;
            }
        });
    }

    private List<Identifier> getIdentifiers() {
        return config.domains().stream().map(AcmeClient::createIdentifier).toList();
    }

    private static Identifier createIdentifier(String domain) {
        return InetAddresses.isInetAddress(domain)
                ? Identifier.ip(InetAddresses.forString(domain))
                : Identifier.dns(domain);
    }
}

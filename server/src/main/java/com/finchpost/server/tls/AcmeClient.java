package com.finchpost.server.tls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.finchpost.files.DurableFiles;
import com.finchpost.server.ServerConfig;
import com.google.common.collect.Comparators;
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
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.shredzone.acme4j.AccountBuilder;
import org.shredzone.acme4j.Authorization;
import org.shredzone.acme4j.Identifier;
import org.shredzone.acme4j.Order;
import org.shredzone.acme4j.OrderBuilder;
import org.shredzone.acme4j.Problem;
import org.shredzone.acme4j.RenewalInfo;
import org.shredzone.acme4j.Session;
import org.shredzone.acme4j.Status;
import org.shredzone.acme4j.challenge.Http01Challenge;
import org.shredzone.acme4j.connector.NetworkSettings;
import org.shredzone.acme4j.connector.Resource;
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
    private static final Duration RENEWAL_CHECK_INTERVAL = Duration.ofHours(1);
    private static final Duration MAX_RENEWAL_INFO_AGE = Duration.ofDays(1);

    /** Let's Encrypt certifies IP addresses only in this profile, for 160 hours. */
    private static final String IP_ADDRESS_PROFILE = "shortlived";

    /** Let's Encrypt asks for a renewal at half of a shorter lifetime, and otherwise at two thirds. */
    private static final Duration SHORT_LIFETIME = Duration.ofDays(10);

    private final ServerConfig.Acme config;
    private final Path directory;
    private final Clock clock;
    private final ChallengeServer challengeServer;
    private final AcmeBackoff backoff;

    /** Where in a suggested window this node renews, so that the authority's subscribers do not all order at once. */
    private final double windowFraction = ThreadLocalRandom.current().nextDouble();

    private Instant nextRenewalInfoTime = Instant.EPOCH;

    public AcmeClient(ServerConfig.Acme config, Path directory, Clock clock, ChallengeServer challengeServer) {
        this.config = config;
        // One directory per ACME server, so that a switch from a staging server does not keep its certificate.
        this.directory = directory.resolve(URI.create(config.directoryUrl()).getHost());
        this.backoff = new AcmeBackoff(this.directory.resolve("backoff.json"), config.domains(), clock);
        this.clock = clock;
        this.challengeServer = challengeServer;
    }

    /** Returns the file with both the key and the chain, which a renewal can therefore replace atomically. */
    public Path getCertificateFile() {
        return directory.resolve("certificate.pem");
    }

    /** Returns why the last order failed, and when the next is sent. Any thread may call it, also during an order. */
    public Optional<String> findFailure() {
        return backoff.findFailure();
    }

    /** Orders a certificate unless the stored one is unexpired and covers all domains. */
    public void obtainIfUnusable() throws IOException {
        if (readCertificate()
                .filter(stored -> clock.instant().isBefore(stored.getNotAfter().toInstant()))
                .isEmpty()) {
            orderCertificate(null);
        }
    }

    /** Orders a certificate when the ACME server suggests it, or late in the lifetime. A failure is logged. */
    public void renewIfDue() {
        try {
            X509Certificate stored = readCertificate().orElse(null);
            if (stored == null || isRenewalDue(stored) || isRenewalSuggested(stored)) {
                orderCertificate(stored);
            }
        } catch (IOException e) {
            LOG.warn("Certificate renewal failed: {}", e.getMessage());
        }
    }

    /** Returns the time until the next {@link #renewIfDue}. */
    public Duration computeCheckDelay() {
        // The margin covers the drift between the wall clock and the clock of a sleep.
        return backoff.findRemainingDelay()
                .map(delay -> Comparators.min(delay.plusSeconds(1), RENEWAL_CHECK_INTERVAL))
                .orElse(RENEWAL_CHECK_INTERVAL);
    }

    /** Returns empty if the stored certificate is missing, unreadable or for other domains. */
    private Optional<X509Certificate> readCertificate() {
        try {
            X509Certificate certificate =
                    Pem.readCertificates(getCertificateFile()).getFirst();
            List<Identifier> covered = certificate.getSubjectAlternativeNames().stream()
                    .map(name -> createIdentifier((String) name.get(1)))
                    .toList();
            return covered.containsAll(getIdentifiers()) ? Optional.of(certificate) : Optional.empty();
        } catch (IOException | CertificateParsingException e) {
            return Optional.empty();
        }
    }

    private boolean isRenewalDue(X509Certificate certificate) {
        Instant start = certificate.getNotBefore().toInstant();
        Instant end = certificate.getNotAfter().toInstant();
        return hasElapsed(start, end, start.until(end).compareTo(SHORT_LIFETIME) < 0 ? 0.5 : 2.0 / 3);
    }

    /** Asks for the renewal information of RFC 9773, by which an authority announces a revocation. */
    private boolean isRenewalSuggested(X509Certificate certificate) {
        if (clock.instant().isBefore(nextRenewalInfoTime)) {
            return false;
        }
        try (HttpClient httpClient = AcmeHttpClients.createClient(config)) {
            Session session = createSession(httpClient);
            if (!supportsRenewalInfo(session)) {
                return false;
            }
            // The request is unauthenticated, so the account's URL is not used.
            RenewalInfo info = session.login(URI.create(config.directoryUrl()).toURL(), loadOrCreateAccountKey())
                    .bindRenewalInfo(certificate);
            Instant retryTime = info.fetch().orElse(Instant.EPOCH);
            boolean suggested =
                    hasElapsed(info.getSuggestedWindowStart(), info.getSuggestedWindowEnd(), windowFraction);
            nextRenewalInfoTime = Collections.min(List.of(
                    retryTime, info.getSuggestedWindowStart(), clock.instant().plus(MAX_RENEWAL_INFO_AGE)));
            return suggested;
        } catch (AcmeException | GeneralSecurityException | IOException | RuntimeException e) {
            LOG.warn("Cannot get renewal information from {}: {}", config.directoryUrl(), e.getMessage());
            return false;
        }
    }

    private boolean hasElapsed(Instant start, Instant end, double fraction) {
        return !clock.instant()
                .isBefore(start.plusSeconds((long) ((double) start.until(end).toSeconds() * fraction)));
    }

    private static boolean supportsRenewalInfo(Session session) throws AcmeException {
        return session.resourceUrlOptional(Resource.RENEWAL_INFO).isPresent();
    }

    private Order createOrder(Session session, @Nullable X509Certificate replaced) throws AcmeException, IOException {
        AccountBuilder account = new AccountBuilder().agreeToTermsOfService().useKeyPair(loadOrCreateAccountKey());
        Optional.ofNullable(config.email()).ifPresent(account::addEmail);
        OrderBuilder order = account.createLogin(session).newOrder().identifiers(getIdentifiers());
        if (config.domains().stream().anyMatch(InetAddresses::isInetAddress)
                && session.getMetadata().isProfileAllowed(IP_ADDRESS_PROFILE)) {
            order.profile(IP_ADDRESS_PROFILE);
        }
        // A server refuses to replace a certificate twice, so the order after a failed one names none.
        if (replaced != null && backoff.findFailure().isEmpty() && supportsRenewalInfo(session)) {
            order.replaces(replaced);
        }
        return order.create();
    }

    private void orderCertificate(@Nullable X509Certificate replaced) throws IOException {
        backoff.checkOrderAllowed();
        LOG.info("Requesting a certificate for {} from {}", config.domains(), config.directoryUrl());
        try (HttpClient httpClient = AcmeHttpClients.createClient(config)) {
            Order order = createOrder(createSession(httpClient), replaced);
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
            backoff.recordSuccess();
        } catch (AcmeException | GeneralSecurityException | IOException | RuntimeException e) {
            throw backoff.recordFailure(
                    "cannot get a certificate for %s from %s: %s"
                            .formatted(config.domains(), config.directoryUrl(), e.getMessage()),
                    e,
                    replaced == null ? null : replaced.getNotAfter().toInstant());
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

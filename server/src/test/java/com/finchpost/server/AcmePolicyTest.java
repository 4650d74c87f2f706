package com.finchpost.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.codec.Json;
import com.finchpost.server.tls.AcmeClient;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shredzone.acme4j.util.KeyPairUtils;

/** Runs against a mock with profiles and renewal information, which Debian's Pebble lacks. It refuses every order. */
@Tag("integration")
class AcmePolicyTest extends ServerFixture {
    private final Instant start = Instant.now();
    private final List<String> orders = new CopyOnWriteArrayList<>();
    private volatile Instant windowStart = start.plus(Duration.ofDays(10));
    private volatile int retryAfterSeconds = 1;
    private String url;

    @BeforeEach
    void startMock() throws IOException {
        HttpServer mock = startServer(createTlsConfig());
        url = mock.getLocalUrl();
        Response empty = Response.ofJson(200, "{}").withHeader("replay-nonce", "abcd");
        mock.getRouter()
                .get(
                        "/directory",
                        TrafficClass.WRITE,
                        _ -> Response.ofJson(200, """
                        {"newNonce": "%1$s/nonce", "newAccount": "%1$s/account", "newOrder": "%1$s/order",
                         "renewalInfo": "%1$s/renewal", "meta": {"profiles": {"classic": "", "shortlived": ""}}}
                        """.formatted(url)).toFuture())
                .get("/nonce", TrafficClass.WRITE, _ -> empty.toFuture())
                .post(
                        "/account",
                        TrafficClass.WRITE,
                        10_000,
                        _ -> empty.withHeader("location", url + "/account/1").toFuture())
                .get(
                        "/renewal/{id}",
                        TrafficClass.WRITE,
                        _ -> Response.ofJson(200, """
                        {"suggestedWindow": {"start": "%s", "end": "%s"}}
                        """.formatted(windowStart, windowStart.plusSeconds(60)))
                                .toFuture())
                .post("/order", TrafficClass.WRITE, 10_000, request -> {
                    String payload =
                            Json.MAPPER.readTree(request.body()).get("payload").asText();
                    orders.add(new String(Base64.getUrlDecoder().decode(payload), UTF_8));
                    return Response.of(429, "application/problem+json", """
                            {"type": "urn:ietf:params:acme:error:rateLimited", "detail": "too many orders"}
                            """.getBytes(UTF_8))
                            .withHeader("retry-after", Integer.toString(retryAfterSeconds))
                            .toFuture();
                });
    }

    @Test
    void checkAfterAFailedRenewalFollowsTheBackoff() {
        assertThat(createClient("mirror.test", 0).computeCheckDelay()).hasHours(1);
        List<Long> delayMinutes = new ArrayList<>();
        for (int second = 0; delayMinutes.size() < 4; ) {
            AcmeClient client = createClient("mirror.test", second);
            client.renewIfDue();
            delayMinutes.add(client.computeCheckDelay().toMinutes());
            second += (int) client.computeCheckDelay().toSeconds();
        }
        assertThat(delayMinutes).containsExactly(1L, 4L, 16L, 59L);
        assertThat(orders).hasSize(4);
    }

    @Test
    void restartsEvery8SecondsSendFourOrdersInAnHour() {
        for (int second = 0; second < 3600; second += 8) {
            assertThatThrownBy(createClient("mirror.test", second)::obtainIfUnusable)
                    .hasMessageContainingAll("too many orders", "No further order is sent before");
        }
        assertThat(orders).hasSize(4).noneMatch(order -> order.contains("profile"));
    }

    @Test
    void retryAfterOfTheServerExtendsTheDelayButNotForOtherDomains() {
        retryAfterSeconds = 7200;
        assertThatThrownBy(createClient("mirror.test", 0)::obtainIfUnusable).isInstanceOf(IOException.class);
        assertThatThrownBy(createClient("mirror.test", 7000)::obtainIfUnusable).isInstanceOf(IOException.class);
        assertThat(orders).hasSize(1);
        assertThatThrownBy(createClient("other.test", 7000)::obtainIfUnusable).isInstanceOf(IOException.class);
        assertThat(orders).hasSize(2);
    }

    @Test
    void ipAddressIsOrderedInTheShortLivedProfile() {
        assertThatThrownBy(createClient("127.0.0.1", 0)::obtainIfUnusable).isInstanceOf(IOException.class);
        assertThat(orders).singleElement().asString().contains("\"profile\":\"shortlived\"");
    }

    @Test
    void youngCertificateIsReplacedOnceTheServerSuggestsIt() throws IOException {
        AcmeClient client = createClient("mirror.test", 0);
        Path file = client.getCertificateFile();
        Files.createDirectories(file.getParent());
        authority.issueCertificate(List.of("mirror.test"), file, directory.resolve("unused-key.pem"));
        client.renewIfDue();
        assertThat(orders).isEmpty();

        windowStart = start.minusSeconds(60);
        client.renewIfDue();
        assertThat(orders).singleElement().asString().contains("\"replaces\"");
    }

    @Test
    void lastingFailureEndsAtOneOrderADay() {
        for (int hour = 0; hour < 24 * 10; hour++) {
            createClient("mirror.test", hour * 3600).renewIfDue();
        }
        // At hours 0, 1, 2, 3, 4, 8 and 20, and then every 24 hours.
        assertThat(orders).hasSize(7 + 9);
        assertThat(createClient("mirror.test", 0).findFailure().orElseThrow()).contains("too many orders");
    }

    @Test
    void hostOfAnIpv6UrlIsOrderedAsAnAddress() {
        createClient("[::1]", 0).renewIfDue();

        assertThat(orders)
                .singleElement()
                .asString()
                .contains("\"type\":\"ip\"")
                .doesNotContain("[::1]");
    }

    @ParameterizedTest
    @CsvSource({"160, 79, false", "160, 81, true", "2160, 1439, false", "2160, 1441, true"})
    void renewalStartsAtHalfOfAShortLifetimeAndTwoThirdsOfALongOne(int lifetimeHours, int ageHours, boolean isDue)
            throws Exception {
        windowStart = start.plus(Duration.ofDays(100));
        AcmeClient client = createClient("mirror.test", ageHours * 3600);
        storeCertificate(client, lifetimeHours);

        client.renewIfDue();

        assertThat(orders).hasSize(isDue ? 1 : 0);
        assertThat(client.findFailure().isPresent()).isEqualTo(isDue);
    }

    @Test
    void failedRenewalIsRepeatedMoreOftenAsTheExpiryApproaches() throws Exception {
        storeCertificate(createClient("mirror.test", 0), 160);
        List<Integer> orderHours = new ArrayList<>();
        for (int hour = 81; hour < 200; hour++) {
            createClient("mirror.test", hour * 3600).renewIfDue();
            if (orders.size() > orderHours.size()) {
                orderHours.add(hour);
            }
        }

        assertThat(orderHours).containsExactly(81, 82, 83, 84, 85, 89, 101, 125, 143, 152, 156, 158, 159, 160, 184);
    }

    private void storeCertificate(AcmeClient client, int lifetimeHours) throws Exception {
        KeyPair keys = KeyPairUtils.createKeyPair(2048);
        var name = new X500Name("CN=mirror.test");
        X509CertificateHolder certificate = new JcaX509v3CertificateBuilder(
                        name,
                        BigInteger.ONE,
                        Date.from(start),
                        Date.from(start.plus(Duration.ofHours(lifetimeHours))),
                        name,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectAlternativeName,
                        false,
                        new GeneralNames(new GeneralName(GeneralName.dNSName, "mirror.test")))
                .addExtension(Extension.authorityKeyIdentifier, false, new AuthorityKeyIdentifier(new byte[] {1}))
                .build(new JcaContentSignerBuilder("SHA256withRSA").build(keys.getPrivate()));
        Files.createDirectories(client.getCertificateFile().getParent());
        try (var writer = new JcaPEMWriter(Files.newBufferedWriter(client.getCertificateFile()))) {
            writer.writeObject(certificate);
        }
    }

    private AcmeClient createClient(String domain, int elapsedSeconds) {
        return new AcmeClient(
                new ServerConfig.Acme(
                        List.of(domain), null, url + "/directory", "127.0.0.1:0", authority.getCertificatePem()),
                directory.resolve("acme"),
                Clock.fixed(start.plusSeconds(elapsedSeconds), ZoneOffset.UTC),
                (_, _) -> () -> {});
    }
}

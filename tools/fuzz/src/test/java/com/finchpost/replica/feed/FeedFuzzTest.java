package com.finchpost.replica.feed;

import static com.finchpost.fuzz.Oracles.assertCanonical;
import static com.finchpost.fuzz.Oracles.assertRoundTrip;
import static com.finchpost.fuzz.Oracles.tryDecode;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.finchpost.fuzz.Seeds;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.server.HttpException;
import com.finchpost.server.Request;
import com.finchpost.transport.MemoryAccount;
import com.google.common.collect.Lists;
import java.net.InetAddress;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class FeedFuzzTest {
    private static final String AUDIENCE = "mirror-1";
    private static final FeedCredential CREDENTIAL = FeedCredential.sign(
            TestNetwork.NETWORK_ID, Seeds.MIRROR.id(), AUDIENCE, TestNetwork.deriveKey(Seeds.MIRROR.id()));

    static Stream<byte[]> listAnnouncements() {
        Map<Integer, VersionRange> ranges = Map.of(0, new VersionRange(1, 42), 3, new VersionRange(43, 42));
        return Stream.of(new Announcement(1, Seeds.ROOT, ranges).encode(), new Announcement(2, null, ranges).encode());
    }

    @MethodSource("listAnnouncements")
    @FuzzTest
    void fuzzAnnouncement(byte[] input) {
        assertRoundTrip(input, Announcement::decode, Announcement::encode);
    }

    static Stream<byte[]> listBatches() {
        return Stream.of(
                encodeBatch(List.of(Payload.ofSummary(Seeds.MANIFEST, Seeds.SUMMARY))),
                encodeBatch(List.of(Payload.ofDelta(1, 42, Seeds.DELTA), Payload.ofEmptyDelta(2, 42))));
    }

    @MethodSource("listBatches")
    @FuzzTest
    void fuzzPayloads(byte[] input) {
        assertCanonical(input, Payload::decodeBatch, FeedFuzzTest::encodeBatch);
        for (Payload payload : tryDecode(input, Payload::decodeBatch).orElse(List.of())) {
            if (payload.topic() == Topics.GLOBAL) {
                tryDecode(input, _ -> {
                            VersionManifest manifest = payload.decodeManifest();
                            Seeds.NETWORK.trustRoot().verifyManifest(manifest);
                            return payload.verifyContent(manifest.summary());
                        })
                        .ifPresent(content -> assertArrayEquals(Seeds.SUMMARY.encode(), content));
            } else if (tryDecode(
                            input,
                            _ -> payload.verifyContent(
                                    Seeds.MANIFEST.shardDeltas().getFirst()))
                    .isPresent()) {
                assertEquals(Seeds.DELTA.mutations(), Lists.newArrayList(payload.iterateVerifiedDelta()));
            }
        }
    }

    static Stream<byte[]> listCredentials() {
        return Seeds.encodeTexts(CREDENTIAL.formatHeaderValue());
    }

    @MethodSource("listCredentials")
    @FuzzTest
    void fuzzCredential(byte[] input) {
        var request = new Request(
                "GET",
                PayloadQuery.PATH,
                "",
                _ -> new String(input, UTF_8),
                new byte[0],
                InetAddress.getLoopbackAddress(),
                Map.of(),
                MemoryAccount.UNLIMITED);
        tryDecode(input, _ -> parseRequest(request, FeedCredential::parseRequest))
                .filter(credential -> credential.isSignedBy(Seeds.MIRROR.key(), TestNetwork.NETWORK_ID, AUDIENCE))
                .ifPresent(credential -> {
                    assertEquals(CREDENTIAL.mirrorId(), credential.mirrorId());
                    Base64.Decoder decoder = Base64.getUrlDecoder();
                    assertArrayEquals(decoder.decode(CREDENTIAL.signature()), decoder.decode(credential.signature()));
                });
    }

    static Stream<byte[]> listTargets() {
        Map<Integer, Long> versions = new TreeMap<>(Map.of(0, 42L, 3, 40L));
        return Seeds.encodeTexts(
                new AnnouncementQuery(1, versions, 41).formatTarget(),
                new PayloadQuery(versions, true).formatTarget(),
                "?from=0%3A1&epoch=1");
    }

    @MethodSource("listTargets")
    @FuzzTest
    void fuzzQueryString(byte[] input) {
        assertRoundTrip(
                input,
                target -> parseRequest(createRequest(target), PayloadQuery::parseRequest),
                query -> query.formatTarget().getBytes(UTF_8));
        // An announcement request without parameters has no formatted form.
        if (!createRequest(input).query().isEmpty()) {
            assertRoundTrip(
                    input,
                    target -> parseRequest(createRequest(target), AnnouncementQuery::parseRequest),
                    query -> query.formatTarget().getBytes(UTF_8));
        }
    }

    private static Request createRequest(byte[] target) {
        return Request.of("GET", new String(target, UTF_8), new byte[0]);
    }

    private static <T> T parseRequest(Request request, Function<Request, T> parser) throws VerificationException {
        try {
            return parser.apply(request);
        } catch (HttpException e) {
            assertEquals(400, e.getStatus());
            throw VerificationException.malformed(e.getMessage());
        }
    }

    private static byte[] encodeBatch(List<Payload> payloads) {
        ByteWriter writer = new ByteWriter();
        Payload.encodeBatch(payloads).forEach(writer::writeBytes);
        return writer.toByteArray();
    }
}

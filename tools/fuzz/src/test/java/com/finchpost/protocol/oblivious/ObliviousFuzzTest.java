package com.finchpost.protocol.oblivious;

import static com.finchpost.fuzz.Oracles.assertRoundTrip;
import static com.finchpost.fuzz.Oracles.tryDecode;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.finchpost.fuzz.Seeds;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.testing.TestNetwork;
import java.util.HexFormat;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class ObliviousFuzzTest {
    private static final GatewaySecret GATEWAY = GatewaySecret.derive(TestNetwork.deriveKey("mirror-0"));
    private static final byte[] LOOKUP =
            new PrivateLookup(CompanyKeys.createPageQuery(Seeds.HASH, 20), "volunteer").encode();

    static Stream<byte[]> listKeys() {
        return Stream.of(GATEWAY.getKey().encode(), GATEWAY.getKey().toString().getBytes(ISO_8859_1));
    }

    @MethodSource("listKeys")
    @FuzzTest
    void fuzzGatewayKey(byte[] input) {
        assertRoundTrip(input, GatewayKey::decode, GatewayKey::encode);
        assertRoundTrip(
                input,
                text -> GatewayKey.parse(new String(text, ISO_8859_1)),
                key -> key.toString().getBytes(ISO_8859_1));
        var _ = tryDecode(input, encoded -> ObliviousExchange.sealRequest(GatewayKey.decode(encoded), LOOKUP));
    }

    static Stream<byte[]> listMessages() {
        return Stream.of(
                LOOKUP,
                new BinaryHttp.Response(503, Map.of("retry-after", "1"), Bytes.ofUtf8("busy")).encode(0),
                HexFormat.of().parseHex("01c0000000000000c8"));
    }

    @MethodSource("listMessages")
    @FuzzTest
    void fuzzBinaryHttp(byte[] input) {
        assertRoundTrip(input, BinaryHttp.Request::decode, request -> request.encode(0));
        assertRoundTrip(input, BinaryHttp.Response::decode, response -> response.encode(0));
        assertRoundTrip(input, PrivateLookup::decode, PrivateLookup::encode);
    }

    static Stream<byte[]> listCiphertexts() throws VerificationException {
        return Stream.of(ObliviousExchange.sealRequest(GATEWAY.getKey(), LOOKUP).getRequest(), new byte[31]);
    }

    /** No mutation of a ciphertext decrypts to anything else. */
    @MethodSource("listCiphertexts")
    @FuzzTest
    void fuzzEncapsulation(byte[] input) throws VerificationException {
        tryDecode(input, request -> ObliviousExchange.openRequest(GATEWAY, request))
                .ifPresent(exchange -> assertArrayEquals(LOOKUP, exchange.getRequest()));
        ObliviousExchange client = ObliviousExchange.sealRequest(GATEWAY.getKey(), LOOKUP);
        tryDecode(input, client::openResponse).ifPresent(_ -> {
            throw new AssertionError("a response without the exchange's secret decrypted");
        });
    }
}

package com.finchpost.protocol.oblivious;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.tree.RecordKey;
import java.util.HexFormat;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ObliviousExchangeTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final GatewaySecret GATEWAY = GatewaySecret.derive(TestNetwork.deriveKey("mirror-0"));
    private static final PrivateLookup LOOKUP =
            new PrivateLookup(CompanyKeys.createPageQuery(RecordKey.hashPartition("shop.example"), 0), "volunteer");

    /** The values are those of RFC 9458, appendix A. */
    @Test
    void exampleOfTheRfcDecrypts() throws VerificationException {
        GatewayKey key = GatewayKey.decode(HEX.parseHex(
                "01002031e1f05a740102115220e9af918f738674aec95f54db6e04eb705aae8e79815500080001000100010003"));
        var secret = new GatewaySecret(ObliviousExchange.createHpke()
                .deserializePrivateKey(
                        HEX.parseHex("3c168975674b2fa8e465970b79c8dcf09f1c741626480bd4c6162fc5b6a98e1a"), null));

        ObliviousExchange exchange = ObliviousExchange.openRequest(
                secret,
                HEX.parseHex("010020000100014b28f881333e7c164ffc499ad9796f877f4e1051ee6d31bad19dec96c208b472"
                        + "6374e469135906992e1268c594d2a10c695d858c40a026e7965e7d86b83dd440b2c0185204b4d63525"));
        byte[] response = exchange.openResponse(
                HEX.parseHex("c789e7151fcba46158ca84b04464910d86f9013e404feea014e7be4a441f234f857fbd"));

        assertThat(secret.getKey()).isEqualTo(key);
        assertThat(BinaryHttp.Request.decode(exchange.getRequest()))
                .isEqualTo(new BinaryHttp.Request("GET", "https", "example.com", "/", Map.of()));
        assertThat(BinaryHttp.Response.decode(response)).isEqualTo(new BinaryHttp.Response(200, Map.of(), Bytes.EMPTY));
    }

    @Test
    void changeOfAnyByteIsDetected() throws VerificationException {
        ObliviousExchange client = ObliviousExchange.sealRequest(GATEWAY.getKey(), new byte[] {1});
        byte[] response =
                ObliviousExchange.openRequest(GATEWAY, client.getRequest()).sealResponse(new byte[] {2});

        assertThat(client.openResponse(response)).containsExactly(2);
        for (int index = 0; index < client.getRequest().length; index++) {
            byte[] changed = flipBit(client.getRequest(), index);
            assertThatThrownBy(() -> ObliviousExchange.openRequest(GATEWAY, changed))
                    .isInstanceOf(VerificationException.class);
        }
        for (int index = 0; index < response.length; index++) {
            byte[] changed = flipBit(response, index);
            assertThatThrownBy(() -> client.openResponse(changed)).isInstanceOf(VerificationException.class);
        }
    }

    @Test
    void responseToAnotherRequestAndRequestToAnotherGatewayDoNotDecrypt() throws VerificationException {
        ObliviousExchange first = ObliviousExchange.sealRequest(GATEWAY.getKey(), LOOKUP.encode());
        ObliviousExchange second = ObliviousExchange.sealRequest(GATEWAY.getKey(), LOOKUP.encode());
        GatewaySecret other = GatewaySecret.derive(TestNetwork.deriveKey("mirror-1"));

        assertThatThrownBy(() -> second.openResponse(first.sealResponse(new byte[1])))
                .hasMessageContaining("does not decrypt");
        assertThatThrownBy(() -> ObliviousExchange.openRequest(other, first.getRequest()))
                .hasMessageContaining("does not decrypt");
    }

    @Test
    void keyOfLowOrderIsRefused() {
        assertThatThrownBy(
                        () -> ObliviousExchange.sealRequest(new GatewayKey(1, Bytes.wrap(new byte[32])), new byte[1]))
                .isInstanceOf(VerificationException.class);
    }

    @ParameterizedTest
    @CsvSource({"0, 4096", "4089, 4096", "4090, 8192", "16377, 16384", "16378, 32768"})
    void responseIsPaddedToAPowerOfTwo(int contentBytes, int expectedBytes) throws VerificationException {
        var response = new BinaryHttp.Response(200, Map.of(), Bytes.wrap(new byte[contentBytes]));

        byte[] encoded = response.encode(LOOKUP.computeMinResponseBytes(20));

        assertThat(encoded).hasSize(expectedBytes);
        assertThat(BinaryHttp.Response.decode(encoded)).isEqualTo(response);
    }

    /** Each partition has a root path, a score of 900 bytes, and a path of 40 levels to a review. */
    @ParameterizedTest
    @CsvSource({"1, 0, 4096", "1, 24, 4096", "2, 24, 8192", "3, 20, 16384", "5, 10, 16384", "5, 24, 32768"})
    void scoresOfLargeCompaniesHaveTheSizeOfAbsentOnes(int partitionCount, int bucketBits, int expectedBytes) {
        var query = new Query(IntStream.range(0, partitionCount)
                .mapToObj(index -> KeyRange.ofPoint(RecordKey.of("shop-" + index + ".example", "score")))
                .toList());
        int minBytes = new PrivateLookup(query, "volunteer").computeMinResponseBytes(bucketBits);

        assertThat(IntStream.of(0, 350 + partitionCount * (32 * bucketBits + 900 + 40 * 34 + 100)))
                .map(length -> new BinaryHttp.Response(200, Map.of(), Bytes.wrap(new byte[length])))
                .allSatisfy(response -> assertThat(response.encode(minBytes)).hasSize(expectedBytes));
    }

    @Test
    void largestQueryFitsTheRequestLimit() throws VerificationException {
        Bytes bound = Bytes.wrap(new byte[255]);
        var range = new KeyRange(RecordKey.hashPartition("shop.example"), bound, bound, 1);
        var lookup = new PrivateLookup(
                new Query(IntStream.range(0, 128).mapToObj(_ -> range).toList()), "o".repeat(63));

        assertThat(ObliviousExchange.sealRequest(GATEWAY.getKey(), lookup.encode())
                        .getRequest())
                .hasSize(PrivateLookup.MAX_REQUEST_BYTES);
        assertThat(PrivateLookup.decode(lookup.encode())).isEqualTo(lookup);
    }

    @ParameterizedTest
    @CsvSource({"POST, '', ''", "GET, /v1/status?q=, ''", "GET, '', &min_version=7"})
    void gatewayAcceptsNothingButALookup(String method, String otherPath, String suffix) {
        String target = (otherPath.isEmpty() ? LOOKUP.formatTarget() : otherPath) + suffix;
        byte[] request = new BinaryHttp.Request(
                        method, "https", "gateway.invalid", target, Map.of("finchpost-relay-operator", "volunteer"))
                .encode(0);

        assertThatThrownBy(() -> PrivateLookup.decode(request)).isInstanceOf(VerificationException.class);
    }

    private static byte[] flipBit(byte[] bytes, int index) {
        byte[] changed = bytes.clone();
        changed[index] ^= 1;
        return changed;
    }
}

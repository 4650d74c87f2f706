package com.finchpost.protocol.oblivious;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.tree.RecordKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Equal gateways and equal bytes keep a gateway from telling the two libraries apart. */
class PrivateLookupVectorsTest {
    record Ranking(String relay, long day, String gateways) {}

    record Vectors(
            String mirrors,
            List<Ranking> rankings,
            String company,
            String relayOperator,
            String plaintext,
            int paddedBytes) {}

    @Test
    void gatewaysAndPlaintextMatchTheVectors() throws IOException {
        Vectors vectors =
                Json.decode(Files.readAllBytes(Path.of("../test-vectors/private-lookups.json")), Vectors.class);
        List<NodeAddress> mirrors = Stream.of(vectors.mirrors().split(" ", -1))
                .map(PrivateLookupVectorsTest::parseMirror)
                .toList();
        var lookup = new PrivateLookup(
                CompanyKeys.createPageQuery(RecordKey.hashPartition(vectors.company()), 0), vectors.relayOperator());

        assertThat(vectors.rankings())
                .isNotEmpty()
                .allSatisfy(ranking -> assertThat(
                                GatewayRanking.rankGateways(parseMirror(ranking.relay()), mirrors, ranking.day()))
                        .map(NodeAddress::id)
                        .containsExactly(ranking.gateways().split(" ", -1)));
        assertThat(lookup.encode())
                .isEqualTo(Arrays.copyOf(Base64.getDecoder().decode(vectors.plaintext()), vectors.paddedBytes()));
    }

    private static NodeAddress parseMirror(String key) {
        String[] parts = key.split("/", -1);
        return new NodeAddress(parts[1], "https://" + parts[1] + ".example", parts[0], 1);
    }
}

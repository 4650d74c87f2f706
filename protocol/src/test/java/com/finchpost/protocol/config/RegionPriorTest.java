package com.finchpost.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.directory.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class RegionPriorTest {
    record Vectors(
            Map<String, Coordinates> regions,
            List<String> mirrorRegions,
            List<String> shieldRegions,
            JsonNode priorsByTimeZone) {}

    @Test
    void priorIsTheNearestLocatedRegionWithANode() throws IOException {
        Vectors vectors = Json.decode(Files.readAllBytes(Path.of("../test-vectors/region-priors.json")), Vectors.class);
        var config = new ClientConfig(
                ClientConfig.FORMAT,
                "",
                "",
                List.of(),
                createNodes(vectors.mirrorRegions()),
                createNodes(vectors.shieldRegions()),
                vectors.regions(),
                null,
                null,
                null,
                null,
                null);

        assertThat(vectors.priorsByTimeZone().properties())
                .isNotEmpty()
                .allSatisfy(vector -> assertThat(
                                RegionPrior.findRegion(config, vector.getKey()).orElse(null))
                        .isEqualTo(vector.getValue().stringValue(null)));
    }

    private static List<NodeAddress> createNodes(List<String> regions) {
        return regions.stream()
                .map(region -> new NodeAddress(region, "https://" + region + ".example", region, 1))
                .toList();
    }
}

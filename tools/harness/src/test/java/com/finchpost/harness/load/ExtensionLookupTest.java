package com.finchpost.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class ExtensionLookupTest {
    private record QueryVector(String host, String query) {}

    @Test
    void modelSendsTheQueryOfTheExtension() {
        QueryVector[] vectors = JsonMapper.shared()
                .readValue(Path.of("../../test-vectors/extension-queries.json"), QueryVector[].class);

        assertThat(vectors)
                .isNotEmpty()
                .allSatisfy(vector -> assertThat(
                                ExtensionLookup.createQuery(vector.host()).encode())
                        .isEqualTo(Base64.getDecoder().decode(vector.query())));
    }
}

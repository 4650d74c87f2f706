package com.finchpost.protocol.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ReviewFacetsTest {
    record Vector(
            String value,
            @Nullable Integer rating,
            @Nullable String language,
            @Nullable Boolean warns) {}

    @Test
    void valuesHaveTheFacetsOfTheSharedVectors() throws IOException {
        for (Vector vector : Json.decode(
                Files.readAllBytes(Path.of(System.getProperty("finchpost.home"), "test-vectors/review-facets.json")),
                Vector[].class)) {
            List<String> problems = new ArrayList<>();
            assertThat(ReviewFacets.parse(vector.value(), problems::add))
                    .as(vector.value())
                    .isEqualTo(new ReviewFacets(vector.rating(), vector.language()));
            assertThat(!problems.isEmpty()).as(vector.value()).isEqualTo(vector.warns() != null);
        }
    }

    @Test
    void noLimitOfTheParserRejectsAValue() {
        String value = "{\"%s\": %s%s, \"rating\": 1.%s}"
                .formatted("n".repeat(60_000), "[".repeat(20_000), "]".repeat(20_000), "0".repeat(5000));
        assertThat(ReviewFacets.parse(Bytes.ofUtf8(value))).isEqualTo(new ReviewFacets(1, null));
    }
}

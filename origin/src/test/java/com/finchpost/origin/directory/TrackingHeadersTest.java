package com.finchpost.origin.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.transport.HttpResponse;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class TrackingHeadersTest {
    record HeaderVector(String name, String value, boolean tracking) {}

    @Test
    void headersAreClassifiedAsInTheSharedVectors() {
        HeaderVector[] vectors =
                JsonMapper.shared().readValue(Path.of("../test-vectors/tracking-headers.json"), HeaderVector[].class);
        assertThat(vectors).isNotEmpty().allSatisfy(vector -> {
            Map<String, String> headers = Map.of(vector.name().toLowerCase(Locale.ROOT), vector.value());
            assertThat(TrackingHeaders.findHeaderName(new HttpResponse(200, headers, new byte[0])))
                    .isEqualTo(vector.tracking() ? vector.name() : null);
        });
    }
}

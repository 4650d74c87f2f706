package com.finchpost.protocol.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientConfigTest {
    private static final NodeAddress MIRROR = new NodeAddress("mirror", "https://mirror.example", "europe", 1);
    private static final NodeAddress SHIELD = new NodeAddress("shield", "https://shield.example", "europe", 1);

    @Test
    void format2ListsShieldsSeparatelyAndFormat1AsMirrors() {
        ClientConfig format1 = decodeConfig(1, "").withNodes(List.of(), List.of(MIRROR, SHIELD));
        ClientConfig format2 =
                format1.withShields(List.of(SHIELD)).withRegions(Map.of("europe", new Coordinates(50.1, 8.7)));

        ClientConfig decoded = Json.decode(Json.encode(format2), ClientConfig.class);
        assertThat(decoded).isEqualTo(format2);
        assertThat(decoded.format()).isEqualTo(2);
        assertThat(decoded.mirrors()).containsExactly(MIRROR);
        assertThat(decoded.shields()).containsExactly(SHIELD);
        assertThat(decoded.toFormat1()).isEqualTo(format1);
        assertThat(Json.encodeLine(decoded.toFormat1())).doesNotContain("\"shields\"", "\"regions\"");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            3 | , "region": "asia"                                        | reads formats 1 and 2
            1 | , "shields": []                                           | need format 2
            1 | , "regions": {}                                           | need format 2
            2 | , "shields": [MIRROR]                                     | listed in both
            2 | , "regions": {"Asia": {"latitude": 0, "longitude": 0}}    | region 'Asia'
            2 | , "regions": {"asia": {"latitude": 91, "longitude": 0}}   | latitude is 91
            2 | , "regions": {"asia": {"latitude": 0, "longitude": -181}} | longitude is -181
            2 | , "regions": {"asia": {"latitude": 0}}                    | longitude
            2 | , "regions": {"asia": null}                               | asia
            """)
    void invalidMemberIsNamed(int format, String members, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> decodeConfig(format, members))
                .withMessageContaining(expectedMessage);
    }

    private static ClientConfig decodeConfig(int format, String members) {
        String json = """
                {"format": %d, "trust_root": "", "verifier_key": "", "origins": [], "mirrors": [MIRROR]%s}
                """.formatted(format, members).replace("MIRROR", Json.encodeLine(MIRROR));
        return Json.decode(json.getBytes(UTF_8), ClientConfig.class);
    }
}

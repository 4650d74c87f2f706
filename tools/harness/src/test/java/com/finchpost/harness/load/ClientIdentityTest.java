package com.finchpost.harness.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientIdentityTest {
    @Test
    void replacementOfAClientGetsAnotherAddressOfTheSamePrefix() {
        var addresses = new ClientAddresses(List.of("10.1.0.0/16", "10.2.7.9/24"));

        assertThat(Stream.generate(() -> addresses.allocateHost(5)).limit(254))
                .doesNotHaveDuplicates()
                .allMatch(host -> host.startsWith("10.2.7."))
                .doesNotContain("10.2.7.0", "10.2.7.255");
    }

    @ParameterizedTest
    @ValueSource(strings = {"10.1.0.0", "10.1.0.0/31", "10.1.0/16", "::1/16"})
    void invalidPrefixIsNamed(String prefix) {
        assertThatThrownBy(() -> new ClientAddresses(List.of(prefix))).hasMessageContaining("'" + prefix + "'");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 8})
    void timeZoneNamesAnotherRegionForATenthOfTheClients(int regionCount) {
        assertThat(IntStream.range(0, 800)
                        .filter(index -> !ClientLocations.getTimeZone(index, regionCount)
                                .equals(ClientLocations.getRegionTimeZone(index % regionCount))))
                .hasSize(80);
    }
}

package com.finchpost.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the policy's decisions only; nothing here opens a connection. */
class AddressPolicyTest {
    private static final Endpoint HTTPS = Endpoint.parse("https://mirror.example");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0.0.0.0",
                "10.1.2.3",
                "100.64.0.1",
                "127.8.0.1",
                "169.254.1.1",
                "172.31.255.255",
                "192.168.0.1",
                "198.19.0.1",
                "224.0.0.1",
                "255.255.255.255",
                "::",
                "::1",
                "::10.0.0.1",
                "::ffff:10.0.0.1",
                "64:ff9b::a00:1",
                "2001::1",
                "2002:a00:1::",
                "fd00::1",
                "fe80::1",
                "ff02::1"
            })
    void specialPurposeAddressNeedsPermission(String literal) {
        InetAddress address = InetAddress.ofLiteral(literal);
        assertThat(AddressPolicy.of(false, List.of("https://mirror.example:8443"))
                        .isAllowed(HTTPS, address))
                .isFalse();
        assertThat(AddressPolicy.of(false, List.of("HTTPS://Mirror.example:443/base"))
                        .isAllowed(HTTPS, address))
                .isTrue();
        assertThat(AddressPolicy.of(true, List.of()).isAllowed(HTTPS, address)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "11.0.0.0",
                "100.128.0.0",
                "172.32.0.0",
                "192.169.0.0",
                "223.255.255.255",
                "64:ff9b::b00:1",
                "2001:200::",
                "2a00::1"
            })
    void publicAddressIsAllowedWithTlsOnly(String literal) {
        InetAddress address = InetAddress.ofLiteral(literal);
        assertThat(AddressPolicy.of(false, List.of()).isAllowed(HTTPS, address)).isTrue();
        assertThat(AddressPolicy.ALLOW_PRIVATE.isAllowed(Endpoint.parse("http://mirror.example"), address))
                .isFalse();
    }

    @Test
    void ipv6LiteralKeepsItsBracketsInTheAuthorityOnly() {
        Endpoint endpoint = Endpoint.parse("https://[::1]:8443/path");
        assertThat(endpoint.host()).isEqualTo("::1");
        assertThat(endpoint.formatAuthority()).isEqualTo("[::1]:8443");
    }
}

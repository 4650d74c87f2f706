package com.finchpost.origin.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.origin.control.MirrorRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PublicReasonTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            TLS handshake failed: io.netty.handler.proxy.ProxyConnectException: http, none, /10.0.0.9:3128 | the network's operator can see the cause
            10.0.0.9 is not a public address, and allow_private_addresses is false | not a public address
            10.0.0.8: cannot connect: Connection refused; 10.0.0.9: cannot connect: Connection refused | cannot connect: Connection refused
            no connection within 3000 ms | no connection within 3000 ms
            TLS handshake failed: sun.security.SunCertPathBuilderException: no path | TLS handshake failed: SunCertPathBuilderException: no path
            """)
    void transportErrorIsReducedToItsListedCauses(String detail, String expected) {
        assertThat(PublicReason.redactReason("unreachable: GET https://mirror.example: " + detail))
                .isEqualTo("unreachable: " + expected);
    }

    @Test
    void otherPartsOfAReasonAreKept() {
        String prefix = "the URL is served by node 'other'; a later audit failed: unreachable: ";
        String suffix = MirrorRecord.IPV6_ONLY_REASON_SUFFIX;

        assertThat(PublicReason.redactReason(prefix + "fd00::9 is not a public address" + suffix))
                .isEqualTo(prefix + "not a public address" + suffix);
        assertThat(PublicReason.redactReason("the root is 70 s old")).isEqualTo("the root is 70 s old");
    }
}

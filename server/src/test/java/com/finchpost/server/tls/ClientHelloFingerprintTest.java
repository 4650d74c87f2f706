package com.finchpost.server.tls;

import static com.finchpost.server.tls.ClientHelloFingerprint.computeFingerprint;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class ClientHelloFingerprintTest {
    @Test
    void fingerprintDependsOnTheOrderOfSuitesButNotOnGreaseOrTheSessionId() {
        var expected = computeFingerprint(createHello(32, 0x1301, 0xc02b));
        assertThat(expected).isPresent();
        assertThat(computeFingerprint(createHello(0, 0x7a7a, 0x1301, 0xc02b))).isEqualTo(expected);
        assertThat(computeFingerprint(createHello(32, 0xc02b, 0x1301))).isNotEqualTo(expected);
    }

    @Test
    void truncatedHelloAndOtherInputHaveNoFingerprint() {
        ByteBuf hello = createHello(32, 0x1301, 0xc02b);
        for (int length = 0; length < hello.readableBytes(); length++) {
            assertThat(computeFingerprint(hello.slice(0, length))).isEmpty();
        }
        assertThat(computeFingerprint(hello.setByte(0, 'G'))).isEmpty();
    }

    private static ByteBuf createHello(int sessionIdBytes, int... suites) {
        ByteBuf hello = Unpooled.buffer().writeByte(22).writeZero(42);
        hello.writeByte(sessionIdBytes).writeZero(sessionIdBytes).writeShort(2 * suites.length);
        for (int suite : suites) {
            hello.writeShort(suite);
        }
        return hello;
    }
}

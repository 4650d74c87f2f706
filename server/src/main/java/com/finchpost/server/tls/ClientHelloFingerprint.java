package com.finchpost.server.tls;

import io.netty.buffer.ByteBuf;
import java.util.OptionalLong;

/**
 * Identifies a TLS implementation by the cipher suites of its ClientHello, in their order. Unlike the extensions, they are
 * always in the first packet, and all installations of a browser offer the same.
 */
public final class ClientHelloFingerprint {
    private static final int HANDSHAKE_RECORD_TYPE = 22;

    /** After the record header, the handshake header, the version and the random value. */
    private static final int SESSION_ID_OFFSET = 5 + 4 + 2 + 32;

    /** Bounds the work for a connection that is not admitted yet. */
    private static final int MAX_SUITE_COUNT = 128;

    /** Covers a session id of 32 bytes, which is the protocol's maximum. */
    public static final int MAX_INPUT_BYTES = SESSION_ID_OFFSET + 1 + 32 + 2 + 2 * MAX_SUITE_COUNT;

    private ClientHelloFingerprint() {}

    /** Returns empty unless {@code input} starts with a ClientHello up to its last cipher suite. Consumes nothing. */
    public static OptionalLong computeFingerprint(ByteBuf input) {
        int start = input.readerIndex();
        if (input.readableBytes() <= SESSION_ID_OFFSET || input.getByte(start) != HANDSHAKE_RECORD_TYPE) {
            return OptionalLong.empty();
        }
        int suitesStart = start + SESSION_ID_OFFSET + 1 + input.getUnsignedByte(start + SESSION_ID_OFFSET) + 2;
        if (suitesStart > input.writerIndex()) {
            return OptionalLong.empty();
        }
        int suiteCount = Math.min(input.getUnsignedShort(suitesStart - 2) / 2, MAX_SUITE_COUNT);
        if (suitesStart + 2 * suiteCount > input.writerIndex()) {
            return OptionalLong.empty();
        }
        long fingerprint = 0;
        for (int index = 0; index < suiteCount; index++) {
            int suite = input.getUnsignedShort(suitesStart + 2 * index);
            // Chromium inserts a random one of these reserved values (RFC 8701).
            if ((suite & 0x0f0f) != 0x0a0a) {
                fingerprint = 65_599 * fingerprint + suite;
            }
        }
        return OptionalLong.of(fingerprint);
    }
}

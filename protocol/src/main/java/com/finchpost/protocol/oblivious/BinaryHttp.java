package com.finchpost.protocol.oblivious;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.google.common.collect.ImmutableSortedMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Known-length messages of RFC 9292, without informational responses. Trailers are skipped. */
public final class BinaryHttp {
    private static final int REQUEST_FRAMING = 0;
    private static final int RESPONSE_FRAMING = 1;
    private static final int MAX_FIELD_SECTION_BYTES = 1024;

    /** A request without content. {@code target} is the path and the query. */
    public record Request(String method, String scheme, String authority, String target, Map<String, String> headers) {
        public Request {
            headers = ImmutableSortedMap.copyOf(headers);
        }

        /** Skips any content. */
        public static Request decode(byte[] encoded) throws VerificationException {
            ByteReader reader = new ByteReader(encoded);
            reader.expectFormat("binary request", REQUEST_FRAMING);
            var request = new Request(
                    readText(reader), readText(reader), readText(reader), readText(reader), readFields(reader));
            var _ = readContent(reader);
            return request;
        }

        /** Pads the message with zeros to a power of two of at least {@code minBytes}. */
        public byte[] encode(int minBytes) {
            ByteWriter writer = new ByteWriter().writeU8(REQUEST_FRAMING);
            for (String text : new String[] {method, scheme, authority, target}) {
                writeSection(writer, text.getBytes(ISO_8859_1));
            }
            return finishMessage(writer, headers, Bytes.EMPTY, minBytes);
        }
    }

    /** A final response. */
    public record Response(int status, Map<String, String> headers, Bytes content) {
        public Response {
            headers = ImmutableSortedMap.copyOf(headers);
        }

        public static Response decode(byte[] encoded) throws VerificationException {
            ByteReader reader = new ByteReader(encoded);
            reader.expectFormat("binary response", RESPONSE_FRAMING);
            int status = readInteger(reader);
            if (status < 200 || status > 599) {
                throw VerificationException.malformed("binary response has status " + status + ", expected 200 to 599");
            }
            return new Response(status, readFields(reader), readContent(reader));
        }

        /** Pads the message with zeros to a power of two of at least {@code minBytes}. */
        public byte[] encode(int minBytes) {
            ByteWriter writer = new ByteWriter(content.length() + 256).writeU8(RESPONSE_FRAMING);
            writeInteger(writer, status);
            return finishMessage(writer, headers, content, minBytes);
        }
    }

    private BinaryHttp() {}

    private static byte[] finishMessage(ByteWriter writer, Map<String, String> headers, Bytes content, int minBytes) {
        ByteWriter fields = new ByteWriter();
        headers.forEach((name, value) -> {
            writeSection(fields, name.getBytes(ISO_8859_1));
            writeSection(fields, value.getBytes(ISO_8859_1));
        });
        writeSection(writer, fields.toByteArray());
        writeSection(writer, content.array());
        writeSection(writer, new byte[0]);
        return Arrays.copyOf(writer.toByteArray(), Integer.highestOneBit(Math.max(writer.size(), minBytes) * 2 - 1));
    }

    private static void writeSection(ByteWriter writer, byte[] section) {
        writeInteger(writer, section.length);
        writer.writeBytes(section);
    }

    /** Writes a QUIC variable-length integer below 2^30. */
    private static void writeInteger(ByteWriter writer, int value) {
        if (value < 1 << 6) {
            writer.writeU8(value);
        } else if (value < 1 << 14) {
            writer.writeU16(0x4000 | value);
        } else {
            writer.writeU16(0x8000 | (value >>> 16)).writeU16(value & 0xFFFF);
        }
    }

    private static int readInteger(ByteReader reader) throws VerificationException {
        int first = reader.readU8();
        long value = first & 0x3F;
        for (int count = 1; count < 1 << (first >>> 6); count++) {
            value = (value << 8) | reader.readU8();
        }
        if (value > Integer.MAX_VALUE) {
            throw VerificationException.malformed("integer " + value + " exceeds the limit " + Integer.MAX_VALUE);
        }
        return (int) value;
    }

    private static String readText(ByteReader reader) throws VerificationException {
        return new String(reader.readBytes(readInteger(reader)), ISO_8859_1);
    }

    /** A message may end before any of its sections, which are then empty. */
    private static byte[] readSection(ByteReader reader) throws VerificationException {
        return reader.readBytes(reader.getRemaining() == 0 ? 0 : readInteger(reader));
    }

    /** Returns the first value of each field. */
    private static Map<String, String> readFields(ByteReader reader) throws VerificationException {
        ByteReader section = new ByteReader(readSection(reader));
        if (section.getRemaining() > MAX_FIELD_SECTION_BYTES) {
            throw VerificationException.malformed(
                    "header section has " + section.getRemaining() + " bytes; the limit is " + MAX_FIELD_SECTION_BYTES);
        }
        Map<String, String> fields = new HashMap<>();
        while (section.getRemaining() > 0) {
            fields.putIfAbsent(readText(section), readText(section));
        }
        return fields;
    }

    /** Reads to the end of the padding. */
    private static Bytes readContent(ByteReader reader) throws VerificationException {
        Bytes content = Bytes.wrap(readSection(reader));
        var _ = readSection(reader);
        while (reader.getRemaining() > 0) {
            if (reader.readU8() != 0) {
                throw VerificationException.malformed("padding before offset " + reader.getPosition() + " is not zero");
            }
        }
        return content;
    }
}

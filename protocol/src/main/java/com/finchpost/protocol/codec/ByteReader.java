package com.finchpost.protocol.codec;

import com.finchpost.protocol.VerificationException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Bounds-checked reads of untrusted bytes. Every failure is {@code MALFORMED}. */
public final class ByteReader {
    private final byte[] source;
    private int position;

    public ByteReader(byte[] source) {
        this.source = source;
    }

    public int getPosition() {
        return position;
    }

    public int getRemaining() {
        return source.length - position;
    }

    /** Advances by {@code length} bytes and returns their offset. */
    public int skipBytes(int length) throws VerificationException {
        if (length < 0 || length > getRemaining()) {
            throw VerificationException.malformed(
                    "input is truncated: " + length + " bytes expected at offset " + position + " of " + source.length);
        }
        int offset = position;
        position += length;
        return offset;
    }

    /** Reads the leading format byte of a {@code documentName}. */
    public void expectFormat(String documentName, int expected) throws VerificationException {
        int format = readU8();
        if (format != expected) {
            throw VerificationException.malformed(documentName + " has format " + format + ", expected " + expected);
        }
    }

    public int readU8() throws VerificationException {
        return source[skipBytes(1)] & 0xFF;
    }

    public int readU16() throws VerificationException {
        return (readU8() << 8) | readU8();
    }

    public long readLong() throws VerificationException {
        return ByteBuffer.wrap(source).getLong(skipBytes(Long.BYTES));
    }

    /** Reads a shortest-form LEB128 integer of at most {@code maximum}. */
    public int readVarint(int maximum) throws VerificationException {
        long value = 0;
        for (int shift = 0; shift < Integer.SIZE; shift += 7) {
            int next = readU8();
            value |= (long) (next & 0x7F) << shift;
            if (value > maximum) {
                throw VerificationException.malformed(
                        "varint before offset " + position + " exceeds the limit " + maximum);
            }
            if (next < 0x80) {
                if (next == 0 && shift > 0) {
                    break;
                }
                return (int) value;
            }
        }
        throw VerificationException.malformed("varint before offset " + position + " is not in its shortest form");
    }

    public Hash readHash() throws VerificationException {
        return Hash.read(source, skipBytes(Hash.BYTES));
    }

    public byte[] readBytes(int length) throws VerificationException {
        int offset = skipBytes(length);
        return Arrays.copyOfRange(source, offset, offset + length);
    }

    public Bytes readU8Prefixed() throws VerificationException {
        return Bytes.wrap(readBytes(readU8()));
    }

    public Bytes readU16Prefixed() throws VerificationException {
        return Bytes.wrap(readBytes(readU16()));
    }

    public Bytes readVarintPrefixed(int maxLength) throws VerificationException {
        return Bytes.wrap(readBytes(readVarint(maxLength)));
    }

    public void expectEnd() throws VerificationException {
        if (getRemaining() != 0) {
            throw VerificationException.malformed(getRemaining() + " trailing bytes at offset " + position);
        }
    }
}

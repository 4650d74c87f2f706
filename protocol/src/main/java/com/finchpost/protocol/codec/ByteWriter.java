package com.finchpost.protocol.codec;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growable buffer that writes what {@link ByteReader} reads. */
public final class ByteWriter {
    private byte[] buffer;
    private int size;

    public ByteWriter() {
        this(256);
    }

    public ByteWriter(int initialCapacity) {
        buffer = new byte[initialCapacity];
    }

    public int size() {
        return size;
    }

    public ByteWriter writeU8(int value) {
        checkArgument(value >>> 8 == 0, "value %s does not fit in one byte", value);
        int offset = reserveBytes(1);
        buffer[offset] = (byte) value;
        return this;
    }

    public ByteWriter writeU16(int value) {
        return writeU8(value >>> 8).writeU8(value & 0xFF);
    }

    public ByteWriter writeLong(long value) {
        int offset = reserveBytes(Long.BYTES);
        ByteBuffer.wrap(buffer).putLong(offset, value);
        return this;
    }

    public ByteWriter writeVarint(int value) {
        int remaining = value;
        for (; remaining >= 0x80; remaining >>>= 7) {
            writeU8((remaining & 0x7F) | 0x80);
        }
        return writeU8(remaining);
    }

    public ByteWriter writeHash(Hash hash) {
        int offset = reserveBytes(Hash.BYTES);
        hash.write(buffer, offset);
        return this;
    }

    public ByteWriter writeBytes(byte[] bytes) {
        return writeBytes(bytes, 0, bytes.length);
    }

    public ByteWriter writeBytes(byte[] source, int sourceOffset, int length) {
        int offset = reserveBytes(length);
        System.arraycopy(source, sourceOffset, buffer, offset, length);
        return this;
    }

    public ByteWriter writeU8Prefixed(Bytes bytes) {
        return writeU8(bytes.length()).writeBytes(bytes.array());
    }

    public ByteWriter writeU16Prefixed(Bytes bytes) {
        return writeU16(bytes.length()).writeBytes(bytes.array());
    }

    public ByteWriter writeVarintPrefixed(Bytes bytes) {
        return writeVarint(bytes.length()).writeBytes(bytes.array());
    }

    /** Returns the SHA-256 digest of the bytes written. */
    public Hash digestBytes() {
        return Hash.digest(buffer, 0, size);
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer, size);
    }

    public void clear() {
        size = 0;
    }

    private int reserveBytes(int length) {
        int offset = size;
        size = Math.addExact(size, length);
        if (size > buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.max(size, buffer.length * 2));
        }
        return offset;
    }
}

package com.finchpost.protocol.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A SHA-256 digest as four big-endian words, ordered as unsigned bytes. */
public record Hash(long word0, long word1, long word2, long word3) implements Comparable<Hash> {
    public static final int BYTES = 32;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final MessageDigest PROTOTYPE = loadSha256();
    private static final ThreadLocal<MessageDigest> THREAD_DIGEST = ThreadLocal.withInitial(Hash::createDigest);

    /** Returns the SHA-256 digest of {@code data}. */
    public static Hash digest(byte[] data) {
        return digest(data, 0, data.length);
    }

    public static Hash digest(byte[] data, int offset, int length) {
        // A virtual thread ends too soon to reuse its ThreadLocal.
        MessageDigest digest = Thread.currentThread().isVirtual() ? createDigest() : THREAD_DIGEST.get();
        digest.update(data, offset, length);
        return read(digest.digest(), 0);
    }

    /** Cloning avoids a provider lookup. */
    private static MessageDigest createDigest() {
        try {
            return (MessageDigest) PROTOTYPE.clone();
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
    }

    /** Reads the 32 bytes at {@code offset} as a hash. */
    public static Hash read(byte[] source, int offset) {
        return new Hash(
                (long) WORDS.get(source, offset),
                (long) WORDS.get(source, offset + 8),
                (long) WORDS.get(source, offset + 16),
                (long) WORDS.get(source, offset + 24));
    }

    public void write(byte[] target, int offset) {
        WORDS.set(target, offset, word0);
        WORDS.set(target, offset + 8, word1);
        WORDS.set(target, offset + 16, word2);
        WORDS.set(target, offset + 24, word3);
    }

    public byte[] toByteArray() {
        byte[] bytes = new byte[BYTES];
        write(bytes, 0);
        return bytes;
    }

    /** Returns the next hash in ascending order, or null after the last. */
    public @Nullable Hash findSuccessor() {
        byte[] bytes = toByteArray();
        for (int index = bytes.length - 1; index >= 0; index--) {
            if (++bytes[index] != 0) {
                return read(bytes, 0);
            }
        }
        return null;
    }

    public String toBase64() {
        return Base64.getEncoder().encodeToString(toByteArray());
    }

    /** Returns the leading {@code bucketBits} bits: the bucket of the partition with this hash. */
    public int getBucketIndex(int bucketBits) {
        return bucketBits == 0 ? 0 : (int) (word0 >>> (Long.SIZE - bucketBits));
    }

    @Override
    public int compareTo(Hash other) {
        if (word0 != other.word0) {
            return Long.compareUnsigned(word0, other.word0);
        }
        if (word1 != other.word1) {
            return Long.compareUnsigned(word1, other.word1);
        }
        return word2 != other.word2
                ? Long.compareUnsigned(word2, other.word2)
                : Long.compareUnsigned(word3, other.word3);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(toByteArray());
    }

    private static MessageDigest loadSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }
}

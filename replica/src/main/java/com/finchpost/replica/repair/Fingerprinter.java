package com.finchpost.replica.repair;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Hash;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Abbreviates hashes to 40 bits. A collision makes a response fail verification and cannot corrupt data; each request
 * has a new {@code salt}, so the retry does not collide again.
 */
record Fingerprinter(long salt) {
    static final int BYTES = 5;

    static Fingerprinter createRandom() {
        return new Fingerprinter(ThreadLocalRandom.current().nextLong() | 1);
    }

    long computeFingerprint(Hash hash) {
        long polynomial = (((hash.word0() * salt + hash.word1()) * salt + hash.word2()) * salt + hash.word3()) * salt;
        return polynomial >>> (Long.SIZE - BYTES * Byte.SIZE);
    }

    void writeFingerprint(ByteWriter writer, Hash hash) {
        long fingerprint = computeFingerprint(hash);
        writer.writeU8((int) (fingerprint >>> 32))
                .writeU16((int) fingerprint >>> 16)
                .writeU16((int) fingerprint & 0xFFFF);
    }

    static long readFingerprint(ByteReader reader) throws VerificationException {
        return ((long) reader.readU8() << 32) | ((long) reader.readU16() << 16) | reader.readU16();
    }
}

package com.finchpost.protocol.oblivious;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import java.util.Base64;
import org.bouncycastle.crypto.hpke.HPKE;

/** A key configuration (RFC 9458, section 3.1) that offers X25519, HKDF-SHA256 and AES-128-GCM. */
public record GatewayKey(int keyId, Bytes publicKey) {
    static final int PUBLIC_KEY_BYTES = 32;

    private static final int ALGORITHM_PAIR_BYTES = 4;

    /** Parses the base64 text of a directory entry's {@code gateway_key}. */
    public static GatewayKey parse(String text) throws VerificationException {
        try {
            return decode(Base64.getDecoder().decode(text));
        } catch (IllegalArgumentException _) {
            throw VerificationException.malformed("gateway_key is not base64");
        }
    }

    public static GatewayKey decode(byte[] encoded) throws VerificationException {
        ByteReader reader = new ByteReader(encoded);
        int keyId = reader.readU8();
        int kemId = reader.readU16();
        if (kemId != HPKE.kem_X25519_SHA256) {
            throw VerificationException.malformed("gateway_key has KEM " + kemId + ", expected X25519");
        }
        Bytes publicKey = Bytes.wrap(reader.readBytes(PUBLIC_KEY_BYTES));
        ByteReader algorithms = new ByteReader(reader.readU16Prefixed().array());
        reader.expectEnd();
        boolean offersSuite = false;
        while (algorithms.getRemaining() > 0) {
            int kdfId = algorithms.readU16();
            int aeadId = algorithms.readU16();
            offersSuite |= kdfId == HPKE.kdf_HKDF_SHA256 && aeadId == HPKE.aead_AES_GCM128;
        }
        if (!offersSuite) {
            throw VerificationException.malformed("gateway_key does not offer HKDF-SHA256 with AES-128-GCM");
        }
        return new GatewayKey(keyId, publicKey);
    }

    public byte[] encode() {
        return new ByteWriter()
                .writeU8(keyId)
                .writeU16(HPKE.kem_X25519_SHA256)
                .writeBytes(publicKey.array())
                .writeU16(ALGORITHM_PAIR_BYTES)
                .writeU16(HPKE.kdf_HKDF_SHA256)
                .writeU16(HPKE.aead_AES_GCM128)
                .toByteArray();
    }

    /** Returns the text that {@link #parse} reads. */
    @Override
    public String toString() {
        return Base64.getEncoder().encodeToString(encode());
    }

    /** Returns the bytes with which every request to this key starts. */
    byte[] encodeRequestHeader() {
        return new ByteWriter()
                .writeU8(keyId)
                .writeU16(HPKE.kem_X25519_SHA256)
                .writeU16(HPKE.kdf_HKDF_SHA256)
                .writeU16(HPKE.aead_AES_GCM128)
                .toByteArray();
    }
}

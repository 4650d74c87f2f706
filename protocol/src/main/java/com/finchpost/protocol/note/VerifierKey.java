package com.finchpost.protocol.note;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.google.common.base.Splitter;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** A named Ed25519 public key. {@link #toString} is its C2SP form. */
public record VerifierKey(String name, Bytes publicKey) {
    static final int ED25519_ALGORITHM = 1;

    public VerifierKey {
        checkArgument(NoteFields.isName(name), "key name '%s' must match %s", name, NoteFields.NAME);
        checkArgument(
                publicKey.length() == Ed25519.PUBLIC_KEY_SIZE,
                "public key has %s bytes; expected 32",
                publicKey.length());
    }

    public static VerifierKey parse(String text) throws VerificationException {
        List<String> fields = Splitter.on('+').limit(3).splitToList(text);
        ByteReader reader = new ByteReader(NoteFields.parseBase64(fields.getLast()));
        reader.expectFormat("verifier key", ED25519_ALGORITHM);
        VerifierKey key = new VerifierKey(
                NoteFields.parseName(fields.getFirst()), Bytes.wrap(reader.readBytes(Ed25519.PUBLIC_KEY_SIZE)));
        if (!key.toString().equals(text)) {
            throw VerificationException.malformed("verifier key is not in the form " + key);
        }
        return key;
    }

    public int computeKeyId() {
        return computeKeyId(name, encodeKey());
    }

    /** {@code encodedKey} starts with the algorithm. */
    public static int computeKeyId(String name, byte[] encodedKey) {
        Hash digest = new ByteWriter()
                .writeBytes(name.getBytes(UTF_8))
                .writeU8('\n')
                .writeBytes(encodedKey)
                .digestBytes();
        return (int) (digest.word0() >>> Integer.SIZE);
    }

    public boolean verifySignature(byte[] message, byte[] signature) {
        return signature.length == Ed25519.SIGNATURE_SIZE
                && Ed25519.verify(signature, 0, publicKey.array(), 0, message, 0, message.length);
    }

    @Override
    public String toString() {
        return name + "+" + HexFormat.of().toHexDigits(computeKeyId()) + "+"
                + Base64.getEncoder().encodeToString(encodeKey());
    }

    private byte[] encodeKey() {
        return new ByteWriter()
                .writeU8(ED25519_ALGORITHM)
                .writeBytes(publicKey.array())
                .toByteArray();
    }
}

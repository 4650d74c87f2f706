package com.finchpost.protocol.note;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** A named Ed25519 private key. Signatures are deterministic. {@link #toString} reveals only the public key. */
public final class SigningKey {
    private static final Pattern PRIVATE_FORM =
            Pattern.compile("PRIVATE\\+KEY\\+([^+]+)\\+[0-9a-f]{8}\\+([A-Za-z0-9+/]{44})");

    private final byte[] seed;
    private final VerifierKey verifierKey;

    private SigningKey(String name, byte[] seed) {
        checkArgument(seed.length == Ed25519.SECRET_KEY_SIZE, "seed has %s bytes; expected 32", seed.length);
        this.seed = seed;
        byte[] publicKey = new byte[Ed25519.PUBLIC_KEY_SIZE];
        Ed25519.generatePublicKey(seed, 0, publicKey, 0);
        verifierKey = new VerifierKey(name, Bytes.wrap(publicKey));
    }

    public static SigningKey generate(String name) {
        byte[] seed = new byte[Ed25519.SECRET_KEY_SIZE];
        new SecureRandom().nextBytes(seed);
        return new SigningKey(name, seed);
    }

    public static SigningKey fromSeed(String name, byte[] seed) {
        return new SigningKey(name, seed.clone());
    }

    /** Parses the text of {@link #encodePrivate}, ignoring what surrounds it. Errors never quote the text. */
    public static SigningKey parsePrivate(String text) {
        Matcher matcher = PRIVATE_FORM.matcher(text);
        checkArgument(matcher.find(), "expected a private key of the form PRIVATE+KEY+name+id+base64");
        byte[] decoded = Base64.getDecoder().decode(matcher.group(2));
        SigningKey key = new SigningKey(matcher.group(1), Arrays.copyOfRange(decoded, 1, decoded.length));
        checkArgument(key.encodePrivate().equals(matcher.group()), "private key does not match its key id");
        return key;
    }

    public String encodePrivate() {
        byte[] encoded = new ByteWriter()
                .writeU8(VerifierKey.ED25519_ALGORITHM)
                .writeBytes(seed)
                .toByteArray();
        return "PRIVATE+KEY+%s+%08x+%s"
                .formatted(
                        verifierKey.name(),
                        verifierKey.computeKeyId(),
                        Base64.getEncoder().encodeToString(encoded));
    }

    public VerifierKey getVerifierKey() {
        return verifierKey;
    }

    public byte[] signMessage(byte[] message) {
        byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
        Ed25519.sign(seed, 0, verifierKey.publicKey().array(), 0, message, 0, message.length, signature, 0);
        return signature;
    }

    /** Returns 32 bytes for the use that {@code label} names. They reveal nothing about this key or other labels' secrets. */
    public byte[] deriveSecret(String label) {
        var generator = new HKDFBytesGenerator(new SHA256Digest());
        generator.init(new HKDFParameters(seed, null, Bytes.ofUtf8(label).array()));
        byte[] secret = new byte[Ed25519.SECRET_KEY_SIZE];
        generator.generateBytes(secret, 0, secret.length);
        return secret;
    }

    @Override
    public String toString() {
        return "SigningKey[" + verifierKey + "]";
    }
}

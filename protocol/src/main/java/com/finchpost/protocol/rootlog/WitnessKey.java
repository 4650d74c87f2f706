package com.finchpost.protocol.rootlog;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.note.VerifierKey;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The public key of an Ed25519 cosigner, as c2sp.org/tlog-cosignature defines it. {@link #toString} is its C2SP form. */
public record WitnessKey(String name, Bytes publicKey) {
    private static final int COSIGNATURE_ALGORITHM = 4;
    private static final int SIGNATURE_BYTES = 64;
    private static final Pattern TEXT_FORM = Pattern.compile("([!-*,-~]+)\\+[0-9a-f]{8}\\+([A-Za-z0-9+/]{44})");

    public static WitnessKey of(SigningKey key) {
        return new WitnessKey(key.getVerifierKey().name(), key.getVerifierKey().publicKey());
    }

    /** Throws {@link IllegalArgumentException} unless {@code text} is a cosigner's verifier key. */
    public static WitnessKey parse(String text) {
        Matcher matcher = TEXT_FORM.matcher(text);
        checkArgument(matcher.matches(), "witness key '%s' must have the form NAME+ID+BASE64", text);
        byte[] decoded = Base64.getDecoder().decode(matcher.group(2));
        checkArgument(
                decoded[0] == COSIGNATURE_ALGORITHM,
                "witness key '%s' has algorithm %s; expected 4, an Ed25519 cosigner",
                text,
                decoded[0]);
        var key = new WitnessKey(matcher.group(1), Bytes.wrap(Arrays.copyOfRange(decoded, 1, decoded.length)));
        checkArgument(key.toString().equals(text), "witness key '%s' does not match its key id", text);
        return key;
    }

    public static SignedNote.Signature cosign(Checkpoint checkpoint, SigningKey key, long timestampSeconds) {
        WitnessKey cosigner = of(key);
        byte[] value = new ByteWriter()
                .writeLong(timestampSeconds)
                .writeBytes(key.signMessage(formatMessage(checkpoint, timestampSeconds)))
                .toByteArray();
        return new SignedNote.Signature(cosigner.name, cosigner.computeKeyId(), Bytes.wrap(value));
    }

    /** Returns the first signature line of {@code checkpoint} that names this key, if it is valid. */
    public Optional<SignedNote.Signature> findCosignature(Checkpoint checkpoint) {
        return checkpoint.note().findSignature(name, computeKeyId()).filter(signature -> {
            byte[] value = signature.value().array();
            return value.length == Long.BYTES + SIGNATURE_BYTES
                    && new VerifierKey("witness", publicKey)
                            .verifySignature(
                                    formatMessage(checkpoint, Longs.fromByteArray(value)),
                                    Arrays.copyOfRange(value, Long.BYTES, value.length));
        });
    }

    @Override
    public String toString() {
        return name + "+" + HexFormat.of().toHexDigits(computeKeyId()) + "+"
                + Base64.getEncoder().encodeToString(encodeKey());
    }

    private int computeKeyId() {
        return VerifierKey.computeKeyId(name, encodeKey());
    }

    private byte[] encodeKey() {
        return new ByteWriter()
                .writeU8(COSIGNATURE_ALGORITHM)
                .writeBytes(publicKey.array())
                .toByteArray();
    }

    private static byte[] formatMessage(Checkpoint checkpoint, long timestampSeconds) {
        return ("cosignature/v1\ntime " + Long.toUnsignedString(timestampSeconds) + "\n"
                        + checkpoint.note().getText().toUtf8())
                .getBytes(UTF_8);
    }
}

package com.finchpost.protocol.note;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.google.common.base.CharMatcher;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A C2SP signed note with ASCII text. Decoding verifies no signature. Two notes are equal if their bytes are. */
public final class SignedNote {
    public static final int MAX_BYTES = 8192;

    public static final int MAX_SIGNATURES = 16;
    private static final CharMatcher TEXT_CHARACTERS =
            CharMatcher.inRange(' ', '~').or(CharMatcher.is('\n'));
    private static final Pattern SIGNATURE_LINE = Pattern.compile("— ([!-*,-~]+) ([!-~]+)");

    private final String text;
    private final List<Signature> signatures;
    private final Bytes encoded;

    /** One signature line. {@code value} follows the key id. */
    public record Signature(String keyName, int keyId, Bytes value) {
        public String formatLine() {
            byte[] field = ByteBuffer.allocate(Integer.BYTES + value.array().length)
                    .putInt(keyId)
                    .put(value.array())
                    .array();
            return "— " + keyName + " " + Base64.getEncoder().encodeToString(field) + "\n";
        }
    }

    private SignedNote(String text, List<Signature> signatures, Bytes encoded) {
        this.text = text;
        this.signatures = signatures;
        this.encoded = encoded;
    }

    public static SignedNote sign(List<String> lines, SigningKey key) {
        String text = String.join("\n", lines) + "\n";
        checkArgument(TEXT_CHARACTERS.matchesAllOf(text), "note text must be printable ASCII");
        return new SignedNote(text, List.of(), Bytes.ofUtf8(text + "\n")).addSignature(key);
    }

    public static SignedNote decode(byte[] encoded) throws VerificationException {
        return decode(encoded, MAX_BYTES);
    }

    public static SignedNote decode(byte[] encoded, int maxBytes) throws VerificationException {
        if (encoded.length > maxBytes) {
            throw VerificationException.malformed("note has " + encoded.length + " bytes; the limit is " + maxBytes);
        }
        String note = new String(encoded, UTF_8);
        String text = note.substring(0, note.lastIndexOf("\n\n") + 1);
        if (text.isEmpty() || !note.endsWith("\n") || note.endsWith("\n\n") || !TEXT_CHARACTERS.matchesAllOf(text)) {
            throw VerificationException.malformed("expected a note: ASCII text, an empty line and signature lines");
        }
        String[] lines = note.substring(text.length() + 1, note.length() - 1).split("\n", -1);
        if (lines.length > MAX_SIGNATURES) {
            throw VerificationException.malformed(
                    "note has " + lines.length + " signatures; the limit is " + MAX_SIGNATURES);
        }
        List<Signature> signatures = new ArrayList<>();
        for (String line : lines) {
            signatures.add(parseSignature(line));
        }
        return new SignedNote(text, signatures, Bytes.wrap(encoded));
    }

    public SignedNote addSignature(SigningKey key) {
        VerifierKey verifier = key.getVerifierKey();
        byte[] value = key.signMessage(text.getBytes(UTF_8));
        return addSignature(new Signature(verifier.name(), verifier.computeKeyId(), Bytes.wrap(value)));
    }

    public SignedNote addSignature(Signature signature) {
        List<Signature> extended = new ArrayList<>(signatures);
        extended.add(signature);
        return withSignatures(extended);
    }

    /** Returns the note with only the first signature line that names {@code key}. Verifies nothing. */
    public SignedNote retainSignature(VerifierKey key) {
        return withSignatures(
                findSignature(key.name(), key.computeKeyId()).stream().toList());
    }

    /** Returns the first signature line that names a key. Verifies nothing. */
    public Optional<Signature> findSignature(String keyName, int keyId) {
        return signatures.stream()
                .filter(signature ->
                        signature.keyId() == keyId && signature.keyName().equals(keyName))
                .findFirst();
    }

    /** Returns the signed bytes: the lines before the empty one. */
    public Bytes getText() {
        return Bytes.ofUtf8(text);
    }

    public int getSignatureCount() {
        return signatures.size();
    }

    public Bytes getEncoded() {
        return encoded;
    }

    /** Identifies the note by its text alone, since anyone can append a signature line. */
    public Hash hashText() {
        return Hash.digest(text.getBytes(UTF_8));
    }

    /** Returns the text's lines, after checking the first, which separates the kinds of document that one key signs. */
    public List<String> readLines(String typeLine, int minLines, int maxLines) throws VerificationException {
        List<String> lines = List.of(text.substring(0, text.length() - 1).split("\n", -1));
        if (!lines.getFirst().equals(typeLine) || lines.size() < minLines || lines.size() > maxLines) {
            throw VerificationException.malformed(
                    "expected a '" + typeLine + "' note of " + minLines + " to " + maxLines + " lines");
        }
        return lines;
    }

    /** Requires valid signatures by {@code threshold} distinct {@code keys}, and no invalid signature by any of them. */
    public void verifySignatures(List<VerifierKey> keys, int threshold) throws VerificationException {
        byte[] message = text.getBytes(UTF_8);
        // Anyone can repeat a valid line.
        List<Signature> distinctSignatures = signatures.stream().distinct().toList();
        Set<Bytes> signers = new HashSet<>();
        for (VerifierKey key : keys) {
            int keyId = key.computeKeyId();
            for (Signature signature : distinctSignatures) {
                if (signature.keyId() == keyId && signature.keyName().equals(key.name())) {
                    if (!key.verifySignature(message, signature.value().array())) {
                        throw new VerificationException(
                                RejectionReason.BAD_SIGNATURE, "invalid signature by key " + key.name());
                    }
                    signers.add(key.publicKey());
                }
            }
        }
        if (signers.size() < threshold) {
            throw new VerificationException(
                    RejectionReason.BAD_SIGNATURE,
                    "note has " + signers.size() + " trusted signatures, expected " + threshold);
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SignedNote note && encoded.equals(note.encoded);
    }

    @Override
    public int hashCode() {
        return encoded.hashCode();
    }

    @Override
    public String toString() {
        return encoded.toUtf8();
    }

    private SignedNote withSignatures(List<Signature> newSignatures) {
        String lines = newSignatures.stream().map(Signature::formatLine).collect(Collectors.joining());
        return new SignedNote(text, newSignatures, Bytes.ofUtf8(text + "\n" + lines));
    }

    private static Signature parseSignature(String line) throws VerificationException {
        Matcher matcher = SIGNATURE_LINE.matcher(line);
        byte[] field = matcher.matches() ? NoteFields.parseBase64(matcher.group(2)) : new byte[0];
        if (field.length <= Integer.BYTES) {
            throw VerificationException.malformed("note has an invalid signature line");
        }
        return new Signature(
                matcher.group(1),
                ByteBuffer.wrap(field).getInt(),
                Bytes.wrap(Arrays.copyOfRange(field, Integer.BYTES, field.length)));
    }
}

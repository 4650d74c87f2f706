package com.finchpost.origin.archive;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.files.DurableFiles;
import com.finchpost.origin.control.Tokens;
import com.finchpost.protocol.codec.Hash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The AES-256-GCM key of an archive. Random nonces allow 2^32 frames, which is over 50 years at two per second. */
public final class ArchiveKey {
    /** The key's file in a network's offline directory. */
    public static final String FILE_NAME = "archive.key";

    private static final int NONCE_BYTES = 12;
    private static final int TAG_BYTES = 16;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final byte[] secret;

    private ArchiveKey(byte[] secret) {
        this.secret = secret;
    }

    public static ArchiveKey generate() {
        return parseHex(Tokens.generateToken());
    }

    public static ArchiveKey readFile(Path file) throws IOException {
        try {
            return parseHex(Files.readString(file).replace("\uFEFF", "").strip());
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
    }

    static ArchiveKey parseHex(String hexKey) {
        checkArgument(hexKey.matches("\\p{XDigit}{64}"), "an archive key must have 64 hexadecimal digits");
        return new ArchiveKey(HexFormat.of().parseHex(hexKey));
    }

    /** Creates an owner-only file. It never overwrites one, which could destroy the only copy of a key. */
    public void writeFile(Path file) throws IOException {
        checkArgument(!Files.exists(file), "%s already exists", file);
        DurableFiles.writePrivateFile(file, (formatHex() + "\n").getBytes(UTF_8));
    }

    String formatHex() {
        return HexFormat.of().formatHex(secret);
    }

    /** Returns a public identifier, which tells a wrong key from a damaged file. */
    String computeFingerprint() {
        return Hash.digest(secret).toString().substring(0, 16);
    }

    /** Returns {@code nonce || ciphertext || tag}, which authenticates {@code context} too. */
    byte[] encryptBytes(byte[] plaintext, String context) {
        byte[] sealed = new byte[NONCE_BYTES + plaintext.length + TAG_BYTES];
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        System.arraycopy(nonce, 0, sealed, 0, NONCE_BYTES);
        try {
            createCipher(Cipher.ENCRYPT_MODE, sealed, context)
                    .doFinal(plaintext, 0, plaintext.length, sealed, NONCE_BYTES);
            return sealed;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES-GCM is unavailable", e);
        }
    }

    /** Returns empty unless {@code sealed} is a result of {@link #encryptBytes} with this key and {@code context}. */
    Optional<byte[]> decryptBytes(byte[] sealed, String context) {
        if (sealed.length < NONCE_BYTES + TAG_BYTES) {
            return Optional.empty();
        }
        try {
            return Optional.of(createCipher(Cipher.DECRYPT_MODE, sealed, context)
                    .doFinal(sealed, NONCE_BYTES, sealed.length - NONCE_BYTES));
        } catch (AEADBadTagException _) {
            return Optional.empty();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES-GCM is unavailable", e);
        }
    }

    private Cipher createCipher(int mode, byte[] sealed, String context) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(
                mode,
                new SecretKeySpec(secret, "AES"),
                new GCMParameterSpec(TAG_BYTES * Byte.SIZE, sealed, 0, NONCE_BYTES));
        cipher.updateAAD(context.getBytes(UTF_8));
        return cipher;
    }
}

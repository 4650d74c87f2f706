package com.finchpost.origin.control;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.finchpost.files.DurableFiles;
import com.finchpost.protocol.note.SigningKey;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The key that all origin nodes share. It encrypts the online key, so that the key can travel through the log to nodes
 * that are down during a rotation, and is useless in a backup.
 */
public final class ClusterSecret implements OnlineKeySource {
    /** AES key wrap with padding, RFC 5649: authenticated, and needs no nonce. */
    private static final String TRANSFORMATION = "AES/KWP/NoPadding";

    private final String hexKey;

    private ClusterSecret(String hexKey) {
        this.hexKey = hexKey;
    }

    public static ClusterSecret generate() {
        return new ClusterSecret(Tokens.generateToken());
    }

    public static ClusterSecret readFile(Path file) throws IOException {
        String hexKey = Files.readString(file).strip();
        checkArgument(hexKey.matches("[0-9a-f]{64}"), "%s must hold 64 hexadecimal digits", file);
        return new ClusterSecret(hexKey);
    }

    public void writeFile(Path file) throws IOException {
        DurableFiles.writePrivateFile(file, (hexKey + "\n").getBytes(UTF_8));
    }

    /** Returns a proof that the holder of one credential has this secret. It reveals nothing of the secret. */
    public String createProof(String tokenHash) {
        return Hashing.hmacSha256(hexKey.getBytes(UTF_8))
                .hashString(tokenHash, UTF_8)
                .toString();
    }

    public boolean isValidProof(String tokenHash, @Nullable String proof) {
        return proof != null && MessageDigest.isEqual(createProof(tokenHash).getBytes(UTF_8), proof.getBytes(UTF_8));
    }

    String encryptKey(SigningKey key) {
        return Base64.getEncoder()
                .encodeToString(
                        runCipher(Cipher.ENCRYPT_MODE, key.encodePrivate().getBytes(UTF_8)));
    }

    @Override
    public SigningKey getOnlineKey(KeyEpoch epoch) {
        byte[] ciphertext = Base64.getDecoder().decode(requireNonNull(epoch.encryptedOnlineKey()));
        return SigningKey.parsePrivate(new String(runCipher(Cipher.DECRYPT_MODE, ciphertext), UTF_8));
    }

    private byte[] runCipher(int mode, byte[] input) {
        try {
            Cipher cipher = Cipher.getInstance(TRANSFORMATION);
            cipher.init(mode, new SecretKeySpec(HexFormat.of().parseHex(hexKey), "AES"));
            return cipher.doFinal(input);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this node's cluster secret does not decrypt the online key", e);
        }
    }
}

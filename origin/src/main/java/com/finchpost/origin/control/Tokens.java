package com.finchpost.origin.control;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.codec.Hash;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Bearer secrets. Only their hashes are replicated; 256 random bits need neither salt nor a slow hash. */
public final class Tokens {
    private Tokens() {}

    public static String generateToken() {
        byte[] secret = new byte[32];
        new SecureRandom().nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }

    public static String hashToken(String token) {
        return Hash.digest(token.getBytes(UTF_8)).toString();
    }

    static void checkHash(String tokenHash) {
        checkArgument(
                tokenHash.matches("[0-9a-f]{64}"), "token_hash must be a SHA-256 digest in lower-case hexadecimal");
    }
}

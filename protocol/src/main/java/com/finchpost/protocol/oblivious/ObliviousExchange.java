package com.finchpost.protocol.oblivious;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.google.common.primitives.Bytes;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContext;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.bouncycastle.crypto.params.HKDFParameters;

/** The encapsulation of one request and its response (RFC 9458, section 4), at the client or at the gateway. Immutable. */
public final class ObliviousExchange {
    public static final String REQUEST_TYPE = "message/ohttp-req";
    public static final String RESPONSE_TYPE = "message/ohttp-res";

    /** The header, the encapsulated key and the tag. */
    public static final int REQUEST_OVERHEAD_BYTES = 55;

    /** The nonce and the tag. */
    public static final int RESPONSE_OVERHEAD_BYTES = 32;

    /** Also the length of the exported secret and of the response's nonce. */
    private static final int KEY_BYTES = 16;

    private static final int IV_BYTES = 12;
    private static final int TAG_BITS = 128;
    private static final byte[] REQUEST_LABEL = "message/bhttp request\0".getBytes(US_ASCII);
    private static final byte[] RESPONSE_LABEL = "message/bhttp response".getBytes(US_ASCII);
    private static final byte[] NO_BYTES = new byte[0];
    private static final SecureRandom RANDOM = new SecureRandom();

    private final byte[] request;
    private final byte[] encapsulatedKey;
    private final byte[] secret;

    private ObliviousExchange(byte[] request, byte[] encapsulatedKey, HPKEContext context) {
        this.request = request;
        this.encapsulatedKey = encapsulatedKey;
        secret = context.export(RESPONSE_LABEL, KEY_BYTES);
    }

    /** Starts a client's exchange with a new ephemeral key. Throws if {@code key} is a point of low order. */
    public static ObliviousExchange sealRequest(GatewayKey key, byte[] plaintext) throws VerificationException {
        HPKE hpke = createHpke();
        byte[] header = key.encodeRequestHeader();
        try {
            HPKEContextWithEncapsulation context = hpke.setupBaseS(
                    hpke.deserializePublicKey(key.publicKey().array()), Bytes.concat(REQUEST_LABEL, header));
            byte[] encapsulatedKey = context.getEncapsulation();
            return new ObliviousExchange(
                    Bytes.concat(header, encapsulatedKey, context.seal(NO_BYTES, plaintext)), encapsulatedKey, context);
        } catch (InvalidCipherTextException | IllegalStateException e) {
            throw VerificationException.malformed("gateway_key is unusable: " + e.getMessage());
        }
    }

    /** Starts a gateway's exchange. */
    public static ObliviousExchange openRequest(GatewaySecret gateway, byte[] encapsulated)
            throws VerificationException {
        byte[] header = gateway.getKey().encodeRequestHeader();
        ByteReader reader = new ByteReader(encapsulated);
        if (!Arrays.equals(reader.readBytes(header.length), header)) {
            throw VerificationException.malformed("the request names another key id or cipher suite");
        }
        byte[] encapsulatedKey = reader.readBytes(GatewayKey.PUBLIC_KEY_BYTES);
        try {
            HPKEContext context =
                    createHpke().setupBaseR(encapsulatedKey, gateway.keyPair, Bytes.concat(REQUEST_LABEL, header));
            return new ObliviousExchange(
                    context.open(NO_BYTES, reader.readBytes(reader.getRemaining())), encapsulatedKey, context);
        } catch (InvalidCipherTextException | IllegalStateException _) {
            throw VerificationException.malformed("the request does not decrypt");
        }
    }

    /** Returns the encapsulated request at the client, and its plaintext at the gateway. The array must not change. */
    public byte[] getRequest() {
        return request;
    }

    public byte[] sealResponse(byte[] plaintext) {
        byte[] nonce = new byte[KEY_BYTES];
        RANDOM.nextBytes(nonce);
        byte[] encapsulated = Arrays.copyOf(nonce, plaintext.length + RESPONSE_OVERHEAD_BYTES);
        try {
            createResponseCipher(Cipher.ENCRYPT_MODE, nonce)
                    .doFinal(plaintext, 0, plaintext.length, encapsulated, KEY_BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        return encapsulated;
    }

    public byte[] openResponse(byte[] encapsulated) throws VerificationException {
        if (encapsulated.length < RESPONSE_OVERHEAD_BYTES) {
            throw VerificationException.malformed(
                    "the response has " + encapsulated.length + " bytes, expected at least " + RESPONSE_OVERHEAD_BYTES);
        }
        try {
            return createResponseCipher(Cipher.DECRYPT_MODE, Arrays.copyOf(encapsulated, KEY_BYTES))
                    .doFinal(encapsulated, KEY_BYTES, encapsulated.length - KEY_BYTES);
        } catch (AEADBadTagException _) {
            throw VerificationException.malformed("the response does not decrypt");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** An instance is not thread-safe. */
    static HPKE createHpke() {
        return new HPKE(HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM128);
    }

    /** The JDK's AES-GCM uses the processor's instructions, and a response can have megabytes. */
    private Cipher createResponseCipher(int mode, byte[] nonce) throws GeneralSecurityException {
        byte[] salt = Bytes.concat(encapsulatedKey, nonce);
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(
                mode,
                new SecretKeySpec(deriveBytes(salt, "key", KEY_BYTES), "AES"),
                new GCMParameterSpec(TAG_BITS, deriveBytes(salt, "nonce", IV_BYTES)));
        return cipher;
    }

    private byte[] deriveBytes(byte[] salt, String label, int length) {
        var generator = new HKDFBytesGenerator(new SHA256Digest());
        generator.init(new HKDFParameters(secret, salt, label.getBytes(US_ASCII)));
        byte[] derived = new byte[length];
        generator.generateBytes(derived, 0, length);
        return derived;
    }
}

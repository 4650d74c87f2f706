package com.finchpost.replica;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.server.HttpException;
import com.finchpost.server.Request;
import java.util.Base64;

/** Binary query parameters, which are unpadded base64url. */
public final class BinaryParameters {
    private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

    private BinaryParameters() {}

    public static String encode(byte[] value) {
        return ENCODER.encodeToString(value);
    }

    /** Decodes the value of the parameter {@code name}, or throws an {@link HttpException} with status 400. */
    public static byte[] decode(String name, String value) {
        try {
            return Base64.getUrlDecoder().decode(value);
        } catch (IllegalArgumentException e) {
            throw new HttpException(400, "parameter " + name + " is not base64url");
        }
    }

    public static Hash requireHash(Request request, String name) {
        byte[] value = decode(name, request.requireParameter(name));
        if (value.length != Hash.BYTES) {
            throw new HttpException(
                    400, "parameter " + name + " has " + value.length + " bytes; expected " + Hash.BYTES);
        }
        return Hash.read(value, 0);
    }
}

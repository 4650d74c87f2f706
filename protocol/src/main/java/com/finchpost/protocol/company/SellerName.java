package com.finchpost.protocol.company;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The company name of a marketplace's seller: {@code HOST~ID}. No host name has a tilde, so earlier releases refuse such
 * a name instead of storing its records under the marketplace.
 */
public final class SellerName {
    public static final char SEPARATOR = '~';

    private static final int MAX_ID_LENGTH = 128;
    /** A longer host leaves too little of a partition key for an id. */
    public static final int MAX_HOST_LENGTH = Limits.MAX_KEY_BYTES - 1 - MAX_ID_LENGTH;

    private static final Pattern NAME = Pattern.compile("([^/\\\\?#@:~]++)~([^/\\\\?#@]++)");
    /** Such input is meant as a seller's name. As a URL, it would denote the host after an {@code @}. */
    private static final Pattern NAME_START = Pattern.compile("[^/\\\\?#~]*+~");

    private static final Pattern DIGEST = Pattern.compile("[0-9a-f]{64}");
    private static final CharMatcher UNESCAPED = CharMatcher.inRange('a', 'z').or(CharMatcher.anyOf("0123456789._-"));

    private SellerName() {}

    /** Returns the normalised name, or null if {@code input} is not meant as one. Throws {@link IllegalArgumentException} if it is malformed. */
    public static @Nullable String normalize(String input) {
        if (input.indexOf(SEPARATOR) < 0 || !NAME_START.matcher(input).lookingAt()) {
            return null;
        }
        Matcher name = NAME.matcher(CompanyHost.PADDING.trimFrom(input));
        if (!name.matches()) {
            throw new IllegalArgumentException(
                    "company %s is not a seller's name: expected HOST~ID, with each of @ / \\ ? # in ID percent-encoded"
                            .formatted(Json.encodeLine(Ascii.truncate(input, Limits.MAX_KEY_BYTES, "..."))));
        }
        String host = CompanyHost.normalize(name.group(1));
        if (host.length() > MAX_HOST_LENGTH) {
            throw new IllegalArgumentException("marketplace '%s' has %d characters; the limit is %d"
                    .formatted(host, host.length(), MAX_HOST_LENGTH));
        }
        return encodeName(host, decodeComponent(name.group(2)));
    }

    /** Returns whether a normalised company name is a seller's. */
    public static boolean isSeller(String company) {
        return company.indexOf(SEPARATOR) >= 0;
    }

    /** Returns the marketplace of a normalised seller name, and any other name unchanged. */
    public static String extractHost(String company) {
        return isSeller(company) ? company.substring(0, company.indexOf(SEPARATOR)) : company;
    }

    /**
     * Returns the name for an id from a URL, which is a result of {@link #decodeComponent}. An id that has the form of a
     * digest is replaced by its own digest, because it would otherwise name the seller of a long id.
     */
    public static String createName(String marketplace, String decodedId) {
        return DIGEST.matcher(decodedId).matches()
                ? marketplace + SEPARATOR + digestId(decodedId)
                : encodeName(marketplace, decodedId);
    }

    /** Returns the name of the seller whose URL has the digest in {@code input} as its id, or null if that has none. */
    public static @Nullable String findLiteralName(String input) {
        String id = input.substring(input.indexOf(SEPARATOR) + 1);
        String company = DIGEST.matcher(Ascii.toLowerCase(id)).matches() ? normalize(input) : null;
        return company == null ? null : createName(extractHost(company), Ascii.toLowerCase(id));
    }

    /** An id that is too long is replaced by its digest. A digest is kept, so a normalised name is a fixed point. */
    private static String encodeName(String marketplace, String decodedId) {
        StringBuilder id = new StringBuilder();
        for (int index = 0; index < decodedId.length() && id.length() <= MAX_ID_LENGTH; index++) {
            char character = decodedId.charAt(index);
            if (UNESCAPED.matches(character)) {
                id.append(character);
            } else {
                id.append('%').append(HexFormat.of().toHexDigits((byte) character));
            }
        }
        return marketplace + SEPARATOR + (id.length() <= MAX_ID_LENGTH ? id : digestId(decodedId));
    }

    private static String digestId(String decodedId) {
        return HexFormat.of()
                .formatHex(Hash.digest(decodedId.getBytes(ISO_8859_1)).toByteArray());
    }

    /** Returns the percent-decoded UTF-8 bytes of a URL's component, one per character, with ASCII in lower case. */
    public static String decodeComponent(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        StringBuilder decoded = new StringBuilder(bytes.length);
        for (int index = 0; index < bytes.length; index++) {
            int value = bytes[index] & 0xFF;
            if (value == '%'
                    && index + 2 < bytes.length
                    && HexFormat.isHexDigit(bytes[index + 1])
                    && HexFormat.isHexDigit(bytes[index + 2])) {
                value = 16 * HexFormat.fromHexDigit(bytes[index + 1]) + HexFormat.fromHexDigit(bytes[index + 2]);
                index += 2;
            }
            decoded.append(Ascii.toLowerCase((char) value));
        }
        return decoded.toString();
    }
}

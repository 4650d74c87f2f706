package com.finchpost.protocol.company;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Hash;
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
    private static final CharMatcher UNESCAPED = CharMatcher.inRange('a', 'z').or(CharMatcher.anyOf("0123456789._-"));

    private SellerName() {}

    /** Returns the normalised name, or null if {@code input} does not have the form of one. */
    public static @Nullable String normalize(String input) {
        if (input.indexOf(SEPARATOR) < 0) {
            return null;
        }
        Matcher name = NAME.matcher(CompanyHost.PADDING.trimFrom(input));
        if (!name.matches()) {
            return null;
        }
        String host = CompanyHost.normalize(name.group(1));
        if (host.length() > MAX_HOST_LENGTH) {
            throw new IllegalArgumentException("marketplace '%s' has %d characters; the limit is %d"
                    .formatted(host, host.length(), MAX_HOST_LENGTH));
        }
        return createName(host, decodeComponent(name.group(2)));
    }

    /** Returns whether a normalised company name is a seller's. */
    public static boolean isSeller(String company) {
        return company.indexOf(SEPARATOR) >= 0;
    }

    /** Returns the name for a result of {@link #decodeComponent}. An id that is too long is replaced by its digest. */
    public static String createName(String marketplace, String decodedId) {
        StringBuilder id = new StringBuilder();
        for (int index = 0; index < decodedId.length() && id.length() <= MAX_ID_LENGTH; index++) {
            char character = decodedId.charAt(index);
            if (UNESCAPED.matches(character)) {
                id.append(character);
            } else {
                id.append('%').append(HexFormat.of().toHexDigits((byte) character));
            }
        }
        return marketplace
                + SEPARATOR
                + (id.length() <= MAX_ID_LENGTH
                        ? id
                        : HexFormat.of()
                                .formatHex(Hash.digest(decodedId.getBytes(ISO_8859_1))
                                        .toByteArray()));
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

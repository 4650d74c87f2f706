package com.finchpost.protocol.note;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.Hash;
import com.google.common.primitives.Longs;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** Strict parsers for the fields of a note's text: each value has exactly one accepted spelling. */
public final class NoteFields {
    static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9./-]{0,63}");

    private NoteFields() {}

    /** Returns whether {@code text} is a legal network id or key name. */
    public static boolean isName(String text) {
        return NAME.matcher(text).matches();
    }

    public static String parseName(String text) throws VerificationException {
        if (!isName(text)) {
            throw VerificationException.malformed("a name in the note does not match " + NAME);
        }
        return text;
    }

    public static List<String> splitLine(String line, int fieldCount) throws VerificationException {
        List<String> fields = List.of(line.split(" ", -1));
        if (fields.size() != fieldCount) {
            throw VerificationException.malformed("note line has " + fields.size() + " fields, expected " + fieldCount);
        }
        return fields;
    }

    public static long parseLong(String text) throws VerificationException {
        Long value = Longs.tryParse(text);
        if (value == null || value < 0 || !value.toString().equals(text)) {
            throw VerificationException.malformed("a number in the note is not a canonical decimal below 2^63");
        }
        return value;
    }

    public static int parseInt(String text, int maximum) throws VerificationException {
        long value = parseLong(text);
        if (value > maximum) {
            throw VerificationException.malformed("number " + value + " in the note exceeds the limit " + maximum);
        }
        return (int) value;
    }

    public static Hash parseHash(String text) throws VerificationException {
        ByteReader reader = new ByteReader(parseBase64(text));
        Hash hash = reader.readHash();
        reader.expectEnd();
        return hash;
    }

    public static byte[] parseBase64(String text) throws VerificationException {
        try {
            byte[] decoded = Base64.getDecoder().decode(text);
            checkArgument(Base64.getEncoder().encodeToString(decoded).equals(text), "not canonical");
            return decoded;
        } catch (IllegalArgumentException e) {
            throw VerificationException.malformed("invalid base64: " + e.getMessage());
        }
    }
}

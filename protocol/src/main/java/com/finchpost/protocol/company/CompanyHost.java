package com.finchpost.protocol.company;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.tree.RecordKey;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.ibm.icu.text.IDNA;
import com.ibm.icu.util.ICUInputTooLongException;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The host normalisation of docs/formats/protocol.md, applied on write and on lookup. */
public final class CompanyHost {
    private static final int MAX_LENGTH = 253;
    private static final int MAX_LABEL_LENGTH = 63;
    private static final int MAX_QUOTED_LENGTH = 80;
    private static final int MAX_PUNYCODE_INPUT_LENGTH = 1000;
    static final CharMatcher PADDING = CharMatcher.inRange('\t', '\r').or(CharMatcher.anyOf(" \u00A0\uFEFF"));
    private static final CharMatcher AUTHORITY_END = CharMatcher.anyOf("/\\?#");
    private static final Pattern SCHEME = Pattern.compile("^((?i:https?):?[/\\\\]++|([A-Za-z][A-Za-z0-9+.-]*+:)?//)");
    private static final Pattern PORT = Pattern.compile(":[0-9]*+\\z");
    private static final CharMatcher HOST_CHARACTERS =
            CharMatcher.inRange('a', 'z').or(CharMatcher.anyOf("0123456789_-.")).precomputed();
    private static final Pattern NUMERIC_LABEL = Pattern.compile("[0-9]+|0x[0-9a-f]*");

    private CompanyHost() {}

    /** Returns the partition key for a host name or pasted URL, or throws {@link IllegalArgumentException}. */
    public static String normalize(String input) {
        String host = convertToAscii(HOST_CHARACTERS.matchesAllOf(input) ? input : extractHost(input), input);
        List<String> labels =
                List.of((host.endsWith(".") ? host.substring(0, host.length() - 1) : host).split("\\.", -1));
        while (labels.size() > 2 && labels.getFirst().equals("www")) {
            labels = labels.subList(1, labels.size());
        }
        if (!HOST_CHARACTERS.matchesAllOf(host)
                || Iterables.any(labels, label -> label.isEmpty() || label.length() > MAX_LABEL_LENGTH)) {
            throw createError(input, "each label must be 1 to 63 letters, digits, hyphens or underscores");
        }
        if (NUMERIC_LABEL.matcher(labels.getLast()).matches()) {
            throw createError(input, "an IP address is not a company");
        }
        String normalized = String.join(".", labels);
        if (normalized.length() > MAX_LENGTH) {
            throw createError(input, "it has " + normalized.length() + " characters; the limit is " + MAX_LENGTH);
        }
        return normalized;
    }

    /** Returns the partition hash of {@link #normalize}. */
    public static Hash hashCompany(String input) {
        return RecordKey.hashPartition(normalize(input));
    }

    /** Returns the {@code www.} label that {@link #normalize} removes from {@code input}, or the empty string. */
    public static String extractRemovedPrefix(String input) {
        boolean isRemoved = extractHost(input).regionMatches(true, 0, "www.", 0, 4)
                && !CompanyId.parse(input).toString().startsWith("www.");
        return isRemoved ? "www." : "";
    }

    /** Returns the path, query and fragment of a URL: empty for a host name or home page. */
    public static String extractPath(String input) {
        String rest = removeScheme(input);
        int start = AUTHORITY_END.indexIn(rest);
        return start < 0 || AUTHORITY_END.matchesAllOf(rest.substring(start)) ? "" : rest.substring(start);
    }

    private static String removeScheme(String input) {
        return SCHEME.matcher(PADDING.trimFrom(input)).replaceFirst("");
    }

    private static String extractHost(String input) {
        String rest = removeScheme(input);
        int end = AUTHORITY_END.indexIn(rest);
        String authority = end < 0 ? rest : rest.substring(0, end);
        return PORT.matcher(authority.substring(authority.lastIndexOf('@') + 1)).replaceFirst("");
    }

    private static String convertToAscii(String host, String input) {
        // For ASCII without Punycode, UTS #46 only lower-cases. Skipping it avoids loading ICU's tables at start-up.
        String lowerCase = host.toLowerCase(Locale.ROOT);
        if (CharMatcher.ascii().matchesAllOf(host) && !lowerCase.contains("xn--")) {
            return lowerCase;
        }
        if (host.length() > MAX_PUNYCODE_INPUT_LENGTH) {
            throw createError(input, "it has " + host.length() + " characters; the limit is " + MAX_LENGTH);
        }
        IDNA.Info info = new IDNA.Info();
        StringBuilder ascii = new StringBuilder();
        try {
            IDNA.getUTS46Instance(IDNA.NONTRANSITIONAL_TO_ASCII | IDNA.CHECK_BIDI | IDNA.CHECK_CONTEXTJ)
                    .nameToASCII(host, ascii, info);
        } catch (ICUInputTooLongException _) {
            // Mapping expands some characters, so the length check above does not prevent this.
            throw createError(input, "a label is too long for Punycode");
        }
        Set<IDNA.Error> errors = new TreeSet<>(info.getErrors());
        errors.removeAll(EnumSet.of(
                IDNA.Error.LEADING_HYPHEN,
                IDNA.Error.TRAILING_HYPHEN,
                IDNA.Error.HYPHEN_3_4,
                IDNA.Error.DOMAIN_NAME_TOO_LONG));
        if (!errors.isEmpty()) {
            throw createError(input, "invalid international domain name " + errors);
        }
        return ascii.toString();
    }

    private static IllegalArgumentException createError(String input, String cause) {
        String quoted = Json.encodeLine(Ascii.truncate(input, MAX_QUOTED_LENGTH, "..."));
        return new IllegalArgumentException("company " + quoted + " is not a host name: " + cause);
    }
}

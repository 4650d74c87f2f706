package com.finchpost.protocol.redirect;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.company.SellerName;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.util.Iterator;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A pattern for the start of a URL's path, and for some of its query parameters, with one {@code {seller}}: for example
 * {@code /stores/{seller}} or {@code /profile?id={seller}}. An asterisk matches any one segment or value. Each part is
 * compared once, so matching never backtracks.
 */
public record SellerRule(String pattern) {
    static final String PLACEHOLDER = "{seller}";
    private static final int MAX_LENGTH = 200;
    private static final CharMatcher CHARACTERS = CharMatcher.inRange('!', '~').and(CharMatcher.noneOf("#\\{}"));
    /** An asterisk of the path that has a neighbour in its segment, or one of the query that is not a whole value. */
    private static final Pattern PARTIAL_WILDCARD =
            Pattern.compile("^[^?]*([^/?]\\*|\\*[^/?])|\\?.*((?<!=)\\*|=[^&]*=\\*|\\*[^&])");

    public SellerRule {
        String quoted = Ascii.truncate(pattern, MAX_LENGTH, "...");
        checkArgument(pattern.length() <= MAX_LENGTH, "rule '%s' has over %s characters", quoted, MAX_LENGTH);
        checkArgument(pattern.startsWith("/"), "rule '%s' must start with '/', as '/stores/{seller}' does", quoted);
        int index = pattern.indexOf(PLACEHOLDER);
        checkArgument(
                index >= 0 && index == pattern.lastIndexOf(PLACEHOLDER),
                "rule '%s' needs {seller} exactly once",
                quoted);
        checkArgument(
                CHARACTERS.matchesAllOf(pattern.replace(PLACEHOLDER, "")),
                "rule '%s' must be percent-encoded ASCII without spaces, '#', '\\' or other braces",
                quoted);
    }

    /** Returns the decoded seller id, or null if {@code url} does not match. */
    @Nullable
    String findSellerId(UrlPath url) {
        UrlPath expected = UrlPath.parse(pattern);
        StringBuilder id = new StringBuilder();
        Iterator<String> segments = url.segments().iterator();
        for (String encoded : expected.segments()) {
            String segment = SellerName.decodeComponent(encoded);
            String actual = readSegment(segments, CharMatcher.is(';').countIn(segment));
            if (actual.isEmpty() || !matchPart(segment, actual, id)) {
                return null;
            }
        }
        for (Map.Entry<String, String> parameter : expected.valuesByParameter().entries()) {
            // A marketplace may use any of a repeated parameter's values, so together they name no existing seller.
            String value = String.join(",", url.valuesByParameter().get(parameter.getKey()));
            if (value.isEmpty() || !matchPart(parameter.getValue(), value, id)) {
                return null;
            }
        }
        return id.isEmpty() ? null : id.toString();
    }

    /** Returns whether an asterisk is part of a longer segment or value, where it matches only itself. */
    boolean hasPartialWildcard() {
        return PARTIAL_WILDCARD.matcher(pattern).find();
    }

    /**
     * Returns the next non-empty decoded segment, or the empty string. Path parameters after the first {@code
     * parameterCount}, such as {@code ;jsessionid=1}, do not select a page, and are removed.
     */
    private static String readSegment(Iterator<String> segments, int parameterCount) {
        String segment = "";
        while (segment.isEmpty() && segments.hasNext()) {
            segment = String.join(";", Iterables.limit(Splitter.on(';').split(segments.next()), 1 + parameterCount));
        }
        return SellerName.decodeComponent(segment);
    }

    /** Returns whether {@code actual} matches, and appends the text at the placeholder to {@code id}. */
    private static boolean matchPart(String expected, String actual, StringBuilder id) {
        int start = expected.indexOf(PLACEHOLDER);
        if (start < 0) {
            return expected.equals("*") || expected.equals(actual);
        }
        String suffix = expected.substring(start + PLACEHOLDER.length());
        int end = actual.length() - suffix.length();
        if (end <= start || !actual.startsWith(expected.substring(0, start)) || !actual.endsWith(suffix)) {
            return false;
        }
        id.append(actual, start, end);
        return true;
    }
}

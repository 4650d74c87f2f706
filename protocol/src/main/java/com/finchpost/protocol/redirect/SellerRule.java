package com.finchpost.protocol.redirect;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A pattern for the start of a URL's path, and for some of its query parameters, with one {@code {seller}}: for example
 * {@code /stores/{seller}} or {@code /profile?id={seller}}. An asterisk matches any one segment or value. Each part is
 * compared once, so matching never backtracks.
 */
public record SellerRule(String pattern) {
    private static final String PLACEHOLDER = "{seller}";
    private static final int MAX_LENGTH = 200;
    private static final CharMatcher CHARACTERS = CharMatcher.inRange('!', '~').and(CharMatcher.noneOf("#\\{}"));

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
        if (url.segments().size() < expected.segments().size()) {
            return null;
        }
        StringBuilder id = new StringBuilder();
        for (int index = 0; index < expected.segments().size(); index++) {
            if (!matchPart(expected.segments().get(index), url.segments().get(index), id)) {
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

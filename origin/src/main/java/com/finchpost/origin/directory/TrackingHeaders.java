package com.finchpost.origin.directory;

import com.finchpost.transport.HttpResponse;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Response headers that make a browser contact an address of the server's choice, even for requests without
 * credentials. A unique address then identifies the installation. The extension has the same rule, and both follow
 * {@code test-vectors/tracking-headers.json}.
 */
final class TrackingHeaders {
    /**
     * The next part of an {@code Alt-Svc} that names no host, as in {@code h3=":443"; ma=3600}, which is how a mirror
     * offers HTTP/3. Browsers accept more than the standard's syntax, so anything else may name one.
     */
    private static final Pattern SAME_HOST_PART =
            Pattern.compile("\\G(?:clear\\b|[\\w%.-]+=\":\\d+\"|;[ \\t]*[\\w-]+=(?:[\\w.-]+|\"[\\w ,.-]*\")|[ \\t,;])");

    private static final Pattern RESOURCE_HINT =
            Pattern.compile("pre(?:connect|fetch|load|render)|compression-dictionary", Pattern.CASE_INSENSITIVE);

    private static final Map<String, Predicate<String>> VALUE_PREDICATES = Map.of(
            "NEL", _ -> true,
            "Report-To", _ -> true,
            "Alt-Svc", value -> !SAME_HOST_PART.matcher(value).replaceAll("").isEmpty(),
            "Link", TrackingHeaders::hasResourceHint);

    private TrackingHeaders() {}

    static @Nullable String findHeaderName(HttpResponse response) {
        return VALUE_PREDICATES.entrySet().stream()
                .filter(entry -> {
                    String value = response.getHeader(entry.getKey());
                    return value != null && entry.getValue().test(value);
                })
                .map(Map.Entry::getKey)
                .sorted()
                .findFirst()
                .orElse(null);
    }

    /** Parameters follow the first semicolon, and a quoted one may escape any character. */
    private static boolean hasResourceHint(String links) {
        String parameters = links.substring(links.indexOf(';') + 1);
        return RESOURCE_HINT.matcher(parameters.replace("\\", "")).find();
    }
}

package com.finchpost.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A complete response. The receiver owns {@code body}.
 *
 * @param headers the first value of each header, by lower-case name; for {@code Alt-Svc} and {@code Link}, all values
 */
@SuppressWarnings("ArrayRecordComponent")
public record HttpResponse(int status, Map<String, String> headers, byte[] body) {
    public @Nullable String getHeader(String name) {
        return headers.get(name.toLowerCase(Locale.ROOT));
    }

    public String getBodyText() {
        return new String(body, UTF_8);
    }

    /** Returns {@code Retry-After} if it is a number of seconds. The server is untrusted, so callers cap it. */
    public Optional<Duration> getRetryAfter() {
        return Optional.ofNullable(getHeader("retry-after"))
                .map(Ints::tryParse)
                .filter(seconds -> seconds >= 0)
                .map(Duration::ofSeconds);
    }
}

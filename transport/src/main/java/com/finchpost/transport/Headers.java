package com.finchpost.transport;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** Operations on immutable header maps with lower-case names. */
public final class Headers {
    private Headers() {}

    /**
     * Returns {@code headers} with {@code name} set to {@code value}.
     *
     * @throws IllegalArgumentException if either has a character that HTTP forbids, such as a line break
     */
    public static Map<String, String> copyWith(Map<String, String> headers, String name, String value) {
        checkArgument(
                !name.isEmpty() && HttpHeaderValidationUtil.validateToken(name) == -1, "invalid header name: %s", name);
        checkArgument(
                value.chars().allMatch(character -> character >= ' ' && character <= '~'),
                "value of header %s is not printable ASCII",
                name);
        Map<String, String> copy = new LinkedHashMap<>(headers);
        copy.put(name.toLowerCase(Locale.ROOT), value);
        return Collections.unmodifiableMap(copy);
    }
}

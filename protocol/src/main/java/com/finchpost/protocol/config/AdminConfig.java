package com.finchpost.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The contents of {@code admin.json}: the origin nodes' base URLs and a bearer token. The file is owner-only. */
public record AdminConfig(
        int format,
        List<String> origins,
        String token,
        @Nullable String caCertificate) {
    public static final int FORMAT = 1;

    public AdminConfig {
        ConfigFormat.checkFormat(format, FORMAT);
        checkArgument(!origins.isEmpty(), "origins is empty");
        origins = origins.stream()
                .map(url -> CharMatcher.is('/').trimTrailingFrom(url.strip()))
                .toList();
        token = token.strip();
        checkArgument(
                !token.isEmpty() && CharMatcher.inRange('!', '~').matchesAllOf(token),
                "token must be printable ASCII without spaces");
    }

    @Override
    public String toString() {
        return "AdminConfig[origins=" + origins + "]";
    }
}

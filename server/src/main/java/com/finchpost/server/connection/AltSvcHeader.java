package com.finchpost.server.connection;

import com.finchpost.server.Request;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The header that advertises HTTP/3 (RFC 7838). It names no host, which clients would take for a tracking attempt. */
final class AltSvcHeader {
    private static final Pattern PORT_SUFFIX = Pattern.compile(":\\d{1,5}$");

    private AltSvcHeader() {}

    /**
     * Uses the port that the client addressed, which differs from the bound one behind port forwarding. Returns null for
     * Firefox, which does not return to TCP when UDP becomes blocked.
     */
    static @Nullable String createValue(Request.HeaderLookup requestHeaders) {
        if (String.valueOf(requestHeaders.get("user-agent")).contains("Firefox/")) {
            return null;
        }
        CharSequence authority = requestHeaders.get(":authority");
        if (authority == null) {
            authority = requestHeaders.get("host");
        }
        Matcher port = PORT_SUFFIX.matcher(authority == null ? "" : authority);
        return "h3=\"" + (port.find() ? port.group() : ":443") + "\"";
    }
}

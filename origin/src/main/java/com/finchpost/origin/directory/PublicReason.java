package com.finchpost.origin.directory;

import static java.util.stream.Collectors.joining;

import com.finchpost.origin.control.MirrorRecord;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The part of a status reason that a mirror receives, and shows on its public page. A transport error can name the
 * origin's forward proxy, or a private address from the origin's resolver, so only listed causes are copied from it.
 */
final class PublicReason {
    private static final Pattern PUBLIC_CAUSE = Pattern.compile(String.join(
            "|",
            "cannot resolve",
            "not a public address",
            "cannot connect",
            "Connection (refused|reset)",
            "No route to host",
            "connection closed",
            "no (connection|complete response) within \\d+ ms",
            // Netty reports a proxy's refusal of the tunnel as a failed handshake.
            "TLS handshake failed(?!: io\\.netty\\.handler\\.proxy)",
            // These describe the mirror's certificate.
            "\\w*Cert\\w*Exception[^;]*"));

    private PublicReason() {}

    static String redactReason(String reason) {
        int index = reason.indexOf(MirrorProbe.UNREACHABLE_REASON_PREFIX);
        if (index < 0) {
            return reason;
        }
        String causes = PUBLIC_CAUSE
                .matcher(reason.substring(index))
                .results()
                .map(MatchResult::group)
                .distinct()
                .collect(joining(": "));
        return reason.substring(0, index)
                + MirrorProbe.UNREACHABLE_REASON_PREFIX
                + (causes.isEmpty() ? "the network's operator can see the cause" : causes)
                + (reason.endsWith(MirrorRecord.IPV6_ONLY_REASON_SUFFIX) ? MirrorRecord.IPV6_ONLY_REASON_SUFFIX : "");
    }
}

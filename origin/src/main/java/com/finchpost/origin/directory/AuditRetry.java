package com.finchpost.origin.directory;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The pending retry of an online mirror's audit. It is replicated as the status reason, for the next leader. */
record AuditRetry(int failureCount, long dueMillis) {
    /** Half of the root age that an audit accepts: after a longer origin outage, healthy mirrors fail audits too. */
    private static final Duration MAX_OVERDUE_DURATION = MirrorProbe.MAX_LAG.dividedBy(2);

    private static final Pattern REASON_PATTERN = Pattern.compile("failed audits: (\\d), retry at (\\S+)");

    static Optional<AuditRetry> parseReason(String statusReason) {
        Matcher matcher = REASON_PATTERN.matcher(statusReason);
        return matcher.matches()
                ? Optional.of(new AuditRetry(
                        Integer.parseInt(matcher.group(1)),
                        Instant.parse(matcher.group(2)).toEpochMilli()))
                : Optional.empty();
    }

    String formatReason() {
        return "failed audits: " + failureCount + ", retry at " + Instant.ofEpochMilli(dueMillis);
    }

    boolean isExpired(long nowMillis) {
        return nowMillis - dueMillis > MAX_OVERDUE_DURATION.toMillis();
    }
}

package com.finchpost.origin.control;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.directory.NodeAddress;
import org.jspecify.annotations.Nullable;

/**
 * Permission for one operator to enrol {@code remainingCount} more mirrors.
 *
 * @param shield true if they become shields; otherwise null, so that it is omitted
 */
public record InvitationRecord(
        String operator,
        String tokenHash,
        int remainingCount,
        long expiresAtMillis,
        @Nullable Boolean shield) {
    public InvitationRecord {
        NodeAddress.checkLabel("operator", operator);
        Tokens.checkHash(tokenHash);
        checkArgument(remainingCount > 0, "remaining_count is %s; expected at least 1", remainingCount);
        shield = Boolean.TRUE.equals(shield) ? true : null;
    }

    /** Creates an invitation for volunteers. */
    public InvitationRecord(String operator, String tokenHash, int remainingCount, long expiresAtMillis) {
        this(operator, tokenHash, remainingCount, expiresAtMillis, null);
    }

    public boolean admitsShields() {
        return shield != null;
    }

    static String deriveId(String tokenHash) {
        return tokenHash.substring(0, 16);
    }

    public String getId() {
        return deriveId(tokenHash);
    }

    /** Returns the invitation after one enrolment, or null if that exhausts it. */
    @Nullable
    InvitationRecord consumeOne() {
        return remainingCount == 1
                ? null
                : new InvitationRecord(operator, tokenHash, remainingCount - 1, expiresAtMillis, shield);
    }
}

package com.finchpost.origin.setup;

import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.InvitationRecord;
import com.finchpost.protocol.trust.TrustRoot;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * The network that a restore will write.
 *
 * @param localVersion the version that the archive or the backup supplied. The audit trail and names end there
 * @param version the version whose records it has
 * @param nextVersion the first version that it signs. The numbers in between are recorded as lost
 * @param trustRoots the key epochs that precede its own
 * @param credentials the earlier credentials that stay valid, by name
 * @param invitations the earlier invitations that stay valid, by id
 * @param revokedMirrorIds the mirrors of {@code version} that a later version revoked or delisted. They start delisted
 */
public record RestorePlan(
        long localVersion,
        long version,
        Instant signingTime,
        long nextVersion,
        List<TrustRoot> trustRoots,
        Map<String, Credential> credentials,
        Map<String, InvitationRecord> invitations,
        List<String> revokedMirrorIds) {}

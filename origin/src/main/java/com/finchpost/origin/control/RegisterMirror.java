package com.finchpost.origin.control;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonTypeName;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.replica.enrolment.MirrorStatement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Enrols or updates a mirror. The proposer has verified the statement's signature and URL, and chosen the shards.
 *
 * @param initialWeight a statement raises the weight at most to this; null before log format 6, which has no {@link
 *     SlowStart}
 */
@JsonTypeName("register_mirror")
public record RegisterMirror(
        MirrorStatement statement,
        @Nullable String invitationHash,
        int shardCount,
        List<Integer> shards,
        long nowMillis,
        @Nullable Integer initialWeight)
        implements ControlCommand {
    /** The uplink is self-declared, so this bounds the share of clients that one mirror can attract. */
    static final int MAX_WEIGHT = 1_000;

    /** Creates a command that release 0.6.0 accepts. */
    public RegisterMirror(
            MirrorStatement statement,
            @Nullable String invitationHash,
            int shardCount,
            List<Integer> shards,
            long nowMillis) {
        this(statement, invitationHash, shardCount, shards, nowMillis, null);
    }

    @Override
    public ControlState applyTo(ControlState state) {
        MirrorRecord existing = state.mirrors().get(statement.id());
        return existing == null ? enrolMirror(state) : updateMirror(state, existing);
    }

    private ControlState enrolMirror(ControlState state) {
        InvitationRecord invitation = state.findInvitation(invitationHash, nowMillis)
                .orElseThrow(() -> new IllegalArgumentException("the invitation is exhausted, expired or revoked"));
        checkUnique(state);
        MirrorRecord mirror = new MirrorRecord(
                createEntry(DirectoryEntry.Status.OFFLINE, invitation.operator(), invitation.admitsShields()),
                createEnrolment(invitation.getId()),
                nowMillis,
                "not audited yet");
        return state.withInvitation(invitation.getId(), invitation.consumeOne())
                .withMirror(statement.id(), limitWeight(mirror, 0, null));
    }

    private ControlState updateMirror(ControlState state, MirrorRecord existing) {
        DirectoryEntry entry = existing.entry();
        checkArgument(
                entry.key().equals(statement.key()),
                "mirror id '%s' belongs to another key; restore its mirror.key, or have the operator revoke the mirror",
                statement.id());
        MirrorRecord.Enrolment enrolment =
                requireNonNullElse(existing.enrolment(), new MirrorRecord.Enrolment(0, Long.MIN_VALUE, null, null));
        if (statement.sequence() == enrolment.sequence()) {
            return state;
        }
        checkArgument(
                statement.sequence() > enrolment.sequence(),
                "sequence is %s, but the latest statement had %s",
                statement.sequence(),
                enrolment.sequence());
        checkUnique(state);
        MirrorRecord updated = new MirrorRecord(
                createEntry(entry.status(), entry.operator(), entry.isShield()),
                createEnrolment(enrolment.invitationId()),
                existing.statusSinceMillis(),
                existing.statusReason());
        if (entry.status() == DirectoryEntry.Status.ONLINE && !entry.url().equals(statement.url())) {
            // Otherwise a mirror could direct its clients at a third party.
            updated = updated.withStatus(DirectoryEntry.Status.OFFLINE, nowMillis, "the new URL is not audited yet");
        }
        return state.withMirror(statement.id(), limitWeight(updated, entry.weight(), enrolment.slowStart()));
    }

    /** A mirror keeps the weight that it has, unless it declares less. Whatever it declares above that, it gains slowly. */
    private MirrorRecord limitWeight(MirrorRecord declared, int previousWeight, @Nullable SlowStart previous) {
        return initialWeight == null
                ? declared
                : declared.withWeightLimit(
                        Math.max(initialWeight, previousWeight),
                        new SlowStart(
                                declared.entry().weight(), previous == null ? nowMillis : previous.sinceMillis()));
    }

    private void checkUnique(ControlState state) {
        for (DirectoryEntry other : state.listMirrorEntries()) {
            if (!other.id().equals(statement.id())) {
                checkArgument(!other.key().equals(statement.key()), "the key belongs to mirror '%s'", other.id());
                checkArgument(
                        !other.url().equals(statement.url()), "url %s belongs to mirror '%s'", other.url(), other.id());
            }
        }
        for (DirectoryEntry origin : state.origins().values()) {
            checkArgument(
                    !origin.id().equals(statement.id()) && !origin.url().equals(statement.url()),
                    "the id or url belongs to origin node '%s'",
                    origin.id());
        }
    }

    /** The role comes from the operator's invitation, never from the statement. */
    private DirectoryEntry createEntry(DirectoryEntry.Status status, String operator, boolean isShield) {
        var entry = new DirectoryEntry(
                statement.id(),
                statement.region(),
                statement.url(),
                Math.min(statement.uplinkMbitS(), MAX_WEIGHT),
                status,
                statement.key(),
                operator,
                shardCount,
                shards);
        return isShield ? entry.toShield() : entry.withGatewayKey(statement.gatewayKey());
    }

    private MirrorRecord.Enrolment createEnrolment(@Nullable String invitationId) {
        return new MirrorRecord.Enrolment(
                statement.diskQuotaBytes(), statement.sequence(), invitationId, statement.contact());
    }
}

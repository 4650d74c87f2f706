package com.finchpost.origin.control;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonTypeName;
import com.finchpost.protocol.config.Coordinates;
import com.finchpost.protocol.directory.DirectoryEntry;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The commands that an operator sends verbatim, as the body of {@code POST /v1/admin/commands}. */
public sealed interface OperatorCommand extends ControlCommand {
    @JsonTypeName("add_credential")
    record AddCredential(Credential credential) implements OperatorCommand {
        @Override
        public ControlState applyTo(ControlState state) {
            checkArgument(
                    state.credentials()
                            .getOrDefault(credential.name(), credential)
                            .equals(credential),
                    "credential '%s' already exists",
                    credential.name());
            // Nodes would take the further of two archives as the position of both.
            checkArgument(
                    credential.role() != Credential.Role.ARCHIVER
                            || !state.withCredential(credential.name(), null).hasArchiver(),
                    "the network already has an archiver; revoke its credential before adding '%s'",
                    credential.name());
            return state.withCredential(credential.name(), credential);
        }
    }

    @JsonTypeName("revoke_credential")
    record RevokeCredential(String name) implements OperatorCommand {
        @Override
        public ControlState applyTo(ControlState state) {
            checkArgument(state.credentials().containsKey(name), "credential '%s' does not exist", name);
            ControlState next = state.withCredential(name, null);
            checkArgument(
                    next.credentials().values().stream().anyMatch(other -> other.role() == Credential.Role.OPERATOR),
                    "credential '%s' is the only operator credential; add another first",
                    name);
            return next;
        }
    }

    @JsonTypeName("add_invitation")
    record AddInvitation(InvitationRecord invitation) implements OperatorCommand {
        @Override
        public ControlState applyTo(ControlState state) {
            return state.invitations().containsKey(invitation.getId())
                    ? state
                    : state.withInvitation(invitation.getId(), invitation);
        }
    }

    @JsonTypeName("revoke_invitation")
    record RevokeInvitation(String id) implements OperatorCommand {
        @Override
        public ControlState applyTo(ControlState state) {
            checkArgument(state.invitations().containsKey(id), "invitation '%s' does not exist", id);
            return state.withInvitation(id, null);
        }
    }

    /** Removes a mirror, and the rest of its invitation, with which it could otherwise enrol again. */
    @JsonTypeName("revoke_mirror")
    record RevokeMirror(String id) implements OperatorCommand {
        @Override
        public ControlState applyTo(ControlState state) {
            MirrorRecord.Enrolment enrolment = getMirror(state, id).enrolment();
            ControlState next = state.withMirror(id, null);
            return enrolment == null || enrolment.invitationId() == null
                    ? next
                    : next.withInvitation(enrolment.invitationId(), null);
        }
    }

    /** Delists a mirror, or reinstates it as offline until its next successful audit. */
    @JsonTypeName("set_delisted")
    record SetDelisted(String id, boolean delisted, long nowMillis) implements OperatorCommand {
        @Override
        public ControlState applyTo(ControlState state) {
            MirrorRecord mirror = getMirror(state, id);
            if (delisted == (mirror.entry().status() == DirectoryEntry.Status.DELISTED)) {
                return state;
            }
            return state.withMirror(
                    id,
                    delisted
                            ? mirror.withStatus(DirectoryEntry.Status.DELISTED, nowMillis, "delisted by an operator")
                            : mirror.withStatus(DirectoryEntry.Status.OFFLINE, nowMillis, "reinstated by an operator"));
        }
    }

    /** Sets a region's coordinates, or removes them if they are null. It needs log format 5. */
    @JsonTypeName("locate_region")
    record LocateRegion(String region, @Nullable Coordinates coordinates) implements OperatorCommand {
        @Override
        public ControlState applyTo(ControlState state) {
            SortedSet<String> knownRegions = new TreeSet<>(state.regions().keySet());
            state.listMirrorEntries().forEach(mirror -> knownRegions.add(mirror.region()));
            state.origins().values().forEach(origin -> knownRegions.add(origin.region()));
            checkArgument(
                    knownRegions.contains(region),
                    "no node is in region '%s'; the regions are %s",
                    region,
                    knownRegions);
            return state.withRegion(region, coordinates);
        }
    }

    private static MirrorRecord getMirror(ControlState state, String id) {
        MirrorRecord mirror = state.mirrors().get(id);
        if (mirror == null) {
            throw new IllegalArgumentException("mirror '" + id + "' is not in the directory");
        }
        return mirror;
    }
}

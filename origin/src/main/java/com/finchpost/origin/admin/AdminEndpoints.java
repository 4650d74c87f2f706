package com.finchpost.origin.admin;

import static java.util.Objects.requireNonNull;

import com.finchpost.consensus.Member;
import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.origin.control.Authenticator;
import com.finchpost.origin.control.ClusterSecret;
import com.finchpost.origin.control.ControlCommand;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.InvitationRecord;
import com.finchpost.origin.control.JsonBodies;
import com.finchpost.origin.control.KeyEpoch;
import com.finchpost.origin.control.OperatorCommand;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.origin.state.LostVersions;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpException;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.Router;
import com.finchpost.server.TrafficClass;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;

/** The admin API apart from backups. */
public final class AdminEndpoints {
    private static final int MAX_BODY_BYTES = 64 * 1024;

    private final ReplicatedState state;
    private final OriginConfig config;
    private final ClusterSecret secret;
    private final ArchiveBarrier archiveBarrier;

    /** Waits, with a timeout, until the archive has this node's last version. */
    public interface ArchiveBarrier {
        void awaitLastSeal() throws InterruptedException;
    }

    public AdminEndpoints(
            ReplicatedState state, OriginConfig config, ClusterSecret secret, ArchiveBarrier archiveBarrier) {
        this.state = state;
        this.config = config;
        this.secret = secret;
        this.archiveBarrier = archiveBarrier;
    }

    public void registerRoutes(Router router, Executor executor) {
        router.get(AdminApi.OVERVIEW_PATH, TrafficClass.OPERATIONS, Handler.ofBlocking(executor, this::getOverview));
        Map.<String, Handler.Synchronous>of(
                        AdminApi.COMMANDS_PATH, this::executeCommand,
                        AdminApi.KEYS_PATH, this::rotateKey,
                        AdminApi.MEMBERS_PATH, this::changeMembers,
                        AdminApi.GATE_OVERRIDE_PATH, this::overrideGate)
                .forEach((path, handler) -> router.post(
                        path, TrafficClass.OPERATIONS, MAX_BODY_BYTES, Handler.ofBlocking(executor, handler)));
    }

    private Response getOverview(Request request) throws InterruptedException {
        boolean isOperator =
                state.authenticateAfterBarrier(request, Credential.Role.VIEWER).role() == Credential.Role.OPERATOR;
        long version = request.getLongParameter(AdminApi.VERSION_PARAMETER, 0);
        LostVersions.findRecoveredVersion(state.requireStore(), version).ifPresent(recoveredVersion -> {
            throw new HttpException(
                    410,
                    "version %d was lost in a restore to version %d; repeat its edits"
                            .formatted(version, recoveredVersion));
        });
        ControlState control = state.requireControl();
        boolean isCurrentRelease = request.getParameter(AdminApi.REGIONS_PARAMETER) != null;
        boolean includesSlowStart = request.getParameter(AdminApi.SLOW_START_PARAMETER) != null;
        return JsonBodies.createResponse(new AdminApi.Overview(
                control.keyEpochs().stream().map(KeyEpoch::trustRoot).toList(),
                config.caCertificate(),
                config.allowPrivateAddresses(),
                state.log().getStatus().members(),
                control.origins().values().stream()
                        .map(DirectoryEntry::toAddress)
                        .toList(),
                control.mirrors().values().stream()
                        .map(mirror -> includesSlowStart ? mirror : mirror.toLegacyRecord())
                        .toList(),
                isOperator ? List.copyOf(control.credentials().values()) : List.of(),
                isOperator ? List.copyOf(control.invitations().values()) : List.of(),
                isCurrentRelease ? control.regions() : null,
                isCurrentRelease ? config.settings().witnesses() : null));
    }

    private Response executeCommand(Request request) throws InterruptedException {
        Credential operator = state.authenticateAfterBarrier(request, Credential.Role.OPERATOR);
        OperatorCommand command = JsonBodies.decodeRequest(request, OperatorCommand.class);
        if (command instanceof OperatorCommand.AddCredential(Credential added)
                && added.role() == Credential.Role.ARCHIVER) {
            state.requireLogFormat(LogFormat.ARCHIVE);
        }
        if (command instanceof OperatorCommand.AddInvitation(InvitationRecord invitation)
                && invitation.admitsShields()) {
            state.requireLogFormat(LogFormat.SHIELDS);
        }
        if (command instanceof OperatorCommand.LocateRegion) {
            state.requireLogFormat(LogFormat.REGIONS);
        }
        state.commitCommand(command, operator, CommandIds.deriveId(request, command));
        // A restore keeps the archive's credentials unless some source shows a later version.
        archiveBarrier.awaitLastSeal();
        return Response.ofNoContent();
    }

    private Response rotateKey(Request request) throws InterruptedException {
        Credential operator = state.authenticateAfterBarrier(request, Credential.Role.OPERATOR);
        AdminApi.KeyChange change = JsonBodies.decodeRequest(request, AdminApi.KeyChange.class);
        KeyEpoch next = JsonBodies.validateInput(() -> KeyEpoch.of(
                KeyEpoch.parseTrustRoot(change.trustRoot()), SigningKey.parsePrivate(change.onlineKey()), secret));
        state.commitCommand(new ControlCommand.RotateKey(next), operator);
        return Response.ofNoContent();
    }

    /** Both steps are idempotent, so a caller that times out while a new node copies the data repeats the request. */
    private Response changeMembers(Request request) throws InterruptedException {
        state.authenticateAfterBarrier(request, Credential.Role.OPERATOR);
        AdminApi.Membership membership = JsonBodies.decodeRequest(request, AdminApi.Membership.class);
        if (membership.members().stream().noneMatch(member -> member.id().equals(config.id()))) {
            throw new HttpException(503, "a node cannot remove itself; send the request to a remaining node");
        }
        List<Member> current = state.log().getStatus().members();
        String currentIds = AdminApi.formatIds(current);
        String expectedIds = request.getParameter(AdminApi.EXPECTED_IDS_PARAMETER);
        if (expectedIds != null
                && !currentIds.equals(expectedIds)
                && !currentIds.equals(AdminApi.formatIds(membership.members()))) {
            throw new HttpException(
                    409,
                    "the members have changed from %s to %s; repeat the command".formatted(expectedIds, currentIds));
        }
        try {
            state.log().changeMembers(membership.members(), current).get();
        } catch (ExecutionException e) {
            throw new HttpException(503, requireNonNull(e.getCause()).getMessage());
        }
        // Without a requester: a revocation since the first step must not leave the directory inconsistent.
        var command = new ControlCommand.SetOrigins(membership.origins());
        state.commitCommand(command, null, CommandIds.deriveId(request, command));
        return Response.ofNoContent();
    }

    /** A gated node has no quorum, and its disk can predate a revocation, so the caller must also have the cluster secret. */
    private Response overrideGate(Request request) {
        Credential operator =
                Authenticator.requireRole(request, state.machine().getControl(), Credential.Role.OPERATOR);
        if (!secret.isValidProof(operator.tokenHash(), request.getHeader(AdminApi.SECRET_PROOF_HEADER))) {
            throw new HttpException(
                    403, "overriding the gate needs this network's cluster.secret besides an operator's token");
        }
        try {
            state.log().overrideGate();
        } catch (IllegalStateException e) {
            throw new HttpException(409, e.getMessage());
        }
        return Response.ofNoContent();
    }
}

package com.finchpost.origin.directory;

import static java.util.Objects.requireNonNull;

import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.config.AdvertisedUrl;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.InvitationRecord;
import com.finchpost.origin.control.JsonBodies;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.control.RegisterMirror;
import com.finchpost.origin.control.Tokens;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.origin.time.ClusterTime;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.oblivious.GatewayKey;
import com.finchpost.replica.enrolment.EnrolmentRequest;
import com.finchpost.replica.enrolment.MirrorStatement;
import com.finchpost.server.FairWorkQueue;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpException;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.Router;
import com.finchpost.server.TrafficClass;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/mirrors}: enrols a mirror by invitation, or updates it by its own key. */
public final class EnrolmentEndpoint {
    /** Every update reaches every mirror, so one mirror may not send them at will. */
    private static final Duration MIN_UPDATE_INTERVAL = Duration.ofSeconds(2);

    private final ReplicatedState state;
    private final String networkId;
    private final boolean allowPrivateAddresses;
    private final boolean isRebalancerEnabled;
    private final ClusterTime time;
    private final UrlChecker publicAddressChecker = new UrlChecker(AdvertisedUrl::checkPublic);
    private final Cache<String, Boolean> recentlyUpdatedKeys =
            Caffeine.newBuilder().expireAfterWrite(MIN_UPDATE_INTERVAL).build();

    private final FairWorkQueue verificationQueue = FairWorkQueue.createWithThread("enrolment");

    /** Anyone can sign a statement with a new key, so this proves no authorization. */
    private record VerifiedRequest(
            MirrorStatement statement, @Nullable String invitationHash) {}

    public EnrolmentEndpoint(ReplicatedState state, OriginConfig config, ClusterTime time) {
        this.state = state;
        this.time = time;
        networkId = config.decodeTrustRoot().policy().networkId();
        allowPrivateAddresses = config.allowPrivateAddresses();
        isRebalancerEnabled = config.settings().auditIntervalMillis() > 0;
    }

    public void registerRoutes(Router router, Executor executor) {
        router.post(
                EnrolmentRequest.PATH,
                TrafficClass.SYNC,
                EnrolmentRequest.MAX_BODY_BYTES,
                request -> verificationQueue
                        .submitTask(request, () -> verifyRequest(request))
                        .thenCompose(verified -> Handler.callAsync(executor, () -> handleEnrolment(verified))));
    }

    private VerifiedRequest verifyRequest(Request request) {
        EnrolmentRequest body = JsonBodies.decodeRequest(request, EnrolmentRequest.class);
        try {
            MirrorStatement statement = body.verifyStatement(networkId);
            if (statement.gatewayKey() != null) {
                var _ = GatewayKey.parse(statement.gatewayKey());
            }
            return new VerifiedRequest(
                    statement, body.invitationSecret() == null ? null : Tokens.hashToken(body.invitationSecret()));
        } catch (VerificationException e) {
            throw new HttpException(400, e.getMessage());
        }
    }

    private Response handleEnrolment(VerifiedRequest request) throws InterruptedException {
        MirrorStatement statement = request.statement();
        String invitationHash = request.invitationHash();
        // Reading the cluster time takes a lock that signing needs, so the credential is first checked without expiry.
        var _ = authorizeMirror(statement, invitationHash, Long.MIN_VALUE);
        long nowMillis = time.requireMillis();
        String operator = authorizeMirror(statement, invitationHash, nowMillis);
        ControlState control = state.requireControl();
        checkUrl(() -> AdvertisedUrl.checkSyntax(statement.url()));
        if (statement.gatewayKey() != null && state.machine().getLogFormat() < LogFormat.GATEWAY_KEYS) {
            throw new HttpException(
                    409,
                    "gateway_key needs log format " + LogFormat.GATEWAY_KEYS
                            + "; omit it until every origin node is upgraded");
        }

        // A dry run keeps refused and replayed statements away from the resolver, the planner and the log.
        MirrorRecord existing = control.mirrors().get(statement.id());
        if (existing != null
                && !existing.entry().isShield()
                && control.findInvitation(invitationHash, nowMillis)
                        .filter(InvitationRecord::admitsShields)
                        .isPresent()) {
            throw new HttpException(
                    409, "'" + statement.id() + "' is enrolled as a mirror; revoke it before it joins as a shield");
        }
        int shardCount = state.requireLayout(control).shardCount();
        MirrorRecord unplanned =
                simulateCommand(control, createCommand(statement, invitationHash, shardCount, List.of(), nowMillis));
        if (unplanned.equals(existing)) {
            return createResponse(unplanned);
        }
        if (existing == null || !existing.entry().url().equals(statement.url())) {
            checkNoAlias(control, statement);
        }
        if (existing != null && recentlyUpdatedKeys.asMap().putIfAbsent(statement.key(), true) != null) {
            throw new HttpException(429, "a mirror may send one update in " + MIN_UPDATE_INTERVAL.toSeconds() + " s");
        }
        if (!allowPrivateAddresses) {
            checkUrl(() -> publicAddressChecker.checkUrl(operator, statement.url()));
        }
        return createResponse(registerMirror(statement, invitationHash, operator));
    }

    private static Response createResponse(MirrorRecord mirror) {
        return JsonBodies.createResponse(mirror.entry())
                .withHeader(EnrolmentRequest.STATUS_REASON_HEADER, PublicReason.redactReason(mirror.statusReason()));
    }

    private RegisterMirror createCommand(
            MirrorStatement statement,
            @Nullable String invitationHash,
            int shardCount,
            List<Integer> shards,
            long nowMillis) {
        Integer initialWeight =
                state.machine().getLogFormat() < LogFormat.SLOW_START ? null : WeightScheduler.INITIAL_WEIGHT;
        return new RegisterMirror(statement, invitationHash, shardCount, shards, nowMillis, initialWeight);
    }

    private MirrorRecord registerMirror(MirrorStatement statement, @Nullable String invitationHash, String operator)
            throws InterruptedException {
        ControlState control = state.requireControl();
        long nowMillis = time.requireMillis();
        boolean isMeasured = state.requireStore().shardSizes().isFullyMeasured();
        ShardBudget budget = ShardBudget.of(state, control);
        List<Integer> shards = budget.planMirror(control, statement, operator, nowMillis);
        MirrorRecord existing = control.mirrors().get(statement.id());
        if (existing != null
                && (isQuotaLowered(existing, statement)
                        ? isRebalancerEnabled && !isMeasured
                        : isRebalancerEnabled || !isMeasured)
                && !shards.containsAll(existing.entry().shards())) {
            // File sizes include overwritten data. The rebalancer measures the shards, and then removes any excess
            // within its limits on last shards.
            shards = existing.entry().shards();
        }
        RegisterMirror command = createCommand(statement, invitationHash, budget.shardCount(), shards, nowMillis);
        MirrorRecord result = simulateCommand(control, command);
        if (result.entry().isShield() && existing == null && shards.size() < budget.shardCount()) {
            throw new HttpException(
                    409,
                    "a shield needs all %d shards, but a disk quota of %d bytes holds %d; raise --disk-quota"
                            .formatted(budget.shardCount(), statement.diskQuotaBytes(), shards.size()));
        }
        state.commitCommand(command, null);
        return result;
    }

    private static boolean isQuotaLowered(MirrorRecord existing, MirrorStatement statement) {
        MirrorRecord.Enrolment enrolment = existing.enrolment();
        return enrolment == null || statement.diskQuotaBytes() < enrolment.diskQuotaBytes();
    }

    private static MirrorRecord simulateCommand(ControlState control, RegisterMirror command) {
        try {
            return requireNonNull(
                    command.applyTo(control).mirrors().get(command.statement().id()));
        } catch (IllegalArgumentException e) {
            throw new HttpException(409, e.getMessage());
        }
    }

    /** Refuses another spelling of a listed URL. Audits detect the aliases that only DNS or a proxy reveals. */
    private static void checkNoAlias(ControlState control, MirrorStatement statement) {
        String url = AdvertisedUrl.normalizeUrl(statement.url());
        for (DirectoryEntry other : Iterables.concat(control.origins().values(), control.listMirrorEntries())) {
            if (!other.id().equals(statement.id())
                    && AdvertisedUrl.normalizeUrl(other.url()).equals(url)) {
                throw new HttpException(409, "url " + statement.url() + " belongs to node '" + other.id() + "'");
            }
        }
    }

    /** Returns the mirror's operator. */
    private String authorizeMirror(MirrorStatement statement, @Nullable String invitationHash, long nowMillis) {
        if (findOperator(statement, invitationHash, nowMillis).isEmpty()) {
            // This node may not have applied the invitation or the first enrolment yet.
            state.awaitSharedBarrier();
        }
        return findOperator(statement, invitationHash, nowMillis)
                .orElseThrow(
                        () -> new HttpException(
                                403,
                                "the mirror's key is not enrolled, and the invitation is missing, exhausted, expired or revoked"));
    }

    private Optional<String> findOperator(MirrorStatement statement, @Nullable String invitationHash, long nowMillis) {
        ControlState control = state.requireControl();
        MirrorRecord existing = control.mirrors().get(statement.id());
        if (existing != null && existing.entry().key().equals(statement.key())) {
            return Optional.of(existing.entry().operator());
        }
        return control.findInvitation(invitationHash, nowMillis).map(InvitationRecord::operator);
    }

    private static void checkUrl(Runnable check) {
        try {
            check.run();
        } catch (IllegalArgumentException e) {
            throw new HttpException(400, e.getMessage());
        }
    }
}

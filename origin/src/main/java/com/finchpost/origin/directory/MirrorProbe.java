package com.finchpost.origin.directory;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.finchpost.origin.control.AuditResult;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.ForkEvidence;
import com.finchpost.replica.Replica;
import com.finchpost.replica.TrustHistory;
import com.finchpost.server.HttpServer;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import com.google.common.base.Ascii;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One audit: the lookup that a new client would send, verified as a client would verify it. */
final class MirrorProbe {
    static final String UNREACHABLE_REASON_PREFIX = "unreachable: ";

    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration NOTICE_TIMEOUT = Duration.ofSeconds(1);

    /** About 25 attempts, of which a mirror at eight times its capacity answers one with a probability of 96%. */
    private static final Duration BUSY_RETRY_DELAY = Duration.ofMillis(150);

    /** No attempt starts with less of {@link #TIMEOUT} left, so that a refusal is not reported as a timeout. */
    private static final Duration MIN_ATTEMPT_TIMEOUT = Duration.ofSeconds(1);

    private static final String STATUS_PATH = "/v1/status";
    private static final int MAX_STATUS_BYTES = 256 * 1024;

    /** An honest mirror is seconds behind. Beyond this it is of little use, although clients still accept its root. */
    static final Duration MAX_LAG = Duration.ofSeconds(60);

    /** Each audit gets a new transport: an old connection or TLS session hides a closed port or an expired certificate. */
    private final Supplier<HttpTransport> transports;

    private final Replica replica;

    private final ConnectivityCheck connectivity;
    private final ResolverCheck resolver;

    /** The member of {@code GET /v1/status} that names a node. Ids are unique among mirrors and origin nodes. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    record NodeIdentity(String id) {}

    MirrorProbe(
            Supplier<HttpTransport> transports,
            Replica replica,
            ConnectivityCheck connectivity,
            ResolverCheck resolver) {
        this.resolver = resolver;
        this.connectivity = connectivity;
        this.replica = replica;
        this.transports = transports;
    }

    /** Throws {@link TransportException} for a failure of this node, which says nothing about {@code mirror}. */
    AuditResult auditMirror(DirectoryEntry mirror, Query query, ControlState control, long nowMillis)
            throws InterruptedException, TransportException {
        AuditResult result = probeMirror(mirror, query, control, nowMillis);
        return resolver.isIpv6Only(mirror.url())
                ? new AuditResult(
                        mirror.id(),
                        mirror.url(),
                        result.status(),
                        result.reason() + MirrorRecord.IPV6_ONLY_REASON_SUFFIX)
                : result;
    }

    private AuditResult probeMirror(DirectoryEntry mirror, Query query, ControlState control, long nowMillis)
            throws InterruptedException, TransportException {
        String url = mirror.url() + ReadPaths.LOOKUP + "?q=" + BinaryParameters.encode(query.encode());
        HttpResponse response;
        NodeIdentity identity = null;
        try (HttpTransport transport = transports.get()) {
            response = fetchUnlessBusy(transport, HttpRequest.get(url).withMaxResponseBytes(query.getMaxAnswerBytes()));
            if (response.status() == 200) {
                sendNotice(transport, mirror);
                identity = fetchIdentity(transport, mirror);
            }
            checkForkEvidence(transport, mirror);
        } catch (TransportException e) {
            if (e.isLocal() || resolver.isResolverFailure(mirror.url()) || connectivity.isConnectivityLost()) {
                throw e;
            }
            return createResult(mirror, DirectoryEntry.Status.OFFLINE, UNREACHABLE_REASON_PREFIX + e.getMessage());
        }
        if (identity != null && !identity.id().equals(mirror.id())) {
            return createResult(
                    mirror,
                    DirectoryEntry.Status.OFFLINE,
                    MirrorRecord.ALIAS_REASON_PREFIX + "'" + identity.id() + "'");
        }
        String trackingHeader = TrackingHeaders.findHeaderName(response);
        if (trackingHeader != null) {
            return createResult(
                    mirror,
                    DirectoryEntry.Status.DELISTED,
                    "the response header " + trackingHeader + " can identify a browser; remove it in the proxy or CDN");
        }
        return response.status() == 200
                ? checkAnswer(mirror, response.body(), query, control, nowMillis)
                : createResult(mirror, DirectoryEntry.Status.OFFLINE, "lookup ended with status " + response.status());
    }

    /**
     * Repeats a refused lookup within {@link #TIMEOUT}. A busy mirror answers one of the attempts, and one that only says
     * that it is busy fails as soon as a silent one.
     */
    private static HttpResponse fetchUnlessBusy(HttpTransport transport, HttpRequest request)
            throws InterruptedException, TransportException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        Duration retryPeriod = TIMEOUT.minus(MIN_ATTEMPT_TIMEOUT).minus(BUSY_RETRY_DELAY);
        for (Duration timeout = TIMEOUT;
                ;
                timeout = Comparators.max(TIMEOUT.minus(stopwatch.elapsed()), MIN_ATTEMPT_TIMEOUT)) {
            try {
                HttpResponse response = transport.fetchResponse(request.withTimeout(timeout));
                boolean isBusy = response.getRetryAfter()
                        .filter(delay -> delay.compareTo(TIMEOUT) < 0)
                        .isPresent();
                if (response.status() == 200 || !isBusy || stopwatch.elapsed().compareTo(retryPeriod) > 0) {
                    return response;
                }
            } catch (TransportException e) {
                if (e.getReason() != TransportException.Reason.HANDSHAKE_CLOSED
                        || stopwatch.elapsed().compareTo(retryPeriod) > 0) {
                    throw e;
                }
            }
            Thread.sleep(BUSY_RETRY_DELAY);
        }
    }

    /** Returns null if a reverse proxy hides both the status and the header of a refused lookup. */
    private static @Nullable NodeIdentity fetchIdentity(HttpTransport transport, DirectoryEntry mirror)
            throws InterruptedException {
        try {
            HttpResponse response = transport.fetchResponse(HttpRequest.get(mirror.url() + STATUS_PATH)
                    .withTimeout(TIMEOUT)
                    .withMaxResponseBytes(MAX_STATUS_BYTES));
            if (response.status() == 200) {
                return Json.decode(response.body(), NodeIdentity.class);
            }
        } catch (TransportException | IllegalArgumentException _) {
            // A proxy may also close the connection, or serve a page of its own.
        }
        try {
            String id = transport
                    .fetchResponse(HttpRequest.get(mirror.url() + ReadPaths.LOOKUP)
                            .withTimeout(TIMEOUT)
                            .withMaxResponseBytes(MAX_STATUS_BYTES))
                    .getHeader(HttpServer.NODE_ID_HEADER);
            return id == null ? null : new NodeIdentity(id);
        } catch (TransportException _) {
            return null;
        }
    }

    /** A mirror follows the new history within seconds, so its current root rarely shows a short fork. */
    private void checkForkEvidence(HttpTransport transport, DirectoryEntry mirror) throws InterruptedException {
        try {
            HttpResponse response = transport.fetchResponse(HttpRequest.get(mirror.url() + ForkEvidence.PATH)
                    .withTimeout(TIMEOUT)
                    .withMaxResponseBytes(ForkEvidence.MAX_BYTES));
            if (response.status() == 200) {
                replica.checkForFork(Json.decode(response.body(), ForkEvidence.class));
            }
        } catch (TransportException | VerificationException | IllegalArgumentException _) {
            // No effect on the audit's result: a recovery also invalidates an honest mirror's evidence.
        }
    }

    /** Lets the mirror subtract the lookup from its clients'. Sent afterwards, so that the mirror cannot prefer audits. */
    private static void sendNotice(HttpTransport transport, DirectoryEntry mirror) throws InterruptedException {
        try {
            transport.fetchResponse(HttpRequest.post(mirror.url() + ReadPaths.AUDIT_NOTICE, new byte[0])
                    .withTimeout(NOTICE_TIMEOUT)
                    .withMaxResponseBytes(0));
        } catch (TransportException _) {
            // The notice has no effect on the audit's result.
        }
    }

    private AuditResult checkAnswer(
            DirectoryEntry mirror, byte[] body, Query query, ControlState control, long nowMillis) {
        Answer answer;
        try {
            answer = Answer.decode(body);
        } catch (VerificationException _) {
            // More likely a misconfigured reverse proxy than a forgery, so the mirror can return by itself.
            return createResult(mirror, DirectoryEntry.Status.OFFLINE, "the response is not an answer");
        }
        VersionHeader header = answer.getRoot().header();
        List<TrustRoot> trustRoots = control.listTrustRoots();
        try {
            new TrustHistory(trustRoots).selectRoot(header.keyEpoch()).verifyRoot(answer.getRoot());
            replica.checkForFork(answer.getRoot());
            answer.verifyProof(TreeId.DATA, query);
        } catch (VerificationException e) {
            return createResult(
                    mirror,
                    e.getReason().provesMisbehavior() ? DirectoryEntry.Status.DELISTED : DirectoryEntry.Status.OFFLINE,
                    e.getReason().getWireName() + ": " + e.getMessage());
        }
        // Right after a rotation this is a passing failure, and it takes three to change the status.
        if (header.keyEpoch() < trustRoots.getLast().getKeyEpoch()) {
            return createResult(
                    mirror,
                    DirectoryEntry.Status.OFFLINE,
                    "the root is of the replaced key epoch " + header.keyEpoch());
        }
        long lagMillis = nowMillis - header.timestampMillis();
        return lagMillis > MAX_LAG.toMillis()
                ? createResult(mirror, DirectoryEntry.Status.OFFLINE, "the root is " + lagMillis / 1000 + " s old")
                : createResult(mirror, DirectoryEntry.Status.ONLINE, "audit passed");
    }

    /** The reason may quote the mirror and is shown in terminals, so it is bounded and has no control characters. */
    private static AuditResult createResult(DirectoryEntry mirror, DirectoryEntry.Status status, String reason) {
        return new AuditResult(
                mirror.id(), mirror.url(), status, Ascii.truncate(reason.replaceAll("[^ -~]", "?"), 200, "..."));
    }
}

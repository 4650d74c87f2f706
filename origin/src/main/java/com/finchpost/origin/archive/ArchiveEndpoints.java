package com.finchpost.origin.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.consensus.CommittedEntry;
import com.finchpost.consensus.LogStatus;
import com.finchpost.consensus.Member;
import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.control.Authenticator;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.JsonBodies;
import com.finchpost.origin.control.KeyEpoch;
import com.finchpost.origin.state.StateHead;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpException;
import com.finchpost.server.Metrics;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.Router;
import com.finchpost.server.TrafficClass;
import com.finchpost.store.PurgeRequest;
import com.finchpost.store.StoreSnapshot;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An origin node's side of the archive: it serves the committed log, and learns from the archiver or its peers what is stored. */
public final class ArchiveEndpoints {
    public static final Duration PEER_POLL_INTERVAL = Duration.ofMillis(250);

    /** A reachable archiver normally reports a version sooner. */
    private static final Duration PEER_POLL_LAG = Duration.ofMillis(500);

    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

    /** The archiver's token hash follows it, except from a node of release 0.6.0. */
    private static final String PEER_REQUEST_PREFIX = "archive";

    private static final int MAX_REPORT_BYTES = 4096;

    private final ReplicatedState state;
    private final ArchiveTracker tracker;

    public ArchiveEndpoints(ReplicatedState state, ArchiveTracker tracker) {
        this.state = state;
        this.tracker = tracker;
    }

    public static boolean isPeerRequest(byte[] request) {
        return new String(request, UTF_8).startsWith(PEER_REQUEST_PREFIX);
    }

    /** Returns the encoded progress of the credential that {@code request} names. */
    public static byte[] answerPeerRequest(byte[] request, ArchiveTracker tracker) {
        String tokenHash = new String(request, UTF_8).substring(PEER_REQUEST_PREFIX.length());
        return Json.encode(tokenHash.isEmpty() ? tracker.getProgress() : tracker.getProgress(tokenHash));
    }

    public void registerRoutes(Router router, Executor executor) {
        router.post(
                ArchiveApi.PROGRESS_PATH,
                TrafficClass.OPERATIONS,
                MAX_REPORT_BYTES,
                Handler.ofBlocking(executor, this::exchangeProgress));
        router.get(ArchiveApi.LOG_PATH, TrafficClass.OPERATIONS, Handler.ofBlocking(executor, this::readLog));
    }

    public void registerGauges(Metrics metrics, InstantSource clock) {
        metrics.registerGauge(
                "finchpost_origin_archive_configured",
                "1 if an archiver's credential exists.",
                () -> hasArchive() ? 1 : 0);
        metrics.registerGauge(
                "finchpost_origin_archive_lag_seconds",
                "Time since this node signed the oldest version that the archive may lack; 0 without an archive.",
                () -> hasArchive() ? tracker.measureLag().toMillis() / 1e3 : 0);
        metrics.registerGauge(
                "finchpost_origin_archive_base_age_seconds",
                "Age of the archive's newest base backup, if known.",
                () -> {
                    long baseMillis = tracker.getProgress().baseMillis();
                    return hasArchive() && baseMillis > 0 ? (clock.millis() - baseMillis) / 1e3 : Double.NaN;
                });
    }

    /** Call it once per {@link #PEER_POLL_INTERVAL}. It does not wait, so a silent peer delays no other. */
    public void pollPeers() {
        String tokenHash = refreshCredential();
        if (tokenHash == null || tracker.measureLag().compareTo(PEER_POLL_LAG) <= 0) {
            return;
        }
        // A reply arrives on a thread that must not read the store.
        StateHead head = state.requireStore().readHead();
        LogStatus status = state.log().getStatus();
        Set<String> memberIds = status.members().stream().map(Member::id).collect(Collectors.toSet());
        for (String id : memberIds) {
            var _ = state.log()
                    .sendRequest(id, (PEER_REQUEST_PREFIX + tokenHash).getBytes(UTF_8), PEER_TIMEOUT)
                    .thenApply(reply ->
                            Json.decode(reply, ArchiveApi.Progress.class).limitTo(head, status.commitIndex()))
                    .thenAccept(progress -> tracker.updateReports(
                            tokenHash, reports -> reports.recordPeerReply(id, memberIds, progress)));
        }
    }

    /** Returns what the loss of every origin disk would cost beyond the archive's promise, if anything. */
    public @Nullable String findWarning() {
        if (!hasArchive()) {
            return "the network has no archive, so a restore depends on the mirrors; see 'finchpost archive init'";
        }
        if (!tracker.isBypassed()) {
            return null;
        }
        return "the archive is behind, and roots are released without it; "
                + (tracker.getArchiveCount() > 1
                        ? "several archives have reported with one credential, and all count until its token is replaced"
                        : "see the archiver's log");
    }

    /** Returns the version through which the archive is purged; unlimited without an archive. */
    public long getPurgedVersion() {
        return hasArchive() ? tracker.getProgress().purgedVersion() : Long.MAX_VALUE;
    }

    /** Blocks until an archive that keeps up has this node's last version. */
    public void awaitLastSeal() throws InterruptedException {
        if (hasArchive()) {
            tracker.awaitLastSeal();
        }
    }

    private boolean hasArchive() {
        return refreshCredential() != null;
    }

    /** Returns the hash of the archiver's token, if there is one, and passes it to the tracker. */
    private synchronized @Nullable String refreshCredential() {
        String tokenHash = state.machine().getControl().credentials().values().stream()
                .filter(credential -> credential.role() == Credential.Role.ARCHIVER)
                .map(Credential::tokenHash)
                .findFirst()
                .orElse(null);
        tracker.setCredential(tokenHash);
        return tokenHash;
    }

    private Response exchangeProgress(Request request) {
        UUID historyId = authenticateRequest(request);
        ArchiveApi.Report report = JsonBodies.decodeRequest(request, ArchiveApi.Report.class);
        List<String> trustRoots = state.machine().getControl().keyEpochs().stream()
                .map(KeyEpoch::trustRoot)
                .toList();
        try (StoreSnapshot snapshot = state.requireStore().records().openSnapshot()) {
            StateHead head = StateHead.read(snapshot);
            if (historyId.equals(report.historyId()) && hasArchive()) {
                ArchiveApi.Progress progress =
                        report.progress().limitTo(head, state.log().getStatus().commitIndex());
                tracker.updateReports(
                        Authenticator.requireTokenHash(request),
                        reports -> reports.recordReport(request.getHeader(ArchiveApi.ARCHIVE_ID_HEADER), progress));
            }
            return JsonBodies.createResponse(new ArchiveApi.NodeState(
                            historyId,
                            head.version(),
                            head.position(),
                            PurgeRequest.readVersion(snapshot),
                            tracker.listSealsAfter(report.knownVersion()),
                            state.machine().getControl().origins().values().stream()
                                    .map(DirectoryEntry::url)
                                    .toList(),
                            ArchiveApi.digestTrustRoots(trustRoots).equals(report.trustDigest())
                                    ? List.of()
                                    : trustRoots))
                    .withHeader(ArchiveApi.SIGNED_MILLIS_HEADER, Long.toString(head.timestampMillis()));
        }
    }

    private Response readLog(Request request) throws IOException {
        UUID historyId = authenticateRequest(request);
        if (!historyId.toString().equals(request.requireParameter("history"))) {
            throw new HttpException(409, "this origin node has history " + historyId);
        }
        long firstIndex = request.requireLongParameter("first");
        long lastIndex = request.requireLongParameter("last");
        if (firstIndex < 1 || lastIndex < firstIndex) {
            throw new HttpException(
                    400, "expected 1 <= first <= last, found %d and %d".formatted(firstIndex, lastIndex));
        }
        boolean isDigest = "true".equals(request.getParameter("digest"));
        long requiredIndex = isDigest ? lastIndex : firstIndex;
        if (requiredIndex > state.log().getStatus().commitIndex()) {
            throw new HttpException(503, "this origin node has not committed log entry " + requiredIndex);
        }
        String previousDigest = state.log()
                .readCommittedEntry(firstIndex - 1)
                .map(LogBatch::digestEntry)
                .orElse(null);
        List<CommittedEntry> entries = new ArrayList<>();
        long byteCount = 0;
        for (long index = firstIndex; index <= lastIndex && byteCount < LogBatch.TARGET_BYTES; index++) {
            CommittedEntry entry = state.log().readCommittedEntry(index).orElse(null);
            if (entry == null) {
                break;
            }
            entries.add(entry);
            byteCount += LogBatch.measureEntry(entry);
        }
        if (entries.isEmpty()) {
            throw new HttpException(
                    ArchiveApi.STATUS_COMPACTED, "this origin node has compacted log entry " + firstIndex);
        }
        LogBatch batch = new LogBatch(previousDigest, entries);
        return Response.ofBinary(isDigest ? batch.digestEntries() : batch.encode());
    }

    /** Returns this node's history. It needs no quorum, because the last versions before a loss of that must be archived too. */
    private UUID authenticateRequest(Request request) {
        Authenticator.requireTokenHash(request);
        UUID historyId = state.log().getHistoryId();
        if (historyId == null || !state.log().isDiskCurrent() || state.machine().isDisputed()) {
            throw new HttpException(503, "this origin node is catching up, or its history is disputed");
        }
        Authenticator.requireRole(request, state.machine().getControl(), Credential.Role.ARCHIVER);
        return historyId;
    }
}

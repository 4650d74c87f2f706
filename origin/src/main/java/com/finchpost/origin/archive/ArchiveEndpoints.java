package com.finchpost.origin.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.consensus.CommittedEntry;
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
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** An origin node's side of the archive: it serves the committed log, and learns from the archiver or its peers what is stored. */
public final class ArchiveEndpoints {
    public static final Duration PEER_POLL_INTERVAL = Duration.ofMillis(250);

    /** A reachable archiver normally reports a version sooner. */
    private static final Duration PEER_POLL_LAG = Duration.ofMillis(500);

    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);
    private static final byte[] PEER_REQUEST = "archive".getBytes(UTF_8);
    private static final int MAX_REPORT_BYTES = 4096;

    private final ReplicatedState state;
    private final ArchiveTracker tracker;

    public ArchiveEndpoints(ReplicatedState state, ArchiveTracker tracker) {
        this.state = state;
        this.tracker = tracker;
    }

    /** The reply to such a request is the encoded {@link ArchiveTracker#getProgress}. */
    public static boolean isPeerRequest(byte[] request) {
        return Arrays.equals(request, PEER_REQUEST);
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
        if (hasArchive() && tracker.measureLag().compareTo(PEER_POLL_LAG) > 0) {
            for (Member member : state.log().getStatus().members()) {
                var _ = state.log()
                        .sendRequest(member.id(), PEER_REQUEST, PEER_TIMEOUT)
                        .thenAccept(reply -> tracker.recordProgress(Json.decode(reply, ArchiveApi.Progress.class)));
            }
        }
    }

    /** Returns what the loss of every origin disk would cost beyond the archive's promise, if anything. */
    public @Nullable String findWarning() {
        if (!hasArchive()) {
            return "the network has no archive, so a restore depends on the mirrors; see 'finchpost archive init'";
        }
        return tracker.isBypassed()
                ? "the archive is behind, and roots are released without it; see the archiver's log"
                : null;
    }

    /** Returns the version through which the archive is purged; unlimited without an archive. */
    public long getPurgedVersion() {
        return hasArchive() ? tracker.getProgress().purgedVersion() : Long.MAX_VALUE;
    }

    private boolean hasArchive() {
        return state.machine().getControl().hasArchiver();
    }

    private Response exchangeProgress(Request request) {
        UUID historyId = authenticateRequest(request);
        ArchiveApi.Report report = JsonBodies.decodeRequest(request, ArchiveApi.Report.class);
        if (historyId.equals(report.historyId())) {
            tracker.recordProgress(report.progress());
        }
        List<String> trustRoots = state.machine().getControl().keyEpochs().stream()
                .map(KeyEpoch::trustRoot)
                .toList();
        try (StoreSnapshot snapshot = state.requireStore().records().openSnapshot()) {
            StateHead head = StateHead.read(snapshot);
            return JsonBodies.createResponse(new ArchiveApi.NodeState(
                    historyId,
                    head.version(),
                    head.position(),
                    PurgeRequest.readVersion(snapshot),
                    tracker.listSealsAfter(report.knownVersion()),
                    state.machine().getControl().origins().values().stream()
                            .map(DirectoryEntry::url)
                            .toList(),
                    ArchiveApi.digestTrustRoots(trustRoots).equals(report.trustDigest()) ? List.of() : trustRoots));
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
        if (firstIndex > state.log().getStatus().commitIndex()) {
            throw new HttpException(503, "this origin node has not committed log entry " + firstIndex);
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
        return Response.ofBinary(new LogBatch(previousDigest, entries).encode());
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

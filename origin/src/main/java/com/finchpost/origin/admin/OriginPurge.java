package com.finchpost.origin.admin;

import com.finchpost.files.DiskUsage;
import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.JsonBodies;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.state.LogIndexTable;
import com.finchpost.origin.state.StateHead;
import com.finchpost.replica.PurgeStatus;
import com.finchpost.replica.cache.EntryCache;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpServer;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.TrafficClass;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.PurgeRequest;
import com.finchpost.store.StoreSnapshot;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Forced erasure, and the version through which this node's store, log, checkpoints and page file are purged. */
public final class OriginPurge {
    public static final Duration INTERVAL = Duration.ofSeconds(1);
    static final String PATH = "/v1/admin/purge";

    private final ReplicatedState state;
    private final Path backupDirectory;
    private final EntryCache cache;
    private volatile long purgedVersion;

    /** The reply to a request: nodes will purge through {@code version}. */
    record Requested(long version) {}

    public OriginPurge(ReplicatedState state, Path backupDirectory, EntryCache cache) {
        this.state = state;
        this.backupDirectory = backupDirectory;
        this.cache = cache;
    }

    /** The reported version also waits for {@code archivePurgedVersion}, since the archive has no endpoint of its own. */
    public void registerRoutes(HttpServer server, Executor executor, LongSupplier archivePurgedVersion) {
        server.getRouter().post(PATH, TrafficClass.OPERATIONS, 2, Handler.ofBlocking(executor, this::requestPurge));
        PurgeStatus.register(
                server, () -> Longs.min(purgedVersion, cache.getPurgedVersion(), archivePurgedVersion.getAsLong()));
    }

    /** Call it once per {@link #INTERVAL}, from one thread. */
    public void advancePurge() throws IOException {
        MerkleStore records = state.requireStore().records();
        try (StoreSnapshot snapshot = records.openSnapshot()) {
            records.recordVersion(StateHead.read(snapshot).version());
            long storeVersion = records.getPurgedVersion();
            // The store takes longer than a running follower needs for the entries, so none has to copy a checkpoint.
            if (storeVersion >= PurgeRequest.readVersion(snapshot)) {
                state.log().requestPurge(LogIndexTable.readPurgeIndex(snapshot));
            }
            // A checkpoint has links to the files that the purge replaced. Any later one is made of purged files.
            if (DiskUsage.measureBytes(backupDirectory) == 0) {
                long logVersion =
                        LogIndexTable.findVersionThrough(snapshot, state.log().getPurgedIndex());
                purgedVersion = Math.max(purgedVersion, Math.min(storeVersion, logVersion));
            }
        }
    }

    private Response requestPurge(Request request) throws InterruptedException {
        state.authenticateAfterBarrier(request, Credential.Role.OPERATOR);
        long version = Longs.fromByteArray(state.commitEntry(new LogEntry.Purge()));
        state.awaitSeal();
        return JsonBodies.createResponse(new Requested(version));
    }
}

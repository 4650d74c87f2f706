package com.finchpost.origin.setup;

import com.finchpost.consensus.LogPosition;
import com.finchpost.origin.control.ClusterSecret;
import com.finchpost.origin.state.OriginStateMachine;
import com.finchpost.origin.state.SealedVersion;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.store.StoreSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies a {@link SurvivorLog} to a copy of its store. The resulting signatures are not published. */
final class LogReplay implements OriginStateMachine.Listener {
    private final List<VersionHeader> headers = new ArrayList<>();
    private volatile @Nullable Throwable fatalError;

    private LogReplay() {}

    /** Returns the versions that {@code log} seals, oldest first. The store in {@code storeDirectory} must be closed. */
    static List<VersionHeader> replayLog(SurvivorLog log, Path storeDirectory, ClusterSecret secret)
            throws IOException {
        LogReplay replay = new LogReplay();
        try (OriginStateMachine machine = new OriginStateMachine(storeDirectory, secret, replay)) {
            // A restore resets the log position, so the terms are irrelevant.
            log.readContiguousEntries((index, entry) -> {
                if (entry != null) {
                    var _ = machine.apply(new LogPosition(0, index), entry);
                }
            });
            if (machine.isDisputed()) {
                throw new IOException("the survivor's log has the manifest hash of another history than its store;"
                        + " pass another node's data/store or a backup as --backup");
            }
            List<VersionHeader> sealedHeaders = List.copyOf(replay.headers);
            // The other nodes can have sealed and acknowledged the entries after this log's last seal.
            LogPosition endPosition = new LogPosition(0, log.getLastIndex() + 1);
            var _ = machine.apply(endPosition, machine.createSeal(0).encode());
            if (!machine.makeDurable().equals(endPosition) || replay.fatalError != null) {
                throw new IOException("cannot commit the survivor's log to " + storeDirectory, replay.fatalError);
            }
            return sealedHeaders;
        }
    }

    @Override
    public void handleSeal(SealedVersion version, StoreSnapshot snapshot) {
        headers.add(version.root().header());
        snapshot.close();
    }

    @Override
    public byte[] handlePeerRequest(byte[] request) {
        throw new UnsupportedOperationException("a replay has no peers");
    }

    @Override
    public void handleFatalError(Throwable cause) {
        fatalError = cause;
    }
}

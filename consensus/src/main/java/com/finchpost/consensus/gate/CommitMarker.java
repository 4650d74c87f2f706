package com.finchpost.consensus.gate;

import com.finchpost.consensus.LogConfig;
import com.finchpost.consensus.LogPosition;
import java.io.IOException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Keeps the last applied position across a restart, so that a node can apply its log that far without a leader. Thread-safe. */
public final class CommitMarker implements AutoCloseable {
    private final @Nullable RestartMarker marker;

    public CommitMarker(LogConfig config, UUID historyId) throws IOException {
        marker = RestartMarker.open(config, historyId, "commit-v1");
    }

    public synchronized LogPosition readPosition() throws IOException {
        Watermark stored = marker == null ? null : marker.read();
        return stored == null ? LogPosition.INITIAL : stored.position();
    }

    public synchronized void writePosition(LogPosition committed) throws IOException {
        if (marker != null && readPosition().isBefore(committed)) {
            marker.write(new Watermark(committed.term(), committed));
        }
    }

    @Override
    public synchronized void close() throws IOException {
        if (marker != null) {
            marker.close();
        }
    }
}

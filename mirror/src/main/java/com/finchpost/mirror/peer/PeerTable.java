package com.finchpost.mirror.peer;

import com.finchpost.protocol.directory.DirectoryEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that a mirror knows: the newest directory that it has verified or, before the first, its configured seeds,
 * which list no shards. The returned lists are immutable, and the same instances until the next update. Thread-safe.
 */
public final class PeerTable {
    private record State(
            long revision,
            List<DirectoryEntry> mirrors,
            List<DirectoryEntry> origins,
            @Nullable DirectoryEntry ownEntry) {}

    private final String ownId;
    private final String ownRegion;
    private volatile State state = new State(0, List.of(), List.of(), null);

    public PeerTable(String ownId, String ownRegion, List<DirectoryEntry> mirrors, List<DirectoryEntry> origins) {
        this.ownId = ownId;
        this.ownRegion = ownRegion;
        setDirectory(mirrors, origins);
    }

    /** Replaces the known nodes. {@code mirrors} may include this mirror. */
    public synchronized void setDirectory(List<DirectoryEntry> mirrors, List<DirectoryEntry> origins) {
        state = new State(
                state.revision() + 1,
                mirrors.stream().filter(mirror -> !mirror.id().equals(ownId)).toList(),
                List.copyOf(origins),
                mirrors.stream()
                        .filter(mirror -> mirror.id().equals(ownId))
                        .findFirst()
                        .orElse(null));
    }

    public String getOwnId() {
        return ownId;
    }

    public String getOwnRegion() {
        return ownRegion;
    }

    /** Returns a positive number that increases with each update. */
    public long getRevision() {
        return state.revision();
    }

    /** Returns the other mirrors, offline and delisted ones included. */
    public List<DirectoryEntry> getMirrors() {
        return state.mirrors();
    }

    public List<DirectoryEntry> getOrigins() {
        return state.origins();
    }

    public @Nullable DirectoryEntry getOwnEntry() {
        return state.ownEntry();
    }
}

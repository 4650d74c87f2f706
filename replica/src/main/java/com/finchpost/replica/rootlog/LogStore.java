package com.finchpost.replica.rootlog;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.rootlog.LogProof;
import com.finchpost.protocol.rootlog.LogQuery;
import com.finchpost.protocol.rootlog.PublishedCheckpoint;
import com.finchpost.protocol.rootlog.Tile;
import com.finchpost.protocol.rootlog.TiledLog;
import com.finchpost.protocol.version.SignedRoot;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** A node's copy of each key epoch's log. A log only grows. Thread-safe; methods can read the disk. */
public interface LogStore {
    /** Returns the newest key epoch that has a checkpoint here, or 0. */
    long findNewestKeyEpoch();

    /** Returns the newest checkpoint up to which this store has the entries, or null. */
    @Nullable
    PublishedCheckpoint readCheckpoint(long keyEpoch);

    /** Returns the index of the oldest retained entry. */
    long readFirstIndex(long keyEpoch);

    /** Returns the tile at its largest stored width, or null. */
    byte @Nullable [] readTile(long keyEpoch, Tile tile);

    default TiledLog openLog(long keyEpoch) {
        return new TiledLog(tile -> readTile(keyEpoch, tile));
    }

    /**
     * Proves the entry of each version, or the nearest retained root. Throws {@link NoSuchElementException} if a tile is
     * missing.
     */
    default LogProof proveVersions(Checkpoint checkpoint, LogQuery query) {
        TiledLog log = openLog(checkpoint.keyEpoch());
        long lastIndex = checkpoint.size() - 1;
        long lastVersion = SignedRoot.parseText(log.readEntry(lastIndex))
                .orElseThrow(() -> new NoSuchElementException("entry " + lastIndex + " is not a root"))
                .version();
        long firstRootIndex =
                Math.min(lastIndex, Math.max(checkpoint.keyEpoch(), readFirstIndex(checkpoint.keyEpoch())));
        List<LogProof.Entry> entries = new ArrayList<>();
        for (LogQuery.Item item : query.items()) {
            long index = Math.clamp(
                    lastIndex - LongMath.saturatedSubtract(lastVersion, Math.min(item.version(), lastVersion)),
                    firstRootIndex,
                    lastIndex);
            entries.add(new LogProof.Entry(
                    index, log.readLeafHash(index).equals(item.leafHash()) ? Bytes.EMPTY : log.readEntry(index)));
        }
        return log.proveEntries(checkpoint, entries);
    }
}

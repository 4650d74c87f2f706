package com.finchpost.origin.rootlog;

import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.state.OnlineSigner;
import com.finchpost.origin.state.RootLogTable;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.rootlog.PublishedCheckpoint;
import com.finchpost.protocol.rootlog.Tile;
import com.finchpost.replica.rootlog.LogStore;
import com.finchpost.store.StoreSnapshot;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The logs of roots at the latest sealed version. Methods throw status 503 while the node has no trustworthy state. */
public record OriginLogStore(ReplicatedState state) implements LogStore {
    @Override
    public long findNewestKeyEpoch() {
        long keyEpoch =
                state.requireControl().keyEpochs().getLast().decodeTrustRoot().getKeyEpoch();
        while (keyEpoch > 0 && readCheckpoint(keyEpoch) == null) {
            keyEpoch--;
        }
        return keyEpoch;
    }

    @Override
    public @Nullable PublishedCheckpoint readCheckpoint(long keyEpoch) {
        try (StoreSnapshot snapshot = openSnapshot()) {
            return RootLogTable.readCheckpoint(snapshot, keyEpoch);
        }
    }

    @Override
    public long readFirstIndex(long keyEpoch) {
        return 0;
    }

    @Override
    public byte @Nullable [] readTile(long keyEpoch, Tile tile) {
        try (StoreSnapshot snapshot = openSnapshot()) {
            return RootLogTable.readTile(snapshot, keyEpoch, tile);
        }
    }

    /** Returns the number of entries, also of those that no checkpoint covers yet. */
    long readSize(long keyEpoch) {
        try (StoreSnapshot snapshot = openSnapshot()) {
            return RootLogTable.readSize(snapshot, keyEpoch);
        }
    }

    Optional<Checkpoint> signCheckpoint(OnlineSigner signer) {
        try (StoreSnapshot snapshot = openSnapshot()) {
            return RootLogTable.signCheckpoint(snapshot, signer);
        }
    }

    private StoreSnapshot openSnapshot() {
        var _ = state.requireControl();
        return state.requireStore().records().openSnapshot();
    }
}

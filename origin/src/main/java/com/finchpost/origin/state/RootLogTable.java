package com.finchpost.origin.state;

import com.finchpost.origin.control.ControlState;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.rootlog.PublishedCheckpoint;
import com.finchpost.protocol.rootlog.Tile;
import com.finchpost.protocol.rootlog.TiledLog;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.store.StoreCorruptionException;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Stores the tiles, the size and the published checkpoint of each key epoch's log of roots. */
public final class RootLogTable {
    private RootLogTable() {}

    /** Appends {@code root} to the log of its key epoch, which starts with the trust roots of {@code control}. */
    public static void appendRoot(WriteTransaction transaction, ControlState control, SignedRoot root) {
        long keyEpoch = root.header().keyEpoch();
        List<Bytes> entries = new ArrayList<>();
        if (readSize(transaction, keyEpoch) == 0) {
            control.listTrustRoots()
                    .forEach(trustRoot -> entries.add(trustRoot.note().getText()));
        }
        entries.add(root.note().getText());
        appendEntries(transaction, keyEpoch, entries);
    }

    public static void appendEntries(WriteTransaction transaction, long keyEpoch, List<Bytes> entries) {
        long size = readSize(transaction, keyEpoch);
        openLog(transaction, keyEpoch)
                .appendEntries(size, entries)
                .forEach((tile, content) ->
                        transaction.putMetadata(createKey(keyEpoch, tile.formatPath()), Bytes.wrap(content)));
        transaction.putMetadata(createKey(keyEpoch, "size"), Bytes.wrap(Longs.toByteArray(size + entries.size())));
    }

    /** Publishes the whole log of {@code signer}, whose key is about to be discarded. */
    public static void closeLog(WriteTransaction transaction, ControlState control, OnlineSigner signer) {
        // A replay signs with a temporary key.
        if (control.keyEpochs()
                .getLast()
                .decodeTrustRoot()
                .policy()
                .onlineKey()
                .equals(signer.key().getVerifierKey())) {
            signCheckpoint(transaction, signer)
                    .ifPresent(checkpoint ->
                            writeCheckpoint(transaction, PublishedCheckpoint.sign(checkpoint, signer.key())));
        }
    }

    /** Signs the current state of the log of {@code signer}, unless that is empty. */
    public static Optional<Checkpoint> signCheckpoint(StoreReader store, OnlineSigner signer) {
        long size = readSize(store, signer.keyEpoch());
        return size == 0
                ? Optional.empty()
                : Optional.of(Checkpoint.sign(
                        signer.networkId(),
                        signer.keyEpoch(),
                        size,
                        openLog(store, signer.keyEpoch()).computeRootHash(size),
                        signer.key()));
    }

    /** Ignores {@code published} unless it supersedes the stored checkpoint, because a former leader can have proposed it. */
    public static void writeCheckpoint(WriteTransaction transaction, PublishedCheckpoint published) {
        long keyEpoch = published.checkpoint().keyEpoch();
        if (published.supersedes(readCheckpoint(transaction, keyEpoch))) {
            transaction.putMetadata(
                    createKey(keyEpoch, "checkpoint"),
                    Bytes.wrap(published.write(new ByteWriter()).toByteArray()));
        }
    }

    public static @Nullable PublishedCheckpoint readCheckpoint(StoreReader store, long keyEpoch) {
        Bytes encoded = store.getMetadata(createKey(keyEpoch, "checkpoint"));
        try {
            return encoded == null ? null : PublishedCheckpoint.read(new ByteReader(encoded.array()));
        } catch (VerificationException e) {
            throw new StoreCorruptionException(
                    "the checkpoint of key epoch " + keyEpoch + " is damaged: " + e.getMessage());
        }
    }

    public static long readSize(StoreReader store, long keyEpoch) {
        Bytes size = store.getMetadata(createKey(keyEpoch, "size"));
        return size == null ? 0 : Longs.fromByteArray(size.array());
    }

    public static byte @Nullable [] readTile(StoreReader store, long keyEpoch, Tile tile) {
        Bytes content = store.getMetadata(createKey(keyEpoch, tile.formatPath()));
        return content == null ? null : content.array();
    }

    private static TiledLog openLog(StoreReader store, long keyEpoch) {
        return new TiledLog(tile -> readTile(store, keyEpoch, tile));
    }

    private static Bytes createKey(long keyEpoch, String name) {
        return Bytes.ofUtf8("root-log/" + keyEpoch + "/" + name);
    }
}

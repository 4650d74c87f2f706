package com.finchpost.origin.setup;

import com.finchpost.consensus.LogPosition;
import com.finchpost.origin.apply.OriginStateMachine;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.KeyEpoch;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.state.SealedVersion;
import com.finchpost.origin.state.StateHead;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.store.StoreSnapshot;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies log entries to a copy of a store, which afterwards holds exactly the last version that they seal.
 *
 * <p>It needs no secret. It signs with a temporary key, because no hash covers a signature; so the store's signed root
 * is invalid afterwards. Each seal has the manifest hash of its proposer, which shows that the replay reproduces the
 * origin's history. Not thread-safe.
 */
public final class LogReplay implements AutoCloseable {
    private final Path storeDirectory;
    private final long maxVersion;
    private final OriginStateMachine machine;

    /** The manifest hashes of the versions from the last one that a seal has confirmed. */
    private final NavigableMap<Long, Hash> manifestHashes = new TreeMap<>();

    private long lastIndex;

    // The last version that the store or any seal shows, also after maxVersion.
    private long endVersion;
    private long endMillis;

    /** The first version that a seal has contradicted since the last confirmation. One proposer can have diverged. */
    private @Nullable Long disputedVersion;

    private volatile @Nullable Throwable fatalError;

    /**
     * Opens the store in {@code storeDirectory}, which must be closed.
     *
     * @param maxVersion the last version to seal. Later entries affect only {@link #getControl}
     * @param versionListener receives each sealed version, on the thread of {@link #applyEntry}
     */
    public LogReplay(Path storeDirectory, long maxVersion, Consumer<SealedVersion> versionListener) throws IOException {
        this.storeDirectory = storeDirectory;
        this.maxVersion = maxVersion;
        machine = new OriginStateMachine(storeDirectory, LogReplay::generateKey, new MachineListener(versionListener));
        StateHead head = machine.getStore().orElseThrow().readHead();
        lastIndex = head.position().index();
        endVersion = head.version();
        endMillis = head.timestampMillis();
        manifestHashes.put(head.version(), head.manifestHash());
    }

    /** Returns the index of the last applied entry, which is at first that of the store. */
    public long getLastIndex() {
        return lastIndex;
    }

    /** Returns the last sealed version. */
    public long getVersion() {
        return manifestHashes.lastKey();
    }

    /** Returns the state after every command so far, also those that no version of the store includes. */
    public ControlState getControl() {
        return machine.getControl();
    }

    /** Returns where the entries so far end, regardless of {@code maxVersion}. */
    SourceState getEndState() {
        return new SourceState(Math.max(endVersion, getVersion()), endMillis, getControl());
    }

    /** Returns the records of the last sealed version. The caller closes them. */
    public StoreSnapshot openSnapshot() {
        return machine.getStore().orElseThrow().records().openSnapshot();
    }

    /** Applies the next entry, and returns its reply. {@code encoded} is null for an entry that is not for the state machine. */
    @CanIgnoreReturnValue
    public byte[] applyEntry(long index, byte @Nullable [] encoded) {
        lastIndex = index;
        if (encoded == null) {
            return new byte[0];
        }
        LogEntry entry = decodeEntry(index, encoded);
        boolean isComplete = getVersion() >= maxVersion;
        if (entry instanceof LogEntry.Seal seal) {
            endVersion = Math.max(endVersion, seal.proposerVersion()) + 1;
            endMillis = Math.max(endMillis + 1, seal.timestampMillis());
            if (!isComplete || seal.proposerVersion() <= getVersion()) {
                compareSeal(seal);
            }
        }
        if (!isComplete || entry instanceof LogEntry.Control || entry instanceof LogEntry.IdentifiedControl) {
            // A restore resets the log position, so the terms are irrelevant.
            return machine.apply(new LogPosition(0, index), encoded);
        }
        return new byte[0];
    }

    /** Makes a version of the entries after the last seal. The origin may have signed another one with its number. */
    void sealRemainingEntries() {
        applyEntry(lastIndex + 1, LogEntry.Seal.withoutManifest(0).encode());
    }

    /** Makes the last sealed version durable, or throws if the log is of another history than the store. */
    public void commitVersions() throws IOException {
        if (disputedVersion != null) {
            throw new IOException("the log has the manifest hash of another history than its store at version "
                    + disputedVersion + "; use another node's data/store, backup or archive");
        }
        var _ = machine.makeDurable();
        if (fatalError != null || machine.getStore().orElseThrow().readHead().version() != getVersion()) {
            throw new IOException("cannot commit the replayed log to " + storeDirectory, fatalError);
        }
    }

    @Override
    public void close() {
        machine.close();
    }

    /** A manifest has the hash of the previous one, so a seal that confirms a version confirms all before it. */
    private void compareSeal(LogEntry.Seal seal) {
        long version = seal.proposerVersion();
        if (seal.proposerManifestHash().equals(manifestHashes.get(version))) {
            manifestHashes.headMap(version, false).clear();
            disputedVersion = disputedVersion != null && disputedVersion > version ? disputedVersion : null;
        } else if (version >= manifestHashes.firstKey() && disputedVersion == null) {
            disputedVersion = Math.min(version, getVersion() + 1);
        }
    }

    private static LogEntry decodeEntry(long index, byte[] encoded) {
        try {
            return LogEntry.decode(encoded);
        } catch (VerificationException e) {
            throw new IllegalStateException("this release cannot read log entry " + index + ": " + e.getMessage(), e);
        }
    }

    private static SigningKey generateKey(KeyEpoch epoch) {
        return SigningKey.generate(epoch.decodeTrustRoot().policy().networkId());
    }

    private final class MachineListener implements OriginStateMachine.Listener {
        private final Consumer<SealedVersion> versionListener;

        MachineListener(Consumer<SealedVersion> versionListener) {
            this.versionListener = versionListener;
        }

        @Override
        public void handleSeal(SealedVersion version, StoreSnapshot snapshot) {
            snapshot.close();
            manifestHashes.put(version.root().getVersion(), version.manifest().computeHash());
            versionListener.accept(version);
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
}

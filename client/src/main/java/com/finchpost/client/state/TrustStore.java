package com.finchpost.client.state;

import com.finchpost.client.selection.SearchFailedException;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.trust.AcceptanceRules;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.trust.TrustState;
import com.finchpost.protocol.trust.VerifiedAnswer;
import com.finchpost.protocol.version.SignedRoot;
import java.io.Closeable;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client's trust root and version floor: {@link AcceptanceRules} applied to durable state. Thread-safe.
 *
 * <p>An acceptance merges the state file into its own state, checks the floor and updates the file atomically, so all
 * clients and processes that share the file have one floor.
 */
public final class TrustStore {
    private final TrustRoot configuredRoot;
    private final @Nullable StateFile file;

    /** Replaces the lock of {@link #file} if that is null. */
    private final Semaphore memoryLock = new Semaphore(1, true);

    /** Written under this object's monitor. */
    private volatile TrustSnapshot snapshot;

    /** What this object last made durable, unless the file has changed since. Guarded by this. */
    private @Nullable StoredState lastWrittenState;

    /** Loads {@code file}. With a null {@code file}, nothing is stored. */
    public TrustStore(TrustRoot configuredRoot, @Nullable StateFile file) throws IOException {
        this.configuredRoot = configuredRoot;
        this.file = file;
        snapshot = new TrustSnapshot(new TrustState(configuredRoot, null), 0, null);
        StoredState stored =
                file == null ? null : file.readValue(StoredState.class).orElse(null);
        if (file != null && stored != null) {
            // Also when the configured root is newer: only the chain between them shows whether the floor is void.
            snapshot = decodeSnapshot(file, stored, snapshot);
        }
    }

    public TrustSnapshot getSnapshot() {
        return snapshot;
    }

    public TrustState getState() {
        return snapshot.state();
    }

    /** Returns {@code failure}, or an error that names the state file if its trust root may be the cause. */
    public IOException explainFailure(SearchFailedException failure) {
        TrustSnapshot current = snapshot;
        if (file == null || current.requiredRoot() == null || !failure.hasKeyRejection()) {
            return failure;
        }
        return file.createInvalidException(
                "it may belong to another network, because no node linked its trust root of key epoch %s to the configured one of key epoch %s (%s)"
                        .formatted(
                                getStoredRoot(current).getKeyEpoch(),
                                configuredRoot.getKeyEpoch(),
                                failure.getMessage()));
    }

    /** Blocks until no other search can accept an answer. Any thread may close the result, once. */
    Closeable acquireLock() throws IOException {
        if (file != null) {
            return file.acquireLock();
        }
        memoryLock.acquireUninterruptibly();
        return memoryLock::release;
    }

    /**
     * Accepts all of {@code candidates}, which are in ascending order, or none: each must be fresh and not below the floor.
     * Returns when the last one's root and key epoch are durable. The caller holds the lock of {@link #acquireLock}.
     */
    synchronized void acceptAnswers(List<CandidateAnswer> candidates) throws VerificationException, IOException {
        if (file != null) {
            mergeStoredState(file);
        }
        TrustSnapshot accepted = snapshot;
        for (CandidateAnswer candidate : candidates) {
            accepted = applyAnswer(accepted.followChain(candidate.chain()), candidate.answer(), candidate.clock());
        }
        snapshot = accepted;
        if (file != null && !encodeSnapshot(snapshot).equals(lastWrittenState)) {
            writeState(file);
            // This process may have been paused meanwhile, and another may have raised the floor.
            CandidateAnswer last = candidates.getLast();
            var _ = applyAnswer(snapshot, last.answer(), last.clock());
            for (CandidateAnswer candidate : candidates) {
                AcceptanceRules.checkFreshness(
                        candidate.answer().root().header(), candidate.clock().millis());
            }
        }
    }

    /** Adopts the floor and the key epoch that other processes have stored. */
    public synchronized void reloadState() throws IOException {
        if (file != null) {
            mergeStoredState(file);
        }
    }

    /** Moves to the last key epoch of {@code chain}, which has signed something. {@link #saveState} stores it. */
    public synchronized void adoptChain(TrustChain chain) throws VerificationException {
        TrustSnapshot adopted = snapshot.followChain(chain);
        if (adopted.requiredRoot() == null) {
            snapshot = adopted;
        }
    }

    /** Adopts {@code chain} up to its last recovery. A rotation can wait until an answer needs it. */
    public void adoptRecovery(TrustChain chain) throws VerificationException {
        if (chain.containsRecovery()) {
            TrustRoot required = snapshot.requiredRoot();
            long lastEpoch = Math.max(chain.findRecoveryEpoch(), required == null ? 0 : required.getKeyEpoch());
            adoptChain(new TrustChain(chain.roots().stream()
                    .filter(root -> root.getKeyEpoch() <= lastEpoch)
                    .toList()));
        }
    }

    /** Stores a key epoch that was adopted since the floor last rose. */
    public void saveState() throws IOException {
        if (file != null && snapshot.requiredRoot() == null) {
            try (var _ = file.acquireLock()) {
                synchronized (this) {
                    writeState(file);
                }
            }
        }
    }

    private static TrustSnapshot applyAnswer(TrustSnapshot base, VerifiedAnswer answer, InstantSource clock)
            throws VerificationException {
        base.checkNotRetired(answer.root().header().keyEpoch());
        // Another chain may have been adopted for this key epoch since the answer was verified.
        base.state().trustRoot().verifyRoot(answer.root());
        return base.withState(new AcceptanceRules(base.state(), clock).acceptRoot(answer));
    }

    /** The later key epoch wins with its own floor: an unknown recovery may lie between the two. */
    private void mergeStoredState(StateFile stateFile) throws IOException {
        Optional<StoredState> stored = stateFile.readValue(StoredState.class);
        if (stored.isEmpty()) {
            lastWrittenState = null;
            return;
        }
        if (stored.get().equals(lastWrittenState)) {
            return;
        }
        lastWrittenState = null;
        TrustSnapshot own = snapshot;
        TrustSnapshot other = decodeSnapshot(stateFile, stored.get(), own);
        checkNoConflict(stateFile, getStoredRoot(other), getStoredRoot(own));
        long epochLead = getStoredRoot(other).getKeyEpoch() - getStoredRoot(own).getKeyEpoch();
        if (epochLead > 0) {
            snapshot = other;
        } else if (epochLead == 0) {
            long recoveryEpoch = Math.max(own.recoveryEpoch(), other.recoveryEpoch());
            SignedRoot floor = Stream.of(own, other)
                    .flatMap(each -> Stream.ofNullable(
                            each.state().applyRecovery(recoveryEpoch).floor()))
                    .max(Comparator.comparingLong(SignedRoot::getVersion))
                    .orElse(null);
            snapshot = new TrustSnapshot(
                    new TrustState(own.state().trustRoot(), floor), recoveryEpoch, own.requiredRoot());
        }
    }

    private void writeState(StateFile stateFile) throws IOException {
        stateFile.updateValue(() -> {
            mergeStoredState(stateFile);
            FloorCopy.writeIfUnverifiable(stateFile, snapshot.state());
            return encodeSnapshot(snapshot);
        });
        lastWrittenState = encodeSnapshot(snapshot);
    }

    /** Returns the trust root that the state file has or gets for {@code trust}. */
    private TrustRoot getStoredRoot(TrustSnapshot trust) {
        TrustRoot required = trust.requiredRoot();
        return required != null && required.getKeyEpoch() > configuredRoot.getKeyEpoch()
                ? required
                : trust.state().trustRoot();
    }

    private StoredState encodeSnapshot(TrustSnapshot trust) {
        return StoredState.of(new TrustState(getStoredRoot(trust), trust.state().floor()), trust.recoveryEpoch());
    }

    /** Trusts the stored root only as far as the configured root, or {@code own} as its successor, vouches for it. */
    private TrustSnapshot decodeSnapshot(StateFile stateFile, StoredState stored, TrustSnapshot own)
            throws IOException {
        TrustState decoded;
        try {
            decoded = stored.decodeTrustState();
        } catch (VerificationException e) {
            throw stateFile.createInvalidException(e.getMessage());
        }
        FloorCopy.checkFloor(stateFile, decoded);
        TrustRoot root = decoded.trustRoot();
        checkNoConflict(stateFile, root, configuredRoot);
        if (root.getKeyEpoch() < configuredRoot.getKeyEpoch()) {
            return new TrustSnapshot(decoded, stored.recoveryEpoch(), configuredRoot);
        }
        TrustRoot trusted =
                own.getKeyEpoch() > configuredRoot.getKeyEpoch() ? own.state().trustRoot() : configuredRoot;
        return root.getKeyEpoch() <= trusted.getKeyEpoch() || trusted.hasEndorsed(root)
                ? new TrustSnapshot(decoded, stored.recoveryEpoch(), null)
                : new TrustSnapshot(new TrustState(trusted, decoded.floor()), stored.recoveryEpoch(), root);
    }

    private static void checkNoConflict(StateFile stateFile, TrustRoot stored, TrustRoot trusted) throws IOException {
        boolean isInConflict = stored.getKeyEpoch() == trusted.getKeyEpoch()
                ? !stored.policy().equals(trusted.policy())
                : !stored.policy().networkId().equals(trusted.policy().networkId());
        if (isInConflict) {
            throw stateFile.createInvalidException(
                    "it belongs to another network (id " + stored.policy().networkId() + ") than the configuration");
        }
    }
}

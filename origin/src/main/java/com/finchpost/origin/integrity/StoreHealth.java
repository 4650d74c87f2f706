package com.finchpost.origin.integrity;

import com.finchpost.files.DurableFiles;
import com.finchpost.origin.state.StateStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node knows about damage to its store. A marker file carries that across a restart, after which the store counts
 * as damaged until it passes a verification. Thread-safe.
 */
public final class StoreHealth {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreHealth.class);
    private static final String DAMAGED = "this node's store is damaged; stop the node, delete its data/ and start it";
    private static final String SUSPECT = "this node's store was damaged before its restart, and is being verified";

    private final Path markerFile;
    private final Supplier<Optional<StateStore>> storeSupplier;
    private volatile @Nullable String problem;
    private volatile boolean verificationRequested;

    public StoreHealth(Path storeDirectory, Supplier<Optional<StateStore>> storeSupplier) {
        this.storeSupplier = storeSupplier;
        markerFile = storeDirectory.resolveSibling(storeDirectory.getFileName() + ".damaged");
        if (Files.exists(markerFile) && Files.exists(storeDirectory)) {
            problem = SUSPECT;
            verificationRequested = true;
        }
    }

    /** Returns why the store must not be copied, worded for an operator. */
    public Optional<String> findProblem() {
        boolean isCorrupt = storeSupplier
                .get()
                .filter(store -> store.records().isCorruptionDetected())
                .isPresent();
        return Optional.ofNullable(isCorrupt ? DAMAGED : problem);
    }

    public void requestVerification() {
        verificationRequested = true;
    }

    /** Records detected damage, or runs a requested verification. Call it periodically, from one thread. */
    public void checkStore() throws IOException {
        StateStore store = storeSupplier.get().orElse(null);
        if (store == null) {
            return;
        }
        if (store.records().isCorruptionDetected()) {
            recordResult(store, "a read failed its checksum or hash");
        } else if (verificationRequested) {
            verificationRequested = false;
            try {
                StoreVerifier.verifyStore(store, (_, _) -> {});
            } catch (InterruptedIOException _) {
                return;
            } catch (IOException e) {
                recordResult(store, String.valueOf(e.getMessage()));
                return;
            }
            recordResult(store, null);
        }
    }

    /** Call when the store has passed a verification, or a verified checkpoint has replaced it. */
    public synchronized void clearProblem() throws IOException {
        problem = null;
        DurableFiles.deleteRecursively(markerFile);
    }

    /** Ignores the result for a store that has been closed or replaced meanwhile. */
    private synchronized void recordResult(StateStore store, @Nullable String damage) throws IOException {
        if (!storeSupplier.get().equals(Optional.of(store))) {
            return;
        }
        if (damage == null) {
            clearProblem();
        } else if (!DAMAGED.equals(problem)) {
            problem = DAMAGED;
            LOGGER.error("{}: {}", DAMAGED, damage);
            DurableFiles.writeFile(markerFile, new byte[0]);
        }
    }
}

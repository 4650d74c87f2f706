package com.finchpost.origin.setup;

import com.finchpost.origin.admin.FanOutClient;
import com.finchpost.origin.state.RootLogTable;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.rootlog.LogProof;
import com.finchpost.protocol.rootlog.PublishedCheckpoint;
import com.finchpost.protocol.rootlog.TiledLog;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.replica.rootlog.LogEndpoints;
import com.finchpost.replica.rootlog.LogFollower;
import com.finchpost.store.Durability;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.WriteTransaction;
import com.finchpost.transport.HttpTransport;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Extends a store's logs of roots to the newest checkpoints that untrusted nodes have. A published entry stays in its log
 * even if the restore discards its version.
 *
 * @param trustRoots every known key epoch, oldest first
 */
record RootLogRestorer(StateStore store, HttpTransport transport, List<String> sourceUrls, List<TrustRoot> trustRoots) {
    private static final Logger LOGGER = LoggerFactory.getLogger(RootLogRestorer.class);

    /** Leaves the logs before the last recovery as they are, because a thief can have signed their checkpoints. */
    void restoreLogs() throws InterruptedException {
        for (TrustRoot trustRoot : trustRoots.reversed()) {
            restoreLog(trustRoot);
            if (trustRoot.policy().recovery()) {
                return;
            }
        }
    }

    /** Returns the checkpoint of the last key epoch up to {@code maxKeyEpoch} that has one in {@code store}, or null. */
    static @Nullable Checkpoint findNewestCheckpoint(StateStore store, long maxKeyEpoch) {
        for (long keyEpoch = maxKeyEpoch; keyEpoch > 0; keyEpoch--) {
            Checkpoint checkpoint = readCheckpoint(store, keyEpoch);
            if (checkpoint != null) {
                return checkpoint;
            }
        }
        return null;
    }

    private void restoreLog(TrustRoot trustRoot) throws InterruptedException {
        long keyEpoch = trustRoot.getKeyEpoch();
        Map<String, Checkpoint> checkpoints = new FanOutClient(transport, sourceUrls)
                .fetchFromAll(LogEndpoints.formatLogPath(keyEpoch) + "checkpoint", response -> {
                    Checkpoint checkpoint = Checkpoint.decode(response.body());
                    checkpoint.verify(trustRoot);
                    return checkpoint;
                });
        List<Map.Entry<String, Checkpoint>> offers = checkpoints.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(
                        Comparator.comparingLong(Checkpoint::size).reversed()))
                .toList();
        for (Map.Entry<String, Checkpoint> offer : offers) {
            Checkpoint stored = readCheckpoint(store, keyEpoch);
            try {
                if (stored == null || offer.getValue().supersedes(stored)) {
                    copyLog(offer.getKey(), keyEpoch, stored);
                }
            } catch (IOException | VerificationException e) {
                LOGGER.warn(
                        "Cannot copy the log of key epoch {} from {}: {}", keyEpoch, offer.getKey(), e.getMessage());
            }
        }
    }

    /** Starts at the {@code stored} checkpoint, which the store's entries can exceed. */
    private void copyLog(String url, long keyEpoch, @Nullable Checkpoint stored)
            throws IOException, VerificationException, InterruptedException {
        long size = stored == null ? 0 : stored.size();
        int cosignatureCount = stored == null ? 0 : stored.countCosignatureLines();
        while (true) {
            LogFollower.Update update =
                    LogFollower.fetchUpdate(transport, url, trustRoots, keyEpoch, size, cosignatureCount);
            if (update == null || update.proof().entries().isEmpty()) {
                throw new IOException("it does not supply the entries after the first " + size);
            }
            size = update.proof().entries().getLast().index() + 1;
            try (WriteTransaction transaction = store.records().beginTransaction()) {
                appendEntries(transaction, update.published(), update.proof(), size);
                transaction.commit(Durability.BUFFERED);
            }
            if (size == update.published().checkpoint().size()) {
                return;
            }
        }
    }

    private static void appendEntries(
            WriteTransaction transaction, PublishedCheckpoint published, LogProof proof, long endIndex)
            throws VerificationException {
        long keyEpoch = published.checkpoint().keyEpoch();
        long storedSize = RootLogTable.readSize(transaction, keyEpoch);
        if (endIndex > storedSize) {
            RootLogTable.appendEntries(transaction, keyEpoch, LogFollower.listTexts(proof.entries(), storedSize));
        }
        TiledLog log = new TiledLog(tile -> RootLogTable.readTile(transaction, keyEpoch, tile));
        if (!log.computeRootHash(endIndex).equals(proof.findPrefixHash(endIndex))) {
            throw VerificationException.badProof("the log does not extend the stored " + storedSize + " entries");
        }
        if (endIndex == published.checkpoint().size()) {
            RootLogTable.writeCheckpoint(transaction, published);
        }
    }

    private static @Nullable Checkpoint readCheckpoint(StateStore store, long keyEpoch) {
        try (StoreSnapshot snapshot = store.records().openSnapshot()) {
            PublishedCheckpoint published = RootLogTable.readCheckpoint(snapshot, keyEpoch);
            return published == null ? null : published.checkpoint();
        }
    }
}

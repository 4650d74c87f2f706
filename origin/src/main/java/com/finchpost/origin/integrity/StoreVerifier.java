package com.finchpost.origin.integrity;

import com.finchpost.origin.journal.JournalPartitions;
import com.finchpost.origin.state.ControlTables;
import com.finchpost.origin.state.StateHead;
import com.finchpost.origin.state.StateStore;
import com.finchpost.origin.state.StoredVersion;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.index.IndexKeys;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreException;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieSearch;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Reads all of an origin store, before a copy of it is installed, kept as a backup or restored. It checks the table
 * files' checksums, which omit blob files, and the records' hashes, which omit the obsolete blocks that a compaction reads.
 */
public final class StoreVerifier {
    private static final int BUCKET_BATCH_SIZE = 1024;

    /** A trie keeps every page that it has read, so that of a large bucket is loaded again after this many leaves. */
    private static final int LEAF_BATCH_SIZE = 4096;

    private final StoreSnapshot snapshot;
    private final BiConsumer<Integer, Integer> progressListener;
    private final int bucketCount;

    /** {@code signed} is false if the store has no root, as after an import or a restore, and in release 0.1.0. */
    public record Contents(StateHead head, long recordCount, boolean signed) {}

    private StoreVerifier(StoreSnapshot snapshot, BiConsumer<Integer, Integer> progressListener) {
        this.snapshot = snapshot;
        this.progressListener = progressListener;
        bucketCount = snapshot.getTopTree(TreeId.DATA).getBucketCount();
    }

    /** Like {@link #verifyStore}, for a store that is not open. */
    public static Contents verifyDirectory(Path directory, BiConsumer<Integer, Integer> progressListener)
            throws IOException {
        try (StateStore store = StateStore.open(directory)) {
            return verifyStore(store, progressListener);
        } catch (IllegalArgumentException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /**
     * Verifies the latest commit against its signed root. The store may be in use.
     *
     * @param progressListener receives the completed and total buckets, on the calling thread
     * @throws InterruptedIOException if the thread is interrupted
     * @throws IOException with the damage that was found
     */
    public static Contents verifyStore(StateStore store, BiConsumer<Integer, Integer> progressListener)
            throws IOException {
        try (StoreSnapshot snapshot = store.records().openSnapshot()) {
            return new StoreVerifier(snapshot, progressListener).verifyContents(store.records());
        } catch (VerificationException | StoreException e) {
            throw new IOException(e.getMessage(), e);
        } catch (CancellationException _) {
            throw new InterruptedIOException("interrupted while verifying a store");
        }
    }

    private Contents verifyContents(MerkleStore records) throws VerificationException {
        records.verifyTableFiles(() -> reportProgress(0));
        StateHead head = StateHead.read(snapshot);
        boolean signed = verifySignedRoot();
        readBucket(TreeId.DIRECTORY, 0);
        long recordCount = 0;
        for (int first = 0; first < bucketCount; first += BUCKET_BATCH_SIZE) {
            int end = Math.min(bucketCount, first + BUCKET_BATCH_SIZE);
            recordCount += IntStream.range(first, end)
                    .parallel()
                    .mapToLong(bucketIndex -> readBucket(TreeId.DATA, bucketIndex))
                    .sum();
            reportProgress(end);
        }
        return new Contents(head, recordCount, signed);
    }

    /** Returns false if the store has no root. */
    private boolean verifySignedRoot() throws VerificationException {
        List<TrustRoot> trustRoots = ControlTables.readState(snapshot).listTrustRoots();
        TrustRoot trustRoot =
                new TrustChain(trustRoots.subList(1, trustRoots.size())).verifyFrom(trustRoots.getFirst());
        Optional<SignedRoot> root = StoredVersion.read(snapshot).map(StoredVersion::root);
        if (root.isEmpty()) {
            return false;
        }
        trustRoot.verifyRoot(root.get());
        for (TreeId tree : TreeId.values()) {
            if (!snapshot.getTopTree(tree)
                    .getRootHash()
                    .equals(root.get().header().getRoot(tree))) {
                throw VerificationException.badProof("its " + tree + " tree differs from its signed root");
            }
        }
        return true;
    }

    /** Returns the number of companies' records. The store checks each value and page against its hash. */
    private int readBucket(TreeId tree, int bucketIndex) {
        TrieNode root = snapshot.getTrie(tree, bucketIndex);
        int recordCount = 0;
        for (int rank = 0; root != null && rank < root.leafCount(); rank++) {
            TrieLeaf leaf = TrieSearch.getLeaf(root, rank);
            snapshot.readValue(tree, leaf);
            boolean isWritten = !JournalPartitions.isJournalPartition(leaf.key().partitionHash())
                    && !IndexKeys.isDerived(leaf.key().sortKey());
            recordCount += isWritten ? 1 : 0;
            if ((rank + 1) % LEAF_BATCH_SIZE == 0) {
                root = snapshot.getTrie(tree, bucketIndex);
            }
        }
        return recordCount;
    }

    private void reportProgress(int completedBucketCount) {
        if (Thread.currentThread().isInterrupted()) {
            throw new CancellationException();
        }
        progressListener.accept(completedBucketCount, bucketCount);
    }
}

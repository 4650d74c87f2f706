package com.finchpost.origin.setup;

import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.state.JournalPartitions;
import com.finchpost.origin.state.StateStore;
import com.finchpost.origin.state.StoredVersion;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.store.StoreException;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieSearch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Rehearses a restore on a temporary copy of a backup. It signs nothing and only reads from the network. */
public final class BackupVerifier implements AutoCloseable {
    /** Running mirrors keep a version for about 30 s. Each attempt keeps the progress of the one before. */
    private static final int MAX_ROLL_FORWARD_ATTEMPTS = 20;

    private static final int BUCKET_BATCH_SIZE = 1024;
    private static final int METADATA_BATCH_SIZE = 10_000;

    private final BackupCopy copy;

    /** {@code signed} is false if the backup stores no root, as after an import and in release 0.1.0. */
    public record Contents(long version, Instant signingTime, long recordCount, boolean signed) {}

    /** Copies {@code backupDirectory} into a new directory under {@code workDirectory}. */
    public BackupVerifier(Path backupDirectory, Path workDirectory) throws IOException {
        copy = new BackupCopy(backupDirectory, workDirectory);
    }

    /** Reads and hashes everything, and compares it with the signed root. Reports the completed and total buckets. */
    public Contents verifyContents(BiConsumer<Integer, Integer> progressListener) throws IOException {
        StateStore store = copy.getStore();
        try (StoreSnapshot snapshot = store.records().openSnapshot()) {
            List<TrustRoot> trustRoots = store.readControlState().listTrustRoots();
            TrustRoot trustRoot =
                    new TrustChain(trustRoots.subList(1, trustRoots.size())).verifyFrom(trustRoots.getFirst());
            Optional<SignedRoot> root = StoredVersion.read(snapshot).map(StoredVersion::root);
            if (root.isPresent()) {
                trustRoot.verifyRoot(root.get());
                for (TreeId tree : TreeId.values()) {
                    if (!snapshot.getTopTree(tree)
                            .getRootHash()
                            .equals(root.get().header().getRoot(tree))) {
                        throw VerificationException.badProof("its " + tree + " tree differs from its signed root");
                    }
                }
            }
            readMetadata(snapshot);
            readBucket(snapshot, TreeId.DIRECTORY, 0);
            int bucketCount = snapshot.getTopTree(TreeId.DATA).getBucketCount();
            long recordCount = 0;
            for (int first = 0; first < bucketCount; first += BUCKET_BATCH_SIZE) {
                int end = Math.min(bucketCount, first + BUCKET_BATCH_SIZE);
                recordCount += IntStream.range(first, end)
                        .parallel()
                        .mapToLong(bucketIndex -> readBucket(snapshot, TreeId.DATA, bucketIndex))
                        .sum();
                progressListener.accept(end, bucketCount);
            }
            return new Contents(copy.getVersion(), copy.getSigningTime(), recordCount, root.isPresent());
        } catch (VerificationException | StoreException e) {
            throw new IOException("the backup is damaged: " + e.getMessage(), e);
        }
    }

    /** Repairs the copy up to the mirrors' newest version, as a restore would, and returns that version. */
    public long rollForward(NetworkSpec spec, List<String> extraMirrorUrls) throws IOException, InterruptedException {
        copy.checkNetwork(spec);
        try (RestoreSources sources = new RestoreSources(spec, extraMirrorUrls)) {
            sources.addListedNodes(copy.getStore());
            for (int attemptCount = 1; ; attemptCount++) {
                long targetVersion = sources.fetchOffers().getNewestVersion();
                try {
                    copy.rollForward(sources, 0L);
                    return copy.getVersion();
                } catch (IOException e) {
                    if (attemptCount == MAX_ROLL_FORWARD_ATTEMPTS
                            || sources.fetchOffers().getNewestVersion() <= targetVersion) {
                        throw e;
                    }
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        copy.close();
    }

    /** Returns the number of companies' records. The store checks each value and page against its hash. */
    private static int readBucket(StoreSnapshot snapshot, TreeId tree, int bucketIndex) {
        TrieNode root = snapshot.getTrie(tree, bucketIndex);
        int recordCount = 0;
        for (int rank = 0; root != null && rank < root.leafCount(); rank++) {
            TrieLeaf leaf = TrieSearch.getLeaf(root, rank);
            snapshot.readValue(tree, leaf);
            recordCount += JournalPartitions.isJournalPartition(leaf.key().partitionHash()) ? 0 : 1;
        }
        return recordCount;
    }

    /** No root covers the metadata, so this checks only the storage engine's checksums. */
    private static void readMetadata(StoreSnapshot snapshot) {
        NavigableMap<Bytes, Bytes> batch = snapshot.scanMetadata(Bytes.EMPTY, Bytes.EMPTY, METADATA_BATCH_SIZE);
        while (!batch.isEmpty()) {
            batch = snapshot.scanMetadata(Bytes.EMPTY, batch.lastKey().appendByte(0), METADATA_BATCH_SIZE);
        }
    }
}

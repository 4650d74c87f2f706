package com.finchpost.mirror.storage;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.MutationCodec;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.replica.Replica;
import com.finchpost.store.DiskQuota;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.PurgeRequest;
import com.finchpost.store.StoreException;
import com.finchpost.store.StoreReader;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieSearch;
import com.google.common.primitives.Ints;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records that a full mirror has replaced since its last complete version. The file exists only while the store is
 * incomplete, and lets repair read that version after a restart. It has no checksums, because the signed manifest
 * verifies all that is read. A failure deletes the file and is not thrown. See docs/design/repair.md.
 *
 * <p>The caller serialises all calls except {@link #getMaxPurgedVersion}.
 */
final class UndoLog {
    static final String FILE_NAME = "undo-log";

    private static final Logger LOG = LoggerFactory.getLogger(UndoLog.class);
    private static final int FORMAT = 1;

    /** Within the 25 hours after which removed bytes must have left the disk. Counts from the version's timestamp. */
    private static final Duration MAX_AGE = Duration.ofHours(23);

    private static final long MAX_FILE_BYTES = 64L << 20;

    /** The file uses at most the quota divided by this, which the page file's budget leaves free. */
    private static final int QUOTA_DIVISOR = 32;

    /** Bounds the heap and the time that reading one bucket takes. Up to four repair requests read one each. */
    private static final int MAX_BUCKET_BYTES = 16 << 20;

    /** The overlay limit for the holder of {@link #largeOverlayLock}. Scattered keys load most of a bucket's pages. */
    private static final int MAX_LARGE_OVERLAY_BYTES = 48 << 20;

    /** The heap that an entry's decoded objects and trie nodes need, besides its frame's length. */
    private static final int HEAP_BYTES_PER_ENTRY = 384;

    private static final int MAX_FRAME_BYTES = 2 * Limits.MAX_VALUE_BYTES;

    /** {@code lastOffsets} has the file offset of each bucket's newest entry, or 0. */
    private record Index(VersionHeader header, AtomicIntegerArray lastOffsets, AtomicBoolean hasWarned) {
        Index(VersionHeader header, AtomicIntegerArray lastOffsets) {
            this(header, lastOffsets, new AtomicBoolean());
        }
    }

    /** {@code inverse} undoes a change to a bucket that had {@code bucketHash} before the commit. */
    private record Entry(int previousOffset, Hash bucketHash, Mutation inverse) {
        byte[] encodeEntry() {
            return new ByteWriter()
                    .writeVarint(previousOffset)
                    .writeHash(bucketHash)
                    .writeBytes(MutationCodec.encodeWithoutCount(List.of(inverse)))
                    .toByteArray();
        }

        static Entry decodeEntry(byte[] frame) throws VerificationException {
            var reader = new ByteReader(frame);
            return new Entry(
                    reader.readVarint(Integer.MAX_VALUE), reader.readHash(), MutationCodec.readMutation(reader));
        }
    }

    private final Path file;
    private final Replica replica;
    private final MerkleStore store;
    private final @Nullable DiskQuota quota;

    /** Held while an overlay above {@link #MAX_BUCKET_BYTES} is built and read. Fair, so that no request starves. */
    private final Lock largeOverlayLock = new ReentrantLock(true);

    /** Null unless the file covers every commit since its version. */
    private @Nullable Index index;

    private long maxFileBytes = MAX_FILE_BYTES;
    private volatile long maxPurgedVersion = Long.MAX_VALUE;

    /** Offers the version in an existing {@code file} to repair, or deletes the file. */
    UndoLog(Path file, Replica replica, MerkleStore store, @Nullable DiskQuota quota) {
        this.file = file;
        this.replica = replica;
        this.store = store;
        this.quota = quota;
        if (Files.exists(file)) {
            maxPurgedVersion = 0;
            try {
                loadFile();
            } catch (IOException | VerificationException | RuntimeException e) {
                abandonFile(e);
            }
            enforceLimits();
        }
    }

    /** Returns a version such that the file holds no record that was removed up to it. Does not block. */
    long getMaxPurgedVersion() {
        return maxPurgedVersion;
    }

    /**
     * Logs the records that {@code mutations} of the data tree will replace. Call it before their commit.
     *
     * @param mayStart whether to create the file if the store now holds a complete version
     */
    void recordMutations(List<Mutation> mutations, boolean mayStart) {
        if (index == null && !mayStart) {
            return;
        }
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            Index current = index != null ? index : createFile(snapshot.getTopTree(TreeId.DATA));
            if (current == null) {
                return;
            }
            try (var output = new RandomAccessFile(file.toFile(), "rw")) {
                output.seek(output.length());
                for (Mutation mutation : mutations) {
                    appendInverse(output, current, snapshot, mutation);
                }
            }
        } catch (IOException | StoreException e) {
            abandonFile(e);
        }
    }

    /** Deletes the file if it is too old, too large or subject to a purge request, and retries a failed deletion. */
    void enforceLimits() {
        Index current = index;
        if (current == null) {
            deleteFile();
            return;
        }
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            checkRetention(current.header(), snapshot);
            updateMaxFileBytes();
            checkFileBytes(Files.size(file));
        } catch (IOException | StoreException e) {
            abandonFile(e);
        }
    }

    /** Does no I/O if there is no file. */
    void deleteFile() {
        if (maxPurgedVersion == Long.MAX_VALUE) {
            return;
        }
        index = null;
        replica.releaseUndoVersion();
        try {
            Files.deleteIfExists(file);
            maxPurgedVersion = Long.MAX_VALUE;
        } catch (IOException e) {
            LOG.debug("Cannot delete {}: {}", file, e.toString());
        }
    }

    private void abandonFile(Exception cause) {
        LOG.warn("Deleting {}; a restart now loses the last complete version: {}", file, cause.toString());
        deleteFile();
    }

    /** Returns null if {@code storedTree} is not that of the replica's last complete version. */
    private @Nullable Index createFile(TopTree storedTree) throws IOException {
        VersionManifest manifest = replica.findCompleteManifest(storedTree.getRootHash());
        if (manifest == null) {
            return null;
        }
        maxPurgedVersion = Math.min(maxPurgedVersion, manifest.getVersion());
        updateMaxFileBytes();
        try (var output = new RandomAccessFile(file.toFile(), "rw")) {
            output.setLength(0);
            writeFrame(
                    output,
                    new ByteWriter()
                            .writeU8(FORMAT)
                            .writeU16Prefixed(manifest.getEncoded())
                            .toByteArray());
        }
        index = new Index(manifest.header(), new AtomicIntegerArray(storedTree.getBucketCount()));
        return index;
    }

    private void loadFile() throws IOException, VerificationException {
        try (var input = new RandomAccessFile(file.toFile(), "rw");
                StoreSnapshot snapshot = store.openSnapshot()) {
            checkFileBytes(input.length());
            var reader = new ByteReader(readFrame(input));
            reader.expectFormat("undo log", FORMAT);
            VersionManifest manifest =
                    VersionManifest.decode(reader.readU16Prefixed().array());
            replica.selectTrustRoot(manifest.header().keyEpoch()).verifyManifest(manifest);
            TopTree stored = snapshot.getTopTree(TreeId.DATA);
            var loaded = new Index(manifest.header(), new AtomicIntegerArray(stored.getBucketCount()));
            TopTree topTree = indexEntries(input, loaded, stored);
            if (!topTree.getRootHash().equals(manifest.header().dataRoot())) {
                throw new IOException("the entries do not yield the data root of version " + manifest.getVersion());
            }
            index = loaded;
            maxPurgedVersion = manifest.getVersion();
            replica.offerUndoVersion(
                    manifest,
                    topTree,
                    (latest, bucketIndex, bucketReader) -> rollBackBucket(loaded, latest, bucketIndex, bucketReader));
        }
    }

    /** Fills {@code target}, truncates {@code input} at the first invalid entry, and returns the rolled-back tree. */
    private static TopTree indexEntries(RandomAccessFile input, Index target, TopTree storedTree) throws IOException {
        TopTree topTree = storedTree;
        Map<Integer, Hash> bucketHashes = new HashMap<>();
        int offset = (int) input.getFilePointer();
        try {
            for (long fileBytes = input.length(); offset < fileBytes; offset = (int) input.getFilePointer()) {
                Entry entry = Entry.decodeEntry(readFrame(input));
                int bucketIndex = entry.inverse().partitionHash().getBucketIndex(storedTree.getBucketBits());
                if (entry.previousOffset() != target.lastOffsets().get(bucketIndex)) {
                    throw VerificationException.malformed("previousOffset is not the bucket's last offset");
                }
                if (target.lastOffsets().getAndSet(bucketIndex, offset) == 0) {
                    bucketHashes.put(bucketIndex, entry.bucketHash());
                }
                if (bucketHashes.size() == VersionSummary.MAX_PART_BUCKETS) {
                    topTree = topTree.withBucketHashes(bucketHashes);
                    bucketHashes.clear();
                }
            }
        } catch (EOFException | VerificationException e) {
            LOG.debug("Truncating {} at offset {}: {}", FILE_NAME, offset, e.toString());
            input.setLength(offset);
        }
        return topTree.withBucketHashes(bucketHashes);
    }

    /** Runs on any thread. An entry whose commit {@code snapshot} lacks changes nothing. */
    private boolean rollBackBucket(
            Index source, StoreSnapshot snapshot, int bucketIndex, Predicate<StoreReader> reader) {
        List<Mutation> inverses = new ArrayList<>();
        int byteCount = 0;
        try (var input = new RandomAccessFile(file.toFile(), "r")) {
            for (int offset = source.lastOffsets().get(bucketIndex); offset != 0; ) {
                input.seek(offset);
                byte[] frame = readFrame(input);
                byteCount += frame.length + HEAP_BYTES_PER_ENTRY;
                if (byteCount > MAX_BUCKET_BYTES) {
                    logOversizedBucket(source, bucketIndex, MAX_BUCKET_BYTES);
                    return false;
                }
                Entry entry = Entry.decodeEntry(frame);
                inverses.add(entry.inverse());
                offset = entry.previousOffset();
            }
        } catch (IOException | VerificationException e) {
            LOG.debug("Cannot read bucket {} from {}: {}", bucketIndex, file, e.toString());
            return false;
        }
        StoreReader overlay = store.createOverlay(snapshot, TreeId.DATA, inverses, MAX_BUCKET_BYTES);
        if (overlay != null) {
            return reader.test(overlay);
        }
        largeOverlayLock.lock();
        try {
            overlay = store.createOverlay(snapshot, TreeId.DATA, inverses, MAX_LARGE_OVERLAY_BYTES);
            if (overlay == null) {
                logOversizedBucket(source, bucketIndex, MAX_LARGE_OVERLAY_BYTES);
                return false;
            }
            return reader.test(overlay);
        } finally {
            largeOverlayLock.unlock();
        }
    }

    /** Logs once per {@code source}, because any peer can repeat the request. */
    private void logOversizedBucket(Index source, int bucketIndex, int maxHeapBytes) {
        if (!source.hasWarned().getAndSet(true)) {
            LOG.warn(
                    "Cannot serve version {} from {}: reverting bucket {} needs over {} bytes of heap."
                            + " A restore needs another source for that bucket",
                    source.header().version(),
                    file,
                    bucketIndex,
                    maxHeapBytes);
        }
    }

    private void appendInverse(RandomAccessFile output, Index target, StoreSnapshot snapshot, Mutation mutation)
            throws IOException {
        switch (mutation) {
            case Mutation.Put put -> appendEntry(output, target, snapshot, put.key());
            case Mutation.Delete delete -> appendEntry(output, target, snapshot, delete.key());
            case Mutation.DeletePartition delete -> {
                TrieNode partition = snapshot.findPartition(TreeId.DATA, delete.partitionHash());
                for (int rank = 0; partition != null && rank < partition.leafCount(); rank++) {
                    TrieLeaf leaf = TrieSearch.getLeaf(partition, rank);
                    appendEntry(output, target, snapshot, leaf.key());
                }
            }
        }
    }

    private void appendEntry(RandomAccessFile output, Index target, StoreSnapshot snapshot, RecordKey key)
            throws IOException {
        int bucketIndex = key.partitionHash().getBucketIndex(snapshot.getBucketBits(TreeId.DATA));
        Bytes value = snapshot.getValue(TreeId.DATA, key);
        var entry = new Entry(
                target.lastOffsets().get(bucketIndex),
                snapshot.getBucketHash(TreeId.DATA, bucketIndex),
                value == null ? new Mutation.Delete(key) : new Mutation.Put(key, value));
        int offset = (int) output.getFilePointer();
        writeFrame(output, entry.encodeEntry());
        target.lastOffsets().set(bucketIndex, offset);
    }

    private void writeFrame(RandomAccessFile output, byte[] frame) throws IOException {
        checkFileBytes(output.getFilePointer() + Integer.BYTES + frame.length);
        output.write(new ByteWriter()
                .writeBytes(Ints.toByteArray(frame.length))
                .writeBytes(frame)
                .toByteArray());
    }

    private static byte[] readFrame(RandomAccessFile input) throws IOException, VerificationException {
        int frameBytes = input.readInt();
        if (frameBytes < 0 || frameBytes > MAX_FRAME_BYTES) {
            throw VerificationException.malformed("frame length is " + frameBytes);
        }
        byte[] frame = new byte[frameBytes];
        input.readFully(frame);
        return frame;
    }

    private static void checkRetention(VersionHeader header, StoreSnapshot snapshot) throws IOException {
        if (Math.abs(System.currentTimeMillis() - header.timestampMillis()) >= MAX_AGE.toMillis()) {
            throw new IOException("version " + header.version() + " is " + MAX_AGE.toHours() + " hours old");
        }
        if (PurgeRequest.readVersion(snapshot) > header.version()) {
            throw new IOException("a purge was requested after version " + header.version());
        }
    }

    /** The file displaces only the page file, never a shard or a commit. */
    private void updateMaxFileBytes() {
        if (quota != null) {
            long freeBytes = PageFileBudget.computeBytes(quota, store::getReservedBytes);
            long availableBytes = freeBytes == 0 ? 0 : file.toFile().length() + freeBytes;
            maxFileBytes = Math.min(MAX_FILE_BYTES, Math.min(quota.maxBytes() / QUOTA_DIVISOR, availableBytes));
        }
    }

    private void checkFileBytes(long fileBytes) throws IOException {
        if (fileBytes > maxFileBytes) {
            throw new IOException("the file needs " + fileBytes + " bytes; its limit is " + maxFileBytes);
        }
    }
}

package com.finchpost.mirror.storage;

import static java.util.Objects.requireNonNull;

import com.finchpost.mirror.storage.VersionFile.SavedVersion;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.store.HashBlockStore;
import com.finchpost.store.TopTree;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a {@link VersionFile}, which can exceed the heap, one record and one range of buckets at a time. */
final class VersionFileReader implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(VersionFileReader.class);

    private static final int MAX_RANGE_BUCKETS = 1 << 20;

    /** Holds a change of 2^20 buckets. A longer record precedes a rewrite, so only a crash can leave one. */
    private static final int MAX_SUMMARY_BYTES = 36 << 20;

    private static final int MAX_READ_BYTES = 1 << 20;
    private static final int MAX_VARINT_BYTES = 5;

    /** One version's changes, with either its {@code root} or its {@code manifest}. */
    record VersionRecord(
            Bytes summary,
            @Nullable SignedRoot root,
            @Nullable VersionManifest manifest) {
        Bytes getEncodedNote() {
            return root != null ? root.getEncoded() : requireNonNull(manifest).getEncoded();
        }
    }

    private final long fileBytes;
    private final RandomAccessFile input;
    private final int bucketBits;
    private long recordOffset;

    VersionFileReader(Path file) throws IOException, VerificationException {
        fileBytes = Files.size(file);
        input = new RandomAccessFile(file.toFile(), "r");
        try {
            var header = new ByteReader(readAvailableBytes(0, VersionFile.HEADER_BYTES));
            header.expectFormat("version file", VersionFile.FORMAT);
            bucketBits = header.readVarint(Limits.MAX_BUCKET_BITS);
            rewindRecords();
            if (fileBytes < recordOffset) {
                throw VerificationException.malformed(
                        "file has " + fileBytes + " bytes; its bucket hashes end at " + recordOffset);
            }
        } catch (IOException | VerificationException e) {
            input.close();
            throw e;
        }
    }

    int getBucketBits() {
        return bucketBits;
    }

    /** Returns the offset after the last record that {@link #readRecord} returned. */
    long getRecordOffset() {
        return recordOffset;
    }

    /** Returns the next record, or null at the end of the file or at an incomplete record. */
    @Nullable
    VersionRecord readRecord() throws IOException {
        if (recordOffset == fileBytes) {
            return null;
        }
        try {
            var prefix = new ByteReader(readAvailableBytes(recordOffset, MAX_VARINT_BYTES));
            byte[] summary = new byte[prefix.readVarint((int) Math.min(MAX_SUMMARY_BYTES, fileBytes - recordOffset))];
            input.seek(recordOffset + prefix.getPosition());
            input.readFully(summary);
            TreeDifference.checkChanges(summary, bucketBits);
            byte[] note = new byte[input.readUnsignedShort()];
            input.readFully(note);
            VersionRecord result = decodeRecord(Bytes.wrap(summary), note);
            recordOffset = input.getFilePointer();
            return result;
        } catch (EOFException | VerificationException e) {
            LOG.debug("The record at offset {} is incomplete: {}", recordOffset, e.toString());
            return null;
        }
    }

    /** Returns the last version whose hashes yield its root. */
    SavedVersion readVersion(HashBlockStore blocks) throws IOException, VerificationException {
        SavedVersion last = readLastVersion(blocks);
        // A torn record can be well-formed.
        return last != null ? last : searchIntactVersion(blocks);
    }

    @Override
    public void close() throws IOException {
        input.close();
    }

    /** Merges all records into each range before it hashes that, which is many times faster than a tree per record. */
    private @Nullable SavedVersion readLastVersion(HashBlockStore blocks) throws IOException, VerificationException {
        TopTree tree = TopTree.createEmpty(bucketBits, blocks);
        byte[] hashes = createRangeBuffer();
        int rangeBuckets = hashes.length / Hash.BYTES;
        VersionRecord last = null;
        for (int start = 0; start < tree.getBucketCount(); start += rangeBuckets) {
            readRange(start, hashes);
            int firstBucket = start;
            rewindRecords();
            for (VersionRecord next = readRecord(); next != null; next = readRecord()) {
                VersionSummary.decodeInParts(
                        next.summary().array(),
                        part -> part.forEach((bucketIndex, hash) -> {
                            if (bucketIndex >= firstBucket && bucketIndex < firstBucket + rangeBuckets) {
                                hash.write(hashes, (bucketIndex - firstBucket) * Hash.BYTES);
                            }
                        }));
                last = next;
            }
            tree = addRange(tree, start, hashes);
        }
        SavedVersion saved = last == null ? null : new SavedVersion(last.root(), last.manifest(), tree);
        return saved != null && saved.matchesRoot() ? saved : null;
    }

    private SavedVersion searchIntactVersion(HashBlockStore blocks) throws IOException, VerificationException {
        var tree = new AtomicReference<>(readBaseTree(blocks));
        SavedVersion intact = null;
        rewindRecords();
        for (VersionRecord next = readRecord(); next != null; next = readRecord()) {
            VersionSummary.decodeInParts(
                    next.summary().array(), part -> tree.updateAndGet(previous -> previous.withBucketHashes(part)));
            var saved = new SavedVersion(next.root(), next.manifest(), requireNonNull(tree.get()));
            intact = saved.matchesRoot() ? saved : intact;
        }
        if (intact == null) {
            throw VerificationException.badProof("bucket hashes do not match the root of any saved version");
        }
        return intact;
    }

    private TopTree readBaseTree(HashBlockStore blocks) throws IOException {
        TopTree tree = TopTree.createEmpty(bucketBits, blocks);
        byte[] hashes = createRangeBuffer();
        for (int start = 0; start < tree.getBucketCount(); start += hashes.length / Hash.BYTES) {
            readRange(start, hashes);
            tree = addRange(tree, start, hashes);
        }
        return tree;
    }

    private byte[] createRangeBuffer() {
        return new byte[Math.min(MAX_RANGE_BUCKETS, 1 << bucketBits) * Hash.BYTES];
    }

    private void readRange(int firstBucket, byte[] hashes) throws IOException {
        // Each read takes a native buffer of its own size.
        input.seek(VersionFile.computeOffset(firstBucket));
        for (int offset = 0; offset < hashes.length; offset += MAX_READ_BYTES) {
            input.readFully(hashes, offset, Math.min(MAX_READ_BYTES, hashes.length - offset));
        }
    }

    private static TopTree addRange(TopTree tree, int firstBucket, byte[] hashes) {
        return tree.withBucketRange(
                firstBucket,
                firstBucket + hashes.length / Hash.BYTES,
                bucketIndex -> Hash.read(hashes, (bucketIndex - firstBucket) * Hash.BYTES));
    }

    private void rewindRecords() {
        recordOffset = VersionFile.computeOffset(1 << bucketBits);
    }

    private byte[] readAvailableBytes(long offset, int maxCount) throws IOException {
        byte[] bytes = new byte[(int) Math.min(maxCount, fileBytes - offset)];
        input.seek(offset);
        input.readFully(bytes);
        return bytes;
    }

    private static VersionRecord decodeRecord(Bytes summary, byte[] note) throws VerificationException {
        try {
            return new VersionRecord(summary, SignedRoot.decode(note), null);
        } catch (VerificationException _) {
            return new VersionRecord(summary, null, VersionManifest.decode(note));
        }
    }
}

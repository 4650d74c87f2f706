package com.finchpost.mirror.storage;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.store.HashBlockStore;
import com.finchpost.store.TopTree;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last served root and its top tree: all bucket hashes, followed by each later version's changes. While no version
 * has a root, as after a key recovery, the newest manifest replaces the root. Appends are not fsynced, because
 * the tree is checked against the root when it is read; fsyncs order the overwrites. One thread writes; any may read.
 */
final class VersionFile {
    static final String FILE_NAME = "top-tree";

    private static final Logger LOG = LoggerFactory.getLogger(VersionFile.class);
    static final int FORMAT = 1;
    static final int HEADER_BYTES = 2;

    // The file is rewritten when the appended bytes exceed the size of the bucket hashes, within these limits.
    private static final long MIN_APPENDED_BYTES = 8L << 20;
    private static final long MAX_APPENDED_BYTES = 64L << 20;

    /** The largest aligned write that a power loss cannot tear. */
    private static final int SECTOR_BYTES = 512;

    /** Has either a {@code root} or a {@code manifest}, whose signature is unverified. */
    record SavedVersion(@Nullable SignedRoot root, @Nullable VersionManifest manifest, TopTree topTree) {
        VersionHeader getHeader() {
            return root != null ? root.header() : requireNonNull(manifest).header();
        }

        boolean matchesRoot() {
            return topTree.getRootHash().equals(getHeader().dataRoot());
        }

        private Bytes getEncodedNote() {
            return root != null ? root.getEncoded() : requireNonNull(manifest).getEncoded();
        }
    }

    @FunctionalInterface
    interface FileOpener {
        RandomAccessFile openFile() throws IOException;

        default void syncFile(RandomAccessFile target) throws IOException {
            target.getFD().sync();
        }
    }

    private final Path file;
    private final HashBlockStore blocks;
    private final FileOpener opener;

    /** Weak, so that the replica's budget decides how long the tree stays on the heap. */
    private WeakReference<TopTree> writtenTree = new WeakReference<>(null);

    VersionFile(Path file, HashBlockStore blocks) {
        // An interrupt would close a FileChannel in the middle of a write.
        this(file, blocks, () -> new RandomAccessFile(file.toFile(), "rw"));
    }

    VersionFile(Path file, HashBlockStore blocks, FileOpener opener) {
        this.blocks = blocks;
        this.file = file;
        this.opener = opener;
    }

    /** Returns the last completely written version, or null if the file is missing or damaged. */
    @Nullable
    SavedVersion readVersion() {
        try (var reader = new VersionFileReader(file)) {
            return reader.readVersion(blocks);
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException | VerificationException e) {
            LOG.warn("Ignoring {}; the top tree will be downloaded again: {}", file, e.getMessage());
            return null;
        }
    }

    void writeVersion(SignedRoot root, TopTree topTree) throws IOException {
        writeVersion(new SavedVersion(root, null, topTree));
    }

    void writeVersion(SavedVersion version) throws IOException {
        TopTree topTree = version.topTree();
        TopTree base = writtenTree.get();
        // After a failure, the file may end in a partial record.
        writtenTree.clear();
        if (base == null) {
            resumeFile(version);
        } else {
            appendRecord(version, topTree.findDifferingBuckets(base, 0, topTree.getBucketCount()));
        }
        long hashBytes = computeOffset(topTree.getBucketCount());
        if (file.toFile().length() - hashBytes > Math.clamp(hashBytes, MIN_APPENDED_BYTES, MAX_APPENDED_BYTES)) {
            rewriteFile(version);
        }
        writtenTree = new WeakReference<>(topTree);
    }

    /** Saves {@code version} in a file of unknown content, without loading the saved tree onto the heap. */
    private void resumeFile(SavedVersion version) throws IOException {
        try (RandomAccessFile target = opener.openFile()) {
            opener.syncFile(target);
            Bytes savedNote = mergeRecords(target, version.topTree().getBucketBits());
            if (savedNote == null) {
                rewriteFile(version);
                return;
            }
            int bucketCount = version.topTree().getBucketCount();
            if (fitsInSector(savedNote)) {
                replaceRecords(target, bucketCount, savedNote);
            }
            int[] bucketIndexes = findChangedBuckets(version.topTree());
            if (bucketIndexes.length == 0 && fitsInSector(version.getEncodedNote())) {
                replaceRecords(target, bucketCount, version.getEncodedNote());
            } else {
                appendRecord(version, bucketIndexes);
            }
        }
    }

    /**
     * Copies the hashes of the complete records into the bucket hashes, which does not change the decoded version.
     * Truncates an incomplete record. Returns the last note, or null if the file has no record for a tree of {@code bucketBits}.
     */
    private @Nullable Bytes mergeRecords(RandomAccessFile target, int bucketBits) throws IOException {
        Bytes lastNote = null;
        try (var reader = new VersionFileReader(file)) {
            if (reader.getBucketBits() != bucketBits) {
                return null;
            }
            for (var change = reader.readRecord(); change != null; change = reader.readRecord()) {
                VersionSummary.decodeInParts(change.summary().array(), part -> overwriteHashes(target, part));
                lastNote = change.getEncodedNote();
            }
            target.setLength(reader.getRecordOffset());
        } catch (VerificationException e) {
            LOG.debug("{} has no bucket hashes: {}", FILE_NAME, e.getMessage());
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        return lastNote;
    }

    private static void overwriteHashes(RandomAccessFile target, Map<Integer, Hash> hashesByBucket) {
        try {
            for (Map.Entry<Integer, Hash> entry : hashesByBucket.entrySet()) {
                target.seek(computeOffset(entry.getKey()));
                target.write(entry.getValue().toByteArray());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Compares {@code topTree} with the file's bucket hashes, and ignores the records. */
    private int[] findChangedBuckets(TopTree topTree) throws IOException {
        IntStream.Builder bucketIndexes = IntStream.builder();
        try (DataInputStream input = openInput()) {
            input.skipNBytes(HEADER_BYTES);
            byte[] hash = new byte[Hash.BYTES];
            for (int bucketIndex = 0; bucketIndex < topTree.getBucketCount(); bucketIndex++) {
                input.readFully(hash);
                if (!Hash.read(hash, 0).equals(topTree.getBucketHash(bucketIndex))) {
                    bucketIndexes.add(bucketIndex);
                }
            }
        }
        return bucketIndexes.build().toArray();
    }

    private DataInputStream openInput() throws IOException {
        return new DataInputStream(new BufferedInputStream(new FileInputStream(file.toFile())));
    }

    /**
     * Overwrites the file, because a second copy could exceed the disk quota. The file must hold {@code version} or no
     * version: its records then cover every hash that changes, so a crash loses nothing.
     */
    private void rewriteFile(SavedVersion version) throws IOException {
        TopTree topTree = version.topTree();
        try (RandomAccessFile target = opener.openFile();
                OutputStream output = new BufferedOutputStream(new FileOutputStream(target.getFD()))) {
            opener.syncFile(target);
            output.write(FORMAT);
            output.write(topTree.getBucketBits());
            for (int bucketIndex = 0; bucketIndex < topTree.getBucketCount(); bucketIndex++) {
                output.write(topTree.getBucketHash(bucketIndex).toByteArray());
            }
            output.flush();
            replaceRecords(target, topTree.getBucketCount(), version.getEncodedNote());
        }
    }

    /** Returns whether {@link #replaceRecords} is atomic for {@code note}. A manifest is usually too long. */
    private static boolean fitsInSector(Bytes note) {
        return HEADER_BYTES + encodeEmptyRecord(note).length < SECTOR_BYTES;
    }

    private static byte[] encodeEmptyRecord(Bytes note) {
        byte[] summary = new VersionSummary(Map.of(), List.of()).encode();
        return new ByteWriter()
                .writeVarint(summary.length)
                .writeBytes(summary)
                .writeU16Prefixed(note)
                .toByteArray();
    }

    /** Replaces all records with one that has no changes. The bucket hashes must match {@code note}. */
    private void replaceRecords(RandomAccessFile target, int bucketCount, Bytes note) throws IOException {
        byte[] encoded = encodeEmptyRecord(note);
        long fileBytes = (long) computeOffset(bucketCount) + encoded.length;
        // Allocates first, so that a full disk cannot cause a partial overwrite.
        target.seek(target.length());
        target.write(new byte[(int) Math.max(0, fileBytes - target.length())]);
        opener.syncFile(target);
        // A zero length in the same write invalidates the old records until they are truncated.
        target.seek(computeOffset(bucketCount));
        target.write(Arrays.copyOf(encoded, encoded.length + (target.length() > fileBytes ? 1 : 0)));
        opener.syncFile(target);
        target.setLength(fileBytes);
    }

    private void appendRecord(SavedVersion version, int[] bucketIndexes) throws IOException {
        try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file, APPEND))) {
            TreeDifference.writeBucketHashes(output, bucketIndexes, version.topTree());
            output.write(
                    new ByteWriter().writeU16Prefixed(version.getEncodedNote()).toByteArray());
        }
    }

    static int computeOffset(int bucketIndex) {
        return HEADER_BYTES + bucketIndex * Hash.BYTES;
    }
}

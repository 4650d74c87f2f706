package com.finchpost.mirror.storage;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.store.TopTree;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last served root and its top tree: all bucket hashes, followed by each later version's changes. While no version
 * has a root, as after a key recovery, the newest manifest replaces the root. The file is never
 * fsynced, because the tree is checked against the root when it is read. One thread writes; any may read.
 */
final class VersionFile {
    static final String FILE_NAME = "top-tree";

    private static final Logger LOG = LoggerFactory.getLogger(VersionFile.class);
    private static final int FORMAT = 1;
    private static final int HEADER_BYTES = 2;

    /** The file is rewritten when the appended bytes exceed both this and the size of the bucket hashes. */
    private static final long MIN_APPENDED_BYTES = 8L << 20;

    private static final int PADDING_BYTES = 64 << 10;

    /** Has either a {@code root} or a {@code manifest}, whose signature is unverified. */
    record SavedVersion(@Nullable SignedRoot root, @Nullable VersionManifest manifest, TopTree topTree) {
        VersionHeader getHeader() {
            return root != null ? root.header() : requireNonNull(manifest).header();
        }

        private Bytes getEncodedNote() {
            return root != null ? root.getEncoded() : requireNonNull(manifest).getEncoded();
        }
    }

    private record VersionNote(
            @Nullable SignedRoot root, @Nullable VersionManifest manifest) {
        static VersionNote decodeNote(byte[] encoded) throws VerificationException {
            try {
                return new VersionNote(SignedRoot.decode(encoded), null);
            } catch (VerificationException _) {
                return new VersionNote(null, VersionManifest.decode(encoded));
            }
        }
    }

    private final Path file;

    /** Weak, so that the replica's budget decides how long the tree stays on the heap. */
    private WeakReference<TopTree> writtenTree = new WeakReference<>(null);

    VersionFile(Path file) {
        this.file = file;
    }

    /** Returns the last completely written version, or null if the file is missing or damaged. */
    @Nullable
    SavedVersion readVersion() {
        try {
            return decodeVersion(Files.readAllBytes(file));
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
        long hashBytes = computeOffset(topTree.getBucketCount());
        if (base == null || file.toFile().length() - hashBytes > Math.max(MIN_APPENDED_BYTES, hashBytes)) {
            rewriteFile(version);
        } else {
            try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file, APPEND))) {
                writeRecord(output, version, base);
            }
        }
        writtenTree = new WeakReference<>(topTree);
    }

    /**
     * Overwrites the file, because a second copy could exceed the disk quota. A crash meanwhile costs one download. The
     * file gets its final size first and releases no block that it needs, so a full disk leaves the saved version intact.
     */
    private void rewriteFile(SavedVersion version) throws IOException {
        TopTree topTree = version.topTree();
        var firstRecord = new ByteArrayOutputStream();
        writeRecord(firstRecord, version, topTree);
        long fileBytes = (long) computeOffset(topTree.getBucketCount()) + firstRecord.size();
        // An interrupt would close a FileChannel in the middle of the write.
        try (var target = new RandomAccessFile(file.toFile(), "rw");
                OutputStream output = new BufferedOutputStream(new FileOutputStream(target.getFD()))) {
            target.seek(target.length());
            byte[] padding = new byte[PADDING_BYTES];
            while (target.getFilePointer() < fileBytes) {
                target.write(padding, 0, (int) Math.min(padding.length, fileBytes - target.getFilePointer()));
            }
            target.setLength(fileBytes);
            target.seek(0);
            output.write(FORMAT);
            output.write(topTree.getBucketBits());
            for (int bucketIndex = 0; bucketIndex < topTree.getBucketCount(); bucketIndex++) {
                output.write(topTree.getBucketHash(bucketIndex).toByteArray());
            }
            firstRecord.writeTo(output);
        }
    }

    private static void writeRecord(OutputStream output, SavedVersion version, TopTree base) throws IOException {
        TreeDifference.writeChanges(output, base, version.topTree());
        output.write(new ByteWriter().writeU16Prefixed(version.getEncodedNote()).toByteArray());
    }

    private static SavedVersion decodeVersion(byte[] content) throws VerificationException {
        ByteReader reader = new ByteReader(content);
        reader.expectFormat("version file", FORMAT);
        int bucketBits = reader.readVarint(Limits.MAX_BUCKET_BITS);
        reader.skipBytes(Hash.BYTES << bucketBits);
        VersionNote note = applyRecord(reader, bucketBits, content);
        try {
            while (reader.getRemaining() > 0) {
                note = applyRecord(reader, bucketBits, content);
            }
        } catch (VerificationException e) {
            LOG.debug("The last record of {} is incomplete: {}", FILE_NAME, e.getMessage());
        }
        TopTree topTree = TopTree.build(bucketBits, bucketIndex -> Hash.read(content, computeOffset(bucketIndex)));
        var saved = new SavedVersion(note.root(), note.manifest(), topTree);
        if (!topTree.getRootHash().equals(saved.getHeader().dataRoot())) {
            throw VerificationException.badProof("bucket hashes do not match the root of version "
                    + saved.getHeader().version());
        }
        return saved;
    }

    /** Overwrites the bucket hashes at the start of {@code content}, if the whole record can be read. */
    private static VersionNote applyRecord(ByteReader reader, int bucketBits, byte[] content)
            throws VerificationException {
        byte[] summary = reader.readVarintPrefixed(content.length).array();
        TreeDifference.checkChanges(summary, bucketBits);
        VersionNote note = VersionNote.decodeNote(reader.readU16Prefixed().array());
        VersionSummary.decodeInParts(
                summary, part -> part.forEach((bucketIndex, hash) -> hash.write(content, computeOffset(bucketIndex))));
        return note;
    }

    private static int computeOffset(int bucketIndex) {
        return HEADER_BYTES + bucketIndex * Hash.BYTES;
    }
}

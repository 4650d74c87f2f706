package com.finchpost.mirror.storage;

import static java.nio.file.StandardOpenOption.APPEND;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.store.TopTree;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last served root and its top tree: all bucket hashes, followed by each later version's changes. It is never
 * fsynced, because the tree is checked against the root when it is read. One thread writes; any may read.
 */
final class VersionFile {
    static final String FILE_NAME = "top-tree";

    private static final Logger LOG = LoggerFactory.getLogger(VersionFile.class);
    private static final int FORMAT = 1;
    private static final int HEADER_BYTES = 2;

    /** The file is rewritten when the appended bytes exceed both this and the size of the bucket hashes. */
    private static final long MIN_APPENDED_BYTES = 8L << 20;

    /** {@code root}'s signature is unverified. */
    record SavedVersion(SignedRoot root, TopTree topTree) {}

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
        TopTree base = writtenTree.get();
        // After a failure, the file may end in a partial record.
        writtenTree.clear();
        long hashBytes = computeOffset(topTree.getBucketCount());
        if (base == null || file.toFile().length() - hashBytes > Math.max(MIN_APPENDED_BYTES, hashBytes)) {
            rewriteFile(root, topTree);
        } else {
            try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file, APPEND))) {
                writeRecord(output, root, base, topTree);
            }
        }
        writtenTree = new WeakReference<>(topTree);
    }

    /** Overwrites the file, because a second copy could exceed the disk quota. A crash meanwhile costs one download. */
    private void rewriteFile(SignedRoot root, TopTree topTree) throws IOException {
        try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file))) {
            output.write(FORMAT);
            output.write(topTree.getBucketBits());
            for (int bucketIndex = 0; bucketIndex < topTree.getBucketCount(); bucketIndex++) {
                output.write(topTree.getBucketHash(bucketIndex).toByteArray());
            }
            writeRecord(output, root, topTree, topTree);
        }
    }

    private static void writeRecord(OutputStream output, SignedRoot root, TopTree base, TopTree topTree)
            throws IOException {
        TreeDifference.writeChanges(output, base, topTree);
        output.write(new ByteWriter().writeU16Prefixed(root.getEncoded()).toByteArray());
    }

    private static SavedVersion decodeVersion(byte[] content) throws VerificationException {
        ByteReader reader = new ByteReader(content);
        reader.expectFormat("version file", FORMAT);
        int bucketBits = reader.readVarint(Limits.MAX_BUCKET_BITS);
        reader.skipBytes(Hash.BYTES << bucketBits);
        SignedRoot root = applyRecord(reader, bucketBits, content);
        try {
            while (reader.getRemaining() > 0) {
                root = applyRecord(reader, bucketBits, content);
            }
        } catch (VerificationException e) {
            LOG.debug("The record after version {} is incomplete: {}", root.getVersion(), e.getMessage());
        }
        TopTree topTree = TopTree.build(bucketBits, bucketIndex -> Hash.read(content, computeOffset(bucketIndex)));
        if (!topTree.getRootHash().equals(root.header().dataRoot())) {
            throw VerificationException.badProof("bucket hashes do not match the root of version " + root.getVersion());
        }
        return new SavedVersion(root, topTree);
    }

    /** Overwrites the bucket hashes at the start of {@code content}, if the whole record can be read. */
    private static SignedRoot applyRecord(ByteReader reader, int bucketBits, byte[] content)
            throws VerificationException {
        byte[] summary = reader.readVarintPrefixed(content.length).array();
        TreeDifference.checkChanges(summary, bucketBits);
        SignedRoot root = SignedRoot.decode(reader.readU16Prefixed().array());
        VersionSummary.decodeInParts(
                summary, part -> part.forEach((bucketIndex, hash) -> hash.write(content, computeOffset(bucketIndex))));
        return root;
    }

    private static int computeOffset(int bucketIndex) {
        return HEADER_BYTES + bucketIndex * Hash.BYTES;
    }
}

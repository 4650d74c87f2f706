package com.finchpost.mirror.storage;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.store.TopTree;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest applied manifest, and its top tree as changes to that of the {@link VersionFile}. If the origin is lost, no
 * root follows its last manifests, and a restore needs them for the last acknowledged writes.
 */
record ManifestFile(Path file) {
    static final String FILE_NAME = "manifest";

    private static final Logger LOG = LoggerFactory.getLogger(ManifestFile.class);
    private static final int FORMAT = 1;

    /** {@code manifest}'s signature is unverified. */
    record SavedManifest(VersionManifest manifest, TopTree topTree) {}

    /** Overwrites the file in place, so that most writes never leave the page cache. The content is checked when it is read. */
    void writeManifest(VersionManifest manifest, TopTree topTree, TopTree base) throws IOException {
        try (OutputStream output = new BufferedOutputStream(
                Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE))) {
            output.write(new ByteWriter()
                    .writeU8(FORMAT)
                    .writeU16Prefixed(manifest.getEncoded())
                    .toByteArray());
            TreeDifference.writeChanges(output, base, topTree);
        }
    }

    /** Returns null if the file is missing or damaged, or was written for another {@code base}. */
    @Nullable
    SavedManifest readManifest(TopTree base) {
        try {
            ByteReader reader = new ByteReader(Files.readAllBytes(file));
            reader.expectFormat("manifest file", FORMAT);
            VersionManifest manifest =
                    VersionManifest.decode(reader.readU16Prefixed().array());
            byte[] summary = reader.readVarintPrefixed(reader.getRemaining()).array();
            TreeDifference.checkChanges(summary, base.getBucketBits());
            AtomicReference<TopTree> updated = new AtomicReference<>(base);
            VersionSummary.decodeInParts(summary, part -> updated.updateAndGet(tree -> tree.withBucketHashes(part)));
            TopTree topTree = requireNonNull(updated.get());
            return topTree.getRootHash().equals(manifest.header().dataRoot())
                    ? new SavedManifest(manifest, topTree)
                    : null;
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException | VerificationException e) {
            LOG.warn("Ignoring {}: {}", file, e.getMessage());
            return null;
        }
    }
}

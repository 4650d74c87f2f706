package com.finchpost.mirror.storage;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.replica.Replica;
import com.finchpost.store.TopTree;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applied manifests, each with its top tree as changes to the previous record's, and the first to that of the {@link
 * VersionFile}. If the origin is lost, no root follows its last manifests, and a restore needs them for the last
 * acknowledged writes.
 */
record ManifestFile(Path file) {
    static final String FILE_NAME = "manifest";

    private static final Logger LOG = LoggerFactory.getLogger(ManifestFile.class);
    private static final int FORMAT = 1;
    private static final int END_MARKER = 0;

    /** {@code manifest}'s signature is unverified. */
    record SavedManifest(VersionManifest manifest, TopTree topTree) {
        /** Returns whether this version precedes {@code newest} in the window of a mirror that has not restarted. */
        boolean isInWindowOf(VersionHeader newest) {
            long distance = newest.version() - manifest.getVersion();
            return manifest.header().keyEpoch() == newest.keyEpoch() && distance > 0 && distance < Replica.WINDOW_SIZE;
        }
    }

    /** Overwrites the file in place, so that most writes never leave the page cache. The content is checked when it is read. */
    void writeManifests(List<SavedManifest> manifests, TopTree base) throws IOException {
        try (OutputStream output = new BufferedOutputStream(
                Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE))) {
            TopTree previous = base;
            for (SavedManifest saved : manifests) {
                output.write(new ByteWriter()
                        .writeU8(FORMAT)
                        .writeU16Prefixed(saved.manifest().getEncoded())
                        .toByteArray());
                TreeDifference.writeChanges(output, previous, saved.topTree());
                previous = saved.topTree();
            }
            output.write(END_MARKER);
        }
    }

    /** Returns the records before the first one that is damaged, or was written for another {@code base}. */
    List<SavedManifest> readManifests(TopTree base) {
        List<SavedManifest> manifests = new ArrayList<>();
        try {
            ByteReader reader = new ByteReader(Files.readAllBytes(file));
            while (reader.getRemaining() > 0 && reader.readU8() == FORMAT) {
                SavedManifest saved = readRecord(
                        reader, manifests.isEmpty() ? base : manifests.getLast().topTree());
                if (!saved.topTree()
                        .getRootHash()
                        .equals(saved.manifest().header().dataRoot())) {
                    break;
                }
                manifests.add(saved);
            }
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException | VerificationException e) {
            LOG.warn("Ignoring {} after {} record(s): {}", file, manifests.size(), e.getMessage());
        }
        return manifests;
    }

    private static SavedManifest readRecord(ByteReader reader, TopTree base) throws VerificationException {
        VersionManifest manifest =
                VersionManifest.decode(reader.readU16Prefixed().array());
        byte[] summary = reader.readVarintPrefixed(reader.getRemaining()).array();
        TreeDifference.checkChanges(summary, base.getBucketBits());
        AtomicReference<TopTree> updated = new AtomicReference<>(base);
        VersionSummary.decodeInParts(summary, part -> updated.updateAndGet(tree -> tree.withBucketHashes(part)));
        return new SavedManifest(manifest, requireNonNull(updated.get()));
    }
}

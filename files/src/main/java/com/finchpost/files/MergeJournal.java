package com.finchpost.files;

import com.google.common.io.MoreFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;

/**
 * Moves the entries of {@code source} into {@code target}, which takes several renames. They are first listed in
 * {@code file}, so that another process can revert an incomplete merge.
 */
record MergeJournal(Path file, Path source, Path target) {
    /** The entry that holds {@code lastPath}, which is under {@code source}, moves last. */
    void mergeEntries(Path lastPath) throws IOException {
        List<Path> entries = new ArrayList<>();
        collectEntries(source, entries);
        entries.sort(Comparator.comparing(source.relativize(lastPath)::startsWith));
        Properties fingerprints = new Properties();
        for (Path entry : entries) {
            fingerprints.setProperty(entry.toString(), computeFingerprint(source.resolve(entry)));
        }
        ByteArrayOutputStream encoded = new ByteArrayOutputStream();
        fingerprints.store(encoded, null);
        DurableFiles.writePrivateFile(file, encoded.toByteArray());
        for (Path entry : entries) {
            DurableFiles.renamePath(source.resolve(entry), target.resolve(entry));
        }
        DurableFiles.deleteRecursively(file);
    }

    /** Moves the entries of an incomplete merge back, except those that have been changed or replaced since. */
    void revertIncompleteMerge() throws IOException {
        if (!Files.exists(file)) {
            return;
        }
        Properties fingerprints = new Properties();
        try (InputStream encoded = Files.newInputStream(file)) {
            fingerprints.load(encoded);
        }
        if (fingerprints.stringPropertyNames().stream().map(source::resolve).noneMatch(Files::exists)) {
            return;
        }
        for (String entry : fingerprints.stringPropertyNames()) {
            Path moved = target.resolve(entry);
            // In a shared directory, another user can have written the journal.
            if (Files.exists(moved)
                    && Files.getOwner(moved).equals(Files.getOwner(file))
                    && computeFingerprint(moved).equals(fingerprints.getProperty(entry))) {
                DurableFiles.renamePath(moved, source.resolve(entry));
            }
        }
    }

    private void collectEntries(Path directory, List<Path> entries) throws IOException {
        for (Path child : MoreFiles.listFiles(directory)) {
            Path entry = source.relativize(child);
            if (Files.isDirectory(target.resolve(entry))) {
                collectEntries(child, entries);
            } else {
                entries.add(entry);
            }
        }
    }

    /** Returns the name, size and modification time of each file, which a rename of {@code root} keeps. */
    private static String computeFingerprint(Path root) throws IOException {
        StringBuilder fingerprint = new StringBuilder();
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
                fingerprint.append(List.of(root.relativize(path), Files.size(path), Files.getLastModifiedTime(path)));
            }
        }
        return fingerprint.toString();
    }
}

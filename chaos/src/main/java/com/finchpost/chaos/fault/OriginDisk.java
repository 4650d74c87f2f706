package com.finchpost.chaos.fault;

import static com.finchpost.chaos.fault.Commands.runCommand;
import static java.util.Objects.requireNonNull;

import com.finchpost.files.DurableFiles;
import com.finchpost.harness.cluster.NodeDirectory;
import com.finchpost.origin.config.NodeFiles;
import com.finchpost.origin.config.OriginConfig;
import com.google.common.collect.Iterables;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Inspects the files of an origin node, and damages them while the node is stopped. */
public record OriginDisk(NodeDirectory files) {
    public OriginConfig readConfig() throws IOException {
        return OriginConfig.readFile(files.getOriginConfigFile());
    }

    public void saveCopy() throws IOException {
        runCommand("cp", "--archive", files.getDataDirectory(), getCopyDirectory());
    }

    /** Moves the result of {@link #saveCopy} to the wiped data directory. */
    public void restoreCopy() throws IOException {
        moveFiles(getCopyDirectory(), files.getDataDirectory());
    }

    /** Merges {@code source} into {@code target} durably, across file systems. */
    static void moveFiles(Path source, Path target) throws IOException {
        runCommand("cp", "--archive", "--no-target-directory", source, target);
        DurableFiles.syncTree(target);
        DurableFiles.deleteRecursively(source);
    }

    /** Makes each write of the term file fail until the result is closed. The node may be running. */
    public Closeable failTermWrites() throws IOException {
        Path temporaryFile = listLogFiles("raft-meta").getFirst().resolveSibling("raft-meta.tmp");
        Files.createDirectories(temporaryFile.resolve("child"));
        return () -> DurableFiles.deleteRecursively(temporaryFile);
    }

    /** Damages each of the three newest log segments, so that intact entries follow a gap. */
    public void damageSegments(RandomGenerator random) throws IOException {
        for (Path segment : Iterables.limit(listLogFiles("log_"), 3)) {
            damageTail(segment, 200, random);
        }
    }

    /** Deletes the restart marker, as a reboot does. */
    public void deleteRuntimeDirectory() throws IOException {
        String directory = readConfig().cluster().runtimeDirectory();
        DurableFiles.deleteRecursively(Path.of(requireNonNull(directory)));
    }

    public void tearLogTail(RandomGenerator random) throws IOException {
        damageTail(listLogFiles("log_").getFirst(), 20_000, random);
    }

    /** Returns the files whose names start with {@code prefix}, the newest first. */
    private List<Path> listLogFiles(String prefix) throws IOException {
        try (Stream<Path> paths = Files.walk(getLogDirectory())) {
            return paths.filter(path -> path.getFileName().toString().startsWith(prefix))
                    .sorted(Comparator.comparingLong(path -> -path.toFile().lastModified()))
                    .toList();
        }
    }

    /** Cuts off, zeroes or randomises fewer than {@code maxBytes} at the end of {@code segment}. */
    private static void damageTail(Path segment, int maxBytes, RandomGenerator random) throws IOException {
        byte[] content = Files.readAllBytes(segment);
        int end = content.length;
        // Segments are preallocated with zeros.
        while (end > 0 && content[end - 1] == 0) {
            end--;
        }
        byte[] damage = new byte[Math.min(end, random.nextInt(1, maxBytes))];
        int start = end - damage.length;
        if (random.nextBoolean()) {
            random.nextBytes(damage);
        }
        System.arraycopy(damage, 0, content, start, damage.length);
        Files.write(segment, random.nextInt(3) == 0 ? Arrays.copyOf(content, start) : content);
    }

    public boolean isTransferringCheckpoint() {
        String[] names = getLogDirectory().resolve("transfer").toFile().list();
        return names != null && names.length > 0;
    }

    private Path getLogDirectory() {
        return new NodeFiles(files.getPath()).getLogDirectory();
    }

    private Path getCopyDirectory() {
        return files.getPath().resolve("data-copy");
    }
}

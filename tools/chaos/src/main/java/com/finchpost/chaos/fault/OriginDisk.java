package com.finchpost.chaos.fault;

import static com.finchpost.chaos.fault.Commands.runCommand;
import static java.util.Objects.requireNonNull;

import com.finchpost.files.DurableFiles;
import com.finchpost.harness.cluster.NodeDirectory;
import com.finchpost.origin.config.NodeFiles;
import com.finchpost.origin.config.OriginConfig;
import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Inspects the files of an origin node, and damages them while the node is stopped. */
public record OriginDisk(NodeDirectory files) {
    private static final Pattern SEGMENT_NAME = Pattern.compile("log_(?:inprogress_)?(\\d+)");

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
        // Other files under target can belong to running mirrors, which delete them at any time.
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                DurableFiles.syncPath(target.resolve(source.relativize(path)));
            }
        }
        DurableFiles.deleteRecursively(source);
    }

    /** Makes each write of the term file fail until the result is closed. The node may be running. */
    public Closeable failTermWrites() throws IOException {
        Path temporaryFile = findSegmentDirectory().resolve("raft-meta.tmp");
        Files.createDirectories(temporaryFile.resolve("child"));
        return () -> DurableFiles.deleteRecursively(temporaryFile);
    }

    /** Damages each of the three newest log segments, so that intact entries follow a gap. */
    public void damageSegments(RandomGenerator random) throws IOException {
        for (Path segment :
                Iterables.limit(mapSegmentsByFirstIndex().descendingMap().values(), 3)) {
            damageTail(segment, 200, random);
        }
    }

    /** Returns the first log index of the newest segment. The node may be running. */
    public long readNewestSegmentIndex() throws IOException {
        return mapSegmentsByFirstIndex().lastKey();
    }

    public long readOldestSegmentIndex() throws IOException {
        return mapSegmentsByFirstIndex().firstKey();
    }

    /** Deletes the segments whose first log index is above {@code firstIndex}. */
    public void deleteSegmentsAfter(long firstIndex) throws IOException {
        for (Path segment : mapSegmentsByFirstIndex().tailMap(firstIndex, false).values()) {
            Files.delete(segment);
        }
    }

    /** Deletes the restart marker, as a reboot does. */
    public void deleteRuntimeDirectory() throws IOException {
        String directory = readConfig().cluster().runtimeDirectory();
        DurableFiles.deleteRecursively(Path.of(requireNonNull(directory)));
    }

    public void tearLogTail(RandomGenerator random) throws IOException {
        damageTail(mapSegmentsByFirstIndex().lastEntry().getValue(), 20_000, random);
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
        String[] names =
                getLogDirectory().resolveSibling("log.transfer").toFile().list();
        return names != null && names.length > 0;
    }

    /** Reads only names, because a running node renames and deletes segments. */
    private NavigableMap<Long, Path> mapSegmentsByFirstIndex() throws IOException {
        NavigableMap<Long, Path> segments = new TreeMap<>();
        for (Path file : MoreFiles.listFiles(findSegmentDirectory())) {
            Matcher name = SEGMENT_NAME.matcher(file.getFileName().toString());
            if (name.lookingAt()) {
                segments.put(Long.valueOf(name.group(1)), file);
            }
        }
        return segments;
    }

    private Path findSegmentDirectory() throws IOException {
        return MoreFiles.listFiles(getLogDirectory().resolve("ratis"))
                .getFirst()
                .resolve("current");
    }

    private Path getLogDirectory() {
        return new NodeFiles(files.getPath()).getLogDirectory();
    }

    private Path getCopyDirectory() {
        return files.getPath().resolve("data-copy");
    }
}

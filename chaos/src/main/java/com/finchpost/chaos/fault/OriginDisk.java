package com.finchpost.chaos.fault;

import static com.finchpost.chaos.fault.Commands.runCommand;
import static java.util.Objects.requireNonNull;

import com.finchpost.files.DurableFiles;
import com.finchpost.harness.cluster.NodeDirectory;
import com.finchpost.origin.config.NodeFiles;
import com.finchpost.origin.config.OriginConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Inspects the files of an origin node, and damages them while the node is stopped. */
record OriginDisk(NodeDirectory files) {
    void saveCopy() throws IOException {
        runCommand("cp", "--archive", files.getDataDirectory(), getCopyDirectory());
    }

    /** Moves the result of {@link #saveCopy} to the wiped data directory. */
    void restoreCopy() throws IOException {
        runCommand("cp", "--archive", "--no-target-directory", getCopyDirectory(), files.getDataDirectory());
        try (Stream<Path> paths = Files.walk(files.getDataDirectory())) {
            for (Path path : paths.toList()) {
                DurableFiles.syncPath(path);
            }
        }
        DurableFiles.deleteRecursively(getCopyDirectory());
    }

    /** Deletes the restart marker, as a reboot does. */
    void deleteRuntimeDirectory() throws IOException {
        String directory =
                OriginConfig.readFile(files.getOriginConfigFile()).cluster().runtimeDirectory();
        DurableFiles.deleteRecursively(Path.of(requireNonNull(directory)));
    }

    /** Cuts off, zeroes or randomises the last bytes of the newest log segment. */
    void tearLogTail(RandomGenerator random) throws IOException {
        Path segment;
        try (Stream<Path> paths = Files.walk(getLogDirectory())) {
            segment = paths.filter(path -> path.getFileName().toString().startsWith("log_"))
                    .max(Comparator.comparingLong(path -> path.toFile().lastModified()))
                    .orElseThrow();
        }
        byte[] content = Files.readAllBytes(segment);
        int end = content.length;
        // Segments are preallocated with zeros.
        while (end > 0 && content[end - 1] == 0) {
            end--;
        }
        byte[] damage = new byte[Math.min(end, random.nextInt(1, 20_000))];
        int start = end - damage.length;
        if (random.nextBoolean()) {
            random.nextBytes(damage);
        }
        System.arraycopy(damage, 0, content, start, damage.length);
        Files.write(segment, random.nextInt(3) == 0 ? Arrays.copyOf(content, start) : content);
    }

    boolean isTransferringCheckpoint() {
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

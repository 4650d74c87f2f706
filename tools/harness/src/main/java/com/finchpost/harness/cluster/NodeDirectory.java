package com.finchpost.harness.cluster;

import com.finchpost.files.DurableFiles;
import com.finchpost.files.JsonFiles;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.origin.config.NodeFiles;
import com.finchpost.origin.config.OriginConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** The files of one node in a cluster's directory. */
public record NodeDirectory(Path clusterDirectory, String nodeId) {
    private static final String CONTROL_FILE = "control.json";
    private static final String ACKNOWLEDGEMENT_FILE = "acknowledgement.json";

    public Path getPath() {
        return clusterDirectory.resolve(nodeId);
    }

    public Path getDataDirectory() {
        return new NodeFiles(getPath()).getDataDirectory();
    }

    public Path getOriginConfigFile() {
        return new NodeFiles(getPath()).getConfigFile();
    }

    public Path getMirrorConfigFile() {
        return getPath().resolve("mirror.json");
    }

    public Path getArchiverConfigFile() {
        return getPath().resolve("archiver.json");
    }

    /** Returns the output of the process that is named after this node. */
    public Path getLogFile() {
        return getPath().resolve("process.log");
    }

    /** Deletes an origin node's directory on tmpfs, with its restart marker, as a reboot does. */
    public void deleteRuntimeDirectory() throws IOException {
        String directory =
                OriginConfig.readFile(getOriginConfigFile()).cluster().runtimeDirectory();
        if (directory != null) {
            DurableFiles.deleteRecursively(Path.of(directory));
        }
    }

    Path getPidFile() {
        return getPath().resolve("process.pid");
    }

    NodeControl readControl() throws IOException {
        return JsonFiles.readFile(getPath().resolve(CONTROL_FILE), NodeControl.class);
    }

    void writeControl(NodeControl control) throws IOException {
        JsonFiles.writeFile(getPath().resolve(CONTROL_FILE), control);
    }

    /** Returns the acknowledgement of the current control, if the process has written it. */
    Optional<NodeControl.Acknowledgement> readAcknowledgement() throws IOException {
        Path file = getPath().resolve(ACKNOWLEDGEMENT_FILE);
        long revision = readControl().revision();
        return Files.exists(file)
                ? Optional.of(JsonFiles.readFile(file, NodeControl.Acknowledgement.class))
                        .filter(reply -> reply.revision() == revision)
                : Optional.empty();
    }

    void writeAcknowledgement(NodeControl.Acknowledgement acknowledgement) throws IOException {
        JsonFiles.writeFile(getPath().resolve(ACKNOWLEDGEMENT_FILE), acknowledgement);
    }

    /** Deletes the node's data. A mirror keeps its key, which the directory lists. */
    void wipeData() throws IOException {
        DurableFiles.createDirectories(getDataDirectory());
        try (Stream<Path> entries = Files.list(getDataDirectory())) {
            for (Path entry : entries.filter(path -> !path.endsWith(MirrorConfig.KEY_FILE_NAME))
                    .toList()) {
                DurableFiles.deleteRecursively(entry);
            }
        }
    }
}

package com.finchpost.harness.cluster;

import com.finchpost.files.JsonFiles;
import com.finchpost.origin.archive.ArchiveKey;
import com.finchpost.origin.archive.Archiver;
import com.finchpost.origin.archive.ArchiverConfig;
import com.finchpost.origin.setup.NetworkFiles;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.server.NodeRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Runs a cluster's archiver. Its first start does what {@code finchpost archive init} does. */
final class HostedArchiver {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private HostedArchiver() {}

    /** Never returns. The archiver is ready once the archive has a base and the log after it. */
    static void runArchiver(NodeDirectory files, Path archiveDirectory, NodeRuntime runtime)
            throws IOException, InterruptedException {
        if (!Files.exists(files.getArchiverConfigFile())) {
            NetworkFiles network = new NetworkFiles(files.clusterDirectory());
            ArchiverConfig.createFile(
                    files.getArchiverConfigFile(),
                    JsonFiles.readFile(network.getAdminConfigFile(), AdminConfig.class),
                    files.nodeId(),
                    archiveDirectory,
                    network.getOfflineDirectory().resolve(ArchiveKey.FILE_NAME));
        }
        Archiver archiver = Archiver.start(files.getArchiverConfigFile(), runtime);
        NodeControl.Acknowledgement acknowledged = null;
        while (true) {
            // Fails once the cluster's directory is deleted.
            var acknowledgement = new NodeControl.Acknowledgement(
                    files.readControl().revision(),
                    archiver.getRestorablePosition().term() > 0);
            if (!acknowledgement.equals(acknowledged)) {
                files.writeAcknowledgement(acknowledgement);
                acknowledged = acknowledgement;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }
}

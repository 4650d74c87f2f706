package com.finchpost.origin.setup;

import com.finchpost.origin.config.NodeFiles;
import com.finchpost.origin.control.ClusterSecret;
import java.io.IOException;
import java.nio.file.Path;

/** The layout of the operator's network directory. */
public record NetworkFiles(Path directory) {
    public Path getClientConfigFile() {
        return directory.resolve("client.json");
    }

    public Path getAdminConfigFile() {
        return directory.resolve("admin.json");
    }

    /** Returns the directory of the keys that no running node needs. */
    public Path getOfflineDirectory() {
        return directory.resolve("offline");
    }

    /** Returns the file of an offline key; {@code keyNumber} counts from 1. */
    public Path getOfflineKeyFile(int keyNumber) {
        return getOfflineDirectory().resolve("offline-" + keyNumber + ".key");
    }

    public NodeFiles getNodeFiles(String nodeId) {
        return new NodeFiles(directory.resolve(nodeId));
    }

    public ClusterSecret readClusterSecret() throws IOException {
        return ClusterSecret.readFile(NodeProvisioner.getTemplateFiles(this).getClusterSecretFile());
    }
}

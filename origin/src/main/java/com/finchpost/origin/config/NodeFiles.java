package com.finchpost.origin.config;

import com.finchpost.consensus.PeerTls;
import java.nio.file.Path;

/** The layout of a node's directory. Everything under {@code data/} can be fetched again from the other nodes. */
public record NodeFiles(Path directory) {
    public Path getConfigFile() {
        return directory.resolve("origin.json");
    }

    public Path getClusterSecretFile() {
        return directory.resolve("cluster.secret");
    }

    /** Exists once the membership has differed from that in the configuration. */
    public Path getMembersFile() {
        return directory.resolve("members.json");
    }

    /** Exists on the first node only, until the import. */
    public Path getGenesisFile() {
        return directory.resolve("genesis.json");
    }

    public PeerTls getPeerTls() {
        return new PeerTls(
                directory.resolve("peer-ca.pem"), directory.resolve("peer.pem"), directory.resolve("peer.key"));
    }

    public Path getDataDirectory() {
        return directory.resolve("data");
    }

    public Path getStoreDirectory() {
        return getDataDirectory().resolve("store");
    }

    public Path getLogDirectory() {
        return getDataDirectory().resolve("log");
    }

    public Path getBackupDirectory() {
        return getDataDirectory().resolve("backups");
    }
}

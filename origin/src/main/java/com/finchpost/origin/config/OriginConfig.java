package com.finchpost.origin.config;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.consensus.LogConfig;
import com.finchpost.consensus.Member;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.control.KeyEpoch;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.server.ServerConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a node's {@code origin.json}; see docs/guides/operator.md.
 *
 * @param directory holds the node's {@link NodeFiles}; relative to the configuration file
 * @param trustRoot the network's first trust root
 * @param caCertificate PEM of a private certificate authority for the HTTPS endpoints of origin nodes and mirrors
 * @param allowPrivateAddresses whether a mirror may advertise a loopback or private address
 */
public record OriginConfig(
        int format,
        String id,
        String directory,
        ServerConfig server,
        Cluster cluster,
        OriginSettings settings,
        String trustRoot,
        @Nullable String caCertificate,
        boolean allowPrivateAddresses) {
    public static final int FORMAT = 1;

    /** The Raft group; see {@link LogConfig}. */
    public record Cluster(
            String id,
            String listen,
            List<Member> members,
            boolean tls,
            @Nullable String runtimeDirectory,
            @Nullable Map<String, String> dialOverrides) {}

    public OriginConfig {
        ConfigFormat.checkFormat(format, FORMAT);
        NodeAddress.checkLabel("id", id);
    }

    /** Reads {@code file}, and makes {@link #directory} absolute. */
    public static OriginConfig readFile(Path file) throws IOException {
        OriginConfig config = JsonFiles.readFile(file, OriginConfig.class);
        return config.withNode(
                config.id,
                file.toAbsolutePath()
                        .resolveSibling(config.directory)
                        .normalize()
                        .toString(),
                config.server,
                config.cluster);
    }

    /** Returns the configuration of another node of the same network. */
    public OriginConfig withNode(String newId, String newDirectory, ServerConfig newServer, Cluster newCluster) {
        return new OriginConfig(
                format,
                newId,
                newDirectory,
                newServer,
                newCluster,
                settings,
                trustRoot,
                caCertificate,
                allowPrivateAddresses);
    }

    public OriginConfig withDialOverrides(Map<String, String> dialOverrides) {
        return withNode(
                id,
                directory,
                server,
                new Cluster(
                        cluster.id(),
                        cluster.listen(),
                        cluster.members(),
                        cluster.tls(),
                        cluster.runtimeDirectory(),
                        dialOverrides));
    }

    public NodeFiles getFiles() {
        return new NodeFiles(Path.of(directory).toAbsolutePath());
    }

    public TrustRoot decodeTrustRoot() {
        return KeyEpoch.parseTrustRoot(trustRoot);
    }

    public LogConfig toLogConfig() throws IOException {
        return new LogConfig(
                cluster.id(),
                id,
                new KnownMembers(this).readMembers(),
                cluster.listen(),
                requireNonNullElse(cluster.dialOverrides(), Map.of()),
                getFiles().getLogDirectory(),
                cluster.runtimeDirectory() == null ? null : Path.of(cluster.runtimeDirectory()),
                cluster.tls() ? getFiles().getPeerTls() : null,
                settings.retainedEntryCount());
    }
}

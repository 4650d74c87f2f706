package com.finchpost.harness.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.files.DurableFiles;
import com.finchpost.files.JsonFiles;
import com.finchpost.harness.fault.Behavior;
import com.finchpost.harness.network.EmulatedAddresses;
import com.finchpost.harness.network.ReferenceCertificate;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.config.NodeSpec;
import com.finchpost.origin.directory.ShardPlanner;
import com.finchpost.origin.setup.NetworkCreator;
import com.finchpost.origin.setup.NetworkFiles;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.oblivious.GatewaySecret;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.server.ServerConfig;
import com.finchpost.server.tls.CertificateAuthority;
import com.finchpost.store.bulk.ImportProgress;
import com.finchpost.store.bulk.ImportResult;
import com.finchpost.store.bulk.InputRules;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes a cluster's directory: the network with its mirrors already enrolled, and each node's configuration. */
public final class ClusterCreator {
    private static final int SEED_PEER_COUNT = 24;
    private static final double DEFAULT_WEIGHT = 40;
    private static final long SHARED_PROCESS_CACHE_BYTES = 1L << 20;

    /** The index and read counts of a page file take a hundredth of its size from the heap. */
    private static final long SHARED_PROCESS_PAGE_FILE_BYTES = 64L << 20;

    private final Path directory;
    private final ClusterSpec spec;
    private final TopologyPlanner planner;
    private final ClusterTopology topology;
    private final List<ClusterNode> origins;

    /** The shields too. */
    private final List<ClusterNode> mirrors;

    private final List<SigningKey> mirrorKeys;
    private final List<SigningKey> witnessKeys;
    private final @Nullable CertificateAuthority authority;

    public ClusterCreator(Path directory, ClusterSpec spec) throws IOException {
        checkArgument(!LocalCluster.existsIn(directory), "%s already holds a cluster", directory);
        this.directory = directory.toAbsolutePath();
        this.spec = spec;
        if (spec.archiveDirectory != null) {
            Path archive = Path.of(spec.archiveDirectory);
            checkArgument(
                    !this.directory.normalize().startsWith(archive)
                            && (!Files.exists(archive)
                                    || MoreFiles.listFiles(archive).isEmpty()),
                    "the archive directory %s must be empty, and must not contain the cluster's",
                    archive);
        }
        planner = new TopologyPlanner(spec);
        topology = planner.planTopology();
        origins = topology.nodes().subList(0, spec.originCount);
        mirrors = topology.nodes().subList(spec.originCount, topology.nodes().size());
        mirrorKeys =
                mirrors.stream().map(mirror -> SigningKey.generate(mirror.id())).toList();
        checkArgument(
                spec.witnessCount == 0 || spec.originHosts.isEmpty(), "witnesses run only in a cluster on one machine");
        witnessKeys = IntStream.range(0, spec.witnessCount)
                .mapToObj(index -> SigningKey.generate(HostedWitness.ID_PREFIX + index))
                .toList();
        authority = spec.tls ? CertificateAuthority.create("finchpost test cluster") : null;
    }

    public ImportResult createCluster(InputStream records, InputRules rules, Consumer<ImportProgress> progressListener)
            throws IOException {
        ImportResult result =
                NetworkCreator.createNetwork(createNetworkSpec(), directory, records, rules, progressListener);
        writeNodeFiles();
        return result;
    }

    /** Leaves the import to the first origin host, so that the records are not copied to every host. */
    public void createWithoutImport() throws IOException {
        NetworkCreator.createWithoutImport(createNetworkSpec(), directory);
        writeNodeFiles();
    }

    private void writeNodeFiles() throws IOException {
        ClientConfig client = JsonFiles.readFile(new NetworkFiles(directory).getClientConfigFile(), ClientConfig.class);
        TrustRoot trustRoot = client.decodeTrustRoot();
        for (ClusterNode origin : origins) {
            writeCommonFiles(origin);
        }
        if (spec.archiveDirectory != null) {
            new NodeDirectory(directory, ClusterTopology.ARCHIVER_ID)
                    .writeControl(new NodeControl(false, Behavior.HONEST, 0, 0));
        }
        for (SigningKey key : witnessKeys) {
            HostedWitness.writeFiles(directory, key, trustRoot);
        }
        // In parallel, because each file costs two fsync calls.
        IntStream.range(0, mirrors.size())
                .parallel()
                .forEach(index -> writeMirrorFiles(mirrors.get(index), mirrorKeys.get(index), client, trustRoot));
        if (authority != null) {
            Files.writeString(directory.resolve("ca.pem"), authority.getCertificatePem());
        }
        JsonFiles.writeFile(directory.resolve(ClusterTopology.FILE_NAME), topology);
    }

    private NetworkSpec createNetworkSpec() {
        List<NodeSpec> nodeSpecs = origins.stream()
                .map(node -> new NodeSpec(
                        node.id(),
                        node.region(),
                        node.url(),
                        createServerConfig(node).withUplinkMbps(spec.originUplinkMbps),
                        spec.remoteRaftLinks
                                ? node.getHost() + ":" + EmulatedAddresses.REMOTE_PORT
                                : planner.allocateAddress(node.getHost()),
                        null,
                        null))
                .toList();
        String networkId = "test-" + HexFormat.of().toHexDigits(new SecureRandom().nextInt());
        return new NetworkSpec(
                NetworkSpec.FORMAT,
                networkId,
                nodeSpecs,
                listDirectoryEntries(),
                planner.locateRegions(),
                spec.expectedRecordCount,
                spec.bucketBits,
                spec.shardCount,
                null,
                null,
                authority == null ? null : authority.getCertificatePem(),
                true,
                spec.tls,
                witnessKeys.isEmpty()
                        ? spec.originSettings
                        : spec.originSettings.withWitnesses(HostedWitness.createPolicy(witnessKeys)));
    }

    private List<DirectoryEntry> listDirectoryEntries() {
        Map<String, List<Integer>> shardsById = ShardPlanner.planShards(
                spec.shardCount,
                mirrors.stream()
                        .filter(mirror -> mirror.role() == ClusterNode.Role.MIRROR)
                        .map(mirror -> new ShardPlanner.Holder(
                                mirror.id(),
                                mirror.region(),
                                mirror.id(),
                                List.of(),
                                computeShardCapacity(mirror),
                                true))
                        .toList());
        int weight = (int) Math.ceil(requireNonNullElse(spec.uplinkMbps, DEFAULT_WEIGHT));
        List<DirectoryEntry> entries = new ArrayList<>();
        for (ClusterNode mirror : mirrors) {
            SigningKey key = mirrorKeys.get(entries.size());
            boolean isShield = mirror.role() == ClusterNode.Role.SHIELD;
            var entry = new DirectoryEntry(
                    mirror.id(),
                    mirror.region(),
                    mirror.url(),
                    weight,
                    DirectoryEntry.Status.ONLINE,
                    key.getVerifierKey().toString(),
                    isShield ? "operator" : mirror.id(),
                    spec.shardCount,
                    isShield
                            ? IntStream.range(0, spec.shardCount).boxed().toList()
                            : requireNonNull(shardsById.get(mirror.id())));
            entries.add(
                    isShield
                            ? entry.toShield()
                            : entry.withGatewayKey(
                                    GatewaySecret.derive(key).getKey().toString()));
        }
        return entries;
    }

    private int computeShardCapacity(ClusterNode mirror) {
        return spec.honestMirrorsAreFull && mirror.behavior() == Behavior.HONEST
                ? spec.shardCount
                : (int) Math.ceil(spec.mirrorCoverage * spec.shardCount);
    }

    private void writeMirrorFiles(ClusterNode mirror, SigningKey key, ClientConfig client, TrustRoot trustRoot) {
        List<NodeAddress> seedPeers = new ArrayList<>(client.listMirrorsAndShields());

        Collections.shuffle(seedPeers, new Random(mirror.id().hashCode()));
        NodeDirectory files = new NodeDirectory(directory, mirror.id());
        boolean isShield = mirror.role() == ClusterNode.Role.SHIELD;
        MirrorConfig.Builder config = MirrorConfig.builder(
                        mirror.id(), mirror.region(), files.getPath().relativize(files.getDataDirectory()), trustRoot)
                .origins(client.origins())
                .mirrors(seedPeers.stream()
                        .filter(peer -> !peer.id().equals(mirror.id()))
                        .limit(SEED_PEER_COUNT)
                        .toList())
                .server(createServerConfig(mirror)
                        .withUplinkMbps(isShield ? spec.shieldUplinkMbps : spec.uplinkMbps)
                        .withHttp3(spec.http3 ? true : null))
                .caCertificate(client.caCertificate())
                .diskCacheBytes(spec.pageFileBytes)
                .allowPrivateAddresses(true);
        if (spec.mirrorsPerProcess > 1 && !isShield) {
            config.cacheBytes(SHARED_PROCESS_CACHE_BYTES).diskCacheBytes(SHARED_PROCESS_PAGE_FILE_BYTES);
        }
        spec.mirrorCustomizer.accept(config);
        try {
            writeCommonFiles(mirror);
            JsonFiles.writeFile(files.getMirrorConfigFile(), config.build());
            DurableFiles.writePrivateFile(
                    files.getDataDirectory().resolve(MirrorConfig.KEY_FILE_NAME),
                    key.encodePrivate().getBytes(UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void writeCommonFiles(ClusterNode node) throws IOException {
        NodeDirectory files = new NodeDirectory(directory, node.id());
        files.writeControl(new NodeControl(false, node.behavior(), 0, 0));
        if (authority != null) {
            authority.issueCertificate(
                    spec.emulatedNetwork || !spec.originHosts.isEmpty()
                            ? ReferenceCertificate.listHosts(node.getHost())
                            : List.of(node.getHost()),
                    files.getPath().resolve("server.pem"),
                    files.getPath().resolve("server.key"));
        }
    }

    /** Paths are relative, so that the cluster's directory can be copied to other hosts. */
    private ServerConfig createServerConfig(ClusterNode node) {
        String prefix = node.runsMirrorProgram() ? "../" : "";
        return ServerConfig.of(node.getHost() + ":" + node.getPort())
                .withTls(spec.tls ? new ServerConfig.Tls(prefix + "server.pem", prefix + "server.key") : null);
    }
}

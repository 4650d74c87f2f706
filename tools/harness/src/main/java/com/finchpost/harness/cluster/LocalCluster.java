package com.finchpost.harness.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.finchpost.client.write.WriteClient;
import com.finchpost.files.JsonFiles;
import com.finchpost.harness.fault.Behavior;
import com.finchpost.mirror.time.TimeService;
import com.finchpost.origin.setup.NetworkFiles;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteResult;
import com.finchpost.store.bulk.InputRules;
import com.finchpost.transport.EventLoops;
import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Controls the nodes of a test cluster that run on this machine. All state is in the cluster's directory, so any
 * process can open it. Different threads may control nodes of different processes.
 */
public final class LocalCluster implements Closeable {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(15);
    private static final Duration CONTROL_TIMEOUT = Duration.ofMinutes(2);

    private final Path directory;
    private final ClusterTopology topology;
    private final Map<String, ClusterNode> nodesById;
    private final ClientConfig clientConfig;
    private final ClusterProcesses processes;
    private final Supplier<ClusterProbe> probe;

    private LocalCluster(Path directory) throws IOException {
        this.directory = directory;
        topology = ClusterTopology.readDirectory(directory);

        clientConfig = JsonFiles.readFile(getNetworkFiles().getClientConfigFile(), ClientConfig.class);
        nodesById =
                Maps.uniqueIndex(Iterables.concat(topology.listNodesAndArchiver(), getWitnesses()), ClusterNode::id);
        processes = new ClusterProcesses(directory, topology);
        probe = Suppliers.memoize(() -> new ClusterProbe(clientConfig));
    }

    /** Creates the keys, data and configuration of a cluster, without starting it. */
    public static LocalCluster create(Path directory, ClusterSpec spec) throws IOException {
        try (InputStream records = spec.records.openStream()) {
            new ClusterCreator(directory, spec).createCluster(records, InputRules.DEFAULT, _ -> {});
        }
        return open(directory);
    }

    public static LocalCluster open(Path directory) throws IOException {
        return new LocalCluster(directory.toRealPath());
    }

    public static boolean existsIn(Path directory) {
        return Files.exists(directory.resolve(ClusterTopology.FILE_NAME));
    }

    public ClusterTopology getTopology() {
        return topology;
    }

    public List<ClusterNode> getNodes() {
        return topology.nodes();
    }

    public List<ClusterNode> getOrigins() {
        return getNodes().stream()
                .filter(node -> node.role() == ClusterNode.Role.ORIGIN)
                .toList();
    }

    public List<ClusterNode> getMirrors() {
        return getNodes().stream()
                .filter(node -> node.role() == ClusterNode.Role.MIRROR)
                .toList();
    }

    /** Returns the shields, which {@link #getMirrors} omits. */
    public List<ClusterNode> getShields() {
        return getNodes().stream()
                .filter(node -> node.role() == ClusterNode.Role.SHIELD)
                .toList();
    }

    /** Returns the archiver, or nothing. It is controlled like a node, but {@link #getNodes} omits it. */
    public List<ClusterNode> getArchivers() {
        return Stream.ofNullable(nodesById.get(ClusterTopology.ARCHIVER_ID)).toList();
    }

    /** Returns the witnesses. They are controlled like nodes, but {@link #getNodes} omits them. */
    public List<ClusterNode> getWitnesses() {
        return HostedWitness.listNodes(clientConfig);
    }

    public Optional<ArchiverStatus> findArchiverStatus() {
        String id = ClusterTopology.ARCHIVER_ID;
        return Optional.ofNullable(topology.archiveDirectory())
                .map(archive -> new ArchiverStatus(
                        id, archive, findProcess(id).map(ProcessHandle::pid).orElse(null)));
    }

    public ClusterNode getNode(String id) {
        ClusterNode node = nodesById.get(id);
        if (node == null) {
            throw new IllegalArgumentException("the cluster has no node '" + id + "'");
        }
        return node;
    }

    public NetworkFiles getNetworkFiles() {
        return new NetworkFiles(directory);
    }

    public NodeDirectory getNodeDirectory(String id) {
        return new NodeDirectory(directory, getNode(id).id());
    }

    public ClientConfig getClientConfig() {
        return clientConfig;
    }

    public AdminConfig getAdminConfig() throws IOException {
        return JsonFiles.readFile(getNetworkFiles().getAdminConfigFile(), AdminConfig.class);
    }

    public ClusterProbe getProbe() {
        return probe.get();
    }

    public Optional<ProcessHandle> findProcess(String id) {
        return processes.findProcess(getNode(id));
    }

    /** Starts every node and waits until all are ready. On failure, stops them again. */
    public void startAll() throws IOException {
        try {
            List<ClusterNode> mirrorsAndShields =
                    getNodes().stream().filter(ClusterNode::runsMirrorProgram).toList();
            startNodes(ClusterNode.listIds(getWitnesses()));
            for (List<ClusterNode> nodes : List.of(getOrigins(), getArchivers(), getWitnesses(), mirrorsAndShields)) {
                startNodes(ClusterNode.listIds(nodes));
                awaitReady(ClusterNode.listIds(nodes));
            }
            for (ClusterNode shield : getShields()) {
                Polling.waitUntil(
                        shield.id() + " to sign time proofs",
                        CONTROL_TIMEOUT,
                        () -> getNodeDirectory(shield.id()).readControl().behavior() != Behavior.HONEST
                                || !getProbe()
                                        .fetchMetrics(shield)
                                        .join()
                                        .getOrDefault(TimeService.SIGNING_METRIC, 1.0)
                                        .equals(0.0));
            }
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Starts those of {@code ids} that are stopped, without waiting for them. */
    public void startNodes(Collection<String> ids) throws IOException {
        updateControls(ids, control -> control.withRunning(true));
        for (String id : ids) {
            if (findProcess(id).isEmpty()) {
                processes.startProcess(getNode(id));
            }
        }
    }

    /** Waits until each origin node is caught up, and each mirror has synced and taken on its behaviour. */
    public void awaitReady(Collection<String> ids) throws IOException {
        Set<String> pendingIds = new LinkedHashSet<>(ids);
        Polling.waitUntil("nodes in " + directory + " to become ready", READY_TIMEOUT, () -> {
            for (String id : List.copyOf(pendingIds)) {
                if (isReady(getNode(id))) {
                    pendingIds.remove(id);
                }
            }
            return pendingIds.isEmpty();
        });
    }

    /** Kills nodes with SIGKILL. A mirror whose process still runs other mirrors is closed without draining. */
    public void killNodes(Collection<String> ids) throws IOException {
        Set<String> killedIds = Set.copyOf(ids);
        Set<String> neededProcesses = new HashSet<>();
        for (ClusterNode node : getNodes()) {
            if (!killedIds.contains(node.id())
                    && getNodeDirectory(node.id()).readControl().running()) {
                neededProcesses.add(node.process());
            }
        }
        processes.killProcesses(ids.stream()
                .map(this::getNode)
                .filter(node -> !neededProcesses.contains(node.process()))
                .map(node -> getNode(node.process()))
                .distinct()
                .toList());
        updateControls(ids, control -> control.withRunning(false));
        awaitAcknowledgements(ids);
    }

    /** Deletes the data of a stopped node. */
    public void wipeNode(String id) throws IOException {
        checkState(!isRunning(id), "node '%s' is running; kill it before wiping it", id);
        getNodeDirectory(id).wipeData();
    }

    public void setBehavior(Collection<String> ids, Behavior behavior) throws IOException {
        ids.forEach(id -> checkArgument(getNode(id).runsMirrorProgram(), "'%s' is not a mirror or shield", id));
        updateControls(ids, control -> control.withBehavior(behavior));
        awaitAcknowledgements(ids);
    }

    /** Steps a node's wall clock to {@code offset} from the true time. */
    public void setClockOffset(String id, Duration offset) throws IOException {
        updateControls(List.of(id), control -> control.withClockOffset(offset));
        awaitAcknowledgements(List.of(id));
    }

    public boolean isRunning(String id) throws IOException {
        return getNodeDirectory(id).readControl().running() && findProcess(id).isPresent();
    }

    /** Writes {@code transactions} in order and without guards, and fails unless all are acknowledged. */
    public List<WriteResult> writeTransactions(List<Transaction> transactions)
            throws IOException, InterruptedException {
        try (EventLoops eventLoops = EventLoops.create(1);
                WriteClient client = WriteClient.create(getAdminConfig(), eventLoops, CONTROL_TIMEOUT, Set.of())) {
            List<WriteResult> results = client.writeTransactions(transactions);
            results.forEach(result ->
                    checkState(result.outcome() == WriteResult.Outcome.ACKNOWLEDGED, "write failed: %s", result));
            return results;
        }
    }

    public Optional<ClusterNode> findLeader() {
        return getOrigins().stream()
                .filter(origin -> getProbe().fetchIsLeader(origin).join())
                .findFirst();
    }

    public List<NodeStatus> fetchStatus() throws IOException {
        List<CompletableFuture<NodeStatus>> statuses = new ArrayList<>();
        for (ClusterNode node : getNodes()) {
            NodeControl control = getNodeDirectory(node.id()).readControl();
            Long pid = findProcess(node.id())
                    .filter(_ -> control.running())
                    .map(ProcessHandle::pid)
                    .orElse(null);
            CompletableFuture<Boolean> isLeader = node.role() == ClusterNode.Role.ORIGIN
                    ? getProbe().fetchIsLeader(node)
                    : CompletableFuture.completedFuture(false);
            statuses.add(getProbe()
                    .fetchVersion(node)
                    .thenCombine(
                            isLeader,
                            (version, leader) -> new NodeStatus(
                                    node.id(),
                                    node.role(),
                                    node.region(),
                                    node.url(),
                                    pid,
                                    control.behavior(),
                                    leader,
                                    version.orElse(null))));
        }
        return statuses.stream().map(CompletableFuture::join).toList();
    }

    /** Kills every node and deletes the restart markers, as a reboot does. The cluster can start again. */
    @Override
    public void close() throws IOException {
        killNodes(nodesById.keySet());
        getProbe().close();
        for (ClusterNode origin : getOrigins()) {
            getNodeDirectory(origin.id()).deleteRuntimeDirectory();
        }
    }

    /** Returns whether {@link #awaitReady} would return at once for {@code node}. */
    public boolean isReady(ClusterNode node) throws IOException {
        if (processes.findProcess(node).isEmpty()) {
            throw new IOException(
                    node.id() + " exited; see " + processes.getFiles(node).getLogFile());
        }
        return getNodeDirectory(node.id())
                        .readAcknowledgement()
                        .filter(NodeControl.Acknowledgement::ready)
                        .isPresent()
                && (node.role() != ClusterNode.Role.ORIGIN
                        || getProbe().fetchPath(node, "/readyz").join().isPresent());
    }

    private void updateControls(Collection<String> ids, UnaryOperator<NodeControl> update) {
        ids.stream().distinct().map(this::getNodeDirectory).toList().parallelStream()
                .forEach(files -> {
                    try {
                        files.writeControl(update.apply(files.readControl()));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                });
    }

    private void awaitAcknowledgements(Collection<String> ids) throws IOException {
        for (String id : ids) {
            Polling.waitUntil(
                    id + " to apply its control file",
                    CONTROL_TIMEOUT,
                    () -> findProcess(id).isEmpty()
                            || getNodeDirectory(id).readAcknowledgement().isPresent());
        }
    }
}

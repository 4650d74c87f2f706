package com.finchpost.benchmark.network;

import com.finchpost.client.NetworkProfile;
import com.finchpost.files.DurableFiles;
import com.finchpost.files.JsonFiles;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.cluster.NodeDirectory;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.fault.Behavior;
import com.finchpost.harness.load.ClientAddresses;
import com.finchpost.harness.load.ClientLocations;
import com.finchpost.harness.load.LoadReport;
import com.finchpost.harness.load.LoadResult;
import com.finchpost.harness.load.LoadSchedule;
import com.finchpost.harness.load.ReadLoad;
import com.finchpost.harness.load.SimulatedClient;
import com.finchpost.harness.load.VerifyingClientFactory;
import com.finchpost.harness.load.WriteLoad;
import com.finchpost.harness.load.check.AnswerChecker;
import com.finchpost.harness.load.check.AnswerLog;
import com.finchpost.harness.load.check.WrittenEdit;
import com.finchpost.harness.network.EmulatedNetwork;
import com.finchpost.harness.network.LinkConditions;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.EventLoops;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** A running cluster in a temporary directory, for one measurement. It is also removed if the JVM is interrupted. */
final class Fleet implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Fleet.class);

    final LocalCluster cluster;
    final NetworkProfile network;
    final List<String> regions;
    final EventLoops eventLoops;

    private final ClientAddresses clientAddresses;
    private final Path directory;
    private final List<LoadResult> writeResults = new ArrayList<>();
    private final Thread shutdownHook = new Thread(this::removeCluster);

    private Fleet(ClusterSpec spec, EventLoops eventLoops) throws IOException {
        this.eventLoops = eventLoops;
        directory = Files.createTempDirectory("finchpost-bench-");
        cluster = LocalCluster.create(directory, spec);
        network = NetworkProfile.of(cluster.getClientConfig());
        regions = cluster.getTopology().listRegions();
        clientAddresses = ClientAddresses.ofEmulatedRegions(regions.size());
    }

    /** Returns when every node is ready. If the start fails, the directory stays, for its logs. */
    static Fleet start(ClusterSpec spec) throws IOException {
        return start(spec, createEventLoops());
    }

    /** Like {@link #start(ClusterSpec)}, for clients on {@code eventLoops}, which the fleet closes. */
    static Fleet start(ClusterSpec spec, EventLoops eventLoops) throws IOException {
        Fleet fleet = new Fleet(spec, eventLoops);
        fleet.setLinks(0, List.of());
        Runtime.getRuntime().addShutdownHook(fleet.shutdownHook);
        try {
            fleet.cluster.startAll();
        } catch (IOException e) {
            Runtime.getRuntime().removeShutdownHook(fleet.shutdownHook);
            throw e;
        }
        return fleet;
    }

    /** Leaves most processors to the nodes, but has enough for the handshakes of a lost region's clients. */
    static EventLoops createEventLoops() {
        return EventLoops.create(Math.max(1, Runtime.getRuntime().availableProcessors() / 4));
    }

    String getClientRegion(int clientIndex) {
        return regions.get(clientIndex % regions.size());
    }

    ChannelCustomizer bindClientAddress(int clientIndex) {
        return clientAddresses.bindNextAddress(clientIndex);
    }

    /** Sets the loss rate of all links. The offline mirrors and {@code unreachableNodes} lose every packet. */
    void setLinks(double lossPercent, List<ClusterNode> unreachableNodes) throws IOException {
        setLinks(LinkConditions.REFERENCE.withLossPercent(lossPercent), unreachableNodes);
    }

    void setLinks(LinkConditions conditions, List<ClusterNode> unreachableNodes) throws IOException {
        EmulatedNetwork.setConditions(conditions.withUnreachableHosts(cluster.getNodes().stream()
                .filter(node -> node.behavior() == Behavior.OFFLINE || unreachableNodes.contains(node))
                .map(ClusterNode::getHost)
                .collect(Collectors.toSet())));
    }

    /** Returns the nodes that the loss of {@code region} includes: its mirrors and its shields. */
    List<ClusterNode> listMirrorsAndShieldsIn(String region) {
        return cluster.getNodes().stream()
                .filter(node -> node.runsMirrorProgram() && node.region().equals(region))
                .toList();
    }

    /** Restarts {@code nodes} with another {@code uplink_mbps}, and waits until they are ready. */
    void restartWithUplinks(List<ClusterNode> nodes, ToDoubleFunction<ClusterNode> uplinkMbps) throws IOException {
        cluster.killNodes(ClusterNode.listIds(nodes));
        for (ClusterNode node : nodes) {
            NodeDirectory files = cluster.getNodeDirectory(node.id());
            Path file =
                    node.role() == ClusterNode.Role.ORIGIN ? files.getOriginConfigFile() : files.getMirrorConfigFile();
            ObjectNode config = JsonFiles.readFile(file, ObjectNode.class);
            config.withObjectProperty("server").put("uplink_mbps", uplinkMbps.applyAsDouble(node));
            JsonFiles.writeFile(file, config);
        }
        cluster.startNodes(ClusterNode.listIds(nodes));
        cluster.awaitReady(ClusterNode.listIds(cluster.getNodes()));
    }

    List<ClusterNode> listMirrorsIn(String region) {
        return cluster.getMirrors().stream()
                .filter(mirror -> mirror.region().equals(region))
                .toList();
    }

    VerifyingClientFactory createClientFactory(FleetSettings settings) {
        return new VerifyingClientFactory(
                network,
                eventLoops,
                this::bindClientAddress,
                (builder, clientIndex) -> builder.region(settings.regionIsKnown() ? getClientRegion(clientIndex) : null)
                        .timeZone(ClientLocations.getTimeZone(clientIndex, regions.size())),
                settings.profile());
    }

    /** Writes edits without any reads. Later loads continue the edit stream, and check answers against all of it. */
    void writeBacklog(Dataset dataset, int seconds, int editsPerSecond) throws IOException, InterruptedException {
        writeResults.add(writeEdits(dataset, LoadSchedule.startNow(0, seconds), editsPerSecond));
    }

    /** Runs the read load and the write load together, and checks the answers. */
    LoadReport runLoad(FleetSettings settings, LoadSchedule schedule, SimulatedClient.Factory clients)
            throws IOException, InterruptedException, ExecutionException {
        return createValidReport(collectResults(settings, schedule, clients));
    }

    /** Like {@link #runLoad}, but the caller must judge {@link LoadReport#listDisturbances}. */
    LoadReport runLoadDespiteDisturbances(
            FleetSettings settings, LoadSchedule schedule, SimulatedClient.Factory clients)
            throws IOException, InterruptedException, ExecutionException {
        LoadReport report = new LoadReport(collectResults(settings, schedule, clients));
        report.listFailureCauses().forEach(LOGGER::info);
        report.listDisturbances().forEach(LOGGER::warn);
        return report;
    }

    private List<LoadResult> collectResults(
            FleetSettings settings, LoadSchedule schedule, SimulatedClient.Factory clients)
            throws IOException, InterruptedException, ExecutionException {
        FutureTask<LoadResult> writes =
                new FutureTask<>(() -> writeEdits(settings.dataset(), schedule, settings.editsPerSecond()));
        Thread.startVirtualThread(writes);
        long editCount = countWrittenEdits() + WriteLoad.countEdits(schedule, settings.editsPerSecond());
        LoadResult reads =
                ReadLoad.run(settings.dataset(), settings.traffic(), schedule, clients, eventLoops, editCount);
        writeResults.add(writes.get());
        return Stream.concat(Stream.of(reads), writeResults.stream()).toList();
    }

    /** Checks {@code reads}, which ran beside {@link #runLoad}, against every edit written so far. */
    LoadReport checkReads(LoadResult reads) throws IOException {
        return createValidReport(
                Stream.concat(Stream.of(reads), writeResults.stream()).toList());
    }

    /** Fails with the evidence if a clock step or a stall disturbed the generator. */
    static LoadReport createValidReport(List<LoadResult> results) throws IOException {
        LoadReport report = new LoadReport(results);
        report.listFailureCauses().forEach(LOGGER::info);
        if (!report.listDisturbances().isEmpty()) {
            throw new IOException("the measurement is invalid: " + String.join("; ", report.listDisturbances())
                    + ". Its figures were " + report.summarize().format(true));
        }
        return report;
    }

    /** Checks answers that were received outside {@link #runLoad} against every edit written so far. */
    long countWrongAnswers(Dataset dataset, AnswerLog answers) {
        List<WrittenEdit> edits =
                writeResults.stream().flatMap(result -> result.edits().stream()).toList();
        return AnswerChecker.checkAnswers(dataset, edits, List.of(answers.compact(dataset, edits.size())))
                .mismatches()
                .size();
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        eventLoops.close();
        removeCluster();
    }

    private LoadResult writeEdits(Dataset dataset, LoadSchedule schedule, int editsPerSecond)
            throws IOException, InterruptedException {
        return WriteLoad.run(dataset, cluster.getAdminConfig(), schedule, editsPerSecond, countWrittenEdits());
    }

    long countWrittenEdits() {
        return writeResults.stream().mapToLong(result -> result.edits().size()).sum();
    }

    private void removeCluster() {
        try {
            cluster.close();
            DurableFiles.deleteRecursively(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

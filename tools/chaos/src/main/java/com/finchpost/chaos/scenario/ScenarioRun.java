package com.finchpost.chaos.scenario;

import com.finchpost.chaos.device.Device;
import com.finchpost.chaos.device.DevicePool;
import com.finchpost.chaos.fault.Breakpoint;
import com.finchpost.chaos.fault.FaultInjector;
import com.finchpost.chaos.workload.Workload;
import com.finchpost.checker.Event;
import com.finchpost.checker.HistoryWriter;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.fault.Behavior;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.google.common.collect.Iterators;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a scenario acts on, with its random choices and the faults that it has declared. */
final class ScenarioRun {
    final FaultInjector injector;
    final LocalCluster cluster;
    final Workload workload;
    final HistoryWriter history;
    final RandomGenerator random;
    final NetworkWaiter waiter;
    final DevicePool devices;
    private final Consumer<String> progressListener;

    private final long startTime = HistoryWriter.readTime();
    private final Set<String> faultyIds = new TreeSet<>();
    private final Set<String> misbehavingIds = new TreeSet<>();
    private final Set<String> assignedIds = new HashSet<>();
    private final List<Breakpoint> breakpoints = new ArrayList<>();

    ScenarioRun(ScenarioRunner runner, RandomGenerator random) {
        injector = runner.injector();
        workload = runner.workload();
        history = runner.history();
        devices = runner.devices();
        progressListener = runner.progressListener();
        this.random = random;
        cluster = injector.getCluster();
        waiter = new NetworkWaiter(injector, workload, history);
    }

    /** Releases every stalled thread, and records the declared faults. */
    void endScenario(Scenario scenario) {
        breakpoints.forEach(Breakpoint::releaseThreads);
        history.appendEvent(new Event.Fault(
                scenario.toString(),
                startTime,
                HistoryWriter.readTime(),
                List.copyOf(faultyIds),
                List.copyOf(misbehavingIds),
                !hasOriginMajority()));
    }

    /** Returns whether a majority of the origin nodes has had no fault in this scenario. */
    boolean hasOriginMajority() {
        return injector.listOrigins().stream().filter(faultyIds::contains).count() <= getMinoritySize();
    }

    /** Counts a fault of this {@code kind} in the report, and shows its {@code parameters} in the progress output. */
    void describeFault(String kind, @Nullable Object parameters) {
        history.countEvent("fault: " + kind);
        progressListener.accept("  " + kind + " " + parameters);
    }

    /** Records an expectation that needs no waiting. Any thread may call this method. */
    void requireCondition(String name, boolean met, String problem) {
        long time = HistoryWriter.readTime();
        history.appendEvent(new Event.Expectation(name, time, time, met ? null : problem));
    }

    /** Returns the nodes that can answer for a device's honest mirrors: mirrors without a fault, or else origin nodes. */
    List<NodeAddress> listBackends() {
        List<ClusterNode> mirrors = listHonestMirrors();
        return (mirrors.isEmpty() ? cluster.getOrigins() : mirrors)
                .stream().map(ClusterNode::toAddress).toList();
    }

    void runDeviceSteps() throws IOException, InterruptedException {
        describeFault("random steps of devices", "");
        devices.runRandomSteps(listBackends(), random);
    }

    /** Runs {@code task} concurrently on one new device in each language. */
    void runOnNewDevices(Device.Topology topology, DevicePool.DeviceTask task)
            throws IOException, InterruptedException {
        DevicePool.runConcurrently(devices.openDevices(topology, random), device -> {
            try (device) {
                task.runTask(device);
            }
        });
    }

    boolean isFaulty(String id) {
        return faultyIds.contains(id);
    }

    /** Returns whether the origin may have seen {@code mirrorId} misbehave. */
    boolean hasMisbehaved(String mirrorId) {
        return assignedIds.contains(mirrorId);
    }

    /** Declares nodes that may lag, or lack data, during this scenario. */
    List<String> declareFaulty(List<String> ids) {
        faultyIds.addAll(ids);
        return ids;
    }

    /** Declares mirrors that the checker must not count as honest during this scenario. */
    List<String> declareMisbehaving(List<String> ids) {
        misbehavingIds.addAll(ids);
        return declareFaulty(ids);
    }

    int getMinoritySize() {
        return injector.listOrigins().size() / 2;
    }

    <T> List<T> selectSome(List<T> items, int count) {
        List<T> shuffled = new ArrayList<>(items);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, count);
    }

    <T> T selectOne(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }

    /** Selects origin nodes; with {@code includesLeader}, the leader is the first. */
    List<String> selectOrigins(int count, boolean includesLeader) throws IOException, InterruptedException {
        List<String> leader = List.of(waiter.awaitLeader());
        List<String> followers = selectSome(listOtherOrigins(leader), includesLeader ? count - 1 : count);
        return includesLeader
                ? Stream.concat(leader.stream(), followers.stream()).toList()
                : followers;
    }

    /** Selects the largest minority, with the leader two times in three, and declares it faulty. */
    List<String> selectFaultyMinority() throws IOException, InterruptedException {
        return declareFaulty(selectOrigins(getMinoritySize(), random.nextInt(3) > 0));
    }

    List<String> listOtherOrigins(List<String> ids) {
        return injector.listOrigins().stream().filter(id -> !ids.contains(id)).toList();
    }

    List<ClusterNode> listHonestMirrors() {
        return cluster.getMirrors().stream()
                .filter(mirror -> !faultyIds.contains(mirror.id()))
                .toList();
    }

    void killNodes(List<String> ids) throws IOException {
        cluster.killNodes(declareFaulty(ids));
    }

    /** Gives {@code mirrors} the {@code behaviors} in a random order, repeating none until all are in use. */
    void assignBehaviors(List<String> mirrors, List<Behavior> behaviors) throws IOException {
        Iterator<Behavior> shuffled = Iterators.cycle(selectSome(behaviors, behaviors.size()));

        assignedIds.addAll(mirrors);
        for (var group : Multimaps.index(declareMisbehaving(mirrors), _ -> shuffled.next())
                .asMap()
                .entrySet()) {
            cluster.setBehavior(group.getValue(), group.getKey());
        }
    }

    /** Makes a third of the mirrors misbehave. */
    void assignBackgroundFaults() throws IOException {
        assignBehaviors(
                selectSome(injector.listMirrors(), injector.listMirrors().size() / 3), Behavior.listFaults());
    }

    void sleepSeconds(int minimum, int maximum) throws InterruptedException {
        Thread.sleep(random.nextLong(minimum * 1000L, maximum * 1000L + 1));
    }

    /** Returns a client of the running origin nodes. */
    AdminClient openAdminClient() throws IOException {
        AdminConfig config = cluster.getAdminConfig();
        List<String> urls = cluster.getOrigins().stream()
                .filter(origin -> cluster.findProcess(origin.id()).isPresent())
                .map(ClusterNode::url)
                .toList();
        return new AdminClient(new AdminConfig(config.format(), urls, config.token(), config.caCertificate()));
    }

    /** Records that a command sent after {@code startTime} has added {@code node} to the directory, or removed it. */
    void recordDirectoryChange(String partition, NodeAddress node, boolean listed, long startTime)
            throws IOException, InterruptedException {
        history.appendEvent(new Event.DirectoryChange(
                partition, node.region() + "/" + node.id(), listed, startTime, waiter.awaitWrite()));
    }

    Breakpoint setBreakpoint(String originId, Breakpoint.Location location) throws IOException {
        breakpoints.add(injector.setBreakpoint(originId, location));
        return breakpoints.getLast();
    }
}

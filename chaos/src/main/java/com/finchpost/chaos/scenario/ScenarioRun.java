package com.finchpost.chaos.scenario;

import com.finchpost.chaos.fault.Breakpoint;
import com.finchpost.chaos.fault.FaultInjector;
import com.finchpost.chaos.workload.Expectations;
import com.finchpost.chaos.workload.Readers;
import com.finchpost.chaos.workload.Workload;
import com.finchpost.checker.Event;
import com.finchpost.checker.HistoryWriter;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.fault.Behavior;
import com.finchpost.origin.OriginStatus;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.control.OperatorCommand;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.google.common.base.Throwables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One execution of a scenario: its random choices, its declared faults, and the conditions that it waits for. */
public final class ScenarioRun {
    /** Versions from here on are signed with a stolen key. The feed refuses those above 2^62. */
    static final long FIRST_FORGED_VERSION = 1L << 61;

    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);

    final FaultInjector injector;
    final LocalCluster cluster;
    final Workload workload;
    final HistoryWriter history;
    final RandomGenerator random;

    private final Expectations expectations;
    private final Set<String> faultyIds = new TreeSet<>();
    private final Set<String> misbehavingIds = new HashSet<>();
    private final Set<String> supervisedIds = new HashSet<>();
    private final List<Breakpoint> breakpoints = new ArrayList<>();
    private boolean quorumLost;

    /** Ends a scenario. The history has the cause. */
    private static final class UnmetExpectationException extends IOException {
        private static final long serialVersionUID = 1L;
    }

    public ScenarioRun(FaultInjector injector, Workload workload, HistoryWriter history, RandomGenerator random) {
        this.injector = injector;
        this.workload = workload;
        this.history = history;
        this.random = random;
        cluster = injector.getCluster();
        expectations = new Expectations(history);
    }

    /** Injects the scenario, ends it, and returns whether the network then recovered. */
    public boolean runScenario(Scenario scenario) throws InterruptedException {
        long start = HistoryWriter.readTime();
        try {
            if (!scenario.hasTrait(Scenario.Trait.CONTROLS_MIRRORS)) {
                assignBackgroundFaults();
            }
            scenario.injectFaults(this);
            cluster.setBehavior(injector.listMirrors(), Behavior.HONEST);
            awaitRecovery();
            reinstateMirrors();
            return true;
        } catch (UnmetExpectationException _) {
            return false;
        } catch (IOException | RuntimeException e) {
            expectations.recordFailure("the scenario completes", Throwables.getStackTraceAsString(e));
            return false;
        } finally {
            breakpoints.forEach(Breakpoint::releaseThreads);
            history.appendEvent(new Event.Fault(
                    scenario.toString(), start, HistoryWriter.readTime(), List.copyOf(faultyIds), quorumLost));
        }
    }

    /** Declares nodes that the checker must not count as honest and reachable during this scenario. */
    List<String> declareFaulty(List<String> ids) {
        faultyIds.addAll(ids);
        quorumLost = injector.listOrigins().stream().filter(faultyIds::contains).count() > getMinoritySize();
        return ids;
    }

    /** Lets {@code ids} exit, and restarts them as a service manager would. Any other exit fails the run. */
    void superviseNodes(List<String> ids) {
        supervisedIds.addAll(ids);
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
        List<String> leader = List.of(awaitLeader());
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
        misbehavingIds.addAll(mirrors);
        for (var group : Multimaps.index(declareFaulty(mirrors), _ -> shuffled.next())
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

    /** Returns the version of a write that was sent after this call began. */
    long awaitWrite() throws IOException, InterruptedException {
        long start = HistoryWriter.readTime();
        awaitCondition(
                "a majority acknowledges a new write",
                () -> workload.getWriters().findVersionWrittenAfter(start).isPresent() ? null : "none is acknowledged");
        return workload.getWriters().findVersionWrittenAfter(start).orElseThrow();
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
        history.appendEvent(
                new Event.DirectoryChange(partition, node.region() + "/" + node.id(), listed, startTime, awaitWrite()));
    }

    Optional<OriginStatus> fetchStatus(String originId) {
        return cluster.getProbe()
                .fetchPath(cluster.getNode(originId), OriginStatus.PATH)
                .join()
                .map(body -> Json.decode(body, OriginStatus.class));
    }

    void awaitLookup() throws IOException, InterruptedException {
        awaitClients("a new client is served during the fault", Readers::lookupAsNewClient, 1);
    }

    /** Requires {@code lookup} to return a genuine version from {@code minVersion}, in each language. */
    void awaitClients(String name, VersionLookup lookup, long minVersion) throws IOException, InterruptedException {
        for (Readers readers : workload.getReaders()) {
            awaitCondition(name, () -> {
                long version = lookup.lookupVersion(readers);
                return isGenuineSince(version, minVersion)
                        ? null
                        : "its version is " + version + ", expected " + minVersion;
            });
        }
    }

    void awaitVersion(String name, List<ClusterNode> nodes, long version) throws IOException, InterruptedException {
        awaitNodes(
                name,
                nodes,
                node -> isGenuineSince(workload.getReaders().getFirst().lookupFromNode(node.toAddress()), version));
    }

    void awaitStart(String originId) throws IOException, InterruptedException {
        awaitCondition(
                "a node with a damaged disk starts",
                () -> fetchStatus(originId).isPresent() ? null : originId + " reports no status");
    }

    Breakpoint setBreakpoint(String originId, Breakpoint.Location location) throws IOException {
        breakpoints.add(injector.setBreakpoint(originId, location));
        return breakpoints.getLast();
    }

    void awaitBreakpoint(Breakpoint breakpoint) throws IOException, InterruptedException {
        awaitStep(() -> breakpoint.isReached() ? null : "no thread reaches " + breakpoint.getLocation());
    }

    /** Waits for a fault to take effect. No promise requires that, so the report only counts a timeout. */
    void awaitStep(Expectations.Check check) throws IOException, InterruptedException {
        String problem = Expectations.pollCheck(check, STEP_TIMEOUT, Duration.ofMillis(20));
        countEvent(problem == null ? "directed steps that took effect" : "directed steps that timed out: " + problem);
    }

    void countEvent(String name) {
        history.appendEvent(new Event.Measurement(name, HistoryWriter.readTime(), 1));
    }

    void awaitReadyOrigins() throws IOException, InterruptedException {
        awaitNodes(
                "every origin node is ready",
                cluster.getOrigins(),
                node -> cluster.getProbe().fetchPath(node, "/readyz").join().isPresent());
    }

    void awaitCondition(String name, Expectations.Check check) throws IOException, InterruptedException {
        boolean met = expectations.awaitCondition(name, () -> {
            for (String id : supervisedIds) {
                if (!cluster.isRunning(id)) {
                    countEvent("restarts after an exit on a fatal error");
                    injector.startNodes(List.of(id));
                }
            }
            return check.findProblem();
        });
        if (!met) {
            throw new UnmetExpectationException();
        }
    }

    interface VersionLookup {
        long lookupVersion(Readers readers) throws IOException, InterruptedException;
    }

    private interface NodeCondition {
        boolean isMetBy(ClusterNode node) throws IOException, InterruptedException;
    }

    private static boolean isGenuineSince(long version, long minVersion) {
        return version >= minVersion && version < FIRST_FORGED_VERSION;
    }

    private void awaitRecovery() throws IOException, InterruptedException {
        awaitReadyOrigins();
        long version = awaitWrite();
        awaitVersion("every node serves the new write", cluster.getNodes(), version);
        // A mirror whose store never recovers would still answer, by forwarding.
        awaitNodes(
                "every mirror has its shards again",
                cluster.getMirrors(),
                node -> cluster.getProbe()
                        .fetchPath(node, "/v1/shards")
                        .join()
                        .filter(body ->
                                Json.MAPPER.readTree(body).path("shards").size() >= injector.getShardsPerMirror())
                        .isPresent());
    }

    /** Otherwise the audits would delist every mirror in a long run. */
    private void reinstateMirrors() throws IOException, InterruptedException {
        try (AdminClient admin = openAdminClient()) {
            for (MirrorRecord mirror : admin.fetchOverview().mirrors()) {
                String id = mirror.entry().id();
                if (mirror.entry().status() == DirectoryEntry.Status.DELISTED) {
                    if (!misbehavingIds.contains(id)) {
                        expectations.recordFailure("no honest mirror is delisted", id + ": " + mirror.statusReason());
                    }
                    admin.executeCommand(new OperatorCommand.SetDelisted(id, false, System.currentTimeMillis()));
                }
            }
        }
    }

    private void awaitNodes(String name, List<ClusterNode> nodes, NodeCondition condition)
            throws IOException, InterruptedException {
        Queue<ClusterNode> pending = new ArrayDeque<>(nodes);
        awaitCondition(name, () -> {
            while (!pending.isEmpty() && condition.isMetBy(pending.element())) {
                pending.remove();
            }
            if (pending.isEmpty()) {
                return null;
            }
            String id = pending.element().id();
            if (!supervisedIds.contains(id) && !cluster.isRunning(id)) {
                throw new IOException(id + " has exited");
            }
            return "still waiting for " + id;
        });
    }

    private String awaitLeader() throws IOException, InterruptedException {
        List<ClusterNode> leader = new ArrayList<>();
        awaitCondition("a leader is elected", () -> {
            cluster.findLeader().ifPresent(leader::add);
            return leader.isEmpty() ? "no node is the leader" : null;
        });
        return leader.getFirst().id();
    }
}

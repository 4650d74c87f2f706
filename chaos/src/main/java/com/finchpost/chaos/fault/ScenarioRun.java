package com.finchpost.chaos.fault;

import com.finchpost.chaos.workload.Expectations;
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
import com.finchpost.protocol.directory.DirectoryEntry;
import com.google.common.base.Throwables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Multimaps;
import java.io.IOException;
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
    final FaultInjector injector;
    final LocalCluster cluster;
    final Workload workload;
    final HistoryWriter history;
    final RandomGenerator random;

    private final Expectations expectations;
    private final Set<String> faultyIds = new TreeSet<>();
    private final Set<String> misbehavingIds = new HashSet<>();
    private final Set<String> supervisedIds = new HashSet<>();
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
            if (scenario.getKind() != Scenario.Kind.MIRROR) {
                assignBehaviors(
                        selectSome(
                                injector.listMirrors(), injector.listMirrors().size() / 3),
                        Behavior.listFaults());
            }
            scenario.injectFaults(this);
            cluster.setBehavior(injector.listMirrors(), Behavior.HONEST);
            awaitRecovery();
            reinstateMirrors();
            return true;
        } catch (UnmetExpectationException _) {
            return false;
        } catch (IOException e) {
            expectations.recordFailure("the scenario completes", Throwables.getStackTraceAsString(e));
            return false;
        } finally {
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

    void sleepSeconds(int minimum, int maximum) throws InterruptedException {
        Thread.sleep(random.nextLong(minimum * 1000L, maximum * 1000L + 1));
    }

    /** Returns the version of a write that was sent after this call began. */
    long awaitWrite() throws IOException, InterruptedException {
        long start = HistoryWriter.readTime();
        awaitCondition(
                "a majority acknowledges a new write",
                () -> workload.findVersionWrittenAfter(start).isPresent() ? null : "none is acknowledged");
        return workload.findVersionWrittenAfter(start).orElseThrow();
    }

    Optional<OriginStatus> fetchStatus(String originId) {
        return cluster.getProbe()
                .fetchPath(cluster.getNode(originId), OriginStatus.PATH)
                .join()
                .map(body -> Json.decode(body, OriginStatus.class));
    }

    void awaitLookup() throws IOException, InterruptedException {
        awaitCondition(
                "a new client is served during the fault",
                () -> workload.isNewClientServed() ? null : "its lookups fail");
    }

    void awaitVersion(String name, List<ClusterNode> nodes, long version) throws IOException, InterruptedException {
        awaitNodes(name, nodes, node -> workload.lookupVersion(node.toAddress()) >= version);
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
                    history.appendEvent(new Event.Measurement(
                            "restarts after an exit on a disk error", HistoryWriter.readTime(), 1));
                    injector.startNodes(List.of(id));
                }
            }
            return check.findProblem();
        });
        if (!met) {
            throw new UnmetExpectationException();
        }
    }

    private interface NodeCondition {
        boolean isMetBy(ClusterNode node) throws IOException, InterruptedException;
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
        try (var admin = new AdminClient(cluster.getAdminConfig())) {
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

package com.finchpost.chaos.scenario;

import com.finchpost.chaos.device.StolenKey;
import com.finchpost.chaos.fault.Breakpoint;
import com.finchpost.chaos.fault.FaultInjector;
import com.finchpost.chaos.workload.Expectations;
import com.finchpost.chaos.workload.Readers;
import com.finchpost.chaos.workload.Workload;
import com.finchpost.checker.HistoryWriter;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.replica.ReadyShards;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/** The conditions that a scenario waits for. Each wait is recorded in the history. */
final class NetworkWaiter {
    private final FaultInjector injector;
    private final LocalCluster cluster;
    private final Workload workload;
    private final Expectations expectations;
    private final Set<String> supervisedIds = new HashSet<>();

    /** Ends a scenario. The history has the cause. */
    static final class UnmetExpectationException extends IOException {
        private static final long serialVersionUID = 1L;
    }

    NetworkWaiter(FaultInjector injector, Workload workload, HistoryWriter history) {
        this.injector = injector;
        this.workload = workload;
        cluster = injector.getCluster();
        expectations = new Expectations(history);
    }

    /** Lets {@code ids} exit, and restarts them as a service manager would. Any other exit fails the run. */
    void superviseNodes(List<String> ids) {
        supervisedIds.addAll(ids);
    }

    /** Returns the version of a write that was sent after this call began. */
    long awaitWrite() throws IOException, InterruptedException {
        long start = HistoryWriter.readTime();
        awaitCondition(
                "a majority acknowledges a new write",
                () -> workload.getWriters().findVersionWrittenAfter(start).isPresent() ? null : "none is acknowledged");
        return workload.getWriters().findVersionWrittenAfter(start).orElseThrow();
    }

    void awaitResolvedWrites() throws IOException, InterruptedException {
        awaitCondition(
                "every unknown write is resolved",
                () -> workload.getWriters().resolveUnknownOutcomes() ? null : "a write is still unknown");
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
        awaitNodes(
                "a node with a damaged disk starts",
                List.of(cluster.getNode(originId)),
                node -> injector.fetchStatus(node.id()).isPresent());
    }

    void awaitBreakpoint(Breakpoint breakpoint) throws IOException, InterruptedException {
        awaitStep(() -> breakpoint.isReached() ? null : "no thread reaches " + breakpoint.getLocation());
    }

    /** Waits for a fault to take effect. After a timeout the scenario continues, but the run cannot pass. */
    void awaitStep(Expectations.Check check) throws IOException, InterruptedException {
        expectations.awaitStep(check);
    }

    void awaitReadyOrigins() throws IOException, InterruptedException {
        awaitNodes(
                "every origin node is ready",
                cluster.getOrigins(),
                node -> cluster.getProbe().fetchPath(node, "/readyz").join().isPresent());
    }

    void awaitSigningShields() throws IOException, InterruptedException {
        if (injector.listShields().isEmpty()) {
            return;
        }
        awaitNodes("every shield signs the true time", injector.listShields(), shield -> {
            long startMillis =
                    System.currentTimeMillis() + injector.getTimeJump().toMillis();
            return injector.fetchOwnProof(shield)
                    .filter(proof -> Math.abs(proof.time().timestampMillis() - startMillis) < 10_000)
                    .isPresent();
        });
    }

    void awaitCondition(String name, Expectations.Check check) throws IOException, InterruptedException {
        boolean met = expectations.awaitCondition(name, () -> {
            for (String id : supervisedIds) {
                if (!cluster.isRunning(id)) {
                    expectations.history().countEvent("restarts after an exit on a fatal error");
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
        return version >= minVersion && version < StolenKey.FIRST_FORGED_VERSION;
    }

    void awaitRecovery() throws IOException, InterruptedException {
        awaitReadyOrigins();
        long version = awaitWrite();
        awaitVersion(
                "every node serves the new write",
                cluster.getNodes().stream()
                        .filter(node -> !injector.isRevoked(node.id()))
                        .toList(),
                version);
        awaitSigningShields();
        // A mirror whose store never recovers would still answer, by forwarding.
        awaitNodes(
                "every mirror has its shards again",
                cluster.getMirrors(),
                node -> cluster.getProbe()
                        .fetchPath(node, ReadyShards.PATH)
                        .join()
                        .map(body -> Json.decode(body, ReadyShards.class))
                        .filter(ready -> ready.shards().size() * TreeLayout.DEFAULT_SHARD_COUNT
                                >= injector.getShardsPerMirror() * ready.shardCount())
                        .isPresent());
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

    String awaitLeader() throws IOException, InterruptedException {
        List<ClusterNode> leader = new ArrayList<>();
        awaitCondition("a leader is elected", () -> {
            cluster.findLeader().ifPresent(leader::add);
            return leader.isEmpty() ? "no node is the leader" : null;
        });
        return leader.getFirst().id();
    }
}

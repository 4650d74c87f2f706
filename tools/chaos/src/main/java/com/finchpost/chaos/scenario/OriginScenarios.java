package com.finchpost.chaos.scenario;

import com.finchpost.chaos.fault.Breakpoint;
import com.finchpost.chaos.fault.LinkMode;
import com.finchpost.chaos.workload.Expectations;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.fault.Behavior;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Faults of the origin's processes, links and clocks. Each method undoes its fault before it returns. */
final class OriginScenarios {
    private static final Duration MAX_PROPAGATION_DELAY = Duration.ofSeconds(60);

    private OriginScenarios() {}

    /** Kills a node at random points of its start-up and catch-up. */
    static void crashRepeatedly(ScenarioRun run) throws IOException, InterruptedException {
        List<String> node = run.selectOrigins(1, run.random.nextBoolean());
        for (int count = 0; count < 4; count++) {
            run.killNodes(node);
            run.injector.startNodes(node);
            run.sleepSeconds(1, 5);
        }
    }

    static void killMinority(ScenarioRun run) throws IOException, InterruptedException {
        OriginFaults.killNodes(run.selectFaultyMinority()).injectAround(run, () -> holdMinorityFault(run));
    }

    static void partitionOneWay(ScenarioRun run) throws IOException, InterruptedException {
        OriginFaults.partitionOneWay(run.selectFaultyMinority()).injectAround(run, () -> holdMinorityFault(run));
    }

    static void loseMajorityBriefly(ScenarioRun run) throws IOException, InterruptedException {
        List<String> majority = run.selectOrigins(run.getMinoritySize() + 1, run.random.nextBoolean());
        OriginFaults.killNodes(majority).injectAround(run, () -> {
            run.sleepSeconds(5, 20);
            run.waiter.awaitLookup();
        });
    }

    static void pauseMinority(ScenarioRun run) throws IOException, InterruptedException {
        OriginFaults.pauseNodes(run.selectFaultyMinority()).injectAround(run, () -> holdMinorityFault(run));
    }

    static void partitionLeader(ScenarioRun run) throws IOException, InterruptedException {
        OriginFaults.partitionNodes(run.selectOrigins(run.getMinoritySize(), true))
                .injectAround(run, () -> holdMinorityFault(run));
    }

    /** The last acknowledged write must reach the honest mirrors although nothing more is signed. */
    static void isolateEveryNode(ScenarioRun run) throws IOException, InterruptedException {
        run.waiter.awaitWrite();
        run.declareFaulty(run.injector.listOrigins());
        run.injector.getLinks().blockAllLinks();
        run.sleepSeconds(3, 8);
        run.waiter.awaitVersion(
                "honest mirrors serve the last write without a majority",
                run.listHonestMirrors(),
                run.workload.getWriters().findVersionWrittenAfter(0).orElseThrow());
        run.injector.getLinks().healLinks(run.random.nextBoolean());
    }

    /** Gives every link a random mode several times, which interrupts elections and delivers old messages late. */
    static void flapLinks(ScenarioRun run) throws IOException, InterruptedException {
        List<String> origins = run.declareFaulty(run.injector.listOrigins());
        var modes = List.of(LinkMode.OPEN, LinkMode.OPEN, LinkMode.BLOCKED, LinkMode.RESPONSES_BLOCKED);
        for (int round = 0; round < 8; round++) {
            for (List<String> pair : Lists.cartesianProduct(origins, origins)) {
                run.injector.getLinks().setMode(pair.subList(0, 1), pair.subList(1, 2), run.selectOne(modes));
            }
            run.sleepSeconds(1, 4);
        }
        run.injector.getLinks().healLinks(false);
    }

    /** Transactions still commit, but none may be acknowledged until its version is signed. */
    static void stallSigning(ScenarioRun run) throws IOException, InterruptedException {
        Breakpoint seal = run.setBreakpoint(run.selectOrigins(1, true).getFirst(), Breakpoint.Location.SEAL);
        run.waiter.awaitBreakpoint(seal);
        run.sleepSeconds(6, 8);
        seal.releaseThreads();
    }

    /** Reads must still work after 4 minutes, and the last root expires a minute later. */
    static void loseMajorityPastExpiry(ScenarioRun run) throws IOException, InterruptedException {
        // Honest nodes refuse to serve an expired root, so only a frozen mirror reaches the client's own check.
        run.assignBehaviors(run.selectSome(run.injector.listMirrors(), 2), List.of(Behavior.FREEZE));
        OriginFaults.killNodes(run.selectOrigins(run.getMinoritySize() + 1, run.random.nextBoolean()))
                .injectAround(run, () -> {
                    run.sleepSeconds(240, 240);
                    run.waiter.awaitLookup();
                    run.sleepSeconds(80, 80);
                });
    }

    static void crashAllNodes(ScenarioRun run) throws IOException, InterruptedException {
        List<String> nodes = ClusterNode.listIds(run.cluster.getNodes());
        run.killNodes(nodes);
        for (String origin : run.injector.listOrigins()) {
            run.injector.getDisk(origin).deleteRuntimeDirectory();
        }
        run.sleepSeconds(0, 3);
        run.injector.startNodes(nodes);
    }

    /** With their restart markers, the former followers must not wait for the former leader. */
    static void restartOnlyMajority(ScenarioRun run) throws IOException, InterruptedException {
        List<String> majority = run.selectOrigins(run.getMinoritySize() + 1, false);
        run.killNodes(run.injector.listOrigins());
        run.injector.startNodes(majority);
        holdMinorityFault(run);
        run.injector.startNodes(run.injector.listOrigins());
    }

    /** Every node dies before it releases the root of an acknowledged write, and restarts without any peer. */
    static void restartWithoutMajority(ScenarioRun run) throws IOException, InterruptedException {
        long version = restartOriginsInIsolation(run);
        run.waiter.awaitVersion(
                "honest mirrors serve the last write without a majority", run.listHonestMirrors(), version);
        run.injector.getLinks().healLinks(true);
    }

    /** Every mirror is down or paused during the last writes, and must get them from origin nodes without any peer. */
    static void catchUpWithoutMajority(ScenarioRun run) throws IOException, InterruptedException {
        List<String> mirrors = run.declareFaulty(run.injector.listMirrors());
        if (run.random.nextBoolean()) {
            run.killNodes(mirrors);
        } else {
            run.injector.sendSignal("STOP", mirrors);
        }
        run.sleepSeconds(0, 6);
        long version = restartOriginsInIsolation(run);
        run.injector.startNodes(mirrors);
        run.injector.sendSignal("CONT", mirrors);
        Stopwatch stopwatch = Stopwatch.createStarted();
        run.waiter.awaitVersion("mirrors catch up without a majority", run.cluster.getMirrors(), version);
        if (stopwatch.stop().elapsed().compareTo(MAX_PROPAGATION_DELAY) > 0) {
            new Expectations(run.history)
                    .recordFailure("returning mirrors catch up within 60 s", "they took " + stopwatch);
        }
        run.injector.getLinks().healLinks(true);
    }

    /** Returns the version of the last acknowledged write, once a restarted node serves it. */
    private static long restartOriginsInIsolation(ScenarioRun run) throws IOException, InterruptedException {
        long version = run.waiter.awaitWrite();
        run.killNodes(run.injector.listOrigins());
        run.injector.getLinks().blockAllLinks();
        run.injector.startNodes(run.injector.listOrigins());
        run.waiter.awaitVersion("a restarted origin node serves reads alone", run.cluster.getOrigins(), 1);
        run.waiter.awaitClients(
                "the last write is readable without a majority",
                readers -> {
                    long newestVersion = 0;
                    for (ClusterNode origin : run.cluster.getOrigins()) {
                        newestVersion = Math.max(newestVersion, readers.lookupFromNode(origin.toAddress()));
                    }
                    return newestVersion;
                },
                version);
        return version;
    }

    /** Ends with a minority down, so that on three nodes one of the two remaining clocks is wrong. */
    static void skewLeaderClock(ScenarioRun run) throws IOException, InterruptedException {
        String leader = run.selectOrigins(1, true).getFirst();
        for (int minutes : run.selectSome(List.of(-10, 10), 2)) {
            run.injector.setClockError(leader, Duration.ofMinutes(minutes));
            holdMinorityFault(run);
        }
        List<String> followers = run.selectSome(run.listOtherOrigins(List.of(leader)), run.getMinoritySize());
        run.killNodes(followers);
        run.sleepSeconds(4, 5);
        holdMinorityFault(run);
        run.injector.setClockError(leader, Duration.ZERO);
        run.injector.startNodes(followers);
    }

    /** Requires writes and lookups to work while the fault lasts. */
    static void holdMinorityFault(ScenarioRun run) throws IOException, InterruptedException {
        run.waiter.awaitWrite();
        run.waiter.awaitLookup();
        run.sleepSeconds(1, 6);
    }
}

package com.finchpost.chaos.scenario;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The random scenarios. They draw one value of each dimension independently, and nest those faults. A value that is
 * listed twice is twice as likely.
 */
final class FaultComposer {
    private FaultComposer() {}

    /** Faults of keys, time and state files, those of {@link #injectNodeFaults}, and inside them a step of each device. */
    static void injectAllFaults(ScenarioRun run) throws IOException, InterruptedException {
        Fault expiry = ClockFaults.jumpTime(ClockFaults.PAST_EXPIRY);
        List<Fault> faults = List.of(
                run.selectOne(List.of(Fault.NONE, Fault.NONE, Fault.NONE, KeyScenarios::leakAndRecoverKey)),
                run.selectOne(List.of(Fault.NONE, expiry, expiry, ClockFaults.jumpTime(ClockFaults.PAST_EPOCH_CHECK))),
                run.selectOne(List.of(Fault.NONE, Fault.NONE, Fault.NONE, StateFileFaults::pauseStateHolders)));
        Fault.injectAll(run, faults, () -> injectNodeFaults(run, run::runDeviceSteps));
    }

    /** Without devices, whose failing lookups take a minute, a run covers three times as many faults of nodes. */
    static void injectNodeFaults(ScenarioRun run) throws IOException, InterruptedException {
        injectNodeFaults(run, () -> run.sleepSeconds(1, 6));
    }

    private static void injectNodeFaults(ScenarioRun run, Fault.Action inner) throws IOException, InterruptedException {
        List<Fault> faults = new ArrayList<>();
        faults.add(run.selectOne(List.of(Fault.NONE, Fault.NONE, Fault.NONE, KeyScenarios::changeEpoch)));
        // A network can split only three times, so most scenarios leave that to later ones.
        Fault split = run.selectOne(List.of(Fault.NONE, Fault.NONE, SplitFault::splitShards));
        switch (run.random.nextInt(10)) {
            case 0, 1 -> faults.addAll(List.of(split, RestoreFault.generateFault(run)));
            case 2, 3, 4 -> faults.addAll(List.<Fault>of(MirrorFaults::misbehave, split, DiskLoss.generateFault(run)));
            default -> {
                faults.add(run.selectOne(
                        List.of(Fault.NONE, Fault.NONE, Fault.NONE, Fault.NONE, RestoreFault::rehearseRestore)));
                faults.add(MirrorFaults::misbehave);
                faults.add(run.selectOne(
                        List.of(Fault.NONE, Fault.NONE, MirrorFaults::killProcess, MirrorFaults::pauseProcess)));
                faults.add(split);
                faults.addAll(generateOriginFaults(run));
            }
        }
        Fault.injectAll(run, faults, () -> {
            if (run.hasOriginMajority()) {
                run.waiter.awaitWrite();
                run.waiter.awaitLookup();
            }
            inner.runAction();
        });
    }

    /** Each fault selects its own nodes, so that together they can affect a majority. */
    private static List<Fault> generateOriginFaults(ScenarioRun run) throws IOException, InterruptedException {
        int minority = run.getMinoritySize();
        List<String> skewed = run.selectOrigins(1, run.random.nextBoolean());
        List<String> partitioned = run.selectOrigins(run.random.nextInt(1, minority + 1), run.random.nextBoolean());
        int stoppedCount = run.selectOne(List.of(1, minority, minority, minority + 1, 2 * minority + 1));
        List<String> stopped = run.selectOrigins(stoppedCount, stoppedCount > 2 * minority || run.random.nextBoolean());
        return List.of(
                run.selectOne(List.of(Fault.NONE, Fault.NONE, Fault.NONE, ClockFaults.skewClock(skewed.getFirst()))),
                run.selectOne(List.of(
                        Fault.NONE,
                        Fault.NONE,
                        OriginFaults.partitionNodes(partitioned),
                        OriginFaults.partitionOneWay(partitioned))),
                run.selectOne(List.of(Fault.NONE, OriginFaults.killNodes(stopped), OriginFaults.pauseNodes(stopped))));
    }
}

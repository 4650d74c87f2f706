package com.finchpost.chaos.scenario;

import static java.util.Objects.requireNonNull;

import com.finchpost.chaos.device.Device;
import com.finchpost.chaos.device.DevicePool;
import com.finchpost.chaos.device.DeviceStep;
import com.finchpost.chaos.device.NodeFault;
import com.finchpost.chaos.workload.Expectations;
import com.finchpost.protocol.ReadPaths;
import com.google.common.io.Closer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Fixed steps of devices, each of which the {@code random} scenario can also draw. Some add a bound on the requests. */
final class DeviceScenarios {
    private static final int MAX_MIRROR_TIME_REQUEST_COUNT = 5;
    private static final Device.Topology ONE_MIRROR = new Device.Topology(1, false, true);
    private static final Device.Topology ONE_MIRROR_WITH_BOOT_CLOCK = new Device.Topology(1, false, false);

    private DeviceScenarios() {}

    /** A mirror replays an expired answer and withholds time proofs, to a slow clock that has or has not had a proof. */
    static void replayToSlowClock(ScenarioRun run) throws IOException, InterruptedException {
        DeviceStep replay = new DeviceStep().restart(DeviceStep.Restart.PROCESS).failOrigins(NodeFault.REFUSE);
        runLives(
                run,
                ClockFaults.PAST_EXPIRY,
                List.of(
                        new Life(
                                ONE_MIRROR,
                                new DeviceStep().setClockError(Duration.ofMinutes(-1)),
                                replay.failMirrors(
                                        DeviceStep.ALL, NodeFault.REPLAY, DeviceStep.DateHeader.DEVICE_TIME)),
                        new Life(
                                ONE_MIRROR,
                                createOfflineStep().setClockError(Duration.ofHours(-1)),
                                createReplayStep()
                                        .failMirrors(DeviceStep.ALL, NodeFault.REPLAY, DeviceStep.DateHeader.ROOT_TIME)
                                        .failOrigins(NodeFault.REFUSE)),
                        new Life(
                                ONE_MIRROR,
                                new DeviceStep(),
                                createReplayStep().rewindClock().failOrigins(NodeFault.REFUSE))));
    }

    /** The clock is set back while a worker is stopped, so that a replayed answer looks fresh. The origin is reachable. */
    static void rewindClockDuringRestart(ScenarioRun run) throws IOException, InterruptedException {
        runLives(
                run,
                ClockFaults.PAST_EXPIRY,
                List.of(new Life(
                        ONE_MIRROR,
                        new DeviceStep(),
                        createReplayStep().restart(DeviceStep.Restart.WORKER).rewindClock())));
    }

    /** All mirrors but one replay the same expired answer, and no origin node is reachable. */
    static void replayFromMostMirrors(ScenarioRun run) throws IOException, InterruptedException {
        DeviceStep replay = new DeviceStep()
                .failMirrors(DeviceStep.ALL_BUT_ONE, NodeFault.REPLAY, DeviceStep.DateHeader.TRUE)
                .failOrigins(NodeFault.REFUSE);
        runLives(
                run,
                ClockFaults.PAST_EXPIRY,
                Stream.of(40, 1_400)
                        .map(count -> new Life(new Device.Topology(count, true, true), new DeviceStep(), replay))
                        .toList());
    }

    /** The only mirror keeps signing with a stolen key after its recovery. The origin is reachable. */
    static void missRecovery(ScenarioRun run) throws IOException, InterruptedException {
        recoverDuringLives(
                run,
                ClockFaults.PAST_EPOCH_CHECK,
                List.of(new Life(ONE_MIRROR, createStolenKeyStep(), createStolenKeyStep())));
    }

    /** As {@link #missRecovery}, with up to 40 such mirrors, and a set-back that hides 10 of the 65 minutes. */
    static void missRecoveryAfterSetBack(ScenarioRun run) throws IOException, InterruptedException {
        List<Life> lives = new ArrayList<>();
        for (Device.Topology topology : List.of(ONE_MIRROR_WITH_BOOT_CLOCK, new Device.Topology(40, true, true))) {
            for (DeviceStep.Restart restart : List.of(DeviceStep.Restart.NONE, DeviceStep.Restart.PROCESS)) {
                lives.add(new Life(
                        topology,
                        createStolenKeyStep(),
                        createStolenKeyStep().restart(restart).setClockError(Duration.ofMinutes(-10))));
            }
        }
        recoverDuringLives(run, ClockFaults.PAST_EPOCH_CHECK, lives);
    }

    /** 310 s after a recovery, the origin must reveal it despite 100 forging mirrors, and a second mirror without the origin. */
    static void missRecentRecovery(ScenarioRun run) throws IOException, InterruptedException {
        DeviceStep oneForger = createStolenKeyStep()
                .restart(DeviceStep.Restart.NONE)
                .failMirrors(1, NodeFault.STOLEN_KEY, DeviceStep.DateHeader.TRUE)
                .failOrigins(NodeFault.REFUSE);
        recoverDuringLives(
                run,
                ClockFaults.PAST_EXPIRY,
                List.of(
                        new Life(new Device.Topology(100, true, true), createStolenKeyStep(), createStolenKeyStep()),
                        new Life(new Device.Topology(1_400, true, true), createStolenKeyStep(), oneForger)));
    }

    /** The clock is set back between two processes of one boot, and no signer is reachable. */
    static void rewindClockWithinBoot(ScenarioRun run) throws IOException, InterruptedException {
        DeviceStep replay = createReplayStep()
                .restart(DeviceStep.Restart.PROCESS)
                .rewindClock()
                .failOrigins(NodeFault.REFUSE);
        runLives(run, ClockFaults.PAST_EXPIRY, List.of(new Life(ONE_MIRROR_WITH_BOOT_CLOCK, new DeviceStep(), replay)));
    }

    /** Between processes, the clock twice steps 200 s forward and back again. The honest mirror reaches no signer. */
    static void undoClockSteps(ScenarioRun run) throws IOException, InterruptedException {
        Device.Surroundings surroundings = createSurroundings(run);
        run.runOnNewDevices(ONE_MIRROR, device -> {
            device.runStep(new DeviceStep(), surroundings);
            for (int errorSeconds : List.of(200, 0, 200, 0)) {
                device.runStep(
                        new DeviceStep()
                                .restart(DeviceStep.Restart.PROCESS)
                                .setClockError(Duration.ofSeconds(errorSeconds))
                                .failTimeRequests(NodeFault.BUSY)
                                .failOrigins(NodeFault.REFUSE),
                        surroundings);
            }
        });
    }

    static DeviceStep createStolenKeyStep() {
        return new DeviceStep()
                .restart(DeviceStep.Restart.WORKER)
                .failMirrors(DeviceStep.ALL, NodeFault.STOLEN_KEY, DeviceStep.DateHeader.TRUE)
                .repeatLookup(4);
    }

    /** Runs the second step of each of {@code lives} one {@code jump} after the recovery from a stolen key. */
    static void recoverDuringLives(ScenarioRun run, Duration jump, List<Life> lives)
            throws IOException, InterruptedException {
        KeyScenarios.leakKey(run);
        runLives(
                run,
                (_, inner) -> {
                    KeyScenarios.rotateKey(run, true);
                    run.waiter.awaitVersion(
                            "origin nodes serve a new write", run.cluster.getOrigins(), run.waiter.awaitWrite());
                    ClockFaults.jumpTime(jump).injectAround(run, inner);
                },
                lives);
    }

    /** The only reachable node is busy, or behind the floor, for 8 s. */
    static void interruptOnlyMirror(ScenarioRun run) throws IOException, InterruptedException {
        runLives(
                run,
                Fault.NONE,
                Stream.of(NodeFault.BUSY, NodeFault.BEHIND, NodeFault.REFUSE)
                        .map(fault -> new Life(
                                ONE_MIRROR,
                                new DeviceStep().repeatLookup(2),
                                new DeviceStep()
                                        .interruptHonestMirrors(fault, Duration.ofSeconds(8))
                                        .failOrigins(NodeFault.REFUSE)))
                        .toList());
    }

    /**
     * The one honest mirror among 1,400 sheds its first request. The others claim to be busy or behind, or they drop
     * requests. One pass over those takes a minute, so there the honest mirror is the one that answered last.
     */
    static void hideHonestMirror(ScenarioRun run) throws IOException, InterruptedException {
        List<Life> lives = new ArrayList<>();
        for (NodeFault fault : List.of(NodeFault.BUSY, NodeFault.BEHIND, NodeFault.DROP)) {
            DeviceStep step = new DeviceStep()
                    .failMirrors(DeviceStep.ALL_BUT_ONE, fault, DeviceStep.DateHeader.TRUE)
                    .interruptHonestMirrors(NodeFault.BUSY, Duration.ofMillis(1))
                    .failOrigins(NodeFault.REFUSE);
            lives.add(new Life(
                    new Device.Topology(1_400, true, true),
                    new DeviceStep().repeatLookup(2),
                    fault == NodeFault.DROP ? step.sparePreferredMirror() : step));
        }
        runLives(run, Fault.NONE, lives);
    }

    /** Every mirror of the client's region answers 503, and no origin node is reachable. */
    static void overloadRegion(ScenarioRun run) throws IOException, InterruptedException {
        Device.Surroundings surroundings = createSurroundings(run);
        run.runOnNewDevices(new Device.Topology(40, true, true), device -> {
            device.runStep(new DeviceStep(), surroundings);
            device.runStep(
                    new DeviceStep()
                            .failMirrors(30, NodeFault.UNAVAILABLE, DeviceStep.DateHeader.TRUE)
                            .failOrigins(NodeFault.REFUSE),
                    surroundings);
            List<String> nodes = device.listRequestedNodes(ReadPaths.LOOKUP).stream()
                    .filter(url -> url.endsWith(".invalid"))
                    .toList();
            int repeatCount = nodes.size() - Set.copyOf(nodes).size();
            run.requireCondition(
                    "busy nodes get at most a quarter of the attempts again",
                    repeatCount <= Math.ceilDiv(nodes.size(), 4),
                    device.getName() + " asked " + nodes);
        });
    }

    /** A proxy answers for all reachable mirrors with HTML during one lookup. Later lookups must leave the origin. */
    static void showBlockPage(ScenarioRun run) throws IOException, InterruptedException {
        Device.Surroundings surroundings = createSurroundings(run);
        run.runOnNewDevices(new Device.Topology(16, false, true), device -> {
            device.runStep(
                    new DeviceStep()
                            .failMirrors(12, NodeFault.REFUSE, DeviceStep.DateHeader.TRUE)
                            .interruptHonestMirrors(NodeFault.BLOCK_PAGE, Duration.ofSeconds(8)),
                    surroundings);
            DeviceStep step = new DeviceStep().failMirrors(12, NodeFault.DROP, DeviceStep.DateHeader.TRUE);
            new Expectations(run.history)
                    .awaitCondition(
                            "mirrors answer again after a block page",
                            () -> device.runStep(step, surroundings)
                                            .filter(answer ->
                                                    !run.injector.listOrigins().contains(answer.nodeId()))
                                            .isPresent()
                                    ? null
                                    : "only the origin answers " + device.getName());
        });
    }

    /** Every origin node is down. A new client and a restarted one, with correct clocks, read from a mirror. */
    static void startDuringOutage(ScenarioRun run) throws IOException, InterruptedException {
        Device.Surroundings surroundings = createSurroundings(run);
        List<String> originUrls = run.cluster.getAdminConfig().origins();
        OriginFaults.killNodes(run.injector.listOrigins())
                .injectAround(
                        run,
                        () -> run.runOnNewDevices(new Device.Topology(40, true, true), device -> {
                            for (int index = 0; index < 2; index++) {
                                device.runStep(
                                        new DeviceStep()
                                                .restart(DeviceStep.Restart.PROCESS)
                                                .repeatLookup(3),
                                        surroundings);
                                List<String> nodes = device.listRequestedNodes(ReadPaths.TIME);
                                List<String> origins = nodes.stream()
                                        .filter(originUrls::contains)
                                        .toList();
                                run.requireCondition(
                                        "a starting client sends at most 5 time requests to mirrors, and 1 to each origin node",
                                        nodes.size() - origins.size() <= MAX_MIRROR_TIME_REQUEST_COUNT
                                                && origins.size()
                                                        == Set.copyOf(origins).size(),
                                        device.getName() + " asked " + nodes);
                            }
                        }));
    }

    record Life(Device.Topology topology, DeviceStep before, DeviceStep after) {}

    static DeviceStep createReplayStep() {
        return new DeviceStep().failMirrors(DeviceStep.ALL, NodeFault.REPLAY, DeviceStep.DateHeader.TRUE);
    }

    static DeviceStep createOfflineStep() {
        return new DeviceStep()
                .failMirrors(DeviceStep.ALL, NodeFault.REFUSE, DeviceStep.DateHeader.TRUE)
                .failOrigins(NodeFault.REFUSE);
    }

    static Device.Surroundings createSurroundings(ScenarioRun run) {
        return run.devices.createSurroundings(run.selectOne(run.listBackends()));
    }

    static void runLives(ScenarioRun run, Duration jump, List<Life> lives) throws IOException, InterruptedException {
        runLives(run, ClockFaults.jumpTime(jump), lives);
    }

    /** Runs each of {@code lives} in each language, with its second step inside {@code fault}. */
    static void runLives(ScenarioRun run, Fault fault, List<Life> lives) throws IOException, InterruptedException {
        Device.Surroundings surroundings = createSurroundings(run);
        Map<Device, Life> lifeByDevice = new LinkedHashMap<>();
        try (Closer closer = Closer.create()) {
            for (Life life : lives) {
                run.devices
                        .openDevices(life.topology(), run.random)
                        .forEach(device -> lifeByDevice.put(closer.register(device), life));
            }
            List<Device> devices = List.copyOf(lifeByDevice.keySet());
            DevicePool.runConcurrently(
                    devices,
                    device -> device.runStep(
                            requireNonNull(lifeByDevice.get(device)).before(), surroundings));
            fault.injectAround(
                    run,
                    () -> DevicePool.runConcurrently(
                            devices,
                            device -> device.runStep(
                                    requireNonNull(lifeByDevice.get(device)).after(), surroundings)));
        }
    }
}

package com.finchpost.chaos.scenario;

import static com.finchpost.chaos.scenario.DeviceScenarios.createOfflineStep;
import static com.finchpost.chaos.scenario.DeviceScenarios.createReplayStep;
import static com.finchpost.chaos.scenario.DeviceScenarios.createStolenKeyStep;
import static com.finchpost.chaos.scenario.DeviceScenarios.runLives;
import static java.util.Objects.requireNonNull;

import com.finchpost.chaos.device.DelegatedForgery;
import com.finchpost.chaos.device.Device;
import com.finchpost.chaos.device.DeviceStep;
import com.finchpost.chaos.device.NodeFault;
import com.finchpost.chaos.scenario.DeviceScenarios.Life;
import com.finchpost.checker.HistoryWriter;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.fault.Behavior;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.control.OperatorCommand;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.time.Delegation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/** Faults of the shields, and devices whose configuration lists them. */
final class ShieldScenarios {
    private static final Device.Topology BROWSER = new Device.Topology(1, false, true, true);
    private static final Device.Topology WITHOUT_SHIELDS = new Device.Topology(1, false, true);
    private static final Duration SLOW = Duration.ofHours(-1);

    private ShieldScenarios() {}

    /** Every shield falsifies answers, and is the only choice of some devices besides the origin. */
    static void makeShieldsLie(ScenarioRun run) throws IOException, InterruptedException {
        runWithFaultyShields(run, MirrorScenarios.FORGING_BEHAVIORS);
    }

    static void silenceShields(ScenarioRun run) throws IOException, InterruptedException {
        runWithFaultyShields(run, List.of(Behavior.STALL));
    }

    /** Their wall clocks are 10 minutes slow while an expired answer is replayed to a slow clock, and then as fast. */
    static void skewShieldClocks(ScenarioRun run) throws IOException, InterruptedException {
        DeviceStep withoutOrigin = createRestartStep().failOrigins(NodeFault.REFUSE);
        runLives(
                run,
                (_, inner) -> ClockFaults.jumpTime(ClockFaults.PAST_EXPIRY)
                        .injectAround(run, () -> runWithClockError(run, Duration.ofMinutes(-10), inner)),
                List.of(new Life(
                        BROWSER, createSlowOfflineStep(), createReplayStep().failOrigins(NodeFault.REFUSE))));
        runLives(
                run,
                (_, inner) -> runWithClockError(run, Duration.ofMinutes(10), inner),
                List.of(new Life(BROWSER, new DeviceStep(), withoutOrigin)));
    }

    /** A revoked shield stays in every configuration. It must not sign again once a clock step has ended its holdover. */
    static void revokeShield(ScenarioRun run) throws IOException, InterruptedException {
        ClusterNode shield = run.cluster.getShields().getLast();
        run.declareMisbehaving(List.of(shield.id()));
        if (!run.injector.isRevoked(shield.id())) {
            run.waiter.awaitSigningShields();
            long startTime = HistoryWriter.readTime();
            try (AdminClient admin = run.openAdminClient()) {
                admin.executeCommand(new OperatorCommand.RevokeMirror(shield.id()));
            }
            run.injector.markRevoked(shield.id());
            run.recordDirectoryChange("mirror", shield.toAddress(), false, startTime);
            run.waiter.awaitVersion(
                    "origin nodes serve a new write", run.cluster.getOrigins(), run.waiter.awaitWrite());
            run.injector.setClockError(shield.id(), Duration.ofMinutes(1));
            run.waiter.awaitCondition(
                    "a revoked shield stops signing",
                    () -> run.injector.fetchOwnProof(shield).isEmpty() ? null : shield.id() + " signs");
        }
        runLives(
                run,
                Fault.NONE,
                List.of(new Life(BROWSER, new DeviceStep(), createRestartStep().failOrigins(NodeFault.REFUSE))));
        run.requireCondition(
                "a revoked shield gets no new delegation",
                run.injector.fetchOwnProof(shield).isEmpty(),
                shield.id() + " signs");
    }

    /**
     * The only reachable mirror replays an expired answer with a delegated time that agrees. Only the last device may
     * accept it: its clock is slow, it has never had the origin's proof, and the key and the delegation are authentic.
     */
    static void stealShieldKey(ScenarioRun run) throws IOException, InterruptedException {
        ClusterNode shield = run.injector.listShields().getFirst();
        SigningKey key = run.injector.readShieldKey(shield);
        Delegation early = fetchDelegation(run, shield);
        // A root is released 2 s after its timestamp, which the delegation must contain.
        run.waiter.awaitVersion("honest mirrors serve a new write", run.listHonestMirrors(), run.waiter.awaitWrite());
        var late = new AtomicReference<Delegation>();
        SigningKey otherKey = SigningKey.generate(shield.id());
        Delegation selfSigned = Delegation.sign(
                early.networkId(), early.keyEpoch(), 0, Long.MAX_VALUE, otherKey.getVerifierKey(), otherKey);
        var stolen = new DelegatedForgery(() -> early, key, true);
        List<Life> provenOrCorrect = List.of(
                new Life(
                        BROWSER,
                        createOfflineStep().failShields(NodeFault.REFUSE),
                        createIsolatedStep().forgeDelegatedTime(stolen)),
                new Life(
                        BROWSER,
                        new DeviceStep().setClockError(SLOW),
                        createIsolatedStep().forgeDelegatedTime(stolen)),
                new Life(BROWSER, new DeviceStep(), createIsolatedStep().rewindClock()),
                new Life(
                        WITHOUT_SHIELDS,
                        createSlowOfflineStep(),
                        createIsolatedStep().forgeDelegatedTime(stolen)));
        Stream<Life> slowAndUnproven = Stream.of(
                        new DelegatedForgery(() -> selfSigned, otherKey, false),
                        new DelegatedForgery(() -> early, otherKey, false),
                        new DelegatedForgery(() -> requireNonNull(late.get()), key, true),
                        stolen)
                .map(forgery -> new Life(
                        BROWSER, createSlowOfflineStep(), createIsolatedStep().forgeDelegatedTime(forgery)));
        runLives(
                run,
                (_, inner) -> ClockFaults.jumpTime(ClockFaults.PAST_EXPIRY).injectAround(run, () -> {
                    late.set(fetchDelegation(run, shield));
                    inner.runAction();
                }),
                Stream.concat(provenOrCorrect.stream(), slowAndUnproven).toList());
    }

    /** Every origin node is down. New and restarted clients must succeed, without a fallback and also on a slow clock. */
    static void startDuringOutage(ScenarioRun run) throws IOException, InterruptedException {
        run.waiter.awaitSigningShields();
        List<Life> lives = Stream.of(Duration.ZERO, SLOW)
                .flatMap(error -> Stream.of(BROWSER, new Device.Topology(40, true, false, true))
                        .map(topology ->
                                new Life(topology, new DeviceStep().setClockError(error), createRestartStep())))
                .toList();
        OriginFaults.killNodes(run.injector.listOrigins()).injectAround(run, () -> runLives(run, Fault.NONE, lives));
    }

    /** 310 s after a recovery, a shield must reveal it despite 1,400 forging mirrors and no origin. */
    static void missRecovery(ScenarioRun run) throws IOException, InterruptedException {
        DeviceScenarios.recoverDuringLives(
                run,
                ClockFaults.PAST_EXPIRY,
                List.of(new Life(
                        new Device.Topology(1_400, true, true, true),
                        createStolenKeyStep(),
                        createStolenKeyStep().failOrigins(NodeFault.REFUSE))));
    }

    /** The origin must reveal it, since no shield responds. */
    static void missRecoveryWithoutResponse(ScenarioRun run) throws IOException, InterruptedException {
        DeviceStep step = createStolenKeyStep().failShields(NodeFault.REFUSE);
        DeviceScenarios.recoverDuringLives(run, ClockFaults.PAST_EPOCH_CHECK, List.of(new Life(BROWSER, step, step)));
    }

    private static void runWithFaultyShields(ScenarioRun run, List<Behavior> behaviors)
            throws IOException, InterruptedException {
        List<String> shields = ClusterNode.listIds(run.injector.listShields());
        run.assignBehaviors(shields, behaviors);
        DeviceStep step = createRestartStep().declareShieldsFaulty().repeatLookup(2);
        DeviceStep withoutMirrors = createRestartStep()
                .declareShieldsFaulty()
                .failMirrors(DeviceStep.ALL, NodeFault.BUSY, DeviceStep.DateHeader.TRUE);
        runLives(
                run,
                Fault.NONE,
                List.of(new Life(BROWSER, step, withoutMirrors), new Life(BROWSER, withoutMirrors, step)));
        run.waiter.awaitVersion("honest mirrors serve a new write", run.listHonestMirrors(), run.waiter.awaitWrite());
        run.waiter.awaitLookup();
        run.cluster.setBehavior(shields, Behavior.HONEST);
        // The origin's audits may have delisted them, which stops their delegations.
        try (AdminClient admin = run.openAdminClient()) {
            for (String id : shields) {
                admin.executeCommand(new OperatorCommand.SetDelisted(id, false, System.currentTimeMillis()));
            }
        }
    }

    private static void runWithClockError(ScenarioRun run, Duration error, Fault.Action inner)
            throws IOException, InterruptedException {
        run.describeFault("shield clocks", error);
        for (ClusterNode shield : run.injector.listShields()) {
            run.injector.setClockError(shield.id(), error);
        }
        run.waiter.awaitSigningShields();
        inner.runAction();
        for (ClusterNode shield : run.injector.listShields()) {
            run.injector.setClockError(shield.id(), Duration.ZERO);
        }
    }

    private static Delegation fetchDelegation(ScenarioRun run, ClusterNode shield)
            throws IOException, InterruptedException {
        var delegation = new AtomicReference<Delegation>();
        run.waiter.awaitCondition("a shield signs", () -> {
            run.injector.fetchOwnProof(shield).ifPresent(proof -> delegation.set(proof.delegation()));
            return delegation.get() == null ? shield.id() + " does not" : null;
        });
        return requireNonNull(delegation.get());
    }

    private static DeviceStep createRestartStep() {
        return new DeviceStep().restart(DeviceStep.Restart.PROCESS);
    }

    /** Records an answer, and gets no proof. */
    private static DeviceStep createSlowOfflineStep() {
        return createOfflineStep().failShields(NodeFault.REFUSE).setClockError(SLOW);
    }

    /** A new process reaches only mirrors that replay. */
    private static DeviceStep createIsolatedStep() {
        return createReplayStep()
                .restart(DeviceStep.Restart.PROCESS)
                .failOrigins(NodeFault.REFUSE)
                .failShields(NodeFault.REFUSE);
    }
}

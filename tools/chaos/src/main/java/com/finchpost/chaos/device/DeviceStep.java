package com.finchpost.chaos.device;

import java.time.Duration;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The conditions of a {@link Device} during a few lookups. A new instance has no fault. */
public final class DeviceStep {
    /** As {@link #faultyCount}, leaves one honest mirror. */
    public static final int ALL_BUT_ONE = -1;

    public static final int ALL = Integer.MAX_VALUE;

    public enum Restart {
        NONE,
        /** The client, but not its session store. */
        WORKER,
        PROCESS
    }

    public enum DateHeader {
        TRUE,
        DEVICE_TIME,
        /** That of the recorded root. */
        ROOT_TIME,
        ABSENT
    }

    /** What ends before the step. */
    Restart restart = Restart.NONE;

    /** Whether the monotonic clock misses the time jumps since the last step. Ignored if the clock is set back. */
    boolean sleeps;

    /** The new error of the wall clock; null keeps it. */
    @Nullable
    Duration clockError;

    /** Whether the wall clock is set to just after the recorded answer instead, which then looks fresh. */
    boolean rewindsClock;

    /** How many mirrors are faulty: the last one that answered and those after it, region by region. */
    int faultyCount;

    /** Whether they start after the last one that answered instead, and any number of them may drop requests. */
    boolean sparesPreferred;

    /** What they do. */
    NodeFault mirrorFault = NodeFault.REFUSE;

    /** What replaying mirrors do with time requests. */
    NodeFault faultyTime = NodeFault.BUSY;

    /** What they return instead, whichever proofs the request accepts. */
    @Nullable
    DelegatedForgery forgery;

    /** The {@code Date} header of faulty mirrors. */
    DateHeader faultyDate = DateHeader.TRUE;

    /** What honest mirrors do with time requests; they may reach no signer. */
    NodeFault honestTime = NodeFault.NONE;

    /** What honest mirrors do at first. */
    NodeFault interruption = NodeFault.NONE;

    /** From the first lookup that reaches one of them. */
    Duration interruptionDuration = Duration.ZERO;

    /** What origin nodes do. */
    NodeFault originFault = NodeFault.NONE;

    /** What shields do, if the device has any. */
    NodeFault shieldFault = NodeFault.NONE;

    /** Whether the cluster's shields are honest and sign, as far as the device reaches them. */
    boolean hasHealthyShields = true;

    /** The step ends early at a failed lookup. */
    int lookupCount = 1;

    /** Whether the faulty mirrors record a new answer after each successful lookup. */
    boolean records = true;

    public DeviceStep restart(Restart kind) {
        restart = kind;
        return this;
    }

    public DeviceStep setClockError(Duration error) {
        clockError = error;
        return this;
    }

    public DeviceStep rewindClock() {
        rewindsClock = true;
        return this;
    }

    public DeviceStep failMirrors(int count, NodeFault fault, DateHeader date) {
        faultyCount = count;
        mirrorFault = fault;
        faultyDate = date;
        return this;
    }

    public DeviceStep interruptHonestMirrors(NodeFault fault, Duration duration) {
        interruption = fault;
        interruptionDuration = duration;
        return this;
    }

    public DeviceStep failTimeRequests(NodeFault fault) {
        honestTime = fault;
        return this;
    }

    public DeviceStep sparePreferredMirror() {
        sparesPreferred = true;
        return this;
    }

    public DeviceStep failOrigins(NodeFault fault) {
        originFault = fault;
        return this;
    }

    public DeviceStep failShields(NodeFault fault) {
        shieldFault = fault;
        return this;
    }

    public DeviceStep declareShieldsFaulty() {
        hasHealthyShields = false;
        return this;
    }

    public DeviceStep forgeDelegatedTime(DelegatedForgery newForgery) {
        forgery = newForgery;
        return this;
    }

    public DeviceStep repeatLookup(int count) {
        lookupCount = count;
        return this;
    }

    public DeviceStep keepRecording() {
        records = false;
        return this;
    }

    /** Draws each field independently. A value that is listed twice is twice as likely. */
    static DeviceStep generateStep(RandomGenerator random, boolean hasStolenKey) {
        var step = new DeviceStep();
        step.restart = drawValue(random, Restart.values());
        step.sleeps = random.nextInt(3) == 0;
        step.clockError = random.nextBoolean()
                ? null
                : Duration.ofSeconds(drawValue(random, 0, 0, 0, -60, -600, -3_600, -34_560_000, 60, 600, 34_560_000));
        step.rewindsClock = random.nextInt(4) == 0;
        step.faultyCount = drawValue(random, 0, 1, ALL_BUT_ONE, ALL_BUT_ONE, ALL, ALL);
        step.mirrorFault = random.nextBoolean()
                ? drawValue(
                        random,
                        NodeFault.REPLAY,
                        NodeFault.REPLAY,
                        hasStolenKey ? NodeFault.STOLEN_KEY : NodeFault.REPLAY)
                : drawValue(
                        random,
                        NodeFault.BUSY,
                        NodeFault.UNAVAILABLE,
                        NodeFault.BEHIND,
                        NodeFault.BLOCK_PAGE,
                        NodeFault.REFUSE,
                        NodeFault.DROP);
        step.faultyTime = drawValue(random, NodeFault.NONE, NodeFault.BUSY, NodeFault.BUSY, NodeFault.DROP);
        step.faultyDate = drawValue(random, DateHeader.values());
        step.honestTime = drawValue(random, NodeFault.NONE, NodeFault.NONE, NodeFault.BUSY);
        step.interruption = random.nextBoolean()
                ? NodeFault.NONE
                : drawValue(random, NodeFault.BUSY, NodeFault.BEHIND, NodeFault.BLOCK_PAGE, NodeFault.REFUSE);
        step.interruptionDuration = Duration.ofMillis(drawValue(random, 1, 2_000, 8_000));
        step.originFault = drawValue(random, NodeFault.NONE, NodeFault.NONE, NodeFault.REFUSE, NodeFault.DROP);
        step.lookupCount = random.nextInt(1, 4);
        step.records = random.nextBoolean();
        return step;
    }

    @SafeVarargs
    static <T> T drawValue(RandomGenerator random, T... values) {
        return values[random.nextInt(values.length)];
    }

    @Override
    public String toString() {
        return "restart %s, sleeps %s, faulty mirrors %s (time %s, Date %s), honest mirrors %s for %d ms (time %s), origin %s, shields %s"
                .formatted(
                        restart,
                        sleeps,
                        mirrorFault,
                        faultyTime,
                        faultyDate,
                        interruption,
                        interruptionDuration.toMillis(),
                        honestTime,
                        originFault,
                        shieldFault);
    }
}

package com.finchpost.chaos.fault;

import com.google.errorprone.annotations.Immutable;
import java.io.IOException;
import java.util.Locale;

/** The steps of a fault schedule; docs/chaos.md describes each. */
public enum Scenario {
    KILL(Kind.ORIGIN, OriginScenarios::killMinority),
    CRASH_LOOP(Kind.ORIGIN, OriginScenarios::crashRepeatedly),
    PAUSE(Kind.ORIGIN, OriginScenarios::pauseMinority),
    PARTITION(Kind.ORIGIN, OriginScenarios::partitionLeader),
    ONE_WAY_PARTITION(Kind.ORIGIN, OriginScenarios::partitionOneWay),
    FULL_PARTITION(Kind.ORIGIN, OriginScenarios::isolateEveryNode),
    FLAPPING_LINKS(Kind.ORIGIN, OriginScenarios::flapLinks),
    MAJORITY_LOSS(Kind.ORIGIN, OriginScenarios::loseMajorityBriefly),
    LONG_MAJORITY_LOSS(Kind.LONG, OriginScenarios::loseMajorityPastExpiry),
    CLUSTER_CRASH(Kind.ORIGIN, OriginScenarios::crashAllNodes),
    MAJORITY_RESTART(Kind.ORIGIN, OriginScenarios::restartOnlyMajority),
    LEADER_CLOCK(Kind.ORIGIN, OriginScenarios::skewLeaderClock),
    KEY_ROTATION(Kind.ORIGIN, OriginScenarios::rotateKey),
    EMPTY_DISK(Kind.ORIGIN, run -> DiskScenarios.loseDisk(run, DiskScenarios.DiskLoss.EMPTY, run.random.nextBoolean())),
    OLD_DISK(Kind.ORIGIN, run -> DiskScenarios.loseDisk(run, DiskScenarios.DiskLoss.OLD_COPY, false)),
    OLD_DISK_REBOOT(Kind.ORIGIN, run -> DiskScenarios.loseDisk(run, DiskScenarios.DiskLoss.OLD_COPY, true)),
    TORN_LOG(
            Kind.ORIGIN,
            run -> DiskScenarios.loseDisk(run, DiskScenarios.DiskLoss.TORN_TAIL, run.random.nextBoolean())),
    CHECKPOINT_CRASH(Kind.ORIGIN, DiskScenarios::interruptCheckpoint),
    FILE_SIZE_LIMIT(Kind.ORIGIN, DiskScenarios::limitFileSize),
    ELECTION_WRITE_ERROR(Kind.ORIGIN, DiskScenarios::failWritesDuringElection),
    FULL_DISK(Kind.LOOP_DISK, DiskScenarios::fillDisk),
    POWER_LOSS(Kind.LOOP_DISK, DiskScenarios::cutPower),
    POWER_LOSS_OVERRIDE(Kind.LOOP_DISK, DiskScenarios::cutPowerAndOverrideGate),
    EVERY_BEHAVIOR(Kind.MIRROR, MirrorScenarios::applyEveryBehavior),
    ALL_MIRRORS_LIE(Kind.MIRROR, MirrorScenarios::makeAllMirrorsLie),
    MIRROR_KILL(Kind.MIRROR, MirrorScenarios::killMirrors),
    MIRROR_CORRUPTION(Kind.MIRROR, MirrorScenarios::corruptMirrors),
    MIRROR_FILE_SIZE_LIMIT(Kind.MIRROR, MirrorScenarios::limitFileSize),
    MIRROR_PAUSE(Kind.MIRROR, MirrorScenarios::pauseMirrors),
    MIRROR_CLOCK(Kind.MIRROR, MirrorScenarios::skewMirrorClocks),
    WITHHELD_VERSION(Kind.MIRROR, MirrorScenarios::withholdNewestVersion),
    CLIENT_SLEEP(Kind.MIRROR, MirrorScenarios::suspendClients);

    private final Kind kind;
    private final Injection injection;

    /** In all but a {@code MIRROR} scenario, a third of the mirrors misbehave as well. */
    public enum Kind {
        ORIGIN,
        /** Takes over five minutes. */
        LONG,
        /** Needs the origin's data on {@link LoopDisk}s. */
        LOOP_DISK,
        MIRROR
    }

    @Immutable
    private interface Injection {
        void injectFaults(ScenarioRun run) throws IOException, InterruptedException;
    }

    Scenario(Kind kind, Injection injection) {
        this.kind = kind;
        this.injection = injection;
    }

    public Kind getKind() {
        return kind;
    }

    void injectFaults(ScenarioRun run) throws IOException, InterruptedException {
        injection.injectFaults(run);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}

package com.finchpost.chaos.scenario;

import com.finchpost.chaos.scenario.ArchiveFault.Survivor;
import com.finchpost.chaos.scenario.ArchiverFaults.Kind;
import com.google.common.collect.ImmutableSet;
import com.google.errorprone.annotations.Immutable;
import java.io.IOException;
import java.util.Locale;

/** The steps of a fault schedule; journal/history-checker.md describes each. */
public enum Scenario {
    RANDOM(FaultComposer::injectAllFaults, Trait.CONTROLS_MIRRORS),
    RANDOM_NODES(FaultComposer::injectNodeFaults, Trait.CONTROLS_MIRRORS),
    CRASH_LOOP(OriginScenarios::crashRepeatedly),
    PAUSE(OriginScenarios::pauseMinority),
    PARTITION(OriginScenarios::partitionLeader),
    FULL_PARTITION(OriginScenarios::isolateEveryNode),
    FLAPPING_LINKS(OriginScenarios::flapLinks),
    LOSSY_LINKS(run -> new LossyLinkScenario(run).injectFaults(), Trait.EMULATED_NETWORK),
    LONG_MAJORITY_LOSS(OriginScenarios::loseMajorityPastExpiry, Trait.LONG),
    CLUSTER_CRASH(OriginScenarios::crashAllNodes),
    MAJORITY_RESTART(OriginScenarios::restartOnlyMajority),
    ISOLATED_RESTART(OriginScenarios::restartWithoutMajority),
    ISOLATED_CATCH_UP(OriginScenarios::catchUpWithoutMajority, Trait.CONTROLS_MIRRORS),
    STALLED_SIGNING(OriginScenarios::stallSigning, Trait.BREAKPOINTS),
    LEADER_CLOCK(OriginScenarios::skewLeaderClock),
    MISSED_ROTATIONS(KeyScenarios::rotateWhileClientIsOffline, Trait.CONTROLS_MIRRORS),
    MISISSUED_ROOTS(KeyScenarios::misissueRoots, Trait.CONTROLS_MIRRORS),
    STOLEN_KEY(KeyScenarios::stealKey, Trait.CONTROLS_MIRRORS),
    RESTORE(run -> injectAlone(run, new RestoreFault(false, true, false, 0, false, false)), Trait.CONTROLS_MIRRORS),
    RESTORE_OLD_SIGNER(
            run -> injectAlone(run, new RestoreFault(false, true, true, 0, false, false)), Trait.CONTROLS_MIRRORS),
    RESTORE_AFTER_EXPIRY(
            run -> injectAlone(
                    run,
                    new RestoreFault(
                            false, false, false, run.injector.listMirrors().size() - 1, true, true)),
            Trait.CONTROLS_MIRRORS),
    RESTORE_DRILL(run -> injectAlone(run, RestoreFault::rehearseRestore)),
    ARCHIVE_RANDOM(run -> ArchiveFault.generateFault(run).injectFault(run), Trait.CONTROLS_MIRRORS, Trait.ARCHIVE),
    ARCHIVE_RESTORE(
            run -> new ArchiveFault(null, Survivor.ARCHIVE, true, false).injectFault(run),
            Trait.CONTROLS_MIRRORS,
            Trait.ARCHIVE),
    ARCHIVER_KILL(
            run -> new ArchiveFault(Kind.KILL, Survivor.MIRRORS, true, false).injectFault(run),
            Trait.CONTROLS_MIRRORS,
            Trait.ARCHIVE),
    ARCHIVER_PAUSE(
            run -> new ArchiveFault(Kind.PAUSE, Survivor.NONE, false, false).injectFault(run),
            Trait.CONTROLS_MIRRORS,
            Trait.ARCHIVE),
    ARCHIVER_FULL_DISK(
            run -> new ArchiveFault(Kind.FULL_DISK, Survivor.ARCHIVE, false, true).injectFault(run),
            Trait.CONTROLS_MIRRORS,
            Trait.ARCHIVE),
    ARCHIVER_COMPACTION(
            run -> new ArchiveFault(Kind.COMPACTION, Survivor.ARCHIVE, false, false).injectFault(run),
            Trait.CONTROLS_MIRRORS,
            Trait.ARCHIVE),
    NODE_REPLACEMENT(MembershipScenarios::replaceNode),
    VOTE_DURING_APPEND(ElectionScenarios::voteDuringAppend, Trait.BREAKPOINTS),
    FORGOTTEN_VOTE(run -> new ElectionScenarios(run).forgetVote(), Trait.BREAKPOINTS),
    STALE_WINNER(run -> new ElectionScenarios(run).promoteStaleWinner(), Trait.BREAKPOINTS),
    DEPOSED_LEADER(run -> new ElectionScenarios(run).resumeDeposedLeader(), Trait.BREAKPOINTS),
    OLD_DISK_CANDIDATE(run -> new ElectionScenarios(run).nominateOldDisk(), Trait.BREAKPOINTS),
    UNSTORED_TERM(run -> new ElectionScenarios(run).failTermWrite(), Trait.BREAKPOINTS, Trait.FIVE_ORIGINS),
    FORGOTTEN_ACKNOWLEDGEMENT(
            run -> new ElectionScenarios(run).forgetAcknowledgement(), Trait.BREAKPOINTS, Trait.FIVE_ORIGINS),
    OLD_DISK(run -> injectAlone(run, DiskLoss.ofBareMajority(run, false, DiskLoss.Disk.OLD_COPY))),
    OLD_DISK_REBOOT(run -> injectAlone(run, DiskLoss.ofBareMajority(run, true, DiskLoss.Disk.OLD_COPY))),
    OLD_AND_EMPTY_DISKS(
            run -> injectAlone(run, DiskLoss.ofBareMajority(run, true, DiskLoss.Disk.OLD_COPY, DiskLoss.Disk.EMPTY)),
            Trait.FIVE_ORIGINS),
    DAMAGED_LOG(run ->
            injectAlone(run, DiskLoss.ofBareMajority(run, run.random.nextBoolean(), DiskLoss.Disk.DAMAGED_SEGMENTS))),
    CHECKPOINT_CRASH(DiskScenarios::interruptCheckpoint),
    FILE_SIZE_LIMIT(DiskScenarios::limitFileSize),
    ELECTION_WRITE_ERROR(DiskScenarios::failWritesDuringElection),
    FULL_DISK(DiskScenarios::fillDisk, Trait.LOOP_DISKS),
    POWER_LOSS(PowerLossScenarios::cutPower, Trait.LOOP_DISKS),
    POWER_LOSS_OVERRIDE(PowerLossScenarios::cutPowerAndOverrideGate, Trait.LOOP_DISKS),
    POWER_LOSS_AFTER_CHECKPOINT(PowerLossScenarios::cutPowerAfterCheckpoint, Trait.LOOP_DISKS),
    POWER_LOSS_AFTER_COMPACTION(PowerLossScenarios::cutPowerAfterCompaction, Trait.LOOP_DISKS),
    POWER_LOSS_AFTER_RESTART(PowerLossScenarios::cutPowerAfterRestart, Trait.LOOP_DISKS, Trait.BREAKPOINTS),
    POWER_LOSS_DURING_FSYNC(PowerLossScenarios::cutPowerDuringFsync, Trait.LOOP_DISKS, Trait.BREAKPOINTS),
    POWER_LOSS_DURING_DIRECTORY_FSYNC(
            PowerLossScenarios::cutPowerDuringDirectoryFsync, Trait.LOOP_DISKS, Trait.BREAKPOINTS),
    EVERY_BEHAVIOR(MirrorScenarios::applyEveryBehavior, Trait.CONTROLS_MIRRORS),
    ALL_MIRRORS_LIE(MirrorScenarios::makeAllMirrorsLie, Trait.CONTROLS_MIRRORS),
    MIRROR_CORRUPTION(MirrorScenarios::corruptMirrors, Trait.CONTROLS_MIRRORS),
    MIRROR_FILE_SIZE_LIMIT(MirrorScenarios::limitFileSize, Trait.CONTROLS_MIRRORS),
    MIRROR_CLOCK(MirrorScenarios::skewMirrorClocks, Trait.CONTROLS_MIRRORS),
    WITHHELD_VERSION(MirrorScenarios::withholdNewestVersion, Trait.CONTROLS_MIRRORS),
    OVERTAKEN_TAB(FloorScenarios::overtakeTab, Trait.CONTROLS_MIRRORS),
    BACKGROUND_REQUESTS(FloorScenarios::answerOnlyBackgroundRequests, Trait.CONTROLS_MIRRORS),
    CLIENT_SLEEP(MirrorScenarios::suspendClients, Trait.CONTROLS_MIRRORS),
    SLOW_CLOCK(DeviceScenarios::replayToSlowClock, Trait.CONTROLS_MIRRORS),
    REWOUND_CLOCK(DeviceScenarios::rewindClockDuringRestart, Trait.CONTROLS_MIRRORS),
    COLLUDING_MIRRORS(DeviceScenarios::replayFromMostMirrors, Trait.CONTROLS_MIRRORS),
    PAUSED_STATE_HOLDER(run -> injectAlone(run, StateFileFaults::pauseStateHolders), Trait.CONTROLS_MIRRORS),
    MISSED_RECOVERY(DeviceScenarios::missRecovery, Trait.CONTROLS_MIRRORS),
    START_DURING_OUTAGE(DeviceScenarios::startDuringOutage, Trait.CONTROLS_MIRRORS),
    INTERRUPTED_MIRROR(DeviceScenarios::interruptOnlyMirror, Trait.CONTROLS_MIRRORS),
    HIDDEN_HONEST_MIRROR(DeviceScenarios::hideHonestMirror, Trait.CONTROLS_MIRRORS),
    BUSY_REGION(DeviceScenarios::overloadRegion, Trait.CONTROLS_MIRRORS),
    BLOCK_PAGE(DeviceScenarios::showBlockPage, Trait.CONTROLS_MIRRORS),
    REWOUND_CLOCK_WITHIN_BOOT(DeviceScenarios::rewindClockWithinBoot, Trait.CONTROLS_MIRRORS),
    UNDONE_CLOCK_STEPS(DeviceScenarios::undoClockSteps, Trait.CONTROLS_MIRRORS),
    MISSED_RECOVERY_AFTER_SET_BACK(DeviceScenarios::missRecoveryAfterSetBack, Trait.CONTROLS_MIRRORS),
    RECENT_RECOVERY(DeviceScenarios::missRecentRecovery, Trait.CONTROLS_MIRRORS),
    LYING_SHIELDS(ShieldScenarios::makeShieldsLie, Trait.CONTROLS_MIRRORS, Trait.SHIELDS),
    SILENT_SHIELDS(ShieldScenarios::silenceShields, Trait.CONTROLS_MIRRORS, Trait.SHIELDS),
    SHIELD_CLOCK(ShieldScenarios::skewShieldClocks, Trait.CONTROLS_MIRRORS, Trait.SHIELDS),
    REVOKED_SHIELD(ShieldScenarios::revokeShield, Trait.SHIELDS),
    STOLEN_SHIELD_KEY(ShieldScenarios::stealShieldKey, Trait.CONTROLS_MIRRORS, Trait.SHIELDS),
    OUTAGE_WITH_SHIELDS(ShieldScenarios::startDuringOutage, Trait.CONTROLS_MIRRORS, Trait.SHIELDS),
    RECOVERY_WITH_SHIELDS(ShieldScenarios::missRecovery, Trait.CONTROLS_MIRRORS, Trait.SHIELDS),
    RECOVERY_WITH_UNREACHABLE_SHIELDS(
            ShieldScenarios::missRecoveryWithoutResponse, Trait.CONTROLS_MIRRORS, Trait.SHIELDS),
    KILL(OriginScenarios::killMinority),
    ONE_WAY_PARTITION(OriginScenarios::partitionOneWay),
    MAJORITY_LOSS(OriginScenarios::loseMajorityBriefly),
    KEY_ROTATION(run -> KeyScenarios.changeEpoch(run, () -> OriginScenarios.holdMinorityFault(run))),
    RESTORE_RECOVERY(
            run -> injectAlone(run, new RestoreFault(true, false, false, 0, false, false)), Trait.CONTROLS_MIRRORS),
    EMPTY_DISK(run -> injectAlone(run, DiskLoss.ofBareMajority(run, run.random.nextBoolean(), DiskLoss.Disk.EMPTY))),
    TORN_LOG(run -> injectAlone(run, DiskLoss.ofBareMajority(run, run.random.nextBoolean(), DiskLoss.Disk.TORN_TAIL))),
    MIRROR_KILL(run -> injectAlone(run, MirrorFaults::killProcess), Trait.CONTROLS_MIRRORS),
    MIRROR_PAUSE(run -> MirrorFaults.pauseProcess(run, () -> run.sleepSeconds(1, 6)), Trait.CONTROLS_MIRRORS);

    private final ImmutableSet<Trait> traits;
    private final Injection injection;

    public enum Trait {
        /** Chooses the mirrors' behaviours. In every other scenario, a third of the mirrors misbehave. */
        CONTROLS_MIRRORS,
        /** Takes over five minutes. */
        LONG,
        ARCHIVE,
        SHIELDS,
        LOOP_DISKS,
        BREAKPOINTS,
        EMULATED_NETWORK,
        FIVE_ORIGINS
    }

    @Immutable
    private interface Injection {
        void injectFaults(ScenarioRun run) throws IOException, InterruptedException;
    }

    Scenario(Injection injection, Trait... traits) {
        this.traits = ImmutableSet.copyOf(traits);
        this.injection = injection;
    }

    public boolean hasTrait(Trait trait) {
        return traits.contains(trait);
    }

    void injectFaults(ScenarioRun run) throws IOException, InterruptedException {
        injection.injectFaults(run);
    }

    private static void injectAlone(ScenarioRun run, Fault fault) throws IOException, InterruptedException {
        fault.injectAround(run, () -> {});
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}

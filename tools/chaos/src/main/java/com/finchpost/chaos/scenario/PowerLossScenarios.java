package com.finchpost.chaos.scenario;

import com.finchpost.chaos.fault.Breakpoint;
import com.finchpost.chaos.fault.LinkMode;
import com.finchpost.chaos.fault.OriginDisk;
import com.finchpost.chaos.workload.Writers;
import com.finchpost.origin.admin.AdminClient;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** All origin nodes lose power together. */
final class PowerLossScenarios {
    /** Every origin node syncs its store when the version timestamp passes a multiple of this interval. */
    private static final long STORE_SYNC_INTERVAL_MILLIS = 10_000;

    /** An allowance for attaching the debuggers. */
    private static final long ATTACH_MILLIS = 1_500;

    private PowerLossScenarios() {}

    static void cutPower(ScenarioRun run) throws IOException, InterruptedException {
        awaitRecentWrite(run);
        stopWithoutPower(run);
        run.injector.startNodes(run.injector.listOrigins());
    }

    /** Continues without the leader, whose own copy would otherwise hide a follower that acknowledged before its fsync. */
    static void cutPowerAndOverrideGate(ScenarioRun run) throws IOException, InterruptedException {
        List<String> majority = run.selectOrigins(run.getMinoritySize() + 1, false);
        awaitRecentWrite(run);
        stopWithoutPower(run);
        continueWithMajority(run, majority);
    }

    /** A majority's fsyncs stall before the power fails, first without the leader and then with it. Only that majority returns. */
    static void cutPowerDuringFsync(ScenarioRun run) throws IOException, InterruptedException {
        Writers writers = run.workload.getWriters();
        // A node that closes a full log segment waits for that fsync, and then acknowledges nothing.
        try (var _ = writers.pauseOrderedWriters()) {
            run.waiter.awaitReadyOrigins();
            List<String> majority;
            // Without writes, a batch that the leader sends again has no new entry.
            try (var _ = writers.pauseAllWriters()) {
                majority = stallMajorityFsyncs(run, false);
                // Long enough for the leader to send a batch again, twice.
                run.sleepSeconds(8, 9);
                stopWithoutPower(run);
            }
            continueWithMajority(run, majority);
            // The election has opened an empty segment, which must last until the second power loss.
            try (var _ = writers.pauseAllWriters()) {
                run.waiter.awaitReadyOrigins();
                sleepUntilStoreSync();
                majority = stallMajorityFsyncs(run, true);
            }
            run.sleepSeconds(8, 8);
            stopWithoutPower(run);
            continueWithMajority(run, majority);
        }
    }

    /**
     * Every fsync of a directory stalls, and the power loss removes the log segments that were created since. POSIX allows
     * that, but ext4 commits a new file's name with the file's own fsync, so the disk image alone never shows it.
     */
    static void cutPowerDuringDirectoryFsync(ScenarioRun run) throws IOException, InterruptedException {
        sleepUntilStoreSync();
        Map<OriginDisk, Long> durableIndexByDisk = new HashMap<>();
        for (String node : run.declareFaulty(run.injector.listOrigins())) {
            run.setBreakpoint(node, Breakpoint.Location.DIRECTORY_FSYNC);
            OriginDisk disk = run.injector.getDisk(node);
            durableIndexByDisk.put(disk, disk.readNewestSegmentIndex());
        }
        run.waiter.awaitStep(() -> {
            for (var entry : durableIndexByDisk.entrySet()) {
                if (entry.getKey().readNewestSegmentIndex() > entry.getValue()) {
                    return null;
                }
            }
            return "no node opens a log segment";
        });
        run.sleepSeconds(5, 6);
        stopWithoutPower(run);
        for (var entry : durableIndexByDisk.entrySet()) {
            entry.getKey().deleteSegmentsAfter(entry.getValue());
        }
        run.injector.startNodes(run.injector.listOrigins());
    }

    /** The power fails once every node has deleted log entries that it had applied, so that only its store has them. */
    static void cutPowerAfterCompaction(ScenarioRun run) throws IOException, InterruptedException {
        // A checkpoint transfer that an earlier scenario interrupted suspends its sender's compaction for 5 minutes.
        run.killNodes(run.injector.listOrigins());
        run.injector.startNodes(run.injector.listOrigins());
        run.waiter.awaitReadyOrigins();
        run.waiter.awaitWrite();
        long writtenIndex = run.injector.getDisk(run.waiter.awaitLeader()).readNewestSegmentIndex();
        for (String node : run.injector.listOrigins()) {
            run.waiter.awaitStep(() -> run.injector.getDisk(node).readOldestSegmentIndex() > writtenIndex
                    ? null
                    : node + " retains log index " + writtenIndex);
        }
        cutPower(run);
    }

    /** The power fails as soon as a node with an empty disk has installed a checkpoint. */
    static void cutPowerAfterCheckpoint(ScenarioRun run) throws IOException, InterruptedException {
        List<String> receiver = run.selectOrigins(1, false);
        run.killNodes(receiver);
        run.cluster.wipeNode(receiver.getFirst());
        run.injector.startNodes(receiver);
        run.waiter.awaitReadyOrigins();
        stopWithoutPower(run);
        run.injector.startNodes(run.injector.listOrigins());
    }

    /**
     * A majority of followers is killed between the write of an entry and its fsync, and loads that entry from the page
     * cache. They elect a leader and commit writes. After a power loss, the other nodes continue without that leader.
     */
    static void cutPowerAfterRestart(ScenarioRun run) throws IOException, InterruptedException {
        List<String> followers;
        // Without writes, the stalled fsync is that of a seal, and rarely that of a full segment.
        try (var _ = run.workload.getWriters().pauseAllWriters()) {
            // The next seal closes a segment that the last write has filled.
            run.sleepSeconds(2, 3);
            // All followers must stall on the same entry. One with a shorter log would append to its segment later.
            Breakpoint proposals = run.setBreakpoint(run.waiter.awaitLeader(), Breakpoint.Location.PROPOSAL);
            run.waiter.awaitBreakpoint(proposals);
            followers = stallMajorityFsyncs(run, false);
            proposals.releaseThreads();
            run.sleepSeconds(2, 3);
            run.killNodes(followers);
        }
        run.injector.getLinks().blockAllLinks();
        run.injector.startNodes(followers);
        Map<String, Breakpoint> applyBreakpointById = new HashMap<>();
        for (String follower : followers) {
            run.waiter.awaitStart(follower);
            // The synced store would otherwise replace the entry.
            applyBreakpointById.put(follower, run.setBreakpoint(follower, Breakpoint.Location.LOG_APPLY));
        }
        // A new term opens a new segment. The previous leader would append to the old one, and so sync it.
        run.injector.getLinks().setMode(followers, followers, LinkMode.OPEN);
        run.waiter.awaitCondition("a leader is elected", () -> {
            // A winner counts as the leader only after it has applied its first entry.
            applyBreakpointById.forEach((id, breakpoint) -> run.injector
                    .fetchStatus(id)
                    .filter(status -> id.equals(status.log().leaderId()))
                    .ifPresent(_ -> breakpoint.releaseThreads()));
            return run.cluster.findLeader().isPresent() ? null : "no node is the leader";
        });
        run.waiter.awaitWrite();
        String successor = run.waiter.awaitLeader();
        stopWithoutPower(run);
        run.injector.getLinks().healLinks(true);
        continueWithMajority(run, run.listOtherOrigins(List.of(successor)));
    }

    private static List<String> stallMajorityFsyncs(ScenarioRun run, boolean includesLeader)
            throws IOException, InterruptedException {
        List<String> majority = run.declareFaulty(run.selectOrigins(run.getMinoritySize() + 1, includesLeader));
        for (String node : majority) {
            run.setBreakpoint(node, Breakpoint.Location.FSYNC);
        }
        return majority;
    }

    /** Returns {@link #ATTACH_MILLIS} before the next store sync. One just before the power loss would save the writes that the log has lost. */
    private static void sleepUntilStoreSync() throws InterruptedException {
        Thread.sleep(Math.floorMod(-System.currentTimeMillis() - ATTACH_MILLIS, STORE_SYNC_INTERVAL_MILLIS));
    }

    private static void continueWithMajority(ScenarioRun run, List<String> majority)
            throws IOException, InterruptedException {
        run.injector.startNodes(majority);
        for (String node : majority) {
            run.waiter.awaitStart(node);
        }
        try (AdminClient admin = run.openAdminClient()) {
            for (String node : majority) {
                admin.overrideGate(
                        run.cluster.getNode(node).url(),
                        run.cluster.getNetworkFiles().readClusterSecret());
            }
        }
        run.waiter.awaitWrite();
        run.injector.startNodes(run.injector.listOrigins());
    }

    private static void awaitRecentWrite(ScenarioRun run) throws IOException, InterruptedException {
        run.sleepSeconds(0, 3);
        run.waiter.awaitWrite();
    }

    private static void stopWithoutPower(ScenarioRun run) throws IOException {
        List<String> origins = run.injector.listOrigins();
        run.killNodes(origins);
        for (String origin : origins) {
            run.injector.getLoopDisk(origin).cutPower();
            run.injector.getDisk(origin).deleteRuntimeDirectory();
        }
    }
}

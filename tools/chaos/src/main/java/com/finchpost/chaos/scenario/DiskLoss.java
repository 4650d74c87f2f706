package com.finchpost.chaos.scenario;

import com.finchpost.chaos.fault.OriginDisk;
import com.finchpost.consensus.LogStatus;
import com.finchpost.origin.admin.AdminClient;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Some origin nodes miss the last writes, the others are killed, and each killed node returns with its own {@link Fate}. At least one
 * node keeps every acknowledged write. If it is late, the others could elect a leader that lacks those writes.
 *
 * @param lagging the fates of the nodes that miss the last writes; at most a minority
 * @param current those of the other nodes, of which at most a minority of all nodes is damaged
 */
record DiskLoss(List<Fate> lagging, List<Fate> current) implements Fault {
    /** How long nodes wait for an operator if a majority of the disks is damaged. */
    private static final Duration OVERRIDE_DELAY = Duration.ofSeconds(20);

    enum Disk {
        INTACT,
        EMPTY,
        OLD_COPY,
        TORN_TAIL,
        DAMAGED_SEGMENTS
    }

    /** @param reboots whether the node loses its restart marker */
    record Fate(Disk disk, boolean reboots, boolean late) {}

    /** Only a bare majority has the last writes. Its nodes return with {@code damagedDisks}, or intact and late. */
    static DiskLoss ofBareMajority(ScenarioRun run, boolean reboots, Disk... damagedDisks) {
        // A single damaged disk must resist the candidacies of lagging nodes whose gates are open.
        boolean rebootsIntact = reboots && damagedDisks.length > 1;
        List<Fate> current = new ArrayList<>(
                Collections.nCopies(run.getMinoritySize() + 1, new Fate(Disk.INTACT, rebootsIntact, true)));
        for (int index = 0; index < damagedDisks.length; index++) {
            current.set(index, new Fate(damagedDisks[index], reboots, false));
        }
        return new DiskLoss(
                Collections.nCopies(run.getMinoritySize(), new Fate(Disk.INTACT, rebootsIntact, false)), current);
    }

    /** Each feature is switched on or off for all nodes first, because independent draws rarely agree on five nodes. */
    static DiskLoss generateFault(ScenarioRun run) {
        int minority = run.getMinoritySize();
        int laggingCount = drawSixths(run, 5) ? minority : run.random.nextInt(minority);
        boolean rebootsAll = drawSixths(run, 4);
        boolean damagesLagging = drawSixths(run, 2);
        boolean delaysOnlyIntactCopies = drawSixths(run, 4);
        List<Disk> damages = drawSixths(run, 4) ? List.of(Disk.EMPTY, Disk.OLD_COPY) : List.of(Disk.values());
        List<Fate> fates = new ArrayList<>();
        for (int index = 0; index < 2 * minority + 1; index++) {
            boolean keepsWrites = index >= laggingCount + minority;
            boolean damaged = index < laggingCount ? damagesLagging && run.random.nextBoolean() : !keepsWrites;
            fates.add(new Fate(
                    damaged ? run.selectOne(damages) : Disk.INTACT,
                    rebootsAll || run.random.nextBoolean(),
                    delaysOnlyIntactCopies ? keepsWrites : run.random.nextBoolean()));
        }
        return new DiskLoss(fates.subList(0, laggingCount), fates.subList(laggingCount, fates.size()));
    }

    @Override
    public void injectAround(ScenarioRun run, Action inner) throws IOException, InterruptedException {
        List<String> laggingIds = run.declareFaulty(run.selectOrigins(lagging.size(), false));
        List<String> currentIds = run.selectSome(run.listOtherOrigins(laggingIds), current.size());
        Map<String, Fate> fateById = new LinkedHashMap<>();
        Streams.forEachPair(laggingIds.stream(), lagging.stream(), fateById::put);
        Streams.forEachPair(currentIds.stream(), current.stream(), fateById::put);
        run.describeFault("disk loss", "the first " + lagging.size() + " lag: " + fateById);
        for (String id : selectNodes(fateById, fate -> fate.disk() == Disk.OLD_COPY)) {
            run.killNodes(List.of(id));
            run.injector.getDisk(id).saveCopy();
            run.injector.startNodes(List.of(id));
            run.waiter.awaitReadyOrigins();
        }
        run.injector.getLinks().partitionNodes(laggingIds, currentIds);
        run.waiter.awaitWrite();
        run.sleepSeconds(3, 5);
        run.killNodes(run.listOtherOrigins(laggingIds.stream()
                .filter(id -> new Fate(Disk.INTACT, false, false).equals(fateById.get(id)))
                .toList()));
        for (var entry : fateById.entrySet()) {
            applyFate(run, entry.getKey(), entry.getValue());
        }
        run.injector.getLinks().healLinks(true);
        List<String> early = selectNodes(fateById, fate -> !fate.late());
        run.injector.startNodes(early);
        for (String id : early) {
            run.waiter.awaitStart(id);
        }
        // Longer than the vote gate's wait for an absent peer, plus an election.
        run.sleepSeconds(11, 13);
        inner.runAction();
        run.injector.startNodes(run.injector.listOrigins());
        if (selectNodes(fateById, fate -> fate.disk() == Disk.INTACT).size() <= run.getMinoritySize()) {
            overrideWaitingNodes(run);
        }
    }

    /** Returns true {@code sixths} times in six. */
    private static boolean drawSixths(ScenarioRun run, int sixths) {
        return run.random.nextInt(6) < sixths;
    }

    private static List<String> selectNodes(Map<String, Fate> fateById, Predicate<Fate> condition) {
        return List.copyOf(Maps.filterValues(fateById, condition::test).keySet());
    }

    private static void applyFate(ScenarioRun run, String id, Fate fate) throws IOException {
        OriginDisk disk = run.injector.getDisk(id);
        switch (fate.disk()) {
            case INTACT -> {}
            case EMPTY -> run.cluster.wipeNode(id);
            case OLD_COPY -> {
                run.cluster.wipeNode(id);
                disk.restoreCopy();
            }
            case TORN_TAIL -> disk.tearLogTail(run.random);
            case DAMAGED_SEGMENTS -> disk.damageSegments(run.random);
        }
        if (fate.reboots()) {
            disk.deleteRuntimeDirectory();
        }
    }

    /** Too few peers may be able to report, which is a documented limit. Every node runs, so an override must lose nothing. */
    private static void overrideWaitingNodes(ScenarioRun run) throws IOException, InterruptedException {
        for (String id : run.injector.listOrigins()) {
            run.waiter.awaitStart(id);
        }
        Thread.sleep(OVERRIDE_DELAY);
        try (AdminClient admin = run.openAdminClient()) {
            run.waiter.awaitCondition("the vote gate opens after an override", () -> {
                String problem = null;
                for (String id : run.injector.listOrigins()) {
                    LogStatus.GateState state = run.injector
                            .fetchStatus(id)
                            .map(status -> status.log().gateState())
                            .orElse(null);
                    if (state == LogStatus.GateState.AWAITING_PEERS) {
                        run.history.countEvent(
                                "overrides of the vote gate with a majority of damaged disks (documented limit)");
                        admin.overrideGate(
                                run.cluster.getNode(id).url(),
                                run.cluster.getNetworkFiles().readClusterSecret());
                    }
                    problem = state == LogStatus.GateState.OPEN ? problem : id + " is " + state;
                }
                return problem;
            });
        }
    }
}

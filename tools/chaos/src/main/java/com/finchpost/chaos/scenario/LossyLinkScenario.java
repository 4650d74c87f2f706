package com.finchpost.chaos.scenario;

import com.finchpost.chaos.workload.OverloadWriter;
import com.finchpost.harness.network.EmulatedNetwork;
import com.finchpost.harness.network.LinkConditions;
import com.finchpost.origin.OriginStatus;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Replaces the leader twice while the Raft links are long and lossy, and every node gets more writes than they carry. */
final class LossyLinkScenario {
    private static final double LOSS_PERCENT = 3;
    private static final long MAX_VERSION_GAP_MILLIS = 5_000;
    private static final int OBSERVED_VERSION_COUNT = 8;

    private final ScenarioRun run;

    /** The first status of the current leader's term. */
    private @Nullable OriginStatus termStart;

    private long maxGapMillis;

    LossyLinkScenario(ScenarioRun run) {
        this.run = run;
    }

    void injectFaults() throws IOException, InterruptedException {
        // Any node may lag behind the majority.
        run.declareFaulty(run.injector.listOrigins());
        EmulatedNetwork.setConditions(LinkConditions.REFERENCE.withLossPercent(LOSS_PERCENT));
        try (var _ = new OverloadWriter(run.cluster.getAdminConfig())) {
            observeLeader(run.injector.listOrigins());

            List<String> isolated = List.of(run.waiter.awaitLeader());
            run.injector.getLinks().partitionNodes(isolated, run.listOtherOrigins(isolated));
            observeLeader(run.listOtherOrigins(isolated));
            run.injector.getLinks().healLinks(run.random.nextBoolean());
            run.waiter.awaitReadyOrigins();

            List<String> killed = List.of(run.waiter.awaitLeader());
            run.killNodes(killed);
            observeLeader(run.listOtherOrigins(killed));
            run.injector.startNodes(killed);
        } finally {
            EmulatedNetwork.setConditions(LinkConditions.REFERENCE);
        }
    }

    /** Waits until one of {@code candidates} has signed several versions in one term, and a recorded write is acknowledged. */
    private void observeLeader(List<String> candidates) throws IOException, InterruptedException {
        termStart = null;
        maxGapMillis = 0;
        run.waiter.awaitCondition("a leader signs versions on lossy links", () -> {
            long versionCount =
                    findLeaderStatus(candidates).map(this::recordStatus).orElse(0L);
            return versionCount >= OBSERVED_VERSION_COUNT || maxGapMillis > MAX_VERSION_GAP_MILLIS
                    ? null
                    : "it has signed " + versionCount;
        });
        run.describeFault("overload on lossy links", "(versions up to " + maxGapMillis + " ms apart)");
        run.requireCondition(
                "a stable leader's versions are at most 5 s apart",
                maxGapMillis <= MAX_VERSION_GAP_MILLIS,
                "it signed none for " + maxGapMillis + " ms");
        run.waiter.awaitWrite();
    }

    private Optional<OriginStatus> findLeaderStatus(List<String> candidates) {
        return candidates.stream()
                .flatMap(id -> run.injector.fetchStatus(id).stream())
                .filter(OriginStatus::leader)
                .findFirst();
    }

    /** Returns the number of versions since the term was first seen. The wait for the first of them includes the election. */
    private long recordStatus(OriginStatus status) {
        if (termStart == null || termStart.log().term() != status.log().term()) {
            termStart = status;
        }
        long versionCount = status.signedVersion() - termStart.signedVersion();
        if (versionCount > 0) {
            maxGapMillis = Math.max(maxGapMillis, status.signingAgeMillis());
        }
        return versionCount;
    }
}

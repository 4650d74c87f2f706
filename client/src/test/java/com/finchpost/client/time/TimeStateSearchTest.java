package com.finchpost.client.time;

import static com.finchpost.protocol.Limits.MAX_ROOT_AGE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.time.TimeState.RootTime;
import com.finchpost.client.time.Verdict.Bounded;
import com.finchpost.client.time.Verdict.NeedsProof;
import com.finchpost.protocol.time.AcceptedProofs;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Seeded random histories of one device with shields. The oracle knows the true time, and excuses an expired root only
 * by the limits and assumptions of docs/guarantees.md.
 */
class TimeStateSearchTest {
    private static final int SEED_COUNT = Integer.getInteger("finchpost.seedCount", 5_000);
    private static final int STEP_COUNT = 60;
    private static final long START_MILLIS = 1_800_000_000_000L;

    private int acceptedCount;
    private int excusedCount;

    @Test
    void expiredRootsAreAcceptedOnlyWithinTheLimitsAndNewRootsAlways() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var device = new Device(seed);
            for (int step = 0; step < STEP_COUNT; step++) {
                device.runRandomStep();
            }
        }
        assertThat(acceptedCount).isGreaterThan(SEED_COUNT);
        assertThat(excusedCount).as("histories that reach a documented limit").isPositive();
    }

    private final class Device {
        private final Random random;
        private final List<String> history = new ArrayList<>();
        private final boolean hasThief;
        private TimeState state = TimeState.INITIAL;
        private long trueMillis = START_MILLIS;
        private long wallMillis;
        private long monotonicMillis;
        private long keyEpoch = 1;

        // The oracle's state, which is never derived from the client's.
        private boolean hasOriginProof;
        private boolean isLastProofForged;
        private long lagSinceOriginProofMillis;
        private long pauseSinceLastProofMillis;

        Device(int seed) {
            random = new Random(seed * 0x9E3779B97F4A7C15L);
            hasThief = random.nextBoolean();
            wallMillis = trueMillis + (random.nextBoolean() ? 0 : drawOffset());
            history.add("seed " + seed + ", clock error " + (wallMillis - trueMillis));
        }

        void runRandomStep() {
            long millis = drawDuration();
            switch (random.nextInt(20)) {
                case 0, 1, 2 -> advanceClocks("idle", millis, millis, millis);
                case 3 -> {
                    long lostMillis = millis / 10;
                    lagSinceOriginProofMillis += lostMillis;
                    advanceClocks("slew", millis, millis - lostMillis, millis - lostMillis);
                }
                case 4 -> advanceClocks("sleep", millis, millis, 0);
                case 5 -> advanceClocks("step", 0, drawOffset(), 0);
                case 6 -> {
                    lagSinceOriginProofMillis += millis;
                    pauseSinceLastProofMillis += millis;
                    advanceClocks("pause", millis, 0, 0);
                }
                case 7 -> restartClient(millis, random.nextInt(4) == 0 ? drawOffset() : 0);
                case 8 -> changeKeyEpoch(random.nextInt(4) == 0);
                case 9 -> receiveProof(AcceptedProofs.ORIGIN);
                case 10, 11 -> receiveProof(AcceptedProofs.ORIGIN_OR_DELEGATED);
                case 12, 13 -> lookupNewRoot();
                default -> lookupOldRoot(random.nextBoolean() ? millis : MAX_ROOT_AGE_MILLIS + millis);
            }
        }

        /** From 3 s to 9 hours, log-uniform. */
        private long drawDuration() {
            return (long) (3_000 * Math.pow(10, 4 * random.nextDouble()));
        }

        private long drawOffset() {
            return random.nextBoolean() ? drawDuration() : -drawDuration();
        }

        private ClockReading readClocks() {
            return new ClockReading(wallMillis, monotonicMillis, null);
        }

        private void advanceClocks(String name, long trueElapsed, long wallElapsed, long monotonicElapsed) {
            history.add("%s: true %+d, wall %+d".formatted(name, trueElapsed, wallElapsed));
            trueMillis += trueElapsed;
            wallMillis += wallElapsed;
            monotonicMillis += monotonicElapsed;
            state = state.advanceTo(readClocks());
        }

        /** Only the wall clock carries the stored proof, as after a reboot. */
        private void restartClient(long downMillis, long stepMillis) {
            TimeSample stored = state.originProof();
            state = TimeState.INITIAL;
            lagSinceOriginProofMillis += Math.max(0, -stepMillis);
            pauseSinceLastProofMillis = 0;
            advanceClocks("restart", downMillis, downMillis + stepMillis, 0);
            if (stored != null) {
                long storedWallMillis = stored.reading().wallMillis();
                var reading =
                        new ClockReading(storedWallMillis, monotonicMillis - (wallMillis - storedWallMillis), null);
                state = state.restoreProof(
                                new TimeSample(stored.keyEpoch(), stored.timestampMillis(), reading), readClocks())
                        .advanceTo(readClocks());
            }
        }

        private void changeKeyEpoch(boolean isRecovery) {
            history.add(isRecovery ? "recovery" : "rotation");
            keyEpoch++;
            if (isRecovery) {
                hasOriginProof = false;
                state = state.observeRecovery(keyEpoch).advanceTo(readClocks());
            }
        }

        /** A relay delays the request and the response, and the thief signs any time. */
        private void receiveProof(AcceptedProofs accepted) {
            ClockReading requestedAt = readClocks();
            long requestMillis = random.nextInt(1_000);
            advanceClocks("request", requestMillis, requestMillis, requestMillis);
            isLastProofForged = accepted != AcceptedProofs.ORIGIN && hasThief && random.nextBoolean();
            long errorMillis = isLastProofForged ? drawOffset() : 0;
            var proof = new TimeSample(keyEpoch, trueMillis + errorMillis, requestedAt);
            long responseMillis = random.nextInt(1_000);
            advanceClocks(accepted + " proof, error " + errorMillis, responseMillis, responseMillis, responseMillis);
            pauseSinceLastProofMillis = isLastProofForged ? pauseSinceLastProofMillis : 0;
            if (accepted == AcceptedProofs.ORIGIN) {
                hasOriginProof = true;
                lagSinceOriginProofMillis = 0;
                state = state.recordOriginProof(proof, readClocks());
            } else {
                state = state.recordDelegatedProof(proof);
            }
            state = state.advanceTo(readClocks());
        }

        /** With the origin reachable, only a second stale mirror may be needed, and only against the thief. */
        private void lookupNewRoot() {
            var root = new RootTime(keyEpoch, trueMillis - 2_000);
            history.add("new root");
            boolean isAccepted = tryAcceptRoot(root, "a", true) || (hasThief && tryAcceptRoot(root, "b", true));
            assertThat(isAccepted).as("%s", history).isTrue();
        }

        private void lookupOldRoot(long ageMillis) {
            history.add("root of age " + ageMillis);
            var _ = tryAcceptRoot(
                    new RootTime(keyEpoch, trueMillis - ageMillis),
                    "mirror-" + random.nextInt(2),
                    random.nextBoolean());
        }

        private boolean tryAcceptRoot(RootTime root, String nodeUrl, boolean hasOrigin) {
            state = state.observeRoot(root, readClocks());
            for (int count = 0; ; count++) {
                TimeState.Judgement judgement = state.judgeRoot(root, nodeUrl, count > 0, readClocks());
                state = judgement.state();
                if (!(judgement.verdict() instanceof NeedsProof(AcceptedProofs accepted))) {
                    return checkVerdict(judgement.verdict(), root);
                }
                assertThat(count).as("searches in %s", history).isLessThan(TimeSynchronizer.MAX_SEARCHES_PER_ANSWER);
                if (!hasOrigin && (accepted == AcceptedProofs.ORIGIN || random.nextBoolean())) {
                    return checkVerdict(
                            state.findFallback(root, null, List.of(), TimeSource.DELEGATED_PROOF, readClocks()), root);
                }
                receiveProof(accepted);
            }
        }

        private boolean checkVerdict(Verdict verdict, RootTime root) {
            if (!(verdict instanceof Bounded(TimeSource source, var upperBound))
                    || upperBound.applyAsLong(readClocks()) - root.timestampMillis() > MAX_ROOT_AGE_MILLIS) {
                return false;
            }
            long excusedMillis = pauseSinceLastProofMillis;
            if (isLastProofForged && source == TimeSource.DELEGATED_PROOF) {
                excusedMillis = Math.max(0, hasOriginProof ? lagSinceOriginProofMillis : trueMillis - wallMillis);
            }
            long excessMillis = trueMillis - root.timestampMillis() - MAX_ROOT_AGE_MILLIS;
            assertThat(excessMillis)
                    .as("time since the expiry, by %s after %s", source, history)
                    .isLessThanOrEqualTo(excusedMillis + ClockReading.MAX_DIVERGENCE_MILLIS);
            acceptedCount++;
            excusedCount += excessMillis > 0 ? 1 : 0;
            return true;
        }
    }
}

package com.finchpost.client.time;

import com.finchpost.client.selection.DeviceClock;
import com.finchpost.client.time.TimeState.RootTime;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Holds a client's {@link TimeState}, advances it to the device's clocks, and stores the origin's proof. Thread-safe. */
final class TimeBound {
    private final DeviceClock clock;
    private final LongSupplier skippedMillis;
    private final Consumer<TimeSample> storeProof;

    // Guarded by this.
    private TimeState state;
    private long appliedSkipMillis;

    /** {@code storeProof} receives each sample that replaces the stored proof, and must not block. */
    TimeBound(TimeState initial, DeviceClock clock, LongSupplier skippedMillis, Consumer<TimeSample> storeProof) {
        state = initial;
        this.clock = clock;
        this.skippedMillis = skippedMillis;
        this.storeProof = storeProof;
        appliedSkipMillis = skippedMillis.getAsLong();
    }

    synchronized <T> T readState(BiFunction<TimeState, ClockReading, T> reader) {
        ClockReading now = advanceState();
        return reader.apply(state, now);
    }

    synchronized void updateState(BiFunction<TimeState, ClockReading, TimeState> transition) {
        ClockReading now = advanceState();
        setState(transition.apply(state, now));
    }

    synchronized Verdict judgeRoot(RootTime root, String nodeUrl, boolean isRenewed) {
        ClockReading now = advanceState();
        TimeState.Judgement judgement = state.judgeRoot(root, nodeUrl, isRenewed, now);
        setState(judgement.state());
        return judgement.verdict();
    }

    private ClockReading advanceState() {
        long skipMillis = skippedMillis.getAsLong() - appliedSkipMillis;
        if (skipMillis > 0) {
            appliedSkipMillis += skipMillis;
            state = state.backdateProofs(skipMillis);
        }
        ClockReading now = ClockReading.of(clock);
        setState(state.advanceTo(now));
        return now;
    }

    private void setState(TimeState next) {
        TimeSample proof = next.originProof();
        if (proof != null && !proof.equals(state.originProof())) {
            storeProof.accept(proof);
        }
        state = next;
    }
}

package com.finchpost.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;

/** Runs the controller in virtual time, on links that are a function from the connection count to Mbit/s. */
class ParallelismControllerTest {
    private final ParallelismController controller = new ParallelismController();
    private final Random random = new Random(1);

    @Test
    void lossyLinkReachesTheHighestLimitAndKeepsIt() {
        simulateTransfer(6, count -> count);
        assertThat(controller.getConnectionLimit()).isEqualTo(48);
        assertThat(simulateTransfer(300, count -> count).count(48)).isGreaterThan(2_800);
        assertThat(controller.getPartBytes()).isBetween(SplitHeader.MIN_PART_BYTES, 32 * 1024);
    }

    @Test
    void probeThatFailsByChanceIsRepeatedSoon() {
        // No limit above 4 gains anything at first, as if the new connections had lost their handshakes.
        simulateTransfer(6, count -> 6 * Math.min(count, 4));
        assertThat(simulateTransfer(10, count -> 6 * count).count(16)).isGreaterThan(50);
    }

    @Test
    void probeOutlastsSlowHandshakes() {
        simulateTransfer(3, _ -> 1);
        simulateTransfer(2, count -> count);
        assertThat(controller.getConnectionLimit()).isEqualTo(48);
    }

    @Test
    void minimumLimitHoldsFromTheStartAndOnAFastLink() {
        controller.raiseMinLimit(16);
        assertThat(controller.getPartBytes()).isEqualTo(SplitHeader.MIN_PART_BYTES);
        assertThat(simulateTransfer(300, _ -> 100).elementSet()).containsExactly(16);
    }

    @Test
    void fastLinkGetsOneConnectionAndLargeParts() {
        assertThat(simulateTransfer(300, count -> 100 * count).elementSet()).containsExactly(1);
        assertThat(controller.getPartBytes()).isGreaterThan(1 << 20);
    }

    @Test
    void fullLinkIsProbedRarelyAndWithFewConnections() {
        Multiset<Integer> limits = simulateTransfer(300, _ -> 10);
        assertThat(limits.elementSet()).containsExactlyInAnyOrder(1, 4);
        assertThat(limits.count(4)).isLessThan(300);
    }

    @Test
    void growthEndsWhereTheLinkIsFull() {
        assertThat(simulateTransfer(300, count -> Math.min(count, 12)).count(16))
                .isGreaterThan(2_400);
    }

    @Test
    void limitReturnsToOneWhenTheLossEnds() {
        simulateTransfer(20, count -> count);
        simulateTransfer(60, _ -> 100);
        assertThat(controller.getConnectionLimit()).isEqualTo(1);
    }

    /** Returns the connection limit of each 100 ms, whose rate varies by 30%. */
    private Multiset<Integer> simulateTransfer(int seconds, IntToDoubleFunction megabitsByConnectionCount) {
        Multiset<Integer> limits = HashMultiset.create();
        for (int index = 0; index < 10 * seconds; index++) {
            int limit = controller.getConnectionLimit();
            limits.add(limit);
            double megabits = megabitsByConnectionCount.applyAsDouble(limit) * random.nextDouble(0.7, 1.3);
            controller.recordProgress((int) (megabits * 12_500), TimeUnit.MILLISECONDS.toNanos(100));
        }
        return limits;
    }
}

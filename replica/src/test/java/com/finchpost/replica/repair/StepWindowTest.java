package com.finchpost.replica.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class StepWindowTest {
    private final StepWindow window = new StepWindow();

    @Test
    void longLinkGetsTheLargestWindow() {
        assertThat(simulateSteps(_ -> 1_000)).isEqualTo(RepairRunner.MAX_PARALLEL_STEPS);
    }

    @Test
    void windowShrinksToWhatAFullLinkCarriesInTheTargetDuration() {
        simulateSteps(_ -> 1_000);
        assertThat(simulateSteps(stepCount -> 90L * stepCount)).isBetween(16, 17);
        assertThat(simulateSteps(stepCount -> 700L * stepCount)).isEqualTo(RepairRunner.BASE_PARALLEL_STEPS);
    }

    @Test
    void refusedStepsAndAnUnusedWindowAddNothing() {
        window.recordStep(Duration.ZERO, false, window.getSize());
        window.recordStep(Duration.ZERO, true, window.getSize() - 1);
        assertThat(window.getSize()).isEqualTo(RepairRunner.BASE_PARALLEL_STEPS);
    }

    /** Returns the window's size after 100 steps that fill it. */
    private int simulateSteps(IntToLongFunction millisByStepCount) {
        for (int index = 0; index < 100; index++) {
            window.recordStep(
                    Duration.ofMillis(millisByStepCount.applyAsLong(window.getSize())), true, window.getSize());
        }
        return window.getSize();
    }
}

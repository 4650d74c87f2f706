package com.finchpost.replica.repair;

import com.finchpost.protocol.VerificationException;

/** A transfer that consists of independently verified steps, each of which any source can serve. Thread-safe. */
public interface RepairJob {
    /** Must run exactly once. Whatever it does not finish returns to the job. */
    @FunctionalInterface
    interface Step {
        void run(RepairClient client) throws RepairException, VerificationException, InterruptedException;
    }

    boolean isComplete();

    boolean hasPendingStep();

    /** Removes the next step. Only one thread takes steps, and only after {@link #hasPendingStep} returned true. */
    Step takeStep(RepairSource source);
}

package com.finchpost.consensus.gate;

import java.io.InterruptedIOException;

/**
 * A candidate's votes of one term. Those that count were all requested and received within one window of
 * {@link Acknowledgements#LIFETIME}, for the reason that {@link Acknowledgements} gives.
 *
 * <p>Storing a vote can take longer than that. So no vote counts until a majority has stored one. If the window has
 * expired by then, it starts again, once, and each voter repeats its vote, which needs no disk. Thread-safe.
 */
public final class Election {
    private final long term;
    private final int voterCount;
    private final Acknowledgements acknowledgements;
    private long windowStartNanos = System.nanoTime();
    private int completedCount;
    private int grantedCount;
    private boolean isWindowFixed;

    /** @param voterCount the number of members besides the candidate */
    public Election(long term, int voterCount, Acknowledgements acknowledgements) {
        this.term = term;
        this.voterCount = voterCount;
        this.acknowledgements = acknowledgements;
    }

    public long getTerm() {
        return term;
    }

    /** Call once per voter, when its first request has been answered or has failed. */
    public synchronized void recordResult(boolean isGranted) {
        completedCount++;
        grantedCount += isGranted ? 1 : 0;
        if (!isWindowFixed && (hasMajority() || completedCount >= voterCount)) {
            if (hasMajority() && acknowledgements.isExpired(windowStartNanos)) {
                windowStartNanos = System.nanoTime();
            }
            isWindowFixed = true;
            notifyAll();
        }
    }

    private boolean hasMajority() {
        return 2 * grantedCount >= voterCount;
    }

    /** Returns the start of the window, once a majority has voted or every request has ended. */
    public synchronized long awaitWindowStartNanos() throws InterruptedIOException {
        try {
            while (!isWindowFixed) {
                wait();
            }
            return windowStartNanos;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the election of term " + term + " has ended");
        }
    }
}

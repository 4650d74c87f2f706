package com.finchpost.origin.write;

import com.finchpost.consensus.ReplicatedLog;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out at a node's start whether its links carry {@link CommitWindow#INITIAL_BYTES} in time, which the window itself
 * would learn only by delaying a seal. A failed probe is repeated with exponential backoff. Thread-safe for one probing thread.
 */
public final class LinkProbe {
    public static final Duration INTERVAL = Duration.ofMillis(250);

    private static final Logger LOG = LoggerFactory.getLogger(LinkProbe.class);

    /** With the seal's interval and its round trips, this keeps versions 5 s apart. */
    private static final Duration TIMEOUT = Duration.ofMillis(3_500);

    private static final Duration MAX_BACKOFF = Duration.ofHours(1);

    private volatile boolean isSlow;
    private boolean hasSucceeded;
    private long backoffNanos = INTERVAL.toNanos();
    private long nextProbeNanos = System.nanoTime();

    /** Whether a probe has timed out, and none has succeeded since. */
    public boolean isSlow() {
        return isSlow;
    }

    public void probeIfDue(ReplicatedLog log) throws InterruptedException {
        if (hasSucceeded || System.nanoTime() - nextProbeNanos < 0 || !log.hasQuorum()) {
            return;
        }
        try {
            hasSucceeded = log.probeLinks(CommitWindow.INITIAL_BYTES, TIMEOUT).get();
            isSlow &= !hasSucceeded;
        } catch (ExecutionException e) {
            if (!isSlow && e.getCause() instanceof TimeoutException) {
                isSlow = true;
                LOG.info(
                        "a majority did not receive {} bytes in {} ms, so the commit window starts smaller",
                        CommitWindow.INITIAL_BYTES,
                        TIMEOUT.toMillis());
            }
        }
        backoffNanos = Math.min(4 * backoffNanos, MAX_BACKOFF.toNanos());
        nextProbeNanos = System.nanoTime() + backoffNanos;
    }
}

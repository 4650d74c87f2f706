package com.finchpost.client.selection;

import com.finchpost.protocol.directory.NodeAddress;
import java.time.Duration;
import java.util.Optional;

/**
 * Decides when to compare a mirror's old root with that of another mirror. Age alone cannot distinguish a lagging mirror
 * from an origin that has stopped signing. Thread-safe.
 */
public final class LagMonitor {
    /** More than the difference between the roots of two healthy mirrors. */
    public static final Duration MAX_LAG = Duration.ofSeconds(5);

    /** Above the age of a healthy mirror's root during a leader election. */
    private static final long MIN_SUSPECT_AGE_MILLIS = 10_000;

    private static final long RETRY_INTERVAL_MILLIS = 2_000;
    private static final long MIN_RECHECK_INTERVAL_MILLIS = 20_000;
    private static final Duration LAG_BACKOFF = Duration.ofMinutes(5);

    private final NodeSelector selector;

    /** Differs between clients, so that they do not all connect at once when the origin stops. */
    private final long suspectAgeMillis;

    // Guarded by this.
    private long nextProbeMillis = Long.MIN_VALUE;
    private boolean lastProbeWasAsOld;

    public LagMonitor(NodeSelector selector) {
        this.selector = selector;
        suspectAgeMillis = addJitter(MIN_SUSPECT_AGE_MILLIS);
    }

    /**
     * Returns a mirror to compare with {@code source}, if that is due. It is drawn at random, because the preferred
     * mirrors may lag together, and from every region after one that was as old, because a region may too.
     */
    public synchronized Optional<NodeAddress> selectProbeTarget(NodeAddress source, long rootAgeMillis) {
        if (rootAgeMillis < suspectAgeMillis || !selector.getDirectory().isMirror(source)) {
            lastProbeWasAsOld = false;
            return Optional.empty();
        }
        long nowMillis = selector.runtime.readTimerMillis();
        if (nowMillis < nextProbeMillis) {
            return Optional.empty();
        }
        nextProbeMillis = nowMillis + RETRY_INTERVAL_MILLIS;
        return selector.drawOtherMirror(lastProbeWasAsOld ? null : source.region(), source)
                .or(() -> selector.drawOtherMirror(null, source));
    }

    /** Records that the probed mirror's root was at most {@link #MAX_LAG} newer. */
    public synchronized void recordEqualAge() {
        lastProbeWasAsOld = true;
        nextProbeMillis = selector.runtime.readTimerMillis() + addJitter(MIN_RECHECK_INTERVAL_MILLIS);
    }

    public void replaceMirror(NodeAddress lagging, NodeAddress current) {
        selector.recordFailure(lagging, AttemptException.ofUnavailable("lags behind " + current.id(), LAG_BACKOFF));
        selector.recordSuccess(current);
    }

    private long addJitter(long millis) {
        return selector.runtime.getRandom().nextLong(millis, 2 * millis);
    }
}

package com.finchpost.consensus.ratis;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer.Division;
import org.apache.ratis.util.TimeDuration;

/**
 * Gives a candidate's round of votes the time for its three fsyncs, and doubles the maximum timeouts for each further
 * term that commits nothing. The first applied entry of a new leader ends the backoff. A round ends earlier once each
 * voter has replied or is unreachable.
 */
record ElectionBackoff(DivisionProperties configured, Division division) implements DivisionProperties {
    static final Duration MIN_ROUND_DURATION = Duration.ofSeconds(4);

    private static final TimeDuration MIN_ROUND_TIMEOUT =
            TimeDuration.valueOf(MIN_ROUND_DURATION.toMillis(), TimeUnit.MILLISECONDS);

    /** One split vote is no sign of a slow disk, and must not delay the followers' next attempt. */
    private static final int TERM_COUNT_WITHOUT_BACKOFF = 2;

    private static final int MAX_DOUBLING_COUNT = 3;

    /** Call before the server starts. Ratis has no interface for changing its timeouts. */
    static void installBackoff(Division division) {
        try {
            getServerField(division, "divisionProperties")
                    .set(division, new ElectionBackoff(division.properties(), division));
            // While this flag is set, Ratis takes its timeouts from other settings.
            ((AtomicBoolean) getServerField(division, "firstElectionSinceStartup")
                            .get(division))
                    .set(false);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the election timeouts of this release of Ratis cannot be replaced", e);
        }
    }

    private static Field getServerField(Division division, String name) throws NoSuchFieldException {
        Field field = division.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    /**
     * Constant within a role: Ratis reads the minimum and the maximum separately, and fails if the minimum is the larger.
     * A change of role has ended the thread that read it.
     */
    @Override
    public TimeDuration minRpcTimeout() {
        return division.getInfo().isCandidate() ? MIN_ROUND_TIMEOUT : configured.minRpcTimeout();
    }

    @Override
    public TimeDuration maxRpcTimeout() {
        long termCount = division.getInfo().getCurrentTerm()
                - division.getStateMachine().getLastAppliedTermIndex().getTerm();
        return division.getInfo().isCandidate()
                ? doubleTimeout(MIN_ROUND_TIMEOUT, 2 * (termCount - 1))
                : doubleTimeout(configured.maxRpcTimeout(), termCount - TERM_COUNT_WITHOUT_BACKOFF);
    }

    private static TimeDuration doubleTimeout(TimeDuration timeout, long doublingCount) {
        return timeout.multiply(1 << Math.clamp(doublingCount, 0, MAX_DOUBLING_COUNT));
    }

    @Override
    public TimeDuration rpcSleepTime() {
        return configured.rpcSleepTime();
    }

    @Override
    public TimeDuration rpcSlownessTimeout() {
        return configured.rpcSlownessTimeout();
    }
}

package com.finchpost.consensus.ratis;

import java.lang.reflect.Field;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer.Division;
import org.apache.ratis.util.TimeDuration;

/**
 * Doubles the maximum election timeout for each further term that commits nothing, so that a round of votes outlasts
 * the three fsyncs that it needs. The first applied entry of a new leader ends the backoff.
 */
record ElectionBackoff(DivisionProperties configured, Division division) implements DivisionProperties {
    /** One split vote is no sign of a slow disk. */
    private static final int TERM_COUNT_WITHOUT_BACKOFF = 2;

    /** Most rounds then outlast the lifetime of a vote. */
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

    /** Constant: Ratis reads the minimum and the maximum separately, and fails if the minimum is the larger. */
    @Override
    public TimeDuration minRpcTimeout() {
        return configured.minRpcTimeout();
    }

    @Override
    public TimeDuration maxRpcTimeout() {
        long termCount = division.getInfo().getCurrentTerm()
                - division.getStateMachine().getLastAppliedTermIndex().getTerm();
        return configured
                .maxRpcTimeout()
                .multiply(1 << Math.clamp(termCount - TERM_COUNT_WITHOUT_BACKOFF, 0, MAX_DOUBLING_COUNT));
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

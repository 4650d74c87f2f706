package com.finchpost.client.time;

import static java.util.Objects.requireNonNull;

import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.DeviceClock;
import com.finchpost.client.state.HintStore;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.directory.NodeAddress;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds how long a client can miss a key change. Every 5 minutes it asks the next shield of the configuration directly,
 * because whoever has stolen the online key also signs the directory and the time. Once a day that connection also
 * carries a request for the origin's time proof. If no shield answers, or there is none, {@link OriginCheck} applies.
 * Thread-safe.
 */
public final class KeyEpochMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(KeyEpochMonitor.class);
    private static final String KEY = "shield-check";
    private static final int FORMAT = 1;
    private static final long ORIGIN_PROOF_INTERVAL_MILLIS = Duration.ofDays(1).toMillis();
    private static final Duration SHORT_CLOSE_TIMEOUT = Duration.ofSeconds(1);

    /**
     * @param timestampMillis the proven time at the check
     * @param isComplete false from the start of the check until its end, which a closing client may not have awaited
     * @param originProofMillis the proven time at the last check that got the origin's time proof
     */
    record StoredCheck(
            int format,
            StoredReading checkedAt,
            long timestampMillis,
            boolean isComplete,
            int nextShieldIndex,
            long originProofMillis) {
        StoredCheck {
            ConfigFormat.checkFormat(format, FORMAT);
        }
    }

    private final List<NodeAddress> shields;
    private final OriginCheck originCheck;
    private final TimeSynchronizer time;
    private final HintStore hints;
    private final DeviceClock clock;
    private final Executor executor;

    // Written only by the running check.
    private volatile @Nullable CheckTimer timer;
    private volatile int nextShieldIndex = ThreadLocalRandom.current().nextInt(1 << 30);
    private volatile long originProofMillis;

    /** Set if a short wait could keep short-lived processes from ever completing a check. */
    private volatile boolean awaitsWholeCheck;

    private volatile boolean isClosed;
    private volatile CountDownLatch checkEnded = new CountDownLatch(0);

    public KeyEpochMonitor(
            List<NodeAddress> shields,
            OriginCheck originCheck,
            TimeSynchronizer time,
            HintStore hints,
            DeviceClock clock,
            Executor executor) {
        this.shields = shields;
        this.originCheck = originCheck;
        this.time = time;
        this.hints = hints;
        this.clock = clock;
        this.executor = executor;
        awaitsWholeCheck = shields.isEmpty();
        hints.loadHint(KEY, StoredCheck.class).ifPresent(this::restoreCheck);
    }

    /** Starts a check if one is due. {@code source} has just answered a lookup. Does not block. */
    public synchronized void checkIfDue(NodeAddress source, LongSupplier provenTimeMillis) {
        if (checkEnded.getCount() > 0 || !isDue(provenTimeMillis)) {
            return;
        }
        CountDownLatch ended = new CountDownLatch(1);
        executor.execute(() -> {
            try {
                runCheck(source, provenTimeMillis);
            } catch (InterruptedException | RejectedExecutionException e) {
                LOGGER.debug("The key-epoch check ended without an outcome", e);
            } finally {
                ended.countDown();
            }
        });
        checkEnded = ended;
    }

    /** Lets a closing client complete its check. Later outcomes are not stored, because cancellation causes them. */
    public void awaitCheck() {
        if (!Uninterruptibles.awaitUninterruptibly(checkEnded, SHORT_CLOSE_TIMEOUT) && awaitsWholeCheck) {
            // The first shield and then the others can time out before the origin is asked.
            Duration shieldTimeout = OriginCheck.REQUEST_TIMEOUT.multipliedBy(shields.isEmpty() ? 0 : 2);
            var _ = Uninterruptibles.awaitUninterruptibly(
                    checkEnded, OriginCheck.CHECK_TIMEOUT.plus(shieldTimeout).minus(SHORT_CLOSE_TIMEOUT));
        }
        isClosed = true;
        originCheck.discardLaterOutcomes();
    }

    private boolean isDue(LongSupplier provenTimeMillis) {
        if (shields.isEmpty()) {
            return originCheck.isDue(provenTimeMillis);
        }
        CheckTimer last = timer;
        long intervalMillis = OriginCheck.MIN_INTERVAL_MILLIS;
        return last == null
                || last.computeOverdueMillis(intervalMillis, ClockReading.of(clock), provenTimeMillis.getAsLong()) >= 0;
    }

    private void runCheck(NodeAddress source, LongSupplier provenTimeMillis) throws InterruptedException {
        if (shields.isEmpty()) {
            originCheck.runCheck(source, provenTimeMillis);
            return;
        }
        List<NodeAddress> order = new ArrayList<>(shields);
        Collections.rotate(order, -nextShieldIndex);
        nextShieldIndex = Math.floorMod(nextShieldIndex + 1, shields.size());
        var started = new CheckTimer(ClockReading.of(clock), provenTimeMillis.getAsLong());
        timer = started;
        saveCheck(started, false);
        if (!askShields(order, started.timestampMillis()) && originCheck.isDue(provenTimeMillis)) {
            awaitsWholeCheck = true;
            originCheck.runCheck(source, provenTimeMillis);
        }
        saveCheck(started, true);
        awaitsWholeCheck = false;
    }

    /** Asks the first of {@code order}, and all others if it fails. Returns whether one has answered. */
    private boolean askShields(List<NodeAddress> order, long nowMillis) throws InterruptedException {
        boolean needsProof =
                !time.hasOriginProof() || Math.abs(nowMillis - originProofMillis) >= ORIGIN_PROOF_INTERVAL_MILLIS;
        if (!tryShield(order.getFirst(), !needsProof)) {
            List<CompletableFuture<Boolean>> requests = order.stream()
                    .skip(1)
                    .map(shield -> CompletableFuture.supplyAsync(() -> tryShield(shield, true), executor))
                    .toList();
            return OriginCheck.awaitSuccess(requests, 1, OriginCheck.CHECK_TIMEOUT);
        }
        if (needsProof) {
            // The key epoch is known by now, so no later process has to repeat the check for a slow origin.
            saveCheck(requireNonNull(timer), true);
            awaitsWholeCheck = false;
            if (time.tryRefreshOriginProof(order.getFirst(), OriginCheck.REQUEST_TIMEOUT)) {
                originProofMillis = nowMillis;
            }
        }
        return true;
    }

    /** A thief can feed a shield too, so that path is refused unless the origin has lately confirmed the shield's epoch. */
    private boolean tryShield(NodeAddress shield, boolean closesConnection) {
        try {
            originCheck.adoptKeyEpoch(shield, ReadPaths.CONFIRMED_ROOT, closesConnection);
            return true;
        } catch (AttemptException | IOException | InterruptedException e) {
            LOGGER.debug("No key epoch from {}: {}", shield.id(), e.getMessage());
            return false;
        }
    }

    private void saveCheck(CheckTimer check, boolean isComplete) {
        if (!isClosed) {
            StoredReading reading = StoredReading.of(check.checkedAt(), clock);
            hints.saveHint(
                    KEY,
                    new StoredCheck(
                            FORMAT, reading, check.timestampMillis(), isComplete, nextShieldIndex, originProofMillis));
        }
    }

    private void restoreCheck(StoredCheck stored) {
        nextShieldIndex = stored.nextShieldIndex();
        originProofMillis = stored.originProofMillis();
        if (stored.isComplete()) {
            timer = new CheckTimer(stored.checkedAt().restoreReading(clock), stored.timestampMillis());
        } else {
            awaitsWholeCheck = true;
        }
    }
}

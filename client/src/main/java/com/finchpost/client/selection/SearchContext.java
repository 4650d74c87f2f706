package com.finchpost.client.selection;

import com.finchpost.protocol.directory.NodeAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** What all searches of one client share. Thread-safe. */
public final class SearchContext {
    private static final long ORIGIN_SHORTCUT_MILLIS = Duration.ofSeconds(30).toMillis();
    private static final long ORIGIN_CONNECTION_INTERVAL_MILLIS = 10_000;

    final NodeSelector selector;
    final AttemptListener listener;
    final SearchRuntime runtime;
    final RetryBudget retryBudget;
    final ConnectionBackoff connectionBackoff;

    /** Held by the one lookup that may search beyond the retry budget. The others follow it to its winner. */
    final Semaphore searchPermit = new Semaphore(1);

    final AtomicLong winnerCount = new AtomicLong();

    private final Predicate<String> isConnected;

    private volatile long originShortcutEndMillis = Long.MIN_VALUE;

    /** Guarded by this. */
    private long nextOriginConnectionMillis = Long.MIN_VALUE;

    /** {@code isConnected} tests whether a base URL has an established connection. */
    public SearchContext(NodeSelector selector, Predicate<String> isConnected, AttemptListener listener) {
        this.selector = selector;
        this.isConnected = isConnected;
        this.listener = listener;
        runtime = selector.runtime;
        retryBudget = new RetryBudget(runtime);
        connectionBackoff = new ConnectionBackoff(runtime);
    }

    public SearchPlan planSearch() {
        SearchPlan plan = selector.planSearch(isConnected);
        return hasOriginShortcut() || connectionBackoff.isActive()
                ? plan.withFirstNodes(findConnectedPreferred().stream().toList())
                : plan;
    }

    /** Returns a mirror to probe in the background, if one is due: any while the origin answers, else a nearby one. */
    public Optional<NodeAddress> selectProbeTarget() {
        if (!hasOriginShortcut()) {
            return selector.selectProbeTarget();
        }
        if (!connectionBackoff.tryStartConnection()) {
            return Optional.empty();
        }
        // Counted in advance, because a silent mirror fails only after seconds.
        connectionBackoff.recordFailure();
        return selector.drawMirror(null, selector::isHealthy).or(() -> selector.drawMirror(null, _ -> true));
    }

    Optional<NodeAddress> findConnectedPreferred() {
        return selector.listPreferred().stream().filter(this::isConnected).findFirst();
    }

    boolean isConnected(NodeAddress node) {
        return isConnected.test(node.url());
    }

    /** Returns whether a recent search found no working mirror, so that lookups ask the origin without a search. */
    boolean hasOriginShortcut() {
        return runtime.readTimerMillis() < originShortcutEndMillis;
    }

    boolean skipsMirrorSearch() {
        return hasOriginShortcut() || selector.getDirectory().getMirrors().isEmpty();
    }

    /** Returns whether a client that is connected to one origin node may connect to another now. */
    synchronized boolean tryAddOriginConnection() {
        long nowMillis = runtime.readTimerMillis();
        if (nowMillis < nextOriginConnectionMillis) {
            return false;
        }
        nextOriginConnectionMillis = nowMillis + ORIGIN_CONNECTION_INTERVAL_MILLIS;
        return true;
    }

    public void recordWinner(NodeAddress winner, boolean wasConnected) {
        selector.recordSuccess(winner);
        winnerCount.incrementAndGet();
        if (selector.getDirectory().isMirror(winner)) {
            originShortcutEndMillis = Long.MIN_VALUE;
            if (!wasConnected) {
                connectionBackoff.recordSuccess();
            }
        }
    }

    /** Called after a search of the mirrors. A shortcut never extends itself, so such a search follows each one. */
    void startOriginShortcut() {
        if (!hasOriginShortcut()) {
            originShortcutEndMillis = runtime.readTimerMillis() + ORIGIN_SHORTCUT_MILLIS;
        }
    }
}

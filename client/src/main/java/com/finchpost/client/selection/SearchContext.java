package com.finchpost.client.selection;

import com.finchpost.protocol.directory.NodeAddress;
import java.time.Duration;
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
    }

    public SearchPlan planSearch() {
        return selector.planSearch(isConnected);
    }

    boolean isConnected(NodeAddress node) {
        return isConnected.test(node.url());
    }

    /** Returns whether a recent search found no working mirror, so that the origin may be asked early. */
    boolean hasOriginShortcut() {
        return runtime.readTimerMillis() < originShortcutEndMillis;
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

    /** A shortcut never extends itself, so a full search of the mirrors follows each one. */
    void recordWinner(NodeAddress winner) {
        winnerCount.incrementAndGet();
        if (selector.getDirectory().isMirror(winner)) {
            originShortcutEndMillis = Long.MIN_VALUE;
        } else if (!hasOriginShortcut()) {
            originShortcutEndMillis = runtime.readTimerMillis() + ORIGIN_SHORTCUT_MILLIS;
        }
    }
}

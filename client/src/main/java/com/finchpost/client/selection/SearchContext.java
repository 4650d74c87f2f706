package com.finchpost.client.selection;

import com.finchpost.protocol.directory.NodeAddress;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/** What all searches of one client share. Thread-safe. */
public final class SearchContext {
    private static final long ORIGIN_SHORTCUT_NANOS = Duration.ofSeconds(30).toNanos();

    final NodeSelector selector;
    final AttemptListener listener;
    final RetryBudget retryBudget = new RetryBudget();

    /** Held by the one lookup that may search beyond the retry budget. The others follow it to its winner. */
    final Semaphore searchPermit = new Semaphore(1);

    private final Predicate<String> isConnected;

    private volatile long originShortcutEndNanos = System.nanoTime();

    /** {@code isConnected} tests whether a base URL has an established connection. */
    public SearchContext(NodeSelector selector, Predicate<String> isConnected, AttemptListener listener) {
        this.selector = selector;
        this.isConnected = isConnected;
        this.listener = listener;
    }

    public SearchPlan planSearch() {
        return selector.planSearch(isConnected);
    }

    boolean isConnected(NodeAddress node) {
        return isConnected.test(node.url());
    }

    /** Returns whether a recent search found no working mirror, so that the origin may be asked early. */
    boolean hasOriginShortcut() {
        return System.nanoTime() - originShortcutEndNanos < 0;
    }

    /** A shortcut never extends itself, so a full search of the mirrors follows each one. */
    void recordWinner(NodeAddress winner) {
        if (selector.getDirectory().isMirror(winner)) {
            originShortcutEndNanos = System.nanoTime();
        } else if (!hasOriginShortcut()) {
            originShortcutEndNanos = System.nanoTime() + ORIGIN_SHORTCUT_NANOS;
        }
    }
}

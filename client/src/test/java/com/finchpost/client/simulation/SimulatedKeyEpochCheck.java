package com.finchpost.client.simulation;

import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The requests of one device's {@code KeyEpochMonitor}, which follow an accepted answer: to another mirror every 5 minutes,
 * and to a majority of the origin nodes in the course of a period, or else to one shield. A model: the real class blocks threads.
 */
final class SimulatedKeyEpochCheck {
    static final long REQUEST_TIMEOUT_MILLIS = 5_000;

    private static final long HEDGE_DELAY_MILLIS = 1_000;
    private static final long MIN_INTERVAL_MILLIS = 300_000;
    private static final long MAX_INTERVAL_MILLIS = 3_600_000;
    private static final long PERIOD_MILLIS_PER_MIRROR = 3_000;

    private final SimulatedFleet fleet;
    private final BiConsumer<SimulatedNode, Consumer<Boolean>> rootRequester;
    private double nextMirrorCheckMillis;
    private double nextOriginCheckMillis;
    private boolean hasChecked;
    private int nextOriginIndex;
    private int pendingOriginCount;

    /** {@code rootRequester} requests a node's root, and reports whether that succeeded. */
    SimulatedKeyEpochCheck(SimulatedFleet fleet, BiConsumer<SimulatedNode, Consumer<Boolean>> rootRequester) {
        this.fleet = fleet;
        this.rootRequester = rootRequester;
    }

    /** @param connectedMirror a mirror besides the answer's to which the device has a connection; the first check uses it */
    void startCheck(Optional<SimulatedNode> connectedMirror) {
        double nowMillis = fleet.time.nowMillis;
        nextMirrorCheckMillis = nowMillis + MIN_INTERVAL_MILLIS;
        if (!fleet.shields.isEmpty()) {
            nextOriginCheckMillis = nextMirrorCheckMillis;
            requestRoot(fleet.shields.get(fleet.random.nextInt(fleet.shields.size())));
            return;
        }
        requestRoot(connectedMirror.filter(_ -> !hasChecked).orElseGet(this::drawMirror));
        if (nowMillis >= nextOriginCheckMillis) {
            askOrigins(nowMillis);
        }
        hasChecked = true;
    }

    boolean isDue() {
        return fleet.time.nowMillis >= Math.min(nextMirrorCheckMillis, nextOriginCheckMillis);
    }

    private void askOrigins(double nowMillis) {
        List<SimulatedNode> origins = fleet.origins;
        int quorumSize = origins.size() / 2 + 1;
        long periodMillis =
                Math.clamp(PERIOD_MILLIS_PER_MIRROR * fleet.mirrors.size(), MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS);
        boolean isSpread = periodMillis / quorumSize >= MIN_INTERVAL_MILLIS;
        int nodeCount = isSpread && hasChecked ? 1 : quorumSize;
        int firstIndex = hasChecked ? nextOriginIndex : fleet.random.nextInt(origins.size());
        nextOriginIndex = firstIndex + nodeCount;
        nextOriginCheckMillis = nowMillis + (double) (isSpread ? periodMillis / quorumSize : periodMillis);
        pendingOriginCount = nodeCount;
        for (int index = 0; index < nodeCount; index++) {
            rootRequester.accept(
                    origins.get((firstIndex + index) % origins.size()),
                    hasSucceeded -> pendingOriginCount -= hasSucceeded ? 1 : 0);
        }
        fleet.time.scheduleAction(HEDGE_DELAY_MILLIS, () -> {
            if (pendingOriginCount > 0) {
                nextOriginCheckMillis = nowMillis + MIN_INTERVAL_MILLIS;
                requestRoot(drawMirror());
                for (int index = nodeCount; index < origins.size(); index++) {
                    requestRoot(origins.get((firstIndex + index) % origins.size()));
                }
            }
        });
    }

    private SimulatedNode drawMirror() {
        return fleet.mirrors.get(fleet.random.nextInt(fleet.mirrors.size()));
    }

    private void requestRoot(SimulatedNode node) {
        rootRequester.accept(node, _ -> {});
    }
}

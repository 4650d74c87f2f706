package com.finchpost.client.policy;

import com.finchpost.client.policy.PolicyAction.StartProbe;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Looks for a nearer mirror, a more current one, or a standby. Probes start only after a lookup, so an idle client sends nothing. */
final class ProbeSchedule {
    static final long MIN_INTERVAL_MILLIS = 1_000;
    static final long MAX_INTERVAL_MILLIS = 1_800_000;

    /** The longest interval of a client whose nearby region is lost. */
    private static final long AWAY_INTERVAL_MILLIS = 8_000;

    /** The interval while the {@link RetryTimeout} stays raised. */
    private static final long SLOW_INTERVAL_MILLIS = 20_000;

    /** While the origin is stopped, every comparison of roots is a handshake that gains nothing. */
    private static final int RECHECK_FACTOR = 3;

    private static final int MAX_WIDTH = 3;

    /** A probed mirror must be nearer by this much. */
    private static final long MIN_GAIN_MILLIS = 15;

    /** The regions that were no nearer than the current one, the least recently probed first. */
    final SequencedSet<String> probedRegions = new LinkedHashSet<>();

    long intervalMillis = MIN_INTERVAL_MILLIS;
    long dueMillis;

    private final PolicyContext context;
    private final PolicyParameters parameters;
    private final LatencyEstimator latency;
    private final HealthTable table;

    /** Differs between clients, so that they do not all connect at once when the origin stops. */
    private final long suspectAgeMillis;

    private long rootAgeMillis;
    private long lagDueMillis;
    private long slowDueMillis;
    private int slowProbeCount;
    private boolean wasProbeAsOld;
    private boolean hasLeftOverload;
    private int roundCount;
    private List<NodeAddress> lastProbed = List.of();

    ProbeSchedule(PolicyContext context) {
        this.context = context;
        parameters = context.parameters;
        latency = context.latency;
        table = context.table;
        suspectAgeMillis = parameters.suspectAgeMillis() + context.random.drawInteger(parameters.suspectAgeMillis());
    }

    /** Called when the client has moved to another region, or to a shield. */
    void restartProbes() {
        hasLeftOverload = context.breaker.isOverloaded() || context.breaker.wasRecentlyRefused();
        intervalMillis = (hasLeftOverload ? 8 : 1) * MIN_INTERVAL_MILLIS;
        dueMillis = context.nowMillis;
        roundCount = 0;
        lastProbed = List.of();
        probedRegions.clear();
    }

    /** Called after {@code winner} has been recorded. {@code losers} are the mirrors of its region that were pending beside it. */
    void startDueProbes(NodeAddress winner, long newRootAgeMillis, List<NodeAddress> losers) {
        rootAgeMillis = newRootAgeMillis;
        if (rootAgeMillis < suspectAgeMillis) {
            wasProbeAsOld = false;
        } else if (context.nowMillis >= lagDueMillis && !latency.usesOrigin()) {
            // Age alone does not tell a lagging mirror from an origin that has stopped. A whole region may lag too.
            lagDueMillis = context.nowMillis + MIN_INTERVAL_MILLIS;
            startProbe(selectIn(wasProbeAsOld ? null : latency.currentRegion));
        }
        if (!context.retryTimeout.isRaised()) {
            slowDueMillis = 0;
        } else if (context.nowMillis >= slowDueMillis) {
            // Without hedges, only a probe tells a slow mirror or region from a slow link.
            if (slowDueMillis > 0) {
                startProbe(selectIn(slowProbeCount++ % 2 == 0 ? latency.homeRegion : null));
            }
            slowDueMillis = context.nowMillis + SLOW_INTERVAL_MILLIS;
        }
        // Probes would add handshakes to an overload, and an early return would renew it. The origin must be left
        // anyway, and one refusal does not keep a client on a shield.
        boolean mayProbe = context.hasSpareCapacity()
                || context.prefersOrigin()
                || (context.directory.isShield(winner)
                        && !latency.isLoaded()
                        && !context.retryTimeout.isRaised()
                        && !context.breaker.isOverloaded());
        if (context.nowMillis < dueMillis || !mayProbe) {
            return;
        }
        if (intervalMillis >= MAX_INTERVAL_MILLIS) {
            probedRegions.clear();
        }
        if (latency.usesOrigin() && lastProbed.stream().anyMatch(this::wasSilent)) {
            hasLeftOverload = false;
        }
        List<NodeAddress> mirrors = selectMirrors(winner, losers);
        lastProbed = mirrors;
        if (!mirrors.isEmpty() || !probedRegions.isEmpty()) {
            mirrors.forEach(this::startProbe);
            roundCount++;
            dueMillis = context.nowMillis + intervalMillis;
            // Silent mirrors pay nothing for a probe, and a shield or the origin must be relieved as soon as they
            // return.
            long urgentMillis = (hasLeftOverload ? 16 : 2) * MIN_INTERVAL_MILLIS;
            long mirrorMillis = latency.isAway() && latency.homeRoundTripMillis <= parameters.nearbyMillis()
                    ? AWAY_INTERVAL_MILLIS
                    : MAX_INTERVAL_MILLIS;
            intervalMillis =
                    Math.min(2 * intervalMillis, context.directory.isMirror(winner) ? mirrorMillis : urgentMillis);
        }
    }

    /** Returns whether the client has moved to {@code mirror}. */
    boolean recordAnswer(NodeAddress mirror, long roundTripMillis, long probedAgeMillis) {
        long maxLagMillis = parameters.suspectAgeMillis() / 2;
        long leadMillis = rootAgeMillis - probedAgeMillis;
        if (-leadMillis > maxLagMillis) {
            table.recordFailure(mirror, Failure.of(Failure.Kind.REJECTED), context.nowMillis);
            recordNoGain(mirror);
            return false;
        }
        NodeAddress current = context.listPreferred().stream().findFirst().orElse(null);
        boolean usesMirror = current != null && context.directory.isMirror(current);
        boolean isHome = mirror.region().equals(latency.homeRegion);
        boolean isCurrentRegion = mirror.region().equals(latency.currentRegion);
        boolean isNearer = roundTripMillis + MIN_GAIN_MILLIS < latency.getRoundTripMillis()
                || (isHome && latency.isHomeConfigured && !isCurrentRegion);
        // One timely answer keeps the least sample low, however late the current mirror's others are.
        boolean isFaster = (isHome || isCurrentRegion) && context.retryTimeout.exceedsRoundTrip(roundTripMillis);
        boolean isCurrentLagging = rootAgeMillis >= suspectAgeMillis && leadMillis > maxLagMillis;
        if (isCurrentLagging && current != null) {
            table.recordFailure(current, Failure.of(Failure.Kind.REJECTED), context.nowMillis);
        }
        if (isCurrentLagging
                || isNearer
                || isFaster
                || latency.usesOrigin()
                || (!usesMirror && (isHome || isCurrentRegion))) {
            table.recordAnswer(mirror, 0);
            latency.addSample(mirror.region(), roundTripMillis);
            rootAgeMillis = probedAgeMillis;
            return true;
        }
        if (isCurrentRegion) {
            table.recordAnswer(mirror, mirror.equals(current) ? 0 : 1);
        } else if (isHome && !latency.isHomeConfigured) {
            // The device has moved, or the prior was wrong.
            latency.adoptCurrentRegion();
            restartProbes();
        }
        recordNoGain(mirror);
        return false;
    }

    /** An overloaded mirror refuses a probe at once, so one that times out is no reason to probe slowly. */
    private boolean wasSilent(NodeAddress mirror) {
        NodeHealth health = table.getHealth(mirror);
        return health.failureKind == Failure.Kind.UNREACHABLE
                && health.failedMillis - health.attemptedMillis >= parameters.maxDelayMillis();
    }

    private void recordNoGain(NodeAddress mirror) {
        if (!mirror.region().equals(latency.currentRegion)) {
            probedRegions.add(mirror.region());
        }
        if (rootAgeMillis >= suspectAgeMillis) {
            wasProbeAsOld = true;
            lagDueMillis = context.nowMillis + RECHECK_FACTOR * suspectAgeMillis;
        }
    }

    private List<NodeAddress> selectMirrors(NodeAddress winner, List<NodeAddress> losers) {
        List<NodeAddress> mirrors = new ArrayList<>();
        String home = latency.homeRegion;
        boolean isAway = latency.isAway();
        if (isAway || !context.directory.isMirror(winner)) {
            // A client on a shield or the origin takes a mirror that is no farther, if its home region has none.
            boolean isHomeTurn = roundCount % 2 == (hasLeftOverload ? 0 : 1) || context.directory.isMirror(winner);
            int width = roundCount == 0 && !context.directory.isMirror(winner) && !hasLeftOverload ? MAX_WIDTH : 1;
            for (int count = 0; count < width; count++) {
                addSelected(mirrors, isHomeTurn ? home : latency.usesOrigin() ? null : latency.currentRegion);
            }
        }
        boolean isFar = !latency.isHomeConfigured
                && !latency.usesOrigin()
                && latency.getRoundTripMillis() > parameters.nearbyMillis()
                && latency.homeRoundTripMillis > parameters.nearbyMillis();
        // A queue on the client's link looks like distance.
        if (isFar && !context.retryTimeout.wasRecentlyLate()) {
            for (String region : context.directory.getRegions()) {
                if (!region.equals(latency.currentRegion) && !probedRegions.contains(region)) {
                    // A region that has not answered when others have gets several probes.
                    for (int count = 0; count < (probedRegions.isEmpty() ? 1 : MAX_WIDTH); count++) {
                        addSelected(mirrors, region);
                    }
                }
            }
        }
        if (mirrors.isEmpty()
                && !isAway
                && parameters.preflightThreshold() > 0
                && context.listPreferred().stream().filter(table::isHealthy).count() < 2) {
            // The hedge needs a second live mirror, and a browser cannot see that a loser has connected.
            mirrors.addAll(losers);
            if (mirrors.isEmpty()) {
                addSelected(mirrors, latency.currentRegion);
            }
        }
        if (isFar && !probedRegions.isEmpty()) {
            // A delayed probe looks like distance too, so each round measures one of these regions again.
            probedRegions.addLast(probedRegions.getFirst());
            addSelected(mirrors, probedRegions.getLast());
        }
        return mirrors;
    }

    private void addSelected(List<NodeAddress> mirrors, @Nullable String region) {
        NodeAddress mirror = selectIn(region);
        if (mirror != null && !mirrors.contains(mirror)) {
            mirrors.add(mirror);
        }
    }

    /** A probe of a mirror whose handshake is unanswered would wait for the same handshake. */
    private @Nullable NodeAddress selectIn(@Nullable String region) {
        List<NodeAddress> mirrors =
                region == null ? context.directory.getMirrors() : context.directory.getMirrorsIn(region);
        NodeAddress current = context.listPreferred().stream().findFirst().orElse(null);
        boolean isCurrentExcluded = !latency.usesOrigin();
        Predicate<NodeAddress> isAllowed =
                node -> !table.isDemoted(node) && !(isCurrentExcluded && node.equals(current));
        NodeAddress mirror = table.selectNode(mirrors, isAllowed.and(node -> !context.budget.isConnecting(node)));
        return mirror != null ? mirror : table.selectNode(mirrors, isAllowed);
    }

    private void startProbe(@Nullable NodeAddress mirror) {
        if (mirror != null && context.budget.allowsConnectionStart()) {
            if (context.needsConnection(mirror)) {
                context.budget.recordConnectionStart(mirror);
            }
            table.recordAttempt(mirror);
            context.actions.add(new StartProbe(mirror));
        }
    }
}

package com.finchpost.client.policy;

import com.finchpost.client.policy.PolicyAction.StartProbe;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Looks for a nearer or a more current mirror. Probes start only after a lookup, so an idle client sends nothing. */
final class ProbeSchedule {
    /** While the origin is stopped, every comparison is a handshake that gains nothing. */
    private static final int RECHECK_FACTOR = 3;

    /** The regions that were no nearer than the current one. */
    final Set<String> probedRegions = new LinkedHashSet<>();

    long intervalMillis;
    long dueMillis;

    private final PolicyContext context;
    private final PolicyParameters parameters;
    private final LatencyEstimator latency;
    private final MirrorSelector selector;

    /** Differs between clients, so that they do not all connect at once when the origin stops. */
    private final long suspectAgeMillis;

    private long rootAgeMillis;
    private long lagDueMillis;
    private boolean wasProbeAsOld;

    /** A client on the origin probes its home region and any region in turn. */
    private boolean hasProbedHome;

    private boolean hasLeftOverload;

    ProbeSchedule(PolicyContext context, MirrorSelector selector) {
        this.context = context;
        this.selector = selector;
        parameters = context.parameters;
        latency = context.latency;
        intervalMillis = parameters.probeIntervalMillis();
        suspectAgeMillis = parameters.suspectAgeMillis() + context.random.drawInteger(parameters.suspectAgeMillis());
    }

    /** Called after a lookup whose winner has been recorded. */
    void startDueProbes(long newRootAgeMillis, boolean hasChangedRegion, boolean suspectsOverload) {
        rootAgeMillis = newRootAgeMillis;
        if (hasChangedRegion) {
            hasLeftOverload = suspectsOverload;
            hasProbedHome = suspectsOverload;
            // An early return from another region would renew the overload.
            long delayMillis = suspectsOverload && !latency.usesOrigin() ? parameters.maxDelayMillis() : 0;
            intervalMillis = Math.max(2 * delayMillis, parameters.probeIntervalMillis());
            dueMillis = context.nowMillis + delayMillis;
            probedRegions.clear();
        }
        if (suspectsOverload && !latency.usesOrigin()) {
            dueMillis = Math.max(dueMillis, context.nowMillis + parameters.overloadProbeMillis());
        }
        if (rootAgeMillis < suspectAgeMillis) {
            wasProbeAsOld = false;
        } else if (context.nowMillis >= lagDueMillis && !latency.usesOrigin()) {
            // Age alone does not tell a lagging mirror from an origin that has stopped. A whole region may lag too.
            lagDueMillis = context.nowMillis + parameters.probeIntervalMillis();
            NodeAddress mirror = wasProbeAsOld ? null : selectIn(latency.currentRegion);
            tryStartProbes(listPresent(mirror != null ? mirror : selectIn(null)), false);
        }
        if (context.nowMillis >= dueMillis) {
            probeNearerMirrors();
        }
    }

    void recordFailure(NodeAddress mirror, Failure failure) {
        context.penalizeMirror(mirror, failure);
        hasLeftOverload |= failure.kind() == Failure.Kind.BUSY;
    }

    void recordAnswer(NodeAddress mirror, long roundTripMillis, long probedAgeMillis) {
        long leadMillis = rootAgeMillis - probedAgeMillis;
        boolean isHome = mirror.region().equals(latency.homeRegion);
        boolean isNearer = roundTripMillis + parameters.hedgeMarginMillis() < latency.getRoundTripMillis()
                || (isHome && latency.isHomeConfigured && !mirror.region().equals(latency.currentRegion));
        boolean isCurrentLagging = rootAgeMillis >= suspectAgeMillis && leadMillis > parameters.maxLagMillis();
        if (isCurrentLagging && !latency.usesOrigin()) {
            context.listPreferred().stream()
                    .findFirst()
                    .ifPresent(lagging -> context.penalizeMirror(lagging, Failure.of(Failure.Kind.REJECTED)));
        }
        if (-leadMillis > parameters.maxLagMillis()) {
            context.penalizeMirror(mirror, Failure.of(Failure.Kind.REJECTED));
        } else if (isCurrentLagging || isNearer || latency.usesOrigin()) {
            context.preferMirror(mirror);
            latency.addSample(mirror.region(), roundTripMillis);
            rootAgeMillis = probedAgeMillis;
            return;
        } else if (isHome && !latency.isHomeConfigured && !latency.isHomeNearby()) {
            // The device has moved, or the earlier measurement was wrong.
            latency.adoptCurrentRegion();
        }
        probedRegions.add(mirror.region());
        if (rootAgeMillis >= suspectAgeMillis) {
            wasProbeAsOld = true;
            lagDueMillis = context.nowMillis + RECHECK_FACTOR * suspectAgeMillis;
        }
    }

    /** Regions that have not answered are probed ever more rarely, and at the longest interval all are probed anew. */
    private void probeNearerMirrors() {
        if (intervalMillis >= parameters.maxProbeIntervalMillis()) {
            probedRegions.clear();
        }
        List<NodeAddress> mirrors = selectNearerMirrors();
        if (tryStartProbes(mirrors, !probedRegions.isEmpty())
                || (mirrors.isEmpty() && (!probedRegions.isEmpty() || defersRegionProbes()))) {
            dueMillis = context.nowMillis + Math.min(intervalMillis, parameters.maxProbeIntervalMillis());
            // Silent mirrors pay nothing for a probe, and the origin must be relieved as soon as they return.
            long maxMillis = latency.usesOrigin() && !hasLeftOverload
                    ? 2L * parameters.probeIntervalMillis()
                    : parameters.maxProbeIntervalMillis();
            intervalMillis = Math.min(2 * intervalMillis, maxMillis);
        }
    }

    private List<NodeAddress> selectNearerMirrors() {
        String home = latency.homeRegion;
        if (latency.usesOrigin()) {
            NodeAddress mirror = hasProbedHome ? null : selectIn(home);
            hasProbedHome = mirror != null;
            return listPresent(mirror != null ? mirror : selectIn(null));
        }
        if (!Objects.equals(home, latency.currentRegion)) {
            NodeAddress mirror = selectIn(home);
            if (latency.isHomeConfigured || (mirror != null && !context.directory.isInactive(mirror))) {
                return listPresent(mirror);
            }
        }
        List<NodeAddress> mirrors = new ArrayList<>();
        if (!latency.isHomeConfigured
                && !defersRegionProbes()
                && latency.getRoundTripMillis() > parameters.nearbyMillis()) {
            List<String> regions = new ArrayList<>(context.directory.getRegions());
            regions.removeIf(region -> region.equals(latency.currentRegion) || probedRegions.contains(region));
            // Each answer widens the next round, so the width doubles unless mirrors shed the probes.
            int width = parameters.probeWidth() + probedRegions.size();
            // Once some regions have answered, the last probe of each other one has failed, unless width excluded it.
            boolean isRepeat = !probedRegions.isEmpty() && 2 * regions.size() <= width;
            for (String region : context.random.drawSample(regions, width)) {
                mirrors.addAll(listPresent(selectIn(region)));
                if (isRepeat) {
                    mirrors.addAll(listPresent(selectIn(region)));
                }
            }
        }
        return mirrors.stream().distinct().toList();
    }

    /**
     * Slow responses of a nearby region show queues, and probes of all regions would spread that overload. They still run
     * at the longest interval, because a proxy may have answered the TCP handshake.
     */
    private boolean defersRegionProbes() {
        return latency.isHomeNearby() && intervalMillis < parameters.maxProbeIntervalMillis();
    }

    private @Nullable NodeAddress selectIn(@Nullable String region) {
        return selector.selectProbed(
                region == null ? context.directory.getMirrors() : context.directory.getMirrorsIn(region));
    }

    private boolean tryStartProbes(List<NodeAddress> mirrors, boolean isRepeat) {
        long cost = mirrors.stream().mapToLong(context::computeCost).sum();
        // Probes leave tokens for hedges. Those that relieve the origin or repeat failed ones are free.
        long requiredCount = latency.usesOrigin() || isRepeat
                ? 0
                : Math.min(cost + parameters.budgetTokens() / 4, parameters.budgetTokens());
        if (mirrors.isEmpty() || !context.budget.hasTokens(requiredCount) || !context.budget.allowsConnectionStart()) {
            return false;
        }
        context.budget.spendTokens(requiredCount == 0 ? 0 : cost);
        for (NodeAddress mirror : mirrors) {
            if (context.needsConnection(mirror)) {
                context.budget.recordConnectionStart(mirror, context.nowMillis + parameters.attemptTimeoutMillis());
            }
            context.actions.add(new StartProbe(mirror));
        }
        return true;
    }

    private static List<NodeAddress> listPresent(@Nullable NodeAddress mirror) {
        return mirror == null ? List.of() : List.of(mirror);
    }
}

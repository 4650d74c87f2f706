package com.finchpost.client.policy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The recent response times in the region that the client uses, the delays that follow from them, and the nearest region. */
final class LatencyEstimator {
    /** The region of every origin node, which no mirror's region can equal. */
    static final String ORIGIN_REGION = "";

    /** TCP and TLS. */
    static final int HANDSHAKE_ROUND_TRIPS = 2;

    /** A mirror that forwards the query to a holder needs a second round trip. */
    private static final int FORWARDED_ROUND_TRIPS = 2;

    final List<Long> samplesMillis = new ArrayList<>();

    /** The region of the last winner, and of the samples. */
    @Nullable
    String currentRegion;

    /** The configured region, or else the nearest one that has been measured. */
    @Nullable
    String homeRegion;

    long homeRoundTripMillis;

    /** The home region, while its last TCP handshake took at most {@code nearbyMillis}. A mirror's queue does not delay one. */
    private @Nullable String nearbyRegion;

    final boolean isHomeConfigured;
    private final PolicyParameters parameters;

    LatencyEstimator(PolicyParameters parameters, @Nullable String configuredRegion) {
        this.parameters = parameters;
        homeRegion = configuredRegion;
        isHomeConfigured = configuredRegion != null;
    }

    /** {@code sampleMillis} is a response time without a handshake. */
    void addSample(String region, long sampleMillis) {
        if (!region.equals(currentRegion)) {
            samplesMillis.clear();
        }
        currentRegion = region;
        samplesMillis.add(sampleMillis);
        if (samplesMillis.size() > parameters.sampleCount()) {
            samplesMillis.removeFirst();
        }
        if (homeRegion == null && nearbyRegion != null) {
            homeRegion = nearbyRegion;
            homeRoundTripMillis = parameters.nearbyMillis();
        }
        if (!isHomeConfigured
                && !region.equals(ORIGIN_REGION)
                && (homeRegion == null || region.equals(homeRegion) || getRoundTripMillis() < homeRoundTripMillis)) {
            adoptCurrentRegion();
        }
    }

    void recordConnectTime(String region, long connectMillis) {
        if (region.equals(homeRegion) || (homeRegion == null && nearbyRegion == null)) {
            nearbyRegion = connectMillis <= parameters.nearbyMillis() ? region : null;
        }
    }

    boolean isHomeNearby() {
        return nearbyRegion != null && nearbyRegion.equals(homeRegion);
    }

    void adoptCurrentRegion() {
        homeRegion = currentRegion;
        homeRoundTripMillis = getRoundTripMillis();
    }

    boolean usesOrigin() {
        return ORIGIN_REGION.equals(currentRegion);
    }

    /** Returns the region in which a search looks first, or null if none is known. */
    @Nullable
    String getSearchRegion() {
        return currentRegion == null || usesOrigin() ? homeRegion : currentRegion;
    }

    /** Forwarding, queues and lost packets only ever add to a response time, so the least is the round trip. */
    long getRoundTripMillis() {
        return samplesMillis.isEmpty() ? parameters.initialRoundTripMillis() : Collections.min(samplesMillis);
    }

    /** Returns the delay of the nearby round after a request on an open connection. A tail probe needs it early. */
    long getNearbyDelayMillis() {
        return parameters.tailProbeCount() == 0
                ? getWarmDelayMillis()
                : Math.min(getRoundTripMillis() + parameters.hedgeMarginMillis(), getWarmDelayMillis());
    }

    /** Without queues, the fastest quarter of the responses takes one round trip. */
    boolean hasQueueingDelay() {
        return getPercentileMillis(25) > getRoundTripMillis() + parameters.hedgeMarginMillis();
    }

    /** Returns the time after which a response on an open connection is late. */
    long getWarmDelayMillis() {
        long delayMillis = FORWARDED_ROUND_TRIPS * getPercentileMillis() + parameters.hedgeMarginMillis();
        return Math.max(parameters.minHedgeMillis(), Math.min(delayMillis, parameters.maxDelayMillis()));
    }

    /** Returns the time after which a response on a new connection is late. */
    long getColdDelayMillis() {
        return getWarmDelayMillis() + getHandshakeMillis();
    }

    long getHandshakeMillis() {
        return Math.min(HANDSHAKE_ROUND_TRIPS * getPercentileMillis(), parameters.maxDelayMillis());
    }

    /** Returns the time after which a response from another region on a new connection is late. */
    long getLaterDelayMillis() {
        return Math.max(parameters.laterHedgeMillis(), getColdDelayMillis());
    }

    /** Unlike the round trip, this rises with the mirrors' queues, so a client hedges less in an overload. */
    private long getPercentileMillis() {
        return getPercentileMillis(parameters.hedgePercentile());
    }

    private long getPercentileMillis(int percentile) {
        List<Long> sorted = samplesMillis.stream().sorted().toList();
        return sorted.isEmpty()
                ? parameters.initialRoundTripMillis()
                : sorted.get((sorted.size() - 1) * percentile / 100);
    }
}

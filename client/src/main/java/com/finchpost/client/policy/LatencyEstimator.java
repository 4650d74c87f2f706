package com.finchpost.client.policy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The recent response times in the region that the client uses, the delays that follow from them, and the nearest region. */
final class LatencyEstimator {
    /** The region of every origin node, which no mirror's region can equal. */
    static final String ORIGIN_REGION = "";

    /** TCP and TLS. */
    static final int HANDSHAKE_ROUND_TRIPS = 2;

    static final int SAMPLE_COUNT = 16;
    private static final long INITIAL_ROUND_TRIP_MILLIS = 40;

    final List<Long> samplesMillis = new ArrayList<>();
    final boolean isHomeConfigured;

    /** The region of the first preferred node, and of the samples. */
    @Nullable
    String currentRegion;

    /** The configured region, or else the nearest one that has been measured, or else the prior. */
    @Nullable
    String homeRegion;

    long homeRoundTripMillis;

    /** The queue time that the last winner reported. */
    long queueMillis;

    private final PolicyParameters parameters;

    /** Each failover that the region itself answered adds {@link #SAMPLE_COUNT}, and each answer subtracts 1. */
    private int lateScore;

    LatencyEstimator(PolicyParameters parameters, @Nullable String configuredRegion, @Nullable String regionPrior) {
        this.parameters = parameters;
        isHomeConfigured = configuredRegion != null;
        homeRegion = isHomeConfigured ? configuredRegion : regionPrior;
        // A prior counts as distant until it has been measured.
        homeRoundTripMillis = parameters.nearbyMillis() + 1L;
    }

    /** {@code sampleMillis} is a response time without a handshake. */
    void addSample(String region, long sampleMillis) {
        if (!region.equals(currentRegion)) {
            samplesMillis.clear();
        }
        currentRegion = region;
        samplesMillis.add(sampleMillis);
        if (samplesMillis.size() > SAMPLE_COUNT) {
            samplesMillis.removeFirst();
        }
        if (!isHomeConfigured
                && !usesOrigin()
                && (homeRegion == null || region.equals(homeRegion) || getRoundTripMillis() < homeRoundTripMillis)) {
            adoptCurrentRegion();
        }
    }

    void recordLateness(boolean wasLate) {
        lateScore = Math.clamp(lateScore + (wasLate ? SAMPLE_COUNT : 0) - 1L, 0, 4 * SAMPLE_COUNT);
    }

    /** Returns whether the region's answers are often late, so that a late one is no sign of an outage. */
    boolean isOftenLate() {
        return lateScore >= SAMPLE_COUNT;
    }

    void adoptCurrentRegion() {
        homeRegion = currentRegion;
        homeRoundTripMillis = getRoundTripMillis();
    }

    boolean usesOrigin() {
        return ORIGIN_REGION.equals(currentRegion);
    }

    boolean isAway() {
        return !Objects.equals(homeRegion, currentRegion);
    }

    boolean isLoaded() {
        return queueMillis >= parameters.loadedQueueMillis();
    }

    /** Returns the region in which a search looks first, or null if none is known. */
    @Nullable
    String getSearchRegion() {
        return currentRegion == null || usesOrigin() ? homeRegion : currentRegion;
    }

    /** Forwarding, queues and lost packets only ever add to a response time, so the least is the round trip. */
    long getRoundTripMillis() {
        return samplesMillis.isEmpty() ? INITIAL_ROUND_TRIP_MILLIS : Collections.min(samplesMillis);
    }

    /**
     * Returns the time after which a response on an open connection is late: the median, and one more round trip for a mirror
     * that forwards the query. Queues count several times, so a client hedges less as they grow.
     */
    long getWarmDelayMillis() {
        long roundTripMillis = getRoundTripMillis();
        long medianMillis = samplesMillis.isEmpty()
                ? roundTripMillis
                : samplesMillis.stream().sorted().toList().get((samplesMillis.size() - 1) / 2);
        long delayMillis = medianMillis
                + Math.max(roundTripMillis, medianMillis - roundTripMillis)
                + 4 * queueMillis
                + parameters.hedgeMarginMillis();
        return Math.max(parameters.minHedgeMillis(), Math.min(delayMillis, parameters.maxDelayMillis()));
    }

    /** Returns the time after which a response on a new connection is late. */
    long getColdDelayMillis() {
        return getWarmDelayMillis()
                + Math.min(HANDSHAKE_ROUND_TRIPS * getRoundTripMillis(), parameters.maxDelayMillis());
    }
}

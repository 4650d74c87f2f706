package com.finchpost.client.simulation;

import java.util.random.RandomGenerator;

/**
 * TCP as flights of packets: a congestion window that doubles each round trip, one more round trip for a loss that later
 * packets reveal, and a timeout for the loss of a flight's last packet. Bandwidth is unlimited.
 *
 * @param lossRate of each packet, in each direction
 * @param initialWindow in packets. Every response starts with it, as after a second of idling
 */
record LinkModel(double lossRate, int initialWindow) {
    private static final int PACKET_BYTES = 1448;
    private static final double MIN_TIMEOUT_MILLIS = 200;
    private static final double SYN_TIMEOUT_MILLIS = 1000;
    private static final int CERTIFICATE_FLIGHT_BYTES = 5000;
    private static final double MEAN_JITTER_MILLIS = 1.5;

    double drawConnectMillis(double roundTripMillis, RandomGenerator random) {
        double millis = roundTripMillis + drawJitterMillis(random) + drawJitterMillis(random);
        for (double timeoutMillis = SYN_TIMEOUT_MILLIS; ; timeoutMillis *= 2) {
            boolean isSynLost = isLost(random);
            if (!isSynLost && !isLost(random)) {
                return millis;
            }
            millis += timeoutMillis;
        }
    }

    double drawTlsMillis(double roundTripMillis, RandomGenerator random) {
        return roundTripMillis
                + drawTransferMillis(1, roundTripMillis, random)
                + drawTransferMillis(CERTIFICATE_FLIGHT_BYTES, roundTripMillis, random);
    }

    /** Returns the time until the last byte arrives, counted from the moment at which the first could have. */
    double drawTransferMillis(int byteCount, double roundTripMillis, RandomGenerator random) {
        double delayMillis = drawJitterMillis(random);
        double timeoutMillis = 0;
        int remainingCount = Math.ceilDiv(byteCount, PACKET_BYTES);
        for (int window = initialWindow; ; ) {
            int sentCount = Math.min(window, remainingCount);
            int lostCount = 0;
            boolean isLastLost = false;
            for (int index = 0; index < sentCount; index++) {
                isLastLost = isLost(random);
                lostCount += isLastLost ? 1 : 0;
            }
            boolean isLastFlight = sentCount == remainingCount;
            remainingCount -= sentCount - lostCount;
            if (remainingCount == 0) {
                return delayMillis + timeoutMillis;
            }
            if (isLastLost && isLastFlight) {
                timeoutMillis += MIN_TIMEOUT_MILLIS + roundTripMillis;
            } else {
                delayMillis += roundTripMillis;
            }
            window = lostCount > 0 ? Math.max(2, window * 7 / 10) : 2 * window;
        }
    }

    private boolean isLost(RandomGenerator random) {
        return lossRate > 0 && random.nextDouble() < lossRate;
    }

    private static double drawJitterMillis(RandomGenerator random) {
        return MEAN_JITTER_MILLIS * random.nextExponential();
    }
}

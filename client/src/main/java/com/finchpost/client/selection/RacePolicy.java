package com.finchpost.client.selection;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * How much redundant work a client spends on its tail latency. Narrower races and later hedges save bytes and
 * handshakes; journal/tail-latency.md measures each setting.
 *
 * @param coldWidth the mirrors asked at once when the first preferred one is not connected; one more if it has
 *     not answered recently, and two more if there is none
 * @param regionWidth the mirrors asked in each region while the client's region is unknown
 * @param hedgeDelayFactor multiplies every hedge delay
 */
public record RacePolicy(int coldWidth, int regionWidth, double hedgeDelayFactor) {
    public static final RacePolicy DEFAULT = new RacePolicy(1, 2, 1);

    public RacePolicy {
        checkArgument(
                coldWidth >= 1 && regionWidth >= 1 && hedgeDelayFactor > 0,
                "coldWidth %s, regionWidth %s and hedgeDelayFactor %s must be positive",
                coldWidth,
                regionWidth,
                hedgeDelayFactor);
    }
}

package com.finchpost.harness.network;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Set;

/**
 * What the links of an {@link EmulatedNetwork} do to packets.
 *
 * @param accessMillis added to each round trip of a client's address, as by a slow access link
 * @param lossPercent the packets lost in each direction, independently of each other
 * @param unreachableHosts addresses from and to which every packet is lost
 */
public record LinkConditions(
        RoundTrips roundTrips, int accessMillis, double lossPercent, boolean blockUdp, Set<String> unreachableHosts) {
    public static final LinkConditions REFERENCE = new LinkConditions(RoundTrips.REFERENCE, 0, 0, false, Set.of());

    public LinkConditions {
        checkArgument(accessMillis >= 0, "access delay is %s ms; expected at least 0", accessMillis);
        checkArgument(lossPercent >= 0 && lossPercent <= 100, "loss is %s%%; expected 0 to 100", lossPercent);
    }

    public LinkConditions withAccessMillis(int millis) {
        return new LinkConditions(roundTrips, millis, lossPercent, blockUdp, unreachableHosts);
    }

    public LinkConditions withLossPercent(double percent) {
        return new LinkConditions(roundTrips, accessMillis, percent, blockUdp, unreachableHosts);
    }

    public LinkConditions withUnreachableHosts(Set<String> hosts) {
        return new LinkConditions(roundTrips, accessMillis, lossPercent, blockUdp, hosts);
    }
}

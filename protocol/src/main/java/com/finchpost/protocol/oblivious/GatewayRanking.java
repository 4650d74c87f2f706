package com.finchpost.protocol.oblivious;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.NodeAddress;
import com.google.common.collect.Comparators;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The gateways of a relay, by rendezvous hashing. All its clients use the same few, so that a gateway cannot tell them
 * apart and the relay can stay connected. The hash covers the day, so no choice of ids keeps two mirrors paired.
 */
public final class GatewayRanking {
    public static final int GATEWAY_COUNT = 8;

    private record Ranked(NodeAddress mirror, boolean isRemote, Hash hash) {}

    private GatewayRanking() {}

    /** Returns the number of whole days since 1970. */
    public static long computeDay(long nowMillis) {
        return TimeUnit.MILLISECONDS.toDays(nowMillis);
    }

    /** Returns the first {@link #GATEWAY_COUNT} of the other {@code mirrors}, those of the relay's region first. */
    public static List<NodeAddress> rankGateways(NodeAddress relay, List<NodeAddress> mirrors, long day) {
        List<NodeAddress> others = mirrors.stream()
                .filter(mirror -> !mirror.id().equals(relay.id()))
                .toList();
        List<NodeAddress> nearby = others.stream()
                .filter(mirror -> mirror.region().equals(relay.region()))
                .toList();
        return (nearby.size() >= GATEWAY_COUNT ? nearby : others)
                .stream()
                        .map(mirror -> new Ranked(
                                mirror,
                                !mirror.region().equals(relay.region()),
                                Hash.digest((day + "/" + relay.id() + "/" + mirror.id()).getBytes(UTF_8))))
                        .collect(Comparators.least(
                                GATEWAY_COUNT,
                                Comparator.comparing(Ranked::isRemote).thenComparing(Ranked::hash)))
                        .stream()
                        .map(Ranked::mirror)
                        .toList();
    }
}

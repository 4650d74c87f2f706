package com.finchpost.protocol.config;

import static java.util.Comparator.comparingDouble;

import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The region in which a client looks first, until it has measured one. See docs/design/selection.md. */
public final class RegionPrior {
    private RegionPrior() {}

    /** Returns the located region with a listed mirror or shield that is nearest to {@code timeZone}. Names break ties. */
    public static Optional<String> findRegion(ClientConfig config, String timeZone) {
        return TimeZones.findCoordinates(timeZone)
                .flatMap(device -> config.regions().entrySet().stream()
                        .sorted(comparingDouble(region -> device.computeAngle(region.getValue())))
                        .map(Map.Entry::getKey)
                        .filter(region -> Stream.concat(config.shields().stream(), config.mirrors().stream())
                                .anyMatch(node -> node.region().equals(region)))
                        .findFirst());
    }
}

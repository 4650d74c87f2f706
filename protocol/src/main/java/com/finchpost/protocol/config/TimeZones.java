package com.finchpost.protocol.config;

import static com.google.common.collect.ImmutableMap.toImmutableMap;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;

/** The coordinates of each time zone's principal city. {@code scripts/generate-time-zones} writes the table. */
public final class TimeZones {
    private static final Map<String, Coordinates> COORDINATES_BY_NAME = readTable();

    private TimeZones() {}

    /** Takes an IANA name or alias in any letter case. Returns nothing for a zone without a location, such as UTC. */
    public static Optional<Coordinates> findCoordinates(String timeZone) {
        return Optional.ofNullable(COORDINATES_BY_NAME.get(Ascii.toLowerCase(timeZone)));
    }

    private static Map<String, Coordinates> readTable() {
        try {
            return Resources.readLines(Resources.getResource(TimeZones.class, "time-zones.txt"), UTF_8).stream()
                    .filter(line -> !line.startsWith("#"))
                    .map(line -> line.split(" ", -1))
                    .collect(toImmutableMap(
                            fields -> Ascii.toLowerCase(fields[0]),
                            fields -> new Coordinates(Double.parseDouble(fields[1]), Double.parseDouble(fields[2]))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.control.OperatorCommand;
import com.finchpost.protocol.config.Coordinates;
import com.finchpost.protocol.config.TimeZones;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "locate-region",
        description = "Record where a region is, so that a new client starts in the one nearest to its time zone.")
final class LocateRegionCommand extends PrintingCommand implements Callable<Integer> {
    @Mixin
    private AdminOptions options;

    @Parameters(paramLabel = "REGION")
    private String region;

    @ArgGroup(multiplicity = "1")
    private Location location;

    static final class Location {
        @Option(names = "--time-zone", paramLabel = "NAME", description = "A nearby time zone, such as Europe/Berlin.")
        private @Nullable String timeZone;

        @Option(
                names = "--coordinates",
                paramLabel = "LATITUDE,LONGITUDE",
                description = "Degrees north and east, such as 39.0,-77.5.")
        private @Nullable String coordinates;

        @Option(names = "--remove", description = "Remove the region's location.")
        boolean isRemoved;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        String name = Ascii.toLowerCase(region);
        Coordinates coordinates = location.timeZone != null
                ? locateTimeZone(location.timeZone)
                : location.coordinates != null ? parseCoordinates(location.coordinates) : null;
        try (AdminClient client = options.openClient()) {
            client.executeCommand(new OperatorCommand.LocateRegion(name, coordinates));
        }
        getOutput()
                .printf(
                        "%s. Clients get this with the next 'finchpost admin client-config'.%n",
                        coordinates == null
                                ? "Removed the location of region " + name
                                : "Located region %s at %s,%s"
                                        .formatted(name, coordinates.latitude(), coordinates.longitude()));
        return 0;
    }

    private static Coordinates locateTimeZone(String timeZone) {
        return TimeZones.findCoordinates(timeZone.strip().replace(' ', '_'))
                .orElseThrow(() -> new IllegalArgumentException(
                        "--time-zone is '%s'; expected the IANA name of a zone with a location, such as Europe/Berlin"
                                .formatted(timeZone)));
    }

    private static Coordinates parseCoordinates(String text) {
        List<@Nullable Double> degrees = Splitter.on(',')
                .trimResults()
                .splitToStream(text)
                .<@Nullable Double>map(Doubles::tryParse)
                .toList();
        Double latitude = degrees.getFirst();
        Double longitude = degrees.getLast();
        checkArgument(
                degrees.size() == 2 && latitude != null && longitude != null,
                "--coordinates is '%s'; expected LATITUDE,LONGITUDE in degrees, such as 39.0,-77.5",
                text);
        return new Coordinates(latitude, longitude);
    }
}

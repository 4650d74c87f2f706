package com.finchpost.harness.load;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;

/** The time zones of a test network's regions and clients. A client lies in region {@code clientIndex % regionCount}. */
public final class ClientLocations {
    private static final int CLIENTS_PER_WRONG_ZONE = 10;

    private static final List<ZoneId> REGION_ZONES = Stream.of(
                    "Europe/Berlin",
                    "America/New_York",
                    "Asia/Tokyo",
                    "America/Los_Angeles",
                    "Asia/Kolkata",
                    "America/Sao_Paulo",
                    "Australia/Sydney",
                    "Africa/Johannesburg")
            .map(ZoneId::of)
            .toList();

    public static final int MAX_REGION_COUNT = REGION_ZONES.size();

    private ClientLocations() {}

    public static ZoneId getRegionTimeZone(int regionIndex) {
        return REGION_ZONES.get(regionIndex);
    }

    /** Returns the time zone of a client's device. Every tenth client of a region has that of another region. */
    public static ZoneId getTimeZone(int clientIndex, int regionCount) {
        checkArgument(
                regionCount <= MAX_REGION_COUNT,
                "region count is %s; only %s regions have time zones",
                regionCount,
                MAX_REGION_COUNT);
        int indexInRegion = clientIndex / regionCount;
        boolean isWrong = regionCount > 1 && indexInRegion % CLIENTS_PER_WRONG_ZONE == CLIENTS_PER_WRONG_ZONE - 1;
        int regionOffset = isWrong ? 1 + indexInRegion / CLIENTS_PER_WRONG_ZONE % (regionCount - 1) : 0;
        return getRegionTimeZone((clientIndex + regionOffset) % regionCount);
    }
}

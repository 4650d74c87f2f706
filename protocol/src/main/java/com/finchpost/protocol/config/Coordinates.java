package com.finchpost.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;

/** A point on the earth, in degrees north and east. */
public record Coordinates(double latitude, double longitude) {
    public Coordinates {
        checkArgument(Math.abs(latitude) <= 90, "latitude is %s; expected -90 to 90", latitude);
        checkArgument(Math.abs(longitude) <= 180, "longitude is %s; expected -180 to 180", longitude);
    }

    /** Returns the great-circle distance in radians. */
    double computeAngle(Coordinates other) {
        double fromLatitude = Math.toRadians(latitude);
        double toLatitude = Math.toRadians(other.latitude);
        double cosine = Math.sin(fromLatitude) * Math.sin(toLatitude)
                + Math.cos(fromLatitude) * Math.cos(toLatitude) * Math.cos(Math.toRadians(other.longitude - longitude));
        return Math.acos(Math.clamp(cosine, -1, 1));
    }
}

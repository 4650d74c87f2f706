package com.finchpost.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;

/** The version check that every JSON file of the product shares. */
public final class ConfigFormat {
    private ConfigFormat() {}

    public static void checkFormat(int actual, int supported) {
        checkArgument(actual == supported, "format is %s, but this release reads format %s", actual, supported);
    }
}

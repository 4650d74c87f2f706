package com.finchpost.protocol;

/** The version of this software. */
public final class Release {
    public static final String VERSION = "0.7.0";

    private Release() {}
}

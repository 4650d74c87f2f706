package com.finchpost.protocol;

/** Size and time limits that every node and client enforces. */
public final class Limits {
    public static final int MAX_KEY_BYTES = 255;
    public static final int MAX_VALUE_BYTES = 128 * 1024;
    public static final int MAX_QUERY_RANGES = 128;
    public static final int MAX_QUERY_RECORDS = 128;
    public static final int MAX_TRANSACTION_OPERATIONS = 10_000;
    public static final int MAX_TRANSACTION_BYTES = 8 * 1024 * 1024;
    public static final int MAX_BUCKET_BITS = 24;
    public static final long MAX_ROOT_AGE_MILLIS = 300_000;
    public static final long MAX_ROOT_FUTURE_MILLIS = 10_000;

    private Limits() {}
}

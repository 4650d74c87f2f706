package com.finchpost.harness.load;

/** What a generator counts in each second, besides the waits. */
public enum LoadCounter {
    /** Lookups that ended in an error or took over 10 s. */
    FAILED_LOOKUPS,
    /** Answers that were stale, below the client's previous version, or had records for an absent company. */
    WRONG_ANSWERS,
    ORIGIN_ANSWERS,
    SHIELD_ANSWERS,
    LOOKUP_ATTEMPTS,
    TIME_ATTEMPTS,
    ORIGIN_ATTEMPTS,
    REJECTED_RESPONSES,
    UNAVAILABLE_RESPONSES,
    CONNECTS,
    /** Connections on which the client sent anything. */
    HANDSHAKES,
    /** TCP payload, so TLS and HTTP framing are included. */
    BYTES_RECEIVED,
    BYTES_SENT,
    /** The CPU time of the generator's process, compiler and garbage collector included. */
    GENERATOR_CPU_MICROS,
    /** The mean time from a lookup's arrival until it runs, summed over the generators. It is part of each wait. */
    GENERATOR_DELAY_MILLIS
}

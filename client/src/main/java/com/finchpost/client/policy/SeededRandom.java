package com.finchpost.client.policy;

/** The Lehmer generator MINSTD. Its products are below 2^53, so JavaScript computes the same numbers. */
final class SeededRandom {
    private static final long MODULUS = Integer.MAX_VALUE;
    private static final long MULTIPLIER = 48_271;

    private long state;

    SeededRandom(int seed) {
        state = 1 + Integer.toUnsignedLong(seed) % (MODULUS - 1);
    }

    /** Returns an integer from 0 to {@code bound - 1}. */
    long drawInteger(long bound) {
        state = state * MULTIPLIER % MODULUS;
        return (long) ((double) state / MODULUS * (double) bound);
    }
}

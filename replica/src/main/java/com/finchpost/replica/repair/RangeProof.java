package com.finchpost.replica.repair;

import com.finchpost.protocol.Limits;

/** The tags and limits of a range proof, which {@link RangeProver} writes and {@link RangeProofReader} verifies. */
final class RangeProof {
    static final int UNAVAILABLE = 0;
    static final int EMPTY_BUCKET = 1;
    static final int BRANCH = 2;
    static final int PRUNED = 3;
    static final int NEIGHBOR = 4;
    static final int RECORD = 5;
    static final int REFERENCE = 6;

    /** The longest trie path: 256 bits of partition hash, 9 for each sort-key byte, and the terminator. */
    static final int MAX_DEPTH = 256 + 9 * Limits.MAX_KEY_BYTES + 1;

    /** Uncompressed. It occupies a 40 Mbit/s uplink for about 0.1 s. */
    static final int TARGET_RESPONSE_BYTES = 1 << 20;

    /** The last range may add one record, its references and two boundary paths. */
    static final int MAX_RESPONSE_BYTES = TARGET_RESPONSE_BYTES + 3 * Limits.MAX_VALUE_BYTES;

    private RangeProof() {}
}

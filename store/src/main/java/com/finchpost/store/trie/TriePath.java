package com.finchpost.store.trie;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import java.util.Arrays;

/** A key's path: 256 bits of partition hash, a 1 bit and 8 bits for each sort-key byte, then 0 bits. */
final class TriePath {
    static final int PARTITION_BITS = Hash.BYTES * Byte.SIZE;
    private static final int GROUP_BITS = 1 + Byte.SIZE;

    private TriePath() {}

    static boolean getBit(RecordKey key, int bitIndex) {
        if (bitIndex < PARTITION_BITS) {
            return (getWord(key.partitionHash(), bitIndex / Long.SIZE) << (bitIndex % Long.SIZE)) < 0;
        }
        int offset = bitIndex - PARTITION_BITS;
        return ((getGroup(key.sortKey(), offset / GROUP_BITS) >> (Byte.SIZE - offset % GROUP_BITS)) & 1) != 0;
    }

    /** Returns the index of the first bit at which the paths of two distinct keys differ. */
    static int findSplitBit(RecordKey first, RecordKey second) {
        for (int wordIndex = 0; wordIndex < PARTITION_BITS / Long.SIZE; wordIndex++) {
            long difference = getWord(first.partitionHash(), wordIndex) ^ getWord(second.partitionHash(), wordIndex);
            if (difference != 0) {
                return wordIndex * Long.SIZE + Long.numberOfLeadingZeros(difference);
            }
        }
        int byteIndex =
                Arrays.mismatch(first.sortKey().array(), second.sortKey().array());
        int difference = getGroup(first.sortKey(), byteIndex) ^ getGroup(second.sortKey(), byteIndex);
        return PARTITION_BITS
                + byteIndex * GROUP_BITS
                + Integer.numberOfLeadingZeros(difference)
                - (Integer.SIZE - GROUP_BITS);
    }

    private static int getGroup(Bytes sortKey, int byteIndex) {
        return byteIndex < sortKey.length() ? 0x100 | (sortKey.array()[byteIndex] & 0xFF) : 0;
    }

    private static long getWord(Hash hash, int wordIndex) {
        return switch (wordIndex) {
            case 0 -> hash.word0();
            case 1 -> hash.word1();
            case 2 -> hash.word2();
            default -> hash.word3();
        };
    }
}

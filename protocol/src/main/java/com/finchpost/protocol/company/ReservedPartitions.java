package com.finchpost.protocol.company;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import com.google.common.collect.ImmutableSet;
import java.util.stream.IntStream;

/** The partitions of the data tree that hold the origin's journals and its list of aliases, and no company; see docs/design/origin.md. */
public final class ReservedPartitions {
    /** One per minute for 25 hours, which exceeds the retention of outcomes. */
    private static final int PARTITION_COUNT = 1500;

    public static final ImmutableSet<Hash> OUTCOMES = hashPartitions("outcomes");
    public static final ImmutableSet<Hash> REMOVALS = hashPartitions("removals");

    public static final Hash ALIASES = RecordKey.hashPartition("finchpost aliases");

    private ReservedPartitions() {}

    public static boolean isReserved(Hash partitionHash) {
        return OUTCOMES.contains(partitionHash) || REMOVALS.contains(partitionHash) || ALIASES.equals(partitionHash);
    }

    private static ImmutableSet<Hash> hashPartitions(String journalName) {
        return IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> RecordKey.hashPartition("finchpost " + journalName + " " + index))
                .collect(toImmutableSet());
    }
}

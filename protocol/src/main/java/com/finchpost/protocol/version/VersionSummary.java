package com.finchpost.protocol.version;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.MutationCodec;
import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Map;

/** What every mirror needs of one version: the new hash of each changed bucket, and the directory's mutations. */
public record VersionSummary(Map<Integer, Hash> bucketHashes, List<Mutation> directoryMutations) {
    /** A manifest line with this digest needs no download. */
    public static final PayloadDigest EMPTY_DIGEST = PayloadDigest.of(new VersionSummary(Map.of(), List.of()).encode());

    private static final int FORMAT = 1;
    private static final int MAX_BUCKET_COUNT = 1 << Limits.MAX_BUCKET_BITS;

    public VersionSummary {
        bucketHashes = ImmutableSortedMap.copyOf(bucketHashes);
        directoryMutations = List.copyOf(directoryMutations);
    }

    public static VersionSummary decode(byte[] encoded) throws VerificationException {
        ByteReader reader = new ByteReader(encoded);
        reader.expectFormat("version summary", FORMAT);
        ImmutableSortedMap.Builder<Integer, Hash> bucketHashes = ImmutableSortedMap.naturalOrder();
        int nextIndex = 0;
        for (int remaining = reader.readVarint(MAX_BUCKET_COUNT); remaining > 0; remaining--) {
            int bucketIndex = nextIndex + reader.readVarint(MAX_BUCKET_COUNT - 1 - nextIndex);
            bucketHashes.put(bucketIndex, reader.readHash());
            nextIndex = bucketIndex + 1;
        }
        VersionSummary summary = new VersionSummary(bucketHashes.buildOrThrow(), MutationCodec.readMutations(reader));
        reader.expectEnd();
        return summary;
    }

    /** Encodes each bucket index as the number of unchanged buckets since the previous changed one. */
    public byte[] encode() {
        ByteWriter writer = new ByteWriter().writeU8(FORMAT).writeVarint(bucketHashes.size());
        int nextIndex = 0;
        for (Map.Entry<Integer, Hash> entry : bucketHashes.entrySet()) {
            writer.writeVarint(entry.getKey() - nextIndex).writeHash(entry.getValue());
            nextIndex = entry.getKey() + 1;
        }
        MutationCodec.writeMutations(writer, directoryMutations);
        return writer.toByteArray();
    }
}

package com.finchpost.protocol.version;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.MutationCodec;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** What every mirror needs of one version: the new hash of each changed bucket, and the directory's mutations. */
public record VersionSummary(Map<Integer, Hash> bucketHashes, List<Mutation> directoryMutations) {
    /** A manifest line with this digest needs no download. */
    public static final PayloadDigest EMPTY_DIGEST = PayloadDigest.of(new VersionSummary(Map.of(), List.of()).encode());

    /** The size of each part of {@link #decodeInParts} but the last. */
    public static final int MAX_PART_BUCKETS = 16_384;

    private static final int FORMAT = 1;
    private static final int MAX_BUCKET_COUNT = 1 << Limits.MAX_BUCKET_BITS;

    public VersionSummary {
        bucketHashes = ImmutableSortedMap.copyOf(bucketHashes);
        directoryMutations = List.copyOf(directoryMutations);
    }

    public static VersionSummary decode(byte[] encoded) throws VerificationException {
        ImmutableSortedMap.Builder<Integer, Hash> bucketHashes = ImmutableSortedMap.naturalOrder();
        List<Mutation> directoryMutations = decodeInParts(encoded, bucketHashes::putAll);
        return new VersionSummary(bucketHashes.buildOrThrow(), directoryMutations);
    }

    /** Passes the bucket hashes to {@code partConsumer} in maps of bounded size, and returns the directory's mutations. */
    @CanIgnoreReturnValue
    public static List<Mutation> decodeInParts(byte[] encoded, Consumer<Map<Integer, Hash>> partConsumer)
            throws VerificationException {
        ByteReader reader = new ByteReader(encoded);
        reader.expectFormat("version summary", FORMAT);
        int nextIndex = 0;
        for (int remaining = reader.readVarint(MAX_BUCKET_COUNT); remaining > 0; remaining -= MAX_PART_BUCKETS) {
            ImmutableSortedMap.Builder<Integer, Hash> part = ImmutableSortedMap.naturalOrder();
            for (int count = Math.min(remaining, MAX_PART_BUCKETS); count > 0; count--) {
                int bucketIndex = nextIndex + reader.readVarint(MAX_BUCKET_COUNT - 1 - nextIndex);
                part.put(bucketIndex, reader.readHash());
                nextIndex = bucketIndex + 1;
            }
            partConsumer.accept(part.buildOrThrow());
        }
        List<Mutation> directoryMutations = MutationCodec.readMutations(reader);
        reader.expectEnd();
        return directoryMutations;
    }

    /** Encodes each bucket index as the number of unchanged buckets since the previous changed one. */
    public byte[] encode() {
        ByteWriter writer = new ByteWriter();
        encodeInParts(
                        Ints.toArray(bucketHashes.keySet()),
                        bucketIndex -> requireNonNull(bucketHashes.get(bucketIndex)),
                        directoryMutations)
                .forEach(writer::writeBytes);
        return writer.toByteArray();
    }

    /** Returns the encoding as lazily computed parts of bounded size. {@code bucketIndexes} is in ascending order. */
    public static Iterable<byte[]> encodeInParts(
            int[] bucketIndexes, IntFunction<Hash> hashes, List<Mutation> directoryMutations) {
        int partCount = Math.max(1, Math.ceilDiv(bucketIndexes.length, MAX_PART_BUCKETS));
        return Lists.transform(IntStream.range(0, partCount).boxed().toList(), partIndex -> {
            ByteWriter writer = new ByteWriter();
            if (partIndex == 0) {
                writer.writeU8(FORMAT).writeVarint(bucketIndexes.length);
            }
            int end = Math.min(bucketIndexes.length, (partIndex + 1) * MAX_PART_BUCKETS);
            for (int position = partIndex * MAX_PART_BUCKETS; position < end; position++) {
                int nextIndex = position == 0 ? 0 : bucketIndexes[position - 1] + 1;
                writer.writeVarint(bucketIndexes[position] - nextIndex)
                        .writeHash(hashes.apply(bucketIndexes[position]));
            }
            if (partIndex == partCount - 1) {
                MutationCodec.writeMutations(writer, directoryMutations);
            }
            return writer.toByteArray();
        });
    }
}

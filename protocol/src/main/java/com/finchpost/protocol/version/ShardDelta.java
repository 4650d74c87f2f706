package com.finchpost.protocol.version;

import static com.google.common.primitives.Bytes.concat;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.MutationCodec;
import com.google.common.collect.AbstractIterator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One version's mutations of one shard, in the order that they apply. */
public record ShardDelta(List<Mutation> mutations) {
    /** A manifest line with this digest needs no download. */
    public static final PayloadDigest EMPTY_DIGEST = PayloadDigest.of(new ShardDelta(List.of()).encode());

    private static final int FORMAT = 1;

    public ShardDelta {
        mutations = List.copyOf(mutations);
    }

    public static ShardDelta decode(byte[] encoded) throws VerificationException {
        ByteReader reader = new ByteReader(encoded);
        reader.expectFormat("shard delta", FORMAT);
        ShardDelta delta = new ShardDelta(MutationCodec.readMutations(reader));
        reader.expectEnd();
        return delta;
    }

    /** Decodes one mutation at a time. Throws {@link IllegalArgumentException} where {@code encoded} is malformed. */
    public static Iterator<Mutation> iterateMutations(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        return new AbstractIterator<>() {
            private int remainingCount = -1;

            @Override
            protected @Nullable Mutation computeNext() {
                try {
                    if (remainingCount < 0) {
                        reader.expectFormat("shard delta", FORMAT);
                        remainingCount = reader.readVarint(reader.getRemaining());
                    }
                    if (remainingCount-- > 0) {
                        return MutationCodec.readMutation(reader);
                    }
                    reader.expectEnd();
                    return endOfData();
                } catch (VerificationException e) {
                    throw new IllegalArgumentException("shard delta is malformed: " + e.getMessage(), e);
                }
            }
        };
    }

    public byte[] encode() {
        return concat(
                new ByteWriter().writeU8(FORMAT).writeVarint(mutations.size()).toByteArray(),
                MutationCodec.encodeWithoutCount(mutations));
    }
}

package com.finchpost.protocol.version;

import static com.google.common.primitives.Bytes.concat;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.MutationCodec;
import java.util.List;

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

    public byte[] encode() {
        return concat(encodeHeader(mutations.size()), MutationCodec.encodeWithoutCount(mutations));
    }

    /** Returns the bytes that precede the mutations. */
    public static byte[] encodeHeader(int mutationCount) {
        return new ByteWriter().writeU8(FORMAT).writeVarint(mutationCount).toByteArray();
    }
}

package com.finchpost.protocol.tree;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** The binary form of a mutation list: a varint count, then a tag byte and the fields of each mutation. */
public final class MutationCodec {
    private static final int PUT = 0;
    private static final int DELETE = 1;
    private static final int DELETE_PARTITION = 2;

    /** A tag, a key length and a value length. */
    private static final int MAX_FRAMING_BYTES = 5;

    private MutationCodec() {}

    /** Returns a writer that holds {@code mutations} and a short header without growing. */
    public static ByteWriter createWriter(List<Mutation> mutations) {
        return new ByteWriter(
                Math.toIntExact(Mutation.countBytes(mutations) + (mutations.size() + 2L) * MAX_FRAMING_BYTES));
    }

    public static void writeMutations(ByteWriter writer, List<Mutation> mutations) {
        writer.writeVarint(mutations.size());
        mutations.forEach(mutation -> writeMutation(writer, mutation));
    }

    /** Returns what {@link #writeMutations} writes after the count. */
    public static byte[] encodeWithoutCount(List<Mutation> mutations) {
        ByteWriter writer = createWriter(mutations);
        mutations.forEach(mutation -> writeMutation(writer, mutation));
        return writer.toByteArray();
    }

    private static void writeMutation(ByteWriter writer, Mutation mutation) {
        switch (mutation) {
            case Mutation.Put put -> put.key().write(writer.writeU8(PUT)).writeVarintPrefixed(put.value());
            case Mutation.Delete delete -> delete.key().write(writer.writeU8(DELETE));
            case Mutation.DeletePartition delete ->
                writer.writeU8(DELETE_PARTITION).writeHash(delete.partitionHash());
        }
    }

    public static List<Mutation> readMutations(ByteReader reader) throws VerificationException {
        List<Mutation> mutations = new ArrayList<>();
        for (int remaining = reader.readVarint(reader.getRemaining()); remaining > 0; remaining--) {
            mutations.add(readMutation(reader));
        }
        return mutations;
    }

    public static Mutation readMutation(ByteReader reader) throws VerificationException {
        int tag = reader.readU8();
        return switch (tag) {
            case PUT -> new Mutation.Put(RecordKey.read(reader), reader.readVarintPrefixed(Limits.MAX_VALUE_BYTES));
            case DELETE -> new Mutation.Delete(RecordKey.read(reader));
            case DELETE_PARTITION -> new Mutation.DeletePartition(reader.readHash());
            default -> throw VerificationException.malformed("unknown mutation tag " + tag);
        };
    }
}

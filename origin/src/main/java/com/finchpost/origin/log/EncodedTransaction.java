package com.finchpost.origin.log;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.MutationCodec;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.store.StoreReader;
import com.finchpost.store.trie.TrieLeaf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A validated transaction with hashed keys. Host normalisation depends on Unicode tables that change between releases,
 * so it happens once, before the log.
 *
 * @param contentHash covers the conditions and mutations, to detect an id that is reused for another transaction
 * @param annotation encoded only by an {@link AnnotatedBatch}
 */
public record EncodedTransaction(
        Bytes id,
        Hash contentHash,
        List<Condition> conditions,
        List<Mutation> mutations,
        int contentBytes,
        @Nullable Annotation annotation) {
    /** A record must be absent, or must exist, optionally with {@code valueHash}. */
    public record Condition(
            RecordKey key, boolean exists, @Nullable Hash valueHash) {
        private static final int ABSENT = 0;
        private static final int EXISTS = 1;
        private static final int EQUALS = 2;

        public boolean isMetIn(StoreReader store) {
            TrieLeaf leaf = store.findLeaf(TreeId.DATA, key);
            return leaf == null ? !exists : exists && (valueHash == null || valueHash.equals(leaf.valueHash()));
        }

        private void write(ByteWriter writer) {
            key.write(writer);
            if (valueHash == null) {
                writer.writeU8(exists ? EXISTS : ABSENT);
            } else {
                writer.writeU8(EQUALS).writeHash(valueHash);
            }
        }

        private static Condition read(ByteReader reader) throws VerificationException {
            RecordKey key = RecordKey.read(reader);
            int kind = reader.readVarint(EQUALS);
            return new Condition(key, kind != ABSENT, kind == EQUALS ? reader.readHash() : null);
        }

        private static Condition of(Precondition precondition) {
            String value = precondition.value();
            return new Condition(
                    precondition.toRecordKey(),
                    requireNonNullElse(precondition.exists(), true),
                    value == null ? null : TreeHashes.hashValue(Bytes.ofUtf8(value)));
        }
    }

    /** Throws {@link IllegalArgumentException} naming the invalid member or the exceeded limit. */
    public static EncodedTransaction of(String id, Transaction transaction) {
        List<Mutation> mutations = transaction.toMutations();
        List<Condition> conditions =
                transaction.listPreconditions().stream().map(Condition::of).toList();
        ByteWriter content = MutationCodec.createWriter(mutations);
        writeConditions(content, conditions);
        MutationCodec.writeMutations(content, mutations);
        return new EncodedTransaction(
                Bytes.ofUtf8(id), content.digestBytes(), conditions, mutations, content.size(), null);
    }

    public static int sumEncodedBytes(List<EncodedTransaction> transactions) {
        return transactions.stream()
                .mapToInt(EncodedTransaction::getEncodedBytes)
                .sum();
    }

    public int getEncodedBytes() {
        return 1 + id.length() + Hash.BYTES + contentBytes + (annotation == null ? 0 : annotation.countBytes());
    }

    public EncodedTransaction withAnnotation(Annotation newAnnotation) {
        return new EncodedTransaction(id, contentHash, conditions, mutations, contentBytes, newAnnotation);
    }

    void write(ByteWriter writer) {
        writeConditions(writer.writeU8Prefixed(id).writeHash(contentHash), conditions);
        MutationCodec.writeMutations(writer, mutations);
    }

    static EncodedTransaction read(ByteReader reader) throws VerificationException {
        Bytes id = reader.readU8Prefixed();
        Hash contentHash = reader.readHash();
        int contentOffset = reader.getPosition();
        List<Condition> conditions = readConditions(reader);
        List<Mutation> mutations = MutationCodec.readMutations(reader);
        return new EncodedTransaction(
                id, contentHash, conditions, mutations, reader.getPosition() - contentOffset, null);
    }

    static List<Condition> readConditions(ByteReader reader) throws VerificationException {
        List<Condition> conditions = new ArrayList<>();
        for (int remaining = reader.readVarint(Limits.MAX_TRANSACTION_OPERATIONS); remaining > 0; remaining--) {
            conditions.add(Condition.read(reader));
        }
        return conditions;
    }

    private static void writeConditions(ByteWriter writer, List<Condition> conditions) {
        writer.writeVarint(conditions.size());
        conditions.forEach(condition -> condition.write(writer));
    }
}

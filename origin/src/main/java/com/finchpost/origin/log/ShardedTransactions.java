package com.finchpost.origin.log;

import com.finchpost.consensus.ReplicatedLog;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.BlockFragment;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.MutationCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Decodes the batches that releases 0.4.0 to 0.6.0 compressed by shard. They apply exactly like plain batches.
 *
 * <pre>
 * entry       = format || tag || u8 length || token_hash || varint shard_bits || fragment... || section
 * fragment    = varint content_length || varint length || a shard's mutations as a BlockFragment
 * section     = the CompressedBlock of transaction...
 * transaction = u8 length || id || content_hash || conditions || varint mutation_count || varint shard...
 * </pre>
 */
final class ShardedTransactions {
    static final int TAG = 4;
    static final int MAX_SHARD_BITS = 7;

    private record SizedMutation(Mutation mutation, int encodedBytes) {}

    private ShardedTransactions() {}

    /** Reads what follows the tag. */
    static LogEntry.Transactions read(ByteReader reader) throws VerificationException {
        String tokenHash = reader.readU8Prefixed().toUtf8();
        List<Queue<SizedMutation>> shards = readShards(reader);
        ByteReader section = new ByteReader(CompressedBlock.read(reader, ReplicatedLog.MAX_ENTRY_BYTES));
        List<EncodedTransaction> transactions = new ArrayList<>();
        while (section.getRemaining() > 0) {
            transactions.add(readTransaction(section, shards));
        }
        if (shards.stream().anyMatch(shard -> !shard.isEmpty())) {
            throw VerificationException.malformed("log entry has a mutation that belongs to no transaction");
        }
        return new LogEntry.Transactions(tokenHash, transactions);
    }

    private static List<Queue<SizedMutation>> readShards(ByteReader reader) throws VerificationException {
        int shardCount = 1 << reader.readVarint(MAX_SHARD_BITS);
        int remainingContentBytes = ReplicatedLog.MAX_ENTRY_BYTES;
        List<Queue<SizedMutation>> shards = new ArrayList<>();
        while (shards.size() < shardCount) {
            int contentLength = reader.readVarint(remainingContentBytes);
            remainingContentBytes -= contentLength;
            byte[] content =
                    new BlockFragment(reader.readVarintPrefixed(contentLength).array(), contentLength).decompress();
            shards.add(decodeShard(content, shards.size(), shardCount));
        }
        return shards;
    }

    private static Queue<SizedMutation> decodeShard(byte[] content, int shard, int shardCount)
            throws VerificationException {
        Queue<SizedMutation> mutations = new ArrayDeque<>();
        for (ByteReader reader = new ByteReader(content); reader.getRemaining() > 0; ) {
            int offset = reader.getPosition();
            Mutation mutation = MutationCodec.readMutation(reader);
            if (mutation.partitionHash().getBucketIndex(Integer.numberOfTrailingZeros(shardCount)) != shard) {
                throw VerificationException.malformed("fragment " + shard + " has a mutation of another shard");
            }
            mutations.add(new SizedMutation(mutation, reader.getPosition() - offset));
        }
        return mutations;
    }

    private static EncodedTransaction readTransaction(ByteReader section, List<Queue<SizedMutation>> shards)
            throws VerificationException {
        Bytes id = section.readU8Prefixed();
        Hash contentHash = section.readHash();
        int contentOffset = section.getPosition();
        List<EncodedTransaction.Condition> conditions = EncodedTransaction.readConditions(section);
        Mutation[] mutations = new Mutation[section.readVarint(Limits.MAX_TRANSACTION_OPERATIONS)];
        // This size decides where a full version ends, so it must be that of the plain form.
        int contentBytes = section.getPosition() - contentOffset;
        for (int index = 0; index < mutations.length; index++) {
            SizedMutation next =
                    shards.get(section.readVarint(shards.size() - 1)).poll();
            if (next == null) {
                throw VerificationException.malformed("log entry lacks mutation " + index + " of transaction " + id);
            }
            mutations[index] = next.mutation();
            contentBytes += next.encodedBytes();
        }
        return new EncodedTransaction(id, contentHash, conditions, List.of(mutations), contentBytes, null);
    }
}

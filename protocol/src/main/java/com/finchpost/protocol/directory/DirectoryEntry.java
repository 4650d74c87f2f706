package com.finchpost.protocol.directory;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.ShardSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node in the signed directory. Unknown members are ignored, so that a newer origin can add some.
 *
 * @param shield true for a mirror that the network's operator runs as a shield; otherwise null, so that it is omitted
 * @param gatewayKey the key to which private lookups are encrypted; null for a mirror that has declared none
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record DirectoryEntry(
        String id,
        String region,
        String url,
        int weight,
        Status status,
        String key,
        String operator,
        int shardCount,
        List<Integer> shards,
        @Nullable Boolean shield,
        @Nullable String gatewayKey) {
    public static final Hash MIRROR_PARTITION = RecordKey.hashPartition("mirror");
    public static final Hash ORIGIN_PARTITION = RecordKey.hashPartition("origin");

    public enum Status {
        ONLINE,
        OFFLINE,
        DELISTED
    }

    public DirectoryEntry {
        url = new NodeAddress(id, url, region, weight).url();
        shards = List.copyOf(shards);
        shield = Boolean.TRUE.equals(shield) ? true : null;
    }

    /** Creates the entry of a node that is neither a shield nor a gateway. */
    public DirectoryEntry(
            String id,
            String region,
            String url,
            int weight,
            Status status,
            String key,
            String operator,
            int shardCount,
            List<Integer> shards) {
        this(id, region, url, weight, status, key, operator, shardCount, shards, null, null);
    }

    /** Throws {@link IllegalArgumentException} if {@code value} is not an entry. */
    public static DirectoryEntry decode(Bytes value) {
        return Json.decode(value.array(), DirectoryEntry.class);
    }

    public boolean isShield() {
        return shield != null;
    }

    /** Returns whether {@code relay} may pass private lookups to this node. */
    public boolean isGatewayFor(DirectoryEntry relay) {
        return gatewayKey != null && status == Status.ONLINE && !isShield() && !operator.equals(relay.operator());
    }

    public DirectoryEntry withGatewayKey(@Nullable String newGatewayKey) {
        return new DirectoryEntry(
                id, region, url, weight, status, key, operator, shardCount, shards, shield, newGatewayKey);
    }

    /** Returns this entry as a shield's. Its weight is 0, so that clients which ignore the role ask it last. */
    public DirectoryEntry toShield() {
        return new DirectoryEntry(id, region, url, 0, status, key, operator, shardCount, shards, true, gatewayKey);
    }

    public DirectoryEntry withStatus(Status newStatus) {
        return new DirectoryEntry(
                id, region, url, weight, newStatus, key, operator, shardCount, shards, shield, gatewayKey);
    }

    public DirectoryEntry withWeight(int newWeight) {
        return new DirectoryEntry(
                id, region, url, newWeight, status, key, operator, shardCount, shards, shield, gatewayKey);
    }

    public DirectoryEntry withShards(List<Integer> newShards) {
        return new DirectoryEntry(
                id, region, url, weight, status, key, operator, shardCount, newShards, shield, gatewayKey);
    }

    /** Returns the entry that assigns the same buckets after a split into {@code newShardCount} shards. */
    public DirectoryEntry withShardCount(int newShardCount) {
        if (newShardCount == shardCount) {
            return this;
        }
        List<Integer> newShards = List.copyOf(
                ShardSet.of(shardCount, shards).withShardCount(newShardCount).indexes());
        return new DirectoryEntry(
                id, region, url, weight, status, key, operator, newShardCount, newShards, shield, gatewayKey);
    }

    public RecordKey toKey(Hash partitionHash) {
        return new RecordKey(partitionHash, Bytes.ofUtf8(region + "/" + id));
    }

    public Mutation.Put toMutation(Hash partitionHash) {
        return new Mutation.Put(toKey(partitionHash), Bytes.wrap(Json.encode(this)));
    }

    public NodeAddress toAddress() {
        return new NodeAddress(id, url, region, weight);
    }
}

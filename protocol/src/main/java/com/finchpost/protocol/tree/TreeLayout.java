package com.finchpost.protocol.tree;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Hash;

/** How the data tree divides into buckets, and the buckets into contiguous shards. */
public record TreeLayout(int bucketBits, int shardCount) {
    public static final int DEFAULT_SHARD_COUNT = 16;

    /** Bounded by the size of a manifest, which has one line per shard. */
    public static final int MAX_SHARD_COUNT = 512;

    public TreeLayout {
        checkArgument(
                bucketBits >= 0 && bucketBits <= Limits.MAX_BUCKET_BITS,
                "bucket_bits is %s; expected 0 to %s",
                bucketBits,
                Limits.MAX_BUCKET_BITS);
        int maxShardCount = computeMaxShardCount(bucketBits);
        checkArgument(
                shardCount > 0 && Integer.bitCount(shardCount) == 1 && shardCount <= maxShardCount,
                "shard_count is %s; expected a power of two up to %s",
                shardCount,
                maxShardCount);
    }

    private static int computeMaxShardCount(int bucketBits) {
        return Math.min(MAX_SHARD_COUNT, 1 << bucketBits);
    }

    public int getMaxShardCount() {
        return computeMaxShardCount(bucketBits);
    }

    public int getBucketCount() {
        return 1 << bucketBits;
    }

    public int getBucketsPerShard() {
        return getBucketCount() / shardCount;
    }

    public int getFirstBucket(int shard) {
        return shard * getBucketsPerShard();
    }

    public int getShardOfBucket(int bucketIndex) {
        return bucketIndex / getBucketsPerShard();
    }

    public int getShardOfPartition(Hash partitionHash) {
        return getShardOfBucket(partitionHash.getBucketIndex(bucketBits));
    }
}

package com.finchpost.replica.repair;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.PublishedVersion;
import com.finchpost.replica.Replica;
import com.finchpost.server.HttpException;
import com.finchpost.store.StoreSnapshot;
import java.util.BitSet;

/** The exchange that tells which buckets a source lacks. It is unverified: a false bit costs one step. */
final class MissingBuckets {
    private static final int MAX_FRAMING_BYTES = 16;

    private MissingBuckets() {}

    /** Returns the indexes in {@code [fromBucket, toBucket)} of the buckets that the source lacks. */
    static BitSet fetchIndexes(RepairClient client, int fromBucket, int toBucket)
            throws RepairException, VerificationException, InterruptedException {
        int bitmapBytes = Math.ceilDiv(toBucket - fromBucket, Byte.SIZE);
        byte[] block = client.sendRequest(
                RepairMethod.MISSING,
                client.startRequest().writeVarint(fromBucket).writeVarint(toBucket - fromBucket),
                bitmapBytes + MAX_FRAMING_BYTES);
        BitSet missing = new BitSet();
        BitSet.valueOf(CompressedBlock.decode(block, bitmapBytes)).stream()
                .forEach(offset -> missing.set(fromBucket + offset));
        return missing;
    }

    static byte[] answerRequest(ByteReader request, Replica replica) throws VerificationException {
        PublishedVersion latest = replica.getLatest();
        try (StoreSnapshot snapshot = replica.acquireLatestSnapshot()) {
            if (latest == null || snapshot == null) {
                throw new HttpException(404, "node has no version yet");
            }
            int bucketCount = latest.topTree().getBucketCount();
            int fromBucket = request.readVarint(bucketCount);
            int toBucket = fromBucket + request.readVarint(bucketCount - fromBucket);
            request.expectEnd();
            BitSet missing = new BitSet();
            for (int bucketIndex :
                    snapshot.getTopTree(TreeId.DATA).findDifferingBuckets(latest.topTree(), fromBucket, toBucket)) {
                missing.set(bucketIndex - fromBucket);
            }
            return CompressedBlock.encode(missing.toByteArray());
        }
    }
}

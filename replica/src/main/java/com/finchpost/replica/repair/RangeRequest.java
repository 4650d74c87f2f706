package com.finchpost.replica.repair;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.tree.TreeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One key interval of one bucket state, as the serving side reads it.
 *
 * @param subtreeIndexes the position, in key order, of each subtree that the requester has, by its fingerprint
 */
record RangeRequest(
        TreeId tree,
        int bucketIndex,
        long bucketFingerprint,
        KeyInterval interval,
        int subtreeCount,
        Map<Long, Integer> subtreeIndexes) {
    static final int MAX_RANGES = 256;
    static final int MAX_LOCAL_RECORDS = 4096;

    static ByteWriter writeAll(RepairClient client, List<LocalRange> ranges) {
        Fingerprinter fingerprinter = client.getFingerprinter();
        ByteWriter writer = client.startRequest().writeVarint(ranges.size());
        for (LocalRange range : ranges) {
            fingerprinter.writeFingerprint(writer.writeVarint(range.getBucketIndex()), range.getTargetHash());
            range.getInterval().write(writer);
            writer.writeVarint(range.getSubtrees().size());
            range.getSubtrees().forEach(subtree -> fingerprinter.writeFingerprint(writer, subtree.hash()));
        }
        return writer;
    }

    static List<RangeRequest> readAll(TreeId tree, ByteReader reader) throws VerificationException {

        List<RangeRequest> requests = new ArrayList<>();
        for (int remaining = reader.readVarint(MAX_RANGES); remaining > 0; remaining--) {
            int bucketIndex = reader.readVarint((1 << Limits.MAX_BUCKET_BITS) - 1);
            long bucketFingerprint = Fingerprinter.readFingerprint(reader);
            KeyInterval interval = KeyInterval.read(reader);
            int subtreeCount = reader.readVarint(MAX_LOCAL_RECORDS);
            Map<Long, Integer> subtreeIndexes = HashMap.newHashMap(subtreeCount);
            for (int index = 0; index < subtreeCount; index++) {
                subtreeIndexes.put(Fingerprinter.readFingerprint(reader), index);
            }
            requests.add(
                    new RangeRequest(tree, bucketIndex, bucketFingerprint, interval, subtreeCount, subtreeIndexes));
        }
        reader.expectEnd();
        return requests;
    }
}

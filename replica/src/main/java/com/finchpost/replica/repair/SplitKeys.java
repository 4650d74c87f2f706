package com.finchpost.replica.repair;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieSearch;
import java.util.ArrayList;
import java.util.List;

/**
 * The exchange that divides a key interval of a large bucket, so that its parts can be repaired in parallel. The keys
 * are unverified: any ascending keys divide the interval without a gap, and false ones cost a few small steps.
 */
final class SplitKeys {
    private static final int MAX_PART_COUNT = 16;

    /** At the mean record size, this many fit in one response. */
    private static final int MIN_PART_RECORDS = 640;

    private static final int MAX_RESPONSE_BYTES = MAX_PART_COUNT * (Hash.BYTES + 1 + Limits.MAX_KEY_BYTES);

    private SplitKeys() {}

    /** Returns the parts of the interval of {@code range}, which is one part if the source cannot divide it. */
    static List<KeyInterval> fetchParts(RepairClient client, LocalRange range)
            throws RepairException, VerificationException, InterruptedException {
        try {
            byte[] response = client.sendRequest(
                    RepairMethod.SPLIT_KEYS, RangeRequest.writeAll(client, List.of(range)), MAX_RESPONSE_BYTES);
            return readParts(new ByteReader(response), range.getInterval());
        } catch (RepairException e) {
            // Release 0.6.0 lacks the route.
            if (e.getOutcome() == PeerOutcome.UNAVAILABLE) {
                return List.of(range.getInterval());
            }
            throw e;
        }
    }

    static List<KeyInterval> readParts(ByteReader response, KeyInterval interval) throws VerificationException {
        List<KeyInterval> parts = new ArrayList<>();
        KeyInterval remainder = interval;
        while (response.getRemaining() > 0) {
            RecordKey key = RecordKey.read(response);
            if (remainder.startsAbove(key) || remainder.endsBelow(key) || key.equals(remainder.through())) {
                throw VerificationException.malformed("split keys do not ascend within the requested interval");
            }
            if (parts.size() == MAX_PART_COUNT - 1) {
                throw VerificationException.malformed("split keys exceed " + MAX_PART_COUNT + " parts");
            }
            parts.add(new KeyInterval(remainder.after(), key));
            remainder = new KeyInterval(key, remainder.through());
        }
        parts.add(remainder);
        return parts;
    }

    /** Writes keys that divide the records of {@code root} in {@code interval} equally. */
    static void writeKeys(ByteWriter writer, TrieNode root, KeyInterval interval) {
        int startRank = interval.findStartRank(root);
        long recordCount = (long) interval.findEndRank(root) - startRank;
        long partCount = Math.min(MAX_PART_COUNT, Math.ceilDiv(recordCount, MIN_PART_RECORDS));
        for (int index = 1; index < partCount; index++) {
            TrieSearch.getLeaf(root, startRank + (int) (recordCount * index / partCount) - 1)
                    .key()
                    .write(writer);
        }
    }
}

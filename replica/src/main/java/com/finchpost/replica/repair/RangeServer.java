package com.finchpost.replica.repair;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.Replica;
import com.finchpost.server.HttpException;
import com.finchpost.store.StoreException;
import com.finchpost.store.StoreReader;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.trie.TrieNode;
import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** Answers one {@code matches}, {@code split-keys} or {@code records} request, with bounded work. */
final class RangeServer {
    /** Twice the nodes of the largest step. Subtrees that are not visited count as unmatched. */
    private static final int MAX_VISITED_NODES = 8 * RangeRequest.MAX_LOCAL_RECORDS;

    private final Replica replica;
    private final Fingerprinter fingerprinter;
    private int visitedNodeCount;

    RangeServer(Replica replica, Fingerprinter fingerprinter) {
        this.replica = replica;
        this.fingerprinter = fingerprinter;
    }

    /** Returns one bit for each of the requester's subtrees: whether the requested bucket state contains it. */
    byte[] answerMatches(List<RangeRequest> requests) {
        BitSet matches = new BitSet();
        int bitCount = 0;
        for (RangeRequest request : requests) {
            int firstBit = bitCount;
            readBucket(request, snapshot -> {
                TrieNode root = snapshot.getTrie(request.tree(), request.bucketIndex());
                if (root != null) {
                    KeyInterval interval = request.interval();
                    Subtrees.coverRanks(root, interval.findStartRank(root), interval.findEndRank(root))
                            .forEach(subtree -> markMatches(subtree, request, matches, firstBit));
                }
            });
            bitCount += request.subtreeCount();
        }
        return matches.toByteArray();
    }

    /** Returns the keys that divide the first of {@code requests}; none if this node lacks the bucket state. */
    byte[] answerSplitKeys(List<RangeRequest> requests) {
        ByteWriter writer = new ByteWriter();
        for (RangeRequest request : Iterables.limit(requests, 1)) {
            readBucket(request, snapshot -> {
                TrieNode root = snapshot.getTrie(request.tree(), request.bucketIndex());
                if (root != null) {
                    SplitKeys.writeKeys(writer, root, request.interval());
                }
            });
        }
        return writer.toByteArray();
    }

    /** Returns the range proofs of as many leading {@code requests} as fit in one response. */
    byte[] answerRecords(List<RangeRequest> requests) {
        ByteWriter writer = new ByteWriter();
        for (RangeRequest request : requests) {
            if (writer.size() >= RangeProof.TARGET_RESPONSE_BYTES) {
                break;
            }
            if (!readBucket(request, snapshot -> RangeProver.writeProof(writer, snapshot, request, fingerprinter))) {
                writer.writeU8(RangeProof.UNAVAILABLE);
            }
        }
        return CompressedBlock.encode(writer.toByteArray());
    }

    /** Calls {@code reader} with a snapshot that has the requested bucket state, or returns false if none has. */
    @CanIgnoreReturnValue
    private boolean readBucket(RangeRequest request, Consumer<StoreReader> reader) {
        Hash bucketHash = replica.findRepairBucketHash(
                request.tree(),
                request.bucketIndex(),
                hash -> fingerprinter.computeFingerprint(hash) == request.bucketFingerprint());
        if (bucketHash == null) {
            return false;
        }
        try (StoreSnapshot snapshot = replica.acquireSnapshot(request.tree(), request.bucketIndex(), bucketHash)) {
            if (snapshot == null) {
                return request.tree() == TreeId.DATA
                        && replica.readUndoBucket(request.bucketIndex(), bucketHash, reader);
            }
            reader.accept(snapshot);
            return true;
        } catch (StoreException e) {
            replica.reportCorruption(request.tree(), request.bucketIndex());
            throw new HttpException(404, "node's copy of bucket " + request.bucketIndex() + " is unreadable");
        }
    }

    private void markMatches(TrieNode subtree, RangeRequest request, BitSet matches, int firstBit) {
        Subtrees.visitNodes(subtree, (node, _) -> {
            Integer index = request.subtreeIndexes().get(fingerprinter.computeFingerprint(node.hash()));
            if (index != null) {
                matches.set(firstBit + index);
            }
            return ++visitedNodeCount < MAX_VISITED_NODES && index == null;
        });
    }
}

package com.finchpost.replica.repair;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieSearch;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Verifies one range proof and derives the mutations that make the local records equal to the proven ones.
 *
 * <p>A proof that hashes to the target is a pruning of the authentic trie, so its items are in key order. What remains
 * to check is that they have the form {@code [pruned* neighbour] (record | reference)* [neighbour] pruned*}, which
 * leaves no gap between the interval's start and the last item.
 */
final class RangeProofReader {
    private final ByteReader reader;
    private final LocalRange range;
    private final Map<RecordKey, Mutation> mutations = new LinkedHashMap<>();
    private final BitSet referenced = new BitSet();
    private Position position = Position.AT_START;
    private @Nullable Supplier<RecordKey> lastKey;

    private enum Position {
        AT_START,
        /** After a pruned subtree that only a lower neighbour can prove to be outside the interval. */
        BEFORE_INTERVAL,
        IN_INTERVAL,
        /** After a pruned subtree that may hold keys of the interval. */
        TRUNCATED,
        AFTER_INTERVAL
    }

    /** The verified changes of one range. {@code cursor} is where the bucket's repair continues, or null at its end. */
    record Patch(Collection<Mutation> mutations, @Nullable RecordKey cursor) {}

    private RangeProofReader(ByteReader reader, LocalRange range) {
        this.reader = reader;
        this.range = range;
    }

    /** Returns null if the source does not have the bucket state. */
    static @Nullable Patch readPatch(ByteReader reader, LocalRange range) throws VerificationException {
        int tag = reader.readU8();
        if (tag == RangeProof.UNAVAILABLE) {
            return null;
        }
        RangeProofReader proof = new RangeProofReader(reader, range);
        Hash actual = tag == RangeProof.EMPTY_BUCKET ? TreeHashes.EMPTY_BUCKET : proof.readTrie(tag);
        proof.checkProof(actual.equals(range.getTargetHash()), "does not match the bucket hash");
        proof.checkProof(proof.position != Position.BEFORE_INTERVAL, "is completely pruned");
        return proof.createPatch();
    }

    /** Does not recurse, because the source chooses the depth. */
    private Hash readTrie(int firstTag) throws VerificationException {
        // One element per unfinished branch: its left child's hash, once that has been read.
        Deque<Optional<Hash>> leftHashes = new ArrayDeque<>();
        for (int tag = firstTag; ; tag = reader.readU8()) {
            if (tag == RangeProof.BRANCH) {
                checkProof(leftHashes.size() < RangeProof.MAX_DEPTH, "is deeper than the longest key path");
                leftHashes.push(Optional.empty());
                continue;
            }
            Hash hash = readItem(tag);
            while (!leftHashes.isEmpty() && leftHashes.getFirst().isPresent()) {
                hash = TreeHashes.hashBranch(leftHashes.pop().orElseThrow(), hash);
            }
            if (leftHashes.isEmpty()) {
                return hash;
            }
            leftHashes.pop();
            leftHashes.push(Optional.of(hash));
        }
    }

    private Hash readItem(int tag) throws VerificationException {
        return switch (tag) {
            case RangeProof.PRUNED -> readPruned();
            case RangeProof.NEIGHBOR -> readNeighbor();
            case RangeProof.RECORD -> readRecord();
            case RangeProof.REFERENCE -> readReference();
            default -> throw VerificationException.malformed("unknown range proof tag " + tag);
        };
    }

    private Hash readPruned() throws VerificationException {
        if (position == Position.AT_START) {
            position = Position.BEFORE_INTERVAL;
        } else if (position == Position.IN_INTERVAL) {
            checkProof(lastKey != null, "is truncated before its first record");
            position = Position.TRUNCATED;
        }
        return reader.readHash();
    }

    private Hash readNeighbor() throws VerificationException {
        RecordKey key = RecordKey.read(reader);
        if (range.getInterval().startsAbove(key)) {
            checkProof(
                    position == Position.AT_START || position == Position.BEFORE_INTERVAL, "has a surplus neighbour");
            position = Position.IN_INTERVAL;
        } else {
            checkProof(range.getInterval().endsBelow(key), "omits a value");
            advanceWithoutGap(Position.AFTER_INTERVAL);
        }
        return TreeHashes.hashLeaf(key, reader.readHash());
    }

    private Hash readRecord() throws VerificationException {
        RecordKey key = RecordKey.read(reader);
        Bytes value = reader.readVarintPrefixed(Limits.MAX_VALUE_BYTES);
        checkProof(
                !range.getInterval().startsAbove(key) && !range.getInterval().endsBelow(key),
                "has a record outside the interval");
        advanceWithoutGap(Position.IN_INTERVAL);
        mutations.put(key, new Mutation.Put(key, value));
        lastKey = () -> key;
        return TreeHashes.hashLeaf(key, TreeHashes.hashValue(value));
    }

    private Hash readReference() throws VerificationException {
        int subtreeIndex =
                referenced.length() + reader.readVarint(range.getSubtrees().size() - referenced.length() - 1);
        TrieNode subtree = range.getSubtrees().get(subtreeIndex);
        advanceWithoutGap(Position.IN_INTERVAL);
        referenced.set(subtreeIndex);
        lastKey = () -> TrieSearch.getLeaf(subtree, subtree.leafCount() - 1).key();
        return subtree.hash();
    }

    private void advanceWithoutGap(Position next) throws VerificationException {
        checkProof(position == Position.AT_START || position == Position.IN_INTERVAL, "has a gap in the interval");
        position = next;
    }

    /** Deletes each local record of the proven interval that the proof neither references nor replaces. */
    private Patch createPatch() {
        KeyInterval proven = position == Position.TRUNCATED
                ? new KeyInterval(
                        range.getInterval().after(), requireNonNull(lastKey).get())
                : range.getInterval();
        List<TrieNode> subtrees = range.getSubtrees();
        for (int index = referenced.nextClearBit(0);
                index < subtrees.size();
                index = referenced.nextClearBit(index + 1)) {
            for (TrieNode node : Subtrees.splitNode(subtrees.get(index), 1)) {
                RecordKey key = ((TrieLeaf) node).key();
                if (!proven.endsBelow(key)) {
                    mutations.putIfAbsent(key, new Mutation.Delete(key));
                }
            }
        }
        return new Patch(mutations.values(), proven.through());
    }

    private void checkProof(boolean condition, String violation) throws VerificationException {
        if (!condition) {
            throw VerificationException.badProof("range proof of bucket " + range.getBucketIndex() + " " + violation);
        }
    }
}

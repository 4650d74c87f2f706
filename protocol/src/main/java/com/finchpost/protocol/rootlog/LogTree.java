package com.finchpost.protocol.rootlog;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The hashes and proofs of RFC 6962, section 2.1. A proof is the hashes of a list of subtrees. */
public final class LogTree {
    private static final int LEAF_PREFIX = 0;
    private static final int NODE_PREFIX = 1;

    private LogTree() {}

    public static Hash hashLeaf(Bytes entry) {
        return new ByteWriter().writeU8(LEAF_PREFIX).writeBytes(entry.array()).digestBytes();
    }

    public static Hash hashChildren(Hash left, Hash right) {
        return new ByteWriter(1 + 2 * Hash.BYTES)
                .writeU8(NODE_PREFIX)
                .writeHash(left)
                .writeHash(right)
                .digestBytes();
    }

    /** Returns the hash of {@code subtree} from those of its highest descendants in {@code knownHashes}, or null. */
    public static @Nullable Hash computeHash(Subtree subtree, Function<Subtree, @Nullable Hash> knownHashes) {
        Hash known = knownHashes.apply(subtree);
        if (known != null || subtree.getSize() <= 1) {
            return known;
        }
        Hash left = computeHash(subtree.getLeft(), knownHashes);
        Hash right = left == null ? null : computeHash(subtree.getRight(), knownHashes);
        return left == null || right == null ? null : hashChildren(left, right);
    }

    /** Returns the subtrees that prove the leaves at {@code indexes}. For one leaf, that is the RFC's audit path. */
    public static List<Subtree> listInclusionSubtrees(long size, NavigableSet<Long> indexes) {
        List<Subtree> subtrees = new ArrayList<>();
        addSiblings(new Subtree(0, size), indexes, subtrees);
        return subtrees;
    }

    /** Returns the subtrees of the consistency proof from {@code oldSize}, which is at most {@code size}. */
    public static List<Subtree> listConsistencySubtrees(long oldSize, long size) {
        List<Subtree> subtrees = new ArrayList<>();
        Subtree current = new Subtree(0, size);
        while (oldSize > 0 && current.end() > oldSize) {
            boolean isLeft = oldSize <= current.getLeft().end();
            subtrees.add(isLeft ? current.getRight() : current.getLeft());
            current = isLeft ? current.getLeft() : current.getRight();
        }
        // The verifier has the hash of the whole old tree.
        if (current.start() > 0) {
            subtrees.add(current);
        }
        return subtrees.reversed();
    }

    /** Checks that the tree of {@code older} is a prefix of the tree of {@code newer}, which is at least as large. */
    public static void verifyConsistency(Checkpoint older, Checkpoint newer, List<Hash> proof)
            throws VerificationException {
        Map<Subtree, Hash> hashes = assignHashes(listConsistencySubtrees(older.size(), newer.size()), proof);
        Subtree oldTree = new Subtree(0, older.size());
        if (older.size() == newer.size() || Long.bitCount(older.size()) == 1) {
            hashes.put(oldTree, older.hash());
        }
        if (!older.hash().equals(computeHash(oldTree, hashes::get))
                || !newer.hash().equals(computeHash(new Subtree(0, newer.size()), hashes::get))) {
            throw VerificationException.badProof(
                    "the proof does not lead from size " + older.size() + " to size " + newer.size());
        }
    }

    static Map<Subtree, Hash> assignHashes(List<Subtree> subtrees, List<Hash> proof) throws VerificationException {
        if (proof.size() != subtrees.size()) {
            throw VerificationException.badProof("proof has " + proof.size() + " hashes, expected " + subtrees.size());
        }
        Map<Subtree, Hash> hashes = new HashMap<>();
        for (int index = 0; index < proof.size(); index++) {
            hashes.put(subtrees.get(index), proof.get(index));
        }
        return hashes;
    }

    private static void addSiblings(Subtree subtree, NavigableSet<Long> indexes, List<Subtree> siblings) {
        if (subtree.getSize() == 1 || !containsAny(subtree, indexes)) {
            return;
        }
        List<Subtree> children = List.of(subtree.getLeft(), subtree.getRight());
        children.forEach(child -> addSiblings(child, indexes, siblings));
        children.stream().filter(child -> !containsAny(child, indexes)).forEach(siblings::add);
    }

    private static boolean containsAny(Subtree subtree, NavigableSet<Long> indexes) {
        Long index = indexes.ceiling(subtree.start());
        return index != null && index < subtree.end();
    }
}

package com.finchpost.replica.repair;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieSearch;
import org.jspecify.annotations.Nullable;

/** The keys above {@code after} and up to {@code through}. A null bound is the bucket's start or end. */
public record KeyInterval(
        @Nullable RecordKey after, @Nullable RecordKey through) {
    static final KeyInterval WHOLE_BUCKET = new KeyInterval(null, null);

    private static final int HAS_AFTER = 1;
    private static final int HAS_THROUGH = 2;

    static KeyInterval read(ByteReader reader) throws VerificationException {
        int flags = reader.readVarint(HAS_AFTER | HAS_THROUGH);
        return new KeyInterval(
                (flags & HAS_AFTER) == 0 ? null : RecordKey.read(reader),
                (flags & HAS_THROUGH) == 0 ? null : RecordKey.read(reader));
    }

    void write(ByteWriter writer) {
        writer.writeVarint((after == null ? 0 : HAS_AFTER) | (through == null ? 0 : HAS_THROUGH));
        if (after != null) {
            after.write(writer);
        }
        if (through != null) {
            through.write(writer);
        }
    }

    boolean startsAbove(RecordKey key) {
        return after != null && key.compareTo(after) <= 0;
    }

    boolean endsBelow(RecordKey key) {
        return through != null && key.compareTo(through) > 0;
    }

    /** Returns the number of leaves of {@code root} before this interval. */
    int findStartRank(TrieNode root) {
        return after == null ? 0 : countLeavesThrough(root, after);
    }

    /** Returns the number of leaves of {@code root} before or in this interval. */
    int findEndRank(TrieNode root) {
        return through == null ? root.leafCount() : countLeavesThrough(root, through);
    }

    private static int countLeavesThrough(TrieNode root, RecordKey key) {
        int rank = TrieSearch.findRank(root, key);
        return rank < root.leafCount() && TrieSearch.getLeaf(root, rank).key().equals(key) ? rank + 1 : rank;
    }
}

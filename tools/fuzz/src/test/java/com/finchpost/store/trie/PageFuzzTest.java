package com.finchpost.store.trie;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeHashes;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.provider.MethodSource;

/** A corrupt page is reported as corruption, or yields a trie whose recomputed hash reveals the change. */
class PageFuzzTest {
    /** Corrupt offsets can make branches share children, and a traversal exponential. */
    private static final int MAX_VISITED_LEAVES = 1000;

    private static final List<TrieLeaf> LEAVES = IntStream.range(0, 70)
            .mapToObj(index -> TrieLeaf.of(
                    RecordKey.of("shop-" + Math.min(index / 2, 2), "review/" + index),
                    Bytes.wrap(new byte[index % 2 == 0 ? 3 : 200])))
            .sorted(Comparator.comparing(TrieLeaf::key))
            .toList();
    private static final Map<Hash, Bytes> CHILD_PAGES = new HashMap<>();

    private static Hash bucketHash;
    private static Bytes rootPage;

    private static final class CorruptPageException extends RuntimeException {
        private static final long serialVersionUID = 1;

        CorruptPageException(String message) {
            super(message, null, false, false);
        }
    }

    /** The bucket's pages, with {@code replacement} as the root page. */
    private record Pages(Bytes replacement, Bytes leafLog) implements PageSource {
        @Override
        public byte[] readLeafLog() {
            return leafLog.array();
        }

        @Override
        public byte[] readRootPage() {
            return replacement.array();
        }

        @Override
        public byte[] readChildPage(Hash subtreeHash) {
            return CHILD_PAGES.getOrDefault(subtreeHash, Bytes.EMPTY).array();
        }

        @Override
        public RuntimeException reportCorruption(String cause) {
            return new CorruptPageException(cause);
        }
    }

    @BeforeAll
    static void buildPages() {
        var builder = new TrieBuilder(LEAVES.getFirst(), CHILD_PAGES::put);
        LEAVES.stream().skip(1).forEach(builder::appendLeaf);
        builder.finishBucket((hash, page) -> {
            bucketHash = hash;
            rootPage = page;
        });
    }

    static Stream<byte[]> listPages() {
        return Stream.of(rootPage.array());
    }

    @MethodSource("listPages")
    @FuzzTest
    void fuzzPage(byte[] input) {
        List<TrieLeaf> leaves = new ArrayList<>();
        try {
            Hash recomputedHash = collectLeaves(
                    LeafLog.replayLog(new Pages(Bytes.wrap(input), Bytes.EMPTY), bucketHash)
                            .editor()
                            .getRoot(),
                    leaves);
            if (recomputedHash.equals(bucketHash)) {
                assertEquals(Lists.transform(LEAVES, TrieLeaf::key), Lists.transform(leaves, TrieLeaf::key));
                return;
            }
        } catch (CorruptPageException e) {
            assertFalse(e.getMessage().isEmpty());
        }
        assertFalse(Arrays.equals(rootPage.array(), input), "the valid page was rejected");
    }

    static Stream<byte[]> listLeafLogs() {
        return Stream.of(LeafLog.encodeLeaves(LEAVES).array());
    }

    @MethodSource("listLeafLogs")
    @FuzzTest
    void fuzzLeafLog(byte[] input) {
        Bytes firstLeafPage = new TrieEditor(LEAVES.getFirst()).encodePages().rootPage();
        List<TrieLeaf> leaves = new ArrayList<>();
        try {
            TrieNode root = LeafLog.replayLog(new Pages(firstLeafPage, Bytes.wrap(input)), bucketHash)
                    .editor()
                    .getRoot();
            assertEquals(bucketHash, collectLeaves(root, leaves));
            assertEquals(Lists.transform(LEAVES, TrieLeaf::key), Lists.transform(leaves, TrieLeaf::key));
        } catch (CorruptPageException _) {
            assertFalse(Arrays.equals(LeafLog.encodeLeaves(LEAVES).array(), input), "the valid log was rejected");
        }
    }

    /** Returns the hash of {@code node}, computed from its leaves and not from the stored branch hashes. */
    private static Hash collectLeaves(TrieNode node, List<TrieLeaf> leaves) {
        if (node instanceof TrieBranch branch) {
            return TreeHashes.hashBranch(
                    collectLeaves(branch.getLeft(), leaves), collectLeaves(branch.getRight(), leaves));
        }
        if (leaves.size() == MAX_VISITED_LEAVES) {
            throw new CorruptPageException("trie has more than " + MAX_VISITED_LEAVES + " leaves");
        }
        leaves.add((TrieLeaf) node);
        return node.hash();
    }
}

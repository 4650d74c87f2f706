package com.finchpost.store.trie;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import java.util.List;

/**
 * The leaves that were put into a bucket since its pages were written, oldest first. Appending one writes about 90 bytes,
 * where rewriting its pages writes about 8 KB. An entry is a leaf of the {@link PageFormat} with its own partition hash.
 */
public final class LeafLog {
    /** {@code editor} holds the bucket's current trie, which differs from its pages by {@code loggedLeafCount} puts. */
    public record Replay(TrieEditor editor, Hash pageHash, int loggedLeafCount) {}

    private LeafLog() {}

    public static Bytes encodeLeaves(List<TrieLeaf> leaves) {
        return PageEncoder.encodeLeaves(leaves);
    }

    /** Applies the log to the pages, and checks that the result has {@code bucketHash}. */
    public static Replay replayLog(PageSource source, Hash bucketHash) {
        TrieNode pageRoot = PageDecoder.decodePage(source, source.readRootPage(), bucketHash);
        Hash pageHash = pageRoot.hash();
        TrieEditor editor = new TrieEditor(pageRoot);
        if (pageHash.equals(bucketHash)) {
            return new Replay(editor, pageHash, 0);
        }
        List<TrieLeaf> leaves = PageDecoder.decodeLeafLog(source);
        leaves.forEach(editor::putLeaf);
        if (!editor.computeBucketHash().equals(bucketHash)) {
            throw source.reportCorruption("page has hash " + editor.computeBucketHash() + " after " + leaves.size()
                    + " logged leaves, expected " + bucketHash);
        }
        return new Replay(editor, pageHash, leaves.size());
    }
}

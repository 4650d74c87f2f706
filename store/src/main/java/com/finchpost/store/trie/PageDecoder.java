package com.finchpost.store.trie;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the {@link PageFormat} lazily: a node is decoded when it is first visited. */
final class PageDecoder {
    private final PageSource source;
    private final byte[] page;

    private PageDecoder(PageSource source, byte[] page) {
        this.source = source;
        this.page = page;
    }

    static List<TrieLeaf> decodeLeafLog(PageSource source) {
        ByteReader reader = new ByteReader(requireNonNullElse(source.readLeafLog(), new byte[0]));
        List<TrieLeaf> leaves = new ArrayList<>();
        try {
            while (reader.getRemaining() > 0) {
                reader.expectFormat("logged leaf", PageFormat.LEAF);
                leaves.add(readLeaf(reader, reader.readHash()));
            }
        } catch (VerificationException e) {
            throw source.reportCorruption("leaf log is malformed: " + e.getMessage());
        }
        return leaves;
    }

    /** {@code subtreeHash} only names a missing page. */
    static TrieNode decodePage(PageSource source, byte @Nullable [] page, Hash subtreeHash) {
        if (page == null || page.length < Long.BYTES) {
            throw source.reportCorruption("page " + subtreeHash + " is missing");
        }
        int rootOffset = (int) ByteBuffer.wrap(page).getLong(page.length - Long.BYTES);
        return new PageDecoder(source, page).decodeNode(rootOffset);
    }

    private TrieBranch loadChildPage(Hash expectedHash) {
        TrieNode root = decodePage(source, source.readChildPage(expectedHash), expectedHash);
        if (!root.hash().equals(expectedHash)) {
            throw source.reportCorruption("page has hash " + root.hash() + ", expected " + expectedHash);
        }
        return (TrieBranch) root;
    }

    TrieNode decodeNode(int offset) {
        try {
            ByteReader reader = new ByteReader(page);
            reader.skipBytes(offset);
            int tag = reader.readU8();
            return switch (tag) {
                case PageFormat.LEAF -> readLeaf(reader, reader.readHash());
                case PageFormat.LEAF_WITH_SHARED_PARTITION ->
                    readLeaf(reader, Hash.read(page, reader.readVarint(offset - Hash.BYTES)));
                case PageFormat.BRANCH -> readBranch(reader, offset);
                case PageFormat.PAGE_REFERENCE -> readPageReference(reader);
                default -> throw VerificationException.malformed("unknown node tag " + tag);
            };
        } catch (VerificationException e) {
            throw source.reportCorruption("page is malformed: " + e.getMessage());
        }
    }

    private TrieBranch readBranch(ByteReader reader, int offset) throws VerificationException {
        Hash hash = reader.readHash();
        int leafCount = reader.readVarint(Integer.MAX_VALUE);
        int splitBit = reader.readVarint(Integer.MAX_VALUE);
        int leftOffset = reader.readVarint(offset - 1);
        int rightOffset = reader.readVarint(offset - 1);
        return new TrieBranch.Stored(hash, leafCount, splitBit, this, leftOffset, rightOffset);
    }

    private TrieBranch readPageReference(ByteReader reader) throws VerificationException {
        Hash hash = reader.readHash();
        return new TrieBranch.PageRoot(hash, reader.readVarint(Integer.MAX_VALUE), () -> loadChildPage(hash));
    }

    private static TrieLeaf readLeaf(ByteReader reader, Hash partitionHash) throws VerificationException {
        RecordKey key = new RecordKey(partitionHash, reader.readU8Prefixed());
        int valueLength = reader.readVarint(Limits.MAX_VALUE_BYTES);
        return valueLength <= TrieLeaf.MAX_INLINE_VALUE_BYTES
                ? TrieLeaf.of(key, Bytes.wrap(reader.readBytes(valueLength)))
                : new TrieLeaf(key, reader.readHash(), valueLength, null);
    }
}

package com.finchpost.experiments.storage;

import static com.google.common.base.Preconditions.checkState;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.BucketQuery;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.StoreCorruptionException;
import com.finchpost.store.TopTree;
import com.finchpost.store.engine.Column;
import com.finchpost.store.engine.EngineSnapshot;
import com.finchpost.store.engine.KeySpace;
import com.finchpost.store.trie.LeafLog;
import com.finchpost.store.trie.PageSource;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieProver;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.lmdbjava.Cursor;
import org.lmdbjava.Dbi;
import org.lmdbjava.DbiFlags;
import org.lmdbjava.Env;
import org.lmdbjava.EnvFlags;
import org.lmdbjava.GetOp;
import org.lmdbjava.PutFlags;
import org.lmdbjava.Txn;

/**
 * The product's keys, pages and prover on LMDB. LMDB has no block compression, so each value is one zstd frame. For one
 * thread only.
 */
final class LmdbStore implements AutoCloseable {
    private final Env<ByteBuffer> environment;
    private final Dbi<ByteBuffer> database;
    private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(1);
    private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
    private final ByteBuffer keyBuffer = ByteBuffer.allocateDirect(511);
    private final ByteBuffer valueBuffer = ByteBuffer.allocateDirect(1 << 20);

    LmdbStore(Path directory) throws IOException {
        environment = Env.create()
                .setMapSize(1L << 40)
                .open(Files.createDirectories(directory).toFile(), EnvFlags.MDB_NORDAHEAD);
        database = environment.openDbi("entries", DbiFlags.MDB_CREATE);
    }

    /** Appends in key order, which packs LMDB's pages as densely as possible. */
    void copyEntries(EngineSnapshot source) {
        try (Txn<ByteBuffer> transaction = environment.txnWrite()) {
            for (Column column : List.of(Column.PAGES, Column.VALUES)) {
                source.scanRange(
                        column,
                        new byte[0],
                        new byte[] {-1},
                        (key, value) -> putEntry(
                                transaction,
                                new StoredEntry(column, Bytes.wrap(key), Bytes.wrap(value)),
                                PutFlags.MDB_APPEND));
            }
            transaction.commit();
        }
    }

    /** Syncs, because LMDB can be corrupted by power loss otherwise. */
    void commitEntries(List<StoredEntry> entries) {
        try (Txn<ByteBuffer> transaction = environment.txnWrite()) {
            entries.forEach(entry -> putEntry(transaction, entry));
            transaction.commit();
        }
    }

    ProofNode proveBucket(TopTree topTree, BucketQuery bucket) {
        Hash bucketHash = topTree.getBucketHash(bucket.bucketIndex());
        if (bucketHash.equals(TreeHashes.EMPTY_BUCKET)) {
            return new ProofNode.EmptyBucket();
        }
        byte[] rootPageKey = KeySpace.PAGES.encodeBucketKey(TreeId.DATA, topTree.getBucketBits(), bucket.bucketIndex());
        try (Txn<ByteBuffer> transaction = environment.txnRead()) {
            PageSource pages = new PageSource() {
                @Override
                public byte[] readLeafLog() {
                    return new byte[0];
                }

                @Override
                public byte[] readRootPage() {
                    return readEntry(transaction, rootPageKey);
                }

                @Override
                public byte[] readChildPage(Hash subtreeHash) {
                    return readEntry(transaction, KeySpace.encodeChildPageKey(rootPageKey, subtreeHash));
                }

                @Override
                public RuntimeException reportCorruption(String cause) {
                    return new StoreCorruptionException(cause);
                }
            };
            return TrieProver.proveRanges(
                    LeafLog.replayLog(pages, bucketHash).editor().getRoot(),
                    bucket.query().ranges(),
                    leaves -> readValues(transaction, leaves));
        }
    }

    private List<Bytes> readValues(Txn<ByteBuffer> transaction, List<TrieLeaf> leaves) {
        List<Bytes> values = new ArrayList<>();
        try (Cursor<ByteBuffer> cursor = database.openCursor(transaction)) {
            boolean positioned = false;
            for (TrieLeaf leaf : leaves) {
                Bytes value = leaf.inlineValue();
                if (value == null) {
                    positioned = positioned
                            ? cursor.next()
                            : cursor.get(
                                    fillBuffer(keyBuffer, KeySpace.encodeValueKey(TreeId.DATA, leaf.key())),
                                    GetOp.MDB_SET_KEY);
                    value = Bytes.wrap(decompressor.decompress(copyBytes(cursor.val()), leaf.valueLength()));
                    checkState(
                            TreeHashes.hashValue(value).equals(leaf.valueHash()), "Value of %s is corrupt", leaf.key());
                }
                values.add(value);
            }
        }
        return values;
    }

    private boolean putEntry(Txn<ByteBuffer> transaction, StoredEntry entry, PutFlags... flags) {
        byte[] value = entry.value().array();
        return database.put(
                transaction,
                fillBuffer(keyBuffer, entry.key().array()),
                fillBuffer(valueBuffer, entry.column() == Column.VALUES ? compressor.compress(value) : value),
                flags);
    }

    private byte[] readEntry(Txn<ByteBuffer> transaction, byte[] key) {
        return copyBytes(database.get(transaction, fillBuffer(keyBuffer, key)));
    }

    private static ByteBuffer fillBuffer(ByteBuffer buffer, byte[] content) {
        return buffer.clear().put(content).flip();
    }

    private static byte[] copyBytes(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(bytes);
        return bytes;
    }

    @Override
    public void close() {
        environment.close();
        compressor.close();
        decompressor.close();
    }
}

package com.finchpost.store;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.engine.Column;
import com.finchpost.store.engine.Engine;
import com.finchpost.store.engine.EngineBatch;
import com.finchpost.store.engine.KeySpace;
import com.finchpost.store.engine.TableFile;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes corrupt data from a closed store. Overwriting the affected records is not enough: every compaction that reads
 * a corrupt block fails and stops all writes. So the whole file is dropped, with every bucket in its key range.
 */
final class CorruptionRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(CorruptionRecovery.class);

    private CorruptionRecovery() {}

    static void discardCorruptData(Path directory, StoreOptions options, List<Bytes> corruptKeys) {
        try (Engine engine = Engine.openWithoutCompaction(directory, options.writeBufferBytes())) {
            dropCorruptFiles(engine, options.bucketBits(), corruptKeys);
        } catch (StoreCorruptionException e) {
            LOGGER.warn("Discarding all of store {}: {}", directory, e.getMessage());
            MerkleStore.destroy(directory);
        }
    }

    private static void dropCorruptFiles(Engine engine, int bucketBits, List<Bytes> corruptKeys) {
        List<TableFile> corruptFiles = TableFile.listFiles(engine).stream()
                .filter(TableFile::isCorrupt)
                .toList();
        if (corruptFiles.stream().anyMatch(file -> file.getColumn() == Column.METADATA)) {
            throw new StoreCorruptionException("a metadata file is corrupt");
        }
        // The tombstones are durable first: dropping a file would otherwise expose older versions of its keys.
        engine.getWriter().writeBatch(Durability.SYNC, batch -> {
            corruptFiles.forEach(
                    file -> deleteOverlappingBuckets(batch, bucketBits, file.getFirstKey(), file.getLastKey()));
            corruptKeys.forEach(key -> deleteOverlappingBuckets(batch, bucketBits, key.array(), key.array()));
        });
        corruptFiles.forEach(TableFile::dropFilesInKeyRange);
        List<Path> corruptPaths = corruptFiles.stream().map(TableFile::getPath).toList();
        if (TableFile.listFiles(engine).stream().map(TableFile::getPath).anyMatch(corruptPaths::contains)) {
            throw new StoreCorruptionException(
                    "one of the corrupt files " + corruptPaths + " cannot be dropped by itself");
        }
        LOGGER.warn(
                "Discarded the buckets of {} corrupt entries and of the files {}", corruptKeys.size(), corruptPaths);
    }

    private static void deleteOverlappingBuckets(
            EngineBatch batch, int dataBucketBits, byte[] firstKey, byte[] lastKey) {
        for (TreeId tree : TreeId.values()) {
            int bucketBits = tree == TreeId.DATA ? dataBucketBits : 0;
            for (KeySpace keySpace : KeySpace.values()) {
                int fromBucket = Math.max(0, keySpace.decodeBucketIndex(tree, bucketBits, firstKey));
                int toBucket = Math.min(1 << bucketBits, keySpace.decodeBucketIndex(tree, bucketBits, lastKey) + 1);
                if (fromBucket < toBucket) {
                    KeySpace.deleteBuckets(batch, tree, bucketBits, fromBucket, toBucket);
                }
            }
        }
    }
}

package com.finchpost.store.engine;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;

/** Approximates the bytes that a column's table files need for a sorted sequence of entries. */
final class TableSizeCounter {
    private final Column column;
    private final ByteArrayOutputStream block = new ByteArrayOutputStream();
    private long byteCount;

    TableSizeCounter(Column column) {
        this.column = column;
    }

    void addEntry(byte[] key, byte[] value) {
        if (column != Column.VALUES) {
            byteCount += key.length + value.length;
            return;
        }
        block.writeBytes(key);
        block.writeBytes(value);
        if (block.size() >= EngineOptions.VALUE_BLOCK_BYTES) {
            byteCount = countBytes();
            block.reset();
        }
    }

    long countBytes() {
        return block.size() == 0
                ? byteCount
                : byteCount + Zstd.compress(block.toByteArray(), SharedResources.FAST_ZSTD.level()).length;
    }
}

package com.finchpost.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.protocol.tree.RecordKey;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Expected failures for the README's known issues. Each test passes only while its last assertion fails. */
class KnownIssuesTest {
    private static final int VALUE_BYTES = 10_000;

    @Test
    void sizeThatStartsASplitExcludesOverwrittenValues(@TempDir Path directory) {
        Random random = new Random(1);
        RecordKey key = RecordKey.of("a", "score");
        try (MerkleStore store = MerkleStore.open(directory.resolve("store"), StoreOptions.forMirror(4))) {
            StoreFixtures.commitRecords(store, Map.of(key, StoreFixtures.createRandomBytes(random, VALUE_BYTES)));
            // The snapshot keeps the first value through any compaction, and the checkpoint flushes both.
            try (StoreSnapshot _ = store.openSnapshot()) {
                StoreFixtures.commitRecords(store, Map.of(key, StoreFixtures.createRandomBytes(random, VALUE_BYTES)));
                store.createCheckpoint(directory.resolve("checkpoint"));
                long estimatedBytes = store.estimateFlushedBytes(0, 16);

                assertThrows(
                        AssertionError.class, () -> assertThat(estimatedBytes).isLessThan(VALUE_BYTES * 3 / 2));
            }
        }
    }
}

package com.finchpost.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.tree.RecordKey;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LiveSizeTest {
    private static final int VALUE_BYTES = 10_000;

    private final Random random = new Random(1);

    @TempDir
    private Path directory;

    @Test
    void sizeThatStartsASplitExcludesOverwrittenValues() throws Exception {
        RecordKey key = RecordKey.of("a", "score");
        try (MerkleStore store = MerkleStore.open(directory.resolve("store"), StoreOptions.forMirror(4))) {
            StoreFixtures.commitRecords(store, Map.of(key, StoreFixtures.createRandomBytes(random, VALUE_BYTES)));
            // The snapshot keeps the first value through any compaction, and the checkpoint flushes both.
            try (StoreSnapshot _ = store.openSnapshot()) {
                StoreFixtures.commitRecords(store, Map.of(key, StoreFixtures.createRandomBytes(random, VALUE_BYTES)));
                store.createCheckpoint(directory.resolve("checkpoint"));

                assertThat(store.measureLiveBytes(0, 16)).isCloseTo(VALUE_BYTES, withinPercentage(10));
            }
        }
    }

    @Test
    void liveSizeOfCompressibleValuesMatchesTheirTableFiles() throws Exception {
        Map<RecordKey, Bytes> records = new HashMap<>();
        for (int index = 0; index < 2000; index++) {
            records.put(
                    RecordKey.of("company-" + index % 50, "review/" + index),
                    Bytes.wrap(Arrays.copyOf(
                            StoreFixtures.createRandomBytes(random, 400).array(), 1500)));
        }
        try (MerkleStore store = MerkleStore.open(directory.resolve("store"), StoreOptions.forOrigin(4))) {
            StoreFixtures.commitRecords(store, records);
            store.createCheckpoint(directory.resolve("checkpoint"));

            assertThat(store.measureLiveBytes(0, 16))
                    .isCloseTo(store.estimateFlushedBytes(0, 16), withinPercentage(10));
        }
    }
}

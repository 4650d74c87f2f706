package com.finchpost.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.store.Durability;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackgroundWriteTest {
    @Test
    void resultShowsTheChangesBeforeAndAfterTheyAreWritten(@TempDir Path directory) {
        try (Engine engine = Engine.open(directory, 1 << 20)) {
            List<byte[]> keys = IntStream.range(0, 6)
                    .mapToObj(index -> new byte[] {(byte) index})
                    .toList();
            engine.getWriter()
                    .writeBatch(
                            Durability.BUFFERED,
                            batch -> keys.forEach(key -> batch.put(Column.METADATA, key, new byte[] {1})));
            EngineBatch batch = new EngineBatch();
            batch.putOrDelete(Column.METADATA, keys.get(0), null);
            batch.deleteRange(Column.METADATA, keys.get(2), keys.get(5));
            batch.deleteRange(Column.PAGES, keys.get(0), keys.get(5));
            batch.put(Column.METADATA, keys.get(3), new byte[] {2});
            Map<Integer, Integer> expected = Map.of(1, 1, 3, 2, 5, 1);

            BackgroundWrite write;
            // The writer's lock delays the write.
            synchronized (engine.getWriter()) {
                write = new BackgroundWrite(engine, batch, () -> {});
                assertThat(readEntries(write, keys)).isEqualTo(expected);
            }
            write.waitForCompletion();
            assertThat(readEntries(write, keys)).isEqualTo(expected);
        }
    }

    private static Map<Integer, Integer> readEntries(BackgroundWrite write, List<byte[]> keys) {
        Map<Integer, Integer> entries = new HashMap<>();
        try (EngineSnapshot result = write.openResult()) {
            result.getAllMetadata(keys, (key, value) -> entries.put((int) key[0], (int) value[0]));
            for (byte[] key : keys) {
                byte[] value = result.get(Column.METADATA, key);
                assertThat(value == null ? null : (Integer) (int) value[0]).isEqualTo(entries.get((int) key[0]));
            }
        }
        return entries;
    }
}

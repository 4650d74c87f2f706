package com.finchpost.store.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.tree.RecordKey;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexWriterTest {
    @TempDir
    private Path directory;

    @Test
    void spilledEntriesKeepTheirOrderAndLeaveNoFile() {
        List<RecordKey> keys = writeCompany(100);

        // Each review has three entries; the others are the summary and the score.
        assertThat(keys).hasSize(4 * 300 + 2).isSorted().isEqualTo(writeCompany(Integer.MAX_VALUE));
        assertThat(directory).isEmptyDirectory();
    }

    private List<RecordKey> writeCompany(int maxBufferedBytes) {
        List<RecordKey> keys = new ArrayList<>();
        IndexWriter writer = new IndexWriter((key, _) -> keys.add(key), directory, maxBufferedBytes);
        for (int id = 100; id < 400; id++) {
            writer.appendRecord(
                    RecordKey.of("shop.example", "review/" + id),
                    Bytes.ofUtf8(
                            "{\"rating\": %d, \"language\": \"%s\"}".formatted(id % 5, id % 3 == 0 ? "de" : "en")));
        }
        writer.appendRecord(RecordKey.of("shop.example", "score"), Bytes.ofUtf8("4"));
        writer.finishCompany();
        return keys;
    }
}

package com.finchpost.origin;

import static com.finchpost.origin.OriginCluster.COMPANY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.protocol.write.Operation;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Expected failures for the README's known issues. Each test passes only while its last assertion fails. */
class KnownIssuesTest {
    @Test
    void putWithoutGuardsCannotUndoATakedown(@TempDir Path directory) throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 1)) {
            cluster.writeOperation("origin-0", Operation.ofDelete(COMPANY, "review/1"));
            long version = cluster.writeOperation("origin-0", Operation.ofPut(COMPANY, "review/1", "again"));
            Map<String, String> records = cluster.readCompany("origin-0", version);

            assertThrows(AssertionError.class, () -> assertThat(records).doesNotContainKey("review/1"));
        }
    }
}

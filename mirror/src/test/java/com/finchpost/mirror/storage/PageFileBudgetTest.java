package com.finchpost.mirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.replica.NodeCache;
import com.finchpost.store.DiskQuota;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageFileBudgetTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
                ,    0, 9223372036854775807
            2000,    0, 700
            2000, 2300, 400
            1000,    0, 0
            """)
    void fileGetsWhatTheStoreAndItsCompactionsLeave(
            @Nullable Long quotaBytes, long reservedBytes, long expectedBytes, @TempDir Path directory)
            throws IOException {
        for (String name : List.of("store", NodeCache.DIRECTORY_NAME)) {
            Files.write(directory.resolve(name), new byte[1000]);
        }
        DiskQuota quota = quotaBytes == null ? null : new DiskQuota(directory, quotaBytes);

        assertThat(PageFileBudget.computeBytes(quota, () -> reservedBytes)).isEqualTo(expectedBytes);
    }
}

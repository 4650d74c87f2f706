package com.finchpost.mirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.store.DiskQuota;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileCacheBudgetTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            1500,        1000,    ,     , 170
            1500,        1200,    ,     , 0
            50000000000, 1000,    ,     , 1073741824
            1500,        1000,   0,     , 0
            1500,        1000, 900,     , 900
            1500,        1000, 900, 2000, 400
            1500,        1000,    , 1200, 0
            """)
    void budgetFollowsTheStoreOrTheSettingWithinTheQuota(
            long valueBytes,
            long storeBytes,
            @Nullable Long configuredBytes,
            @Nullable Long quotaBytes,
            long expectedBytes,
            @TempDir Path directory)
            throws IOException {
        for (String name : List.of("store", FileCacheBudget.FILE_NAME)) {
            try (var sparseFile = new RandomAccessFile(directory.resolve(name).toFile(), "rw")) {
                sparseFile.setLength(storeBytes);
            }
        }
        DiskQuota quota = quotaBytes == null ? null : new DiskQuota(directory, quotaBytes);

        assertThat(FileCacheBudget.computeBytes(valueBytes, storeBytes, configuredBytes, quota))
                .isEqualTo(expectedBytes);
    }
}

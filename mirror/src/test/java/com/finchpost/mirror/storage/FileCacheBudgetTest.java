package com.finchpost.mirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileCacheBudgetTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            1000,           ,     , 200
            50000000000,    ,     , 1073741824
            1000,          0,     , 0
            1000,        900,     , 900
            1000,        900, 2000, 400
            1000,           , 1200, 0
            """)
    void budgetFollowsTheStoreOrTheSettingWithinTheQuota(
            long storeBytes, @Nullable Long configuredBytes, @Nullable Long quotaBytes, long expectedBytes) {
        assertThat(FileCacheBudget.computeBytes(storeBytes, configuredBytes, quotaBytes))
                .isEqualTo(expectedBytes);
    }
}

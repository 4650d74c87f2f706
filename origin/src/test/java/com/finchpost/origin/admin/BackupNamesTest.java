package com.finchpost.origin.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.codec.Json;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupNamesTest {
    @ParameterizedTest
    @ValueSource(strings = {"..", "../escaped", "store/../../escaped", "/escaped", ""})
    void backupWhoseFileNameIsAPathIsRefused(String fileName) {
        byte[] response = Json.encode(Map.of("id", "backup", "file_sizes", Map.of(fileName, 1)));

        assertThatThrownBy(() -> Json.decode(response, AdminApi.Backup.class))
                .hasMessageContaining("backup file name '%s' is invalid", fileName);
    }
}

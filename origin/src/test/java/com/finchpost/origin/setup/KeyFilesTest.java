package com.finchpost.origin.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.trust.TrustPolicy;
import com.finchpost.protocol.trust.TrustRoot;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyFilesTest {
    private final SigningKey offlineKey = SigningKey.generate("offline");
    private final TrustRoot root = TrustRoot.sign(
            new TrustPolicy(
                    "test",
                    2,
                    false,
                    1,
                    SigningKey.generate("online").getVerifierKey(),
                    List.of(offlineKey.getVerifierKey())),
            List.of(offlineKey));

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"%s", "%s\r", "%s\r\n", "\uFEFF%s\r\n", "\r\n%s\r\n\r\n"})
    void trustRootIsReadAsAnEditorSavesIt(String template) throws IOException {
        String text = template.formatted(root.getEncoded().toUtf8().strip().replace("\n", "\r\n"));
        Path file = Files.writeString(directory.resolve("next.trust"), text);

        assertThat(KeyFiles.readTrustRoot(file).getEncoded()).isEqualTo(root.getEncoded());
    }

    @Test
    void errorForUtf16NamesTheFileAndTheExpectedEncoding() throws IOException {
        Path file = Files.writeString(
                directory.resolve("next.trust"), root.getEncoded().toUtf8(), StandardCharsets.UTF_16);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> KeyFiles.readTrustRoot(file))
                .withMessageContainingAll("next.trust", "UTF-8");
    }
}

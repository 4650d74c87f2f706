package com.finchpost.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonLinesTest {
    record Item(String text) {}

    @Test
    void byteOrderMarkCarriageReturnsAndBlankLinesAreIgnored() throws IOException {
        assertThat(readTexts("\uFEFF{\"text\":\"a\"}\r\n\r\n \t\n{\"text\":\"b\"}"))
                .containsExactly("a", "b");
        assertThat(readTexts("\uFEFF\r\n{\"text\":\"a\"}\n\n")).containsExactly("a");
        assertThat(readTexts("")).isEmpty();
    }

    @Test
    void lineLongerThanTheReadBufferIsReadWhole() throws IOException {
        String text = "x".repeat(600_000);

        assertThat(readTexts(("{\"text\":\"" + text + "\"}\n").repeat(2))).containsExactly(text, text);
    }

    @Test
    void errorsCountBlankLines() {
        assertThatThrownBy(() -> readTexts("{\"text\":\"a\"}\n\n{\"text\":\n")).hasMessageStartingWith("line 3: ");
        assertThatThrownBy(() -> readTexts("\n" + "x".repeat(2_000_000)))
                .hasMessageStartingWith("line 2: longer than the limit");
    }

    private static List<String> readTexts(String input) throws IOException {
        var lines = new JsonLines(new ByteArrayInputStream(input.getBytes(UTF_8)), 1_000_000);
        List<String> texts = new ArrayList<>();
        for (JsonLines.Line line = lines.readLine(); line != null; line = lines.readLine()) {
            texts.add(line.parse(Item.class, Item::text));
        }
        return texts;
    }
}

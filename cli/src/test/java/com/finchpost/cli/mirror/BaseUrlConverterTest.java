package com.finchpost.cli.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BaseUrlConverterTest {
    @Test
    void pastedUrlKeepsOnlyTheCaseOfItsPath() {
        assertThat(new BaseUrlConverter().convert(" HTTPS://Mirror.Example:8443/Path\r"))
                .hasToString("https://mirror.example:8443/Path");
    }

    @ParameterizedTest
    @ValueSource(strings = {"mirror.example", "127.0.0.1:8443", "https://mirror example", "https://mirror.example:x"})
    void invalidUrlNamesTheExpectedForm(String text) {
        assertThatThrownBy(() -> new BaseUrlConverter().convert(text)).hasMessageContainingAll(text, "https://HOST");
    }
}

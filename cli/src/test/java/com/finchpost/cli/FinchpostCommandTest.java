package com.finchpost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FinchpostCommandTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            origin status --confg admin.json,        --confg
            origin status --config admin.json --jsn, --jsn
            origin status,                           --config
            mirror join - --ur=x --region=europe,    --ur=x
            mirror jion,                             jion
            """)
    void usageErrorNamesTheArgument(String arguments, String expectedName) {
        CommandResult result = CommandResult.runCommand((Object[]) arguments.split(" ", -1));

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.errors().lines().findFirst().orElseThrow()).contains(expectedName);
    }
}

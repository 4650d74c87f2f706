package com.finchpost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.store.StoreException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine.Command;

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

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"format": 1,\\n\\n"token": "t",}    | line 3: .*invalid JSON
            {\\n// comment\\n}                   | line 2: .*comment\\? \\(read as
            {"format": NaN}                    | token 'NaN' \\(read as
            {"format": 1, "origins": [{}]}     | expected a string \\(read as admin config\\)
            """)
    void invalidConfigurationNamesTheLineOrTheKindOfFile(
            String content, String expectedPattern, @TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("admin.json"), content.translateEscapes());

        assertThat(CommandResult.runCommand("origin", "status", "--config", file)
                        .errors())
                .contains(file.toString())
                .containsPattern(expectedPattern);
    }

    @Test
    void directoryInPlaceOfAConfigurationIsNamed(@TempDir Path directory) {
        assertThat(CommandResult.runCommand("origin", "run", "--config", directory)
                        .errors())
                .contains(directory + " is a directory");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            review add --config=admin.json shop.example --value=       | the review is empty
            review add --config=admin.json shop.example --file=src     | src is a directory
            mirror join pom.xml --url=http://localhost --region=europe | mirror join - < pom.xml
            """)
    void invalidInputIsRefusedBeforeAnyRequest(String arguments, String expectedMessage) {
        CommandResult result = CommandResult.runCommand((Object[]) arguments.split(" ", -1));

        assertThat(result.exitCode()).isOne();
        assertThat(result.errors()).contains(expectedMessage);
    }

    @Command(name = "fail", description = "Throw the exception of a store on a full disk.")
    static final class StoreFailureCommand implements Runnable {
        @Override
        public void run() {
            throw new StoreException("No space left on device");
        }
    }

    @Test
    void storeFailureIsReportedWithoutAStackTrace() {
        StringWriter errors = new StringWriter();

        int exitCode = FinchpostCommand.createCommandLine(List.of(StoreFailureCommand.class), "fail"::equals)
                .setErr(new PrintWriter(errors, true))
                .execute("fail");

        assertThat(exitCode).isOne();
        assertThat(errors.toString().lines()).containsExactly("finchpost: No space left on device");
    }

    @Test
    void helpCommandDescribesASubcommand() {
        assertThat(CommandResult.runSuccessfully("help", "lookup")).contains("--reviews");
    }

    @Test
    void httpsUrlWithoutACertificateCausesAWarning(@TempDir Path directory) throws IOException {
        Path specFile = Files.writeString(directory.resolve("network.json"), """
                {"format": 1, "network_id": "test.example", "origins": [{"id": "a", "region": "r",
                 "url": "https://127.0.0.1:3", "server": {"listen": "127.0.0.1:3"}, "peer_address": "127.0.0.1:2"}]}
                """);

        assertThat(CommandResult.runSuccessfully(
                        "network",
                        "create",
                        "--defer-import",
                        "--spec",
                        specFile,
                        "--directory",
                        directory.resolve("network")))
                .contains("Warning: a has an https url");
    }

    @Test
    void fileNameInPlaceOfTheAuthorityCertificateCreatesNoNetwork(@TempDir Path directory) throws IOException {
        Path specFile = Files.writeString(directory.resolve("network.json"), """
                {"format": 1, "network_id": "test.example", "ca_certificate": "ca.pem", "origins": [{"id": "a", "region": "r",
                 "url": "http://127.0.0.1:3", "server": {"listen": "127.0.0.1:3"}, "peer_address": "127.0.0.1:2"}]}
                """);
        Path network = directory.resolve("network");

        assertThat(CommandResult.runCommand(
                                "network", "create", "--defer-import", "--spec", specFile, "--directory", network)
                        .errors())
                .contains("ca_certificate must be the PEM text");
        assertThat(network).doesNotExist();
    }
}

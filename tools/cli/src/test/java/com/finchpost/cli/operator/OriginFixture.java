package com.finchpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.cli.CommandResult;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.OriginCluster;
import com.finchpost.origin.TestSpecs;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyRecord;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.tools.cli.ToolCommands;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A network of one origin node in this JVM, and the commands that use it. */
final class OriginFixture implements AutoCloseable {
    private final Path directory;
    private final NetworkSpec spec;
    private @Nullable OriginCluster origins;

    OriginFixture(Path directory) throws IOException {
        this.directory = directory;
        spec = TestSpecs.createNetworkSpec(
                List.of(TestSpecs.createNodeSpec("a", directory.resolve("run"))),
                List.of(),
                true,
                new OriginSettings(50, 0, 0, null));
        JsonFiles.writeFile(directory.resolve("network.json"), spec);
    }

    CommandResult createNetwork(Path recordsFile, Object... options) {
        return CommandResult.runCommand(ObjectArrays.concat(listCreateArguments(recordsFile), options, Object.class));
    }

    Object[] listCreateArguments(Object recordsFile) {
        return new Object[] {
            "network",
            "create",
            "--spec=" + directory.resolve("network.json"),
            "--directory=" + directory.resolve("network"),
            "--import=" + recordsFile
        };
    }

    OriginFixture startNetwork(String records, Object... options) throws Exception {
        CommandResult created = createNetwork(writeFile(records), options);
        assertThat(created.exitCode()).as("%s", created).isZero();
        origins = new OriginCluster(directory.resolve("network")).startNodes(spec);
        await().atMost(Duration.ofMinutes(1))
                .until(() -> runCommand("origin", "status").exitCode() == 0);
        return this;
    }

    AdminClient getAdminClient() {
        return origins.admin;
    }

    String getConfigOption() {
        return "--config=" + getConfigFile();
    }

    Path getConfigFile() {
        return directory.resolve("network/admin.json");
    }

    /** Runs a command with the operator's credential. */
    CommandResult runCommand(Object... arguments) {
        return CommandResult.runCommand(ObjectArrays.concat(arguments, getConfigOption()));
    }

    String runSuccessfully(Object... arguments) {
        return CommandResult.runSuccessfully(ObjectArrays.concat(arguments, getConfigOption()));
    }

    /** Looks {@code company} up at a version that has every earlier write. */
    JsonNode lookupCompany(String company) throws IOException {
        String written = runSuccessfully("write", writeFile(formatEdit(Operation.ofPut("barrier.test", "score", "1"))));
        long version = Json.MAPPER.readTree(written).get("version").longValue();
        return await().atMost(Duration.ofMinutes(1))
                .until(
                        () -> Json.MAPPER.readTree(CommandResult.runSuccessfully(listLookupArguments(company))),
                        page -> page.get("version").longValue() >= version);
    }

    Object[] listLookupArguments(String company) {
        return new Object[] {
            "lookup",
            "--config=" + directory.resolve("network/client.json"),
            "--state=" + directory.resolve("state"),
            "--json",
            company
        };
    }

    Path writeFile(String content) throws IOException {
        return Files.writeString(Files.createTempFile(directory, "input", ".jsonl"), content);
    }

    static String formatRecord(String company, String key, String value) {
        return Json.encodeLine(new CompanyRecord(company, key, value)) + "\n";
    }

    static String formatEdit(Operation... operations) {
        return Json.encodeLine(Transaction.of(operations)) + "\n";
    }

    static void assertFails(CommandResult result, String... expectedFragments) {
        assertThat(result.exitCode()).as("%s", result).isOne();
        assertThat(result.errors()).contains(expectedFragments).doesNotContain("\tat ");
    }

    /** Prepares the command as a process of its own, for tests of signals and file descriptors. */
    static ProcessBuilder createProcess(Object... arguments) {
        return new ProcessBuilder(Stream.concat(
                        Stream.of(
                                ProcessHandle.current().info().command().orElseThrow(),
                                "-XX:TieredStopAtLevel=1",
                                "-cp",
                                System.getProperty("java.class.path"),
                                ToolCommands.class.getName()),
                        Stream.of(arguments).map(Object::toString))
                .toList());
    }

    @Override
    public void close() throws IOException {
        if (origins != null) {
            origins.stopNodes();
        }
    }
}

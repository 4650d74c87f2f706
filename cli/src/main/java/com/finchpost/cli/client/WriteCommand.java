package com.finchpost.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.cli.terminal.TerminalText;
import com.finchpost.client.write.WriteClient;
import com.finchpost.files.InputFiles;
import com.finchpost.files.JsonFiles;
import com.finchpost.files.JsonLines;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteRequest;
import com.finchpost.protocol.write.WriteResult.Outcome;
import com.finchpost.transport.EventLoops;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "write",
        description = "Apply a JSON Lines file of transactions in order. Nothing is sent unless every line is valid.")
public final class WriteCommand extends PrintingCommand implements Callable<Integer> {

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The network's admin.json.")
    private Path configFile;

    @Option(
            names = "--id-prefix",
            paramLabel = "TEXT",
            description = "Derive missing ids from TEXT, so that running the same file again applies nothing twice.")
    private @Nullable String idPrefix;

    @Option(names = "--retry-seconds", paramLabel = "SECONDS", description = "How long to retry each batch.")
    private long retrySeconds = WriteClient.DEFAULT_RETRY_DURATION.toSeconds();

    @Parameters(paramLabel = "EDITS", description = "One transaction per line, or - for standard input.")
    private Path editsFile;

    /** The output for one transaction. */
    record ResultLine(
            Outcome outcome,
            @JsonInclude @Nullable Long version,
            String id,
            @Nullable String reason) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        AdminConfig config = JsonFiles.readFile(configFile, AdminConfig.class);
        // The input may be a pipe or larger than memory, so validated lines wait in an unlinked file.
        try (FileChannel spool =
                FileChannel.open(Files.createTempFile("finchpost-write", null), READ, WRITE, DELETE_ON_CLOSE)) {
            validateInput(Channels.newWriter(spool, UTF_8));
            return sendTransactions(
                    config,
                    new BufferedReader(Channels.newReader(spool.position(0), UTF_8))
                            .lines()
                            .map(line -> Json.decode(line.getBytes(UTF_8), Transaction.class))
                            .iterator());
        }
    }

    private void validateInput(Writer spool) throws IOException {
        try (InputStream input = InputFiles.openInput(editsFile)) {
            JsonLines lines = new JsonLines(input, WriteRequest.MAX_BODY_BYTES);
            long index = 0;
            for (JsonLines.Line line = lines.readLine(); line != null; line = lines.readLine()) {
                String defaultId = idPrefix == null ? null : WriteClient.formatId(idPrefix, index++);
                Transaction valid = line.parse(Transaction.class, parsed -> validateTransaction(parsed, defaultId));
                spool.append(Json.encodeLine(valid)).append('\n');
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    TerminalText.escapeControls(editsFile + ": " + e.getMessage()) + "; nothing was written", e);
        }
        spool.flush();
    }

    private static Transaction validateTransaction(Transaction parsed, @Nullable String defaultId) {
        Transaction transaction = parsed.id() == null && defaultId != null ? parsed.withId(defaultId) : parsed;
        var _ = transaction.toMutations();
        return transaction;
    }

    private int sendTransactions(AdminConfig config, Iterator<Transaction> transactions) throws InterruptedException {
        String randomPrefix = UUID.randomUUID().toString();
        Multiset<Outcome> outcomes = EnumMultiset.create(Outcome.class);
        PrintWriter errors = getErrorOutput();
        try (EventLoops eventLoops = EventLoops.create(1);
                WriteClient client = WriteClient.create(config, eventLoops, Duration.ofSeconds(retrySeconds))) {
            client.streamTransactions(transactions, randomPrefix, result -> {
                var line = new ResultLine(result.outcome(), result.version(), result.id(), result.reason());
                getOutput().println(Json.encodeLine(line));
                boolean isFirstOfOutcome = outcomes.add(result.outcome(), 1) == 0;
                if (isFirstOfOutcome && result.reason() != null) {
                    errors.printf(
                            "finchpost: transaction %s: %s%n",
                            outcomes.size(), TerminalText.escapeControls(result.reason()));
                }
            });
        }
        if (outcomes.isEmpty()) {
            errors.println("finchpost: " + editsFile + " holds no transactions");
        }
        if (outcomes.contains(Outcome.UNKNOWN)) {
            errors.printf(
                    "finchpost: %s of %s outcomes are unknown; to resolve them, run the same file with --id-prefix %s%n",
                    outcomes.count(Outcome.UNKNOWN), outcomes.size(), requireNonNullElse(idPrefix, randomPrefix));
        }
        return outcomes.count(Outcome.ACKNOWLEDGED) == outcomes.size() ? 0 : 1;
    }
}

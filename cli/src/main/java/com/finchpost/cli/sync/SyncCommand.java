package com.finchpost.cli.sync;

import com.finchpost.cli.terminal.CredentialFiles;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.cli.terminal.TakedownOptions;
import com.finchpost.cli.terminal.TextTable;
import com.finchpost.client.write.WriteClient;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.admin.RecordClient;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.transport.EventLoops;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "sync", description = "Keep the network equal to a PostgreSQL database.")
public final class SyncCommand extends PrintingCommand {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final int MAX_LISTED_ROW_COUNT = 1000;

    private boolean hasStarted;
    private String lastNotice = "";

    /** The option that names {@code sync.json}. */
    static final class ConfigOption {
        @Option(names = "--config", required = true, paramLabel = "FILE", description = "The sync.json.")
        private Path file;

        SyncConfig readConfig() throws IOException {
            return JsonFiles.readFile(file, SyncConfig.class);
        }

        /** The caller closes the result. */
        SyncState openState() throws IOException, SQLException {
            SyncState state = new SyncState(readConfig());
            try {
                state.requireTables();
                state.commit();
                return state;
            } catch (SQLException | IllegalStateException e) {
                state.close();
                throw e;
            }
        }
    }

    @Command(name = "postgres", description = "Send the tables, and then their changes, until terminated.")
    void runConnector(@Mixin ConfigOption option) throws IOException, SQLException, InterruptedException {
        SyncConfig config = option.readConfig();
        SyncMetrics metrics = new SyncMetrics();
        HttpServer server = config.metricsListen() == null ? null : metrics.startServer(config.metricsListen());
        try (EventLoops eventLoops = EventLoops.create(1)) {
            while (true) {
                try {
                    // A restore can replace the credential file.
                    AdminConfig credential =
                            CredentialFiles.readCredential(option.file.resolveSibling(config.credential()));
                    connectAndFollow(config, credential, eventLoops, metrics);
                } catch (SQLException
                        | IOException
                        | UncheckedIOException
                        | CompletionException
                        | IllegalArgumentException e) {
                    if (!hasStarted) {
                        throw e;
                    }
                    printChangedNotice("retrying after a failure: " + e.getMessage());
                }
                Thread.sleep(RETRY_DELAY);
            }
        } finally {
            if (server != null) {
                server.stop(0);
            }
        }
    }

    @Command(name = "status", description = "List the rows that were not sent. Exits 1 if there are any.")
    int printStatus(@Mixin ConfigOption option) throws IOException, SQLException {
        try (SyncState state = option.openState()) {
            Map<SyncState.Status, Long> counts = state.countUnsent();
            List<SyncState.UnsentRow> rows = state.listUnsent(MAX_LISTED_ROW_COUNT);
            if (!rows.isEmpty()) {
                TextTable table = new TextTable("COMPANY", "KEY", "STATUS", "REASON");
                rows.forEach(row -> table.addRow(row.company(), row.key(), row.status(), row.reason()));
                table.printTo(getOutput());
            }
            long rowCount = counts.values().stream().mapToLong(Long::longValue).sum();
            getOutput()
                    .printf(
                            "%d unsent rows, of which %d are held.%n",
                            rowCount, counts.getOrDefault(SyncState.Status.HELD, 0L));
            return rows.isEmpty() ? 0 : 1;
        }
    }

    @Command(name = "confirm", description = "Let the connector send the removals that it holds.")
    void confirmRemovals(@Mixin ConfigOption option, @Mixin TakedownOptions takedownOptions)
            throws IOException, SQLException {
        try (SyncState state = option.openState()) {
            long removalCount = state.countHeldRemovals();
            takedownOptions.confirmTakedown(removalCount, removalCount + " records");
            state.confirmHeld();
            state.commit();
            getOutput().printf("Confirmed %d removals.%n", removalCount);
        }
    }

    @Command(name = "reconcile", description = "Make the connector compare all rows with the network.")
    void requestReconciliation(@Mixin ConfigOption option) throws IOException, SQLException {
        try (SyncState state = option.openState()) {
            state.requestReconciliation();
            state.commit();
            getOutput().println("Requested a reconciliation. The connector logs its start and its end.");
        }
    }

    /** Returns only if another connector is running. */
    private void connectAndFollow(SyncConfig config, AdminConfig credential, EventLoops eventLoops, SyncMetrics metrics)
            throws SQLException, IOException, InterruptedException {
        try (Database source = Database.connect(config.database());
                SyncState state = new SyncState(config);
                RecordClient records = new RecordClient(credential);
                WriteClient writes = WriteClient.create(credential, eventLoops, WriteClient.DEFAULT_RETRY_DURATION)) {
            if (!hasStarted) {
                checkSetup(config, source, records);
            }
            boolean hasLock = state.tryAcquireLock();
            hasStarted = true;
            if (!hasLock) {
                printChangedNotice("waiting, because another connector named " + config.getName() + " is running");
                return;
            }
            ChangeWriter writer = new ChangeWriter(records, writes, state, metrics, this::printChangedNotice);
            new Connector(config, source, state, records, writer, metrics, this::printChangedNotice).followDatabase();
        }
    }

    /** Throws if a table, a privilege or the credential is wrong, which no retry would correct. */
    private static void checkSetup(SyncConfig config, Database source, RecordClient records)
            throws SQLException, IOException, InterruptedException {
        var _ = new SourceReader(source, config, SourceSchema.inspectSchema(source, config)).readChanges(List.of());
        source.commit();
        Database.connectForReplication(config.database()).close();
        var _ = records.fetchRecordStates(List.of());
    }

    private void printChangedNotice(String text) {
        if (!text.equals(lastNotice)) {
            lastNotice = text;
            printNotice(text);
        }
    }
}

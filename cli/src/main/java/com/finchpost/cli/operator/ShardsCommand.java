package com.finchpost.cli.operator;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.cli.terminal.TextTable;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.control.Sharding;
import com.finchpost.origin.directory.ShardStatus;
import com.finchpost.protocol.codec.Json;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "shards", description = "Show and split the shards.")
final class ShardsCommand extends PrintingCommand {
    @Command(name = "status", description = "Show the shards' number and size, and what a split waits for.")
    void showStatus(
            @Mixin AdminOptions options, @Option(names = "--json", description = "Print a JSON object.") boolean json)
            throws IOException, InterruptedException {
        try (AdminClient client = options.openClient()) {
            ShardStatus status = client.fetchShardStatus();
            if (json) {
                getOutput().println(Json.encodeLine(status));
            } else {
                printStatus(client, status);
            }
        }
    }

    @Command(name = "split", description = "Split the shards once the mirrors can follow. This cannot be undone.")
    void requestSplit(
            @Mixin AdminOptions options,
            @Option(names = "--force", description = "Split now, without waiting for outdated mirrors.") boolean force,
            @Parameters(paramLabel = "COUNT", description = "The new number of shards: a power of two up to 512.")
                    int shardCount)
            throws IOException, InterruptedException {
        try (AdminClient client = options.openClient()) {
            printStatus(client, client.requestSplit(shardCount, force));
        }
    }

    @Command(
            name = "cancel-split",
            description = "Withdraw a pending split. One that the shards' size requires is requested again.")
    void cancelSplit(@Mixin AdminOptions options) throws IOException, InterruptedException {
        try (AdminClient client = options.openClient()) {
            printStatus(client, client.cancelSplit());
        }
    }

    private void printStatus(AdminClient client, ShardStatus status) throws IOException, InterruptedException {
        getOutput()
                .printf(
                        "Shards: %d (at most %d)%nLargest shard: %,d bytes (max_shard_bytes is %,d)%n",
                        status.shardCount(),
                        status.maxShardCount(),
                        status.largestShardBytes(),
                        status.maxShardBytes());
        Sharding.PendingSplit pending = status.pendingSplit();
        if (pending != null) {
            getOutput().println("Pending split: into " + pending.shardCount() + " shards");
        }
        if (status.waitReason() != null) {
            getOutput().println("The split waits: " + status.waitReason());
        }
        if (pending != null && !pending.outdatedMirrorIds().isEmpty()) {
            TextTable table = new TextTable("OUTDATED MIRROR", "OPERATOR", "CONTACT");
            client.fetchOverview().mirrors().stream()
                    .filter(mirror ->
                            pending.outdatedMirrorIds().contains(mirror.entry().id()))
                    .forEach(mirror -> table.addRow(
                            mirror.entry().id(),
                            mirror.entry().operator(),
                            requireNonNullElse(mirror.getContact(), "-")));
            table.printTo(getOutput());
        }
    }
}

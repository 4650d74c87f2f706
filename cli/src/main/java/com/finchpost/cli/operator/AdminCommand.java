package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.toCollection;

import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.cli.terminal.TextTable;
import com.finchpost.files.DurableFiles;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.admin.AdminApi;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.control.OperatorCommand;
import com.finchpost.origin.control.SlowStart;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "admin",
        subcommands = {ShardsCommand.class, LocateRegionCommand.class},
        description = "Manage mirrors, regions, shards, invitations and credentials, and force erasure.")
public final class AdminCommand extends PrintingCommand {
    @Command(name = "invite", description = "Print a token with which a volunteer enrols a mirror.")
    void createInvitation(
            @Mixin AdminOptions options,
            @Option(
                            names = "--operator",
                            required = true,
                            paramLabel = "NAME",
                            description = "Who runs the mirror. A shard's copies go to distinct operators.")
                    String operator,
            @Option(
                            names = "--mirrors",
                            defaultValue = "1",
                            paramLabel = "COUNT",
                            description = "How many mirrors the token admits.")
                    int mirrorCount,
            @Option(
                            names = "--days",
                            defaultValue = "14",
                            paramLabel = "DAYS",
                            description = "How long the token is valid.")
                    int validDays,
            @Option(
                            names = "--shield",
                            description =
                                    "Admit shields, which sign time proofs. Only for machines that you run yourself.")
                    boolean admitsShields)
            throws IOException, InterruptedException {
        checkArgument(mirrorCount > 0 && validDays > 0, "--mirrors and --days must be at least 1");
        try (AdminClient client = options.openClient()) {
            getOutput()
                    .println(client.createInvitation(
                                    operator,
                                    mirrorCount,
                                    Instant.now().plus(Duration.ofDays(validDays)),
                                    admitsShields)
                            .encodeToken());
        }
    }

    @Command(name = "invitations", description = "List the invitations that are not exhausted.")
    void listInvitations(@Mixin AdminOptions options) throws IOException, InterruptedException {
        TextTable table = new TextTable("ID", "ROLE", "OPERATOR", "REMAINING", "EXPIRES");
        options.fetchOverview()
                .invitations()
                .forEach(invitation -> table.addRow(
                        invitation.getId(),
                        invitation.admitsShields() ? "shield" : "mirror",
                        invitation.operator(),
                        invitation.remainingCount(),
                        Instant.ofEpochMilli(invitation.expiresAtMillis())));
        table.printTo(getOutput());
    }

    @Command(name = "revoke-invitation", description = "Void an invitation. Mirrors that used it stay.")
    void revokeInvitation(@Mixin AdminOptions options, @Parameters(paramLabel = "ID") String id)
            throws IOException, InterruptedException {
        executeCommand(options, new OperatorCommand.RevokeInvitation(id), "Revoked invitation " + id);
    }

    @Command(name = "mirrors", description = "List the mirrors, with the reason for each status.")
    void listMirrors(
            @Mixin AdminOptions options,
            @Option(names = "--json", description = "Print one JSON object per mirror.") boolean json)
            throws IOException, InterruptedException {
        List<MirrorRecord> mirrors = options.fetchOverview().mirrors();
        if (json) {
            mirrors.forEach(mirror -> getOutput().println(Json.encodeLine(mirror)));
            return;
        }
        TextTable table = new TextTable("ID", "REGION", "OPERATOR", "URL", "WEIGHT", "SHARDS", "STATUS", "REASON");
        for (MirrorRecord mirror : mirrors) {
            DirectoryEntry entry = mirror.entry();
            table.addRow(
                    entry.id(),
                    entry.region(),
                    entry.operator(),
                    entry.url(),
                    formatWeight(mirror),
                    entry.shards().size() + "/" + entry.shardCount(),
                    entry.status(),
                    mirror.statusReason());
        }
        table.printTo(getOutput());
    }

    private static String formatWeight(MirrorRecord mirror) {
        SlowStart slowStart = mirror.getSlowStart();
        return mirror.entry().isShield()
                ? "shield"
                : mirror.entry().weight() + (slowStart == null ? "" : "/" + slowStart.targetWeight());
    }

    @Command(
            name = "revoke-mirror",
            description = "Remove a mirror or shield from the directory, and void the rest of its invitation.")
    void revokeMirror(@Mixin AdminOptions options, @Parameters(paramLabel = "ID") String id)
            throws IOException, InterruptedException {
        executeCommand(options, new OperatorCommand.RevokeMirror(id), "Revoked mirror " + id);
    }

    @Command(name = "delist-mirror", description = "Make clients try a mirror last, until it is reinstated.")
    void delistMirror(@Mixin AdminOptions options, @Parameters(paramLabel = "ID") String id)
            throws IOException, InterruptedException {
        executeCommand(
                options,
                new OperatorCommand.SetDelisted(id, true, System.currentTimeMillis()),
                "Delisted mirror " + id);
    }

    @Command(name = "reinstate-mirror", description = "Let a delisted mirror return after its next successful audit.")
    void reinstateMirror(@Mixin AdminOptions options, @Parameters(paramLabel = "ID") String id)
            throws IOException, InterruptedException {
        executeCommand(
                options,
                new OperatorCommand.SetDelisted(id, false, System.currentTimeMillis()),
                "Reinstated mirror " + id);
    }

    @Command(
            name = "add-credential",
            description = "Create an admin.json for a dashboard, a moderator or another operator.")
    void addCredential(
            @Mixin AdminOptions options,
            @Option(
                            names = "--role",
                            defaultValue = "moderator",
                            paramLabel = "ROLE",
                            description = "viewer (read-only, for the dashboard), moderator or operator.")
                    Credential.Role role,
            @Option(
                            names = "--output",
                            required = true,
                            paramLabel = "FILE",
                            description = "The owner-only file to create.")
                    Path outputFile,
            @Parameters(paramLabel = "NAME") String name)
            throws IOException, InterruptedException {
        checkArgument(!Files.exists(outputFile), "%s already exists", outputFile);
        // An unwritable path must fail before the origin creates a credential whose token nobody has.
        DurableFiles.writePrivateFile(outputFile, new byte[0]);
        Files.delete(outputFile);
        try (AdminClient client = options.openClient()) {
            JsonFiles.writePrivateFile(outputFile, client.createCredential(name, role));
        }
        getOutput().println("Wrote credential " + name + " to " + outputFile);
    }

    @Command(name = "credentials", description = "List the credentials.")
    void listCredentials(@Mixin AdminOptions options) throws IOException, InterruptedException {
        TextTable table = new TextTable("NAME", "ROLE");
        options.fetchOverview().credentials().forEach(credential -> table.addRow(credential.name(), credential.role()));
        table.printTo(getOutput());
    }

    @Command(name = "revoke-credential", description = "Void a credential.")
    void revokeCredential(@Mixin AdminOptions options, @Parameters(paramLabel = "NAME") String name)
            throws IOException, InterruptedException {
        executeCommand(options, new OperatorCommand.RevokeCredential(name), "Revoked credential " + name);
    }

    @Command(
            name = "client-config",
            description =
                    "Print a client.json with the current trust root and the mirrors that are not delisted, for a release.")
    void printClientConfig(
            @Mixin AdminOptions options,
            @Option(
                            names = "--format",
                            defaultValue = "2",
                            paramLabel = "NUMBER",
                            description =
                                    "2, or 1 for clients of release 0.6.0, which get no shields and no region locations.")
                    int format)
            throws IOException, InterruptedException {
        checkArgument(
                format == ClientConfig.FORMAT_1 || format == ClientConfig.FORMAT,
                "--format is %s; expected 1 or 2",
                format);
        AdminApi.Overview overview = options.fetchOverview();
        List<NodeAddress> mirrors = overview.mirrors().stream()
                .filter(mirror -> !mirror.hasAliasUrl())
                .map(MirrorRecord::entry)
                .filter(entry -> entry.status() != DirectoryEntry.Status.DELISTED)
                .map(DirectoryEntry::toAddress)
                .toList();
        ClientConfig config = overview.toClientConfig()
                .withNodes(overview.origins(), mirrors)
                .withShieldsOf(Lists.transform(overview.mirrors(), MirrorRecord::entry))
                .withGatewaysOf(Lists.transform(overview.mirrors(), MirrorRecord::entry));
        getOutput().println(Json.encodeIndented(format == ClientConfig.FORMAT_1 ? config.toFormat1() : config));
        Set<String> regions =
                config.listMirrorsAndShields().stream().map(NodeAddress::region).collect(toCollection(TreeSet::new));
        Set<String> unlocatedRegions = Sets.difference(regions, config.regions().keySet());
        if (format == ClientConfig.FORMAT && regions.size() > 1 && !unlocatedRegions.isEmpty()) {
            printNotice("new clients do not start in the regions " + unlocatedRegions
                    + " until 'finchpost admin locate-region' has located them");
        }
    }

    @Command(name = "purge", description = "Make every node erase removed records from its disk now.")
    void requestPurge(@Mixin AdminOptions options) throws IOException, InterruptedException {
        try (AdminClient client = options.openClient()) {
            getOutput()
                    .printf(
                            "Requested a purge through version %d.%n"
                                    + "Follow it with: finchpost review spread --purged --config %s %1$d%n",
                            client.requestPurge(), options.file);
        }
    }

    private void executeCommand(AdminOptions options, OperatorCommand command, String confirmation)
            throws IOException, InterruptedException {
        try (AdminClient client = options.openClient()) {
            client.executeCommand(command);
        }
        getOutput().println(confirmation);
    }
}

package com.finchpost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.cli.client.LookupCommand;
import com.finchpost.cli.client.VerifyCommand;
import com.finchpost.cli.client.WriteCommand;
import com.finchpost.cli.dashboard.DashboardCommand;
import com.finchpost.cli.mirror.MirrorCommand;
import com.finchpost.cli.mirror.ShieldCommand;
import com.finchpost.cli.operator.AdminCommand;
import com.finchpost.cli.operator.AliasCommand;
import com.finchpost.cli.operator.ArchiveCommand;
import com.finchpost.cli.operator.AuditCommand;
import com.finchpost.cli.operator.BackupCommand;
import com.finchpost.cli.operator.DiffCommand;
import com.finchpost.cli.operator.ExportCommand;
import com.finchpost.cli.operator.KeysCommand;
import com.finchpost.cli.operator.MarketplaceCommand;
import com.finchpost.cli.operator.NetworkCommand;
import com.finchpost.cli.operator.OriginCommand;
import com.finchpost.cli.operator.RestoreCommand;
import com.finchpost.cli.operator.RevertCommand;
import com.finchpost.cli.operator.ReviewCommand;
import com.finchpost.cli.rootlog.MonitorCommand;
import com.finchpost.cli.rootlog.WitnessCommand;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.cli.terminal.TerminalText;
import com.finchpost.protocol.Release;
import com.finchpost.store.StoreException;
import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;

/** The root command. Exit codes: 0 for success, 1 for a failure, 2 for a usage error. */
@Command(
        name = "finchpost",
        description = "Verified company-review lookups through untrusted mirrors.",
        version = "finchpost " + Release.VERSION,
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = CommandLine.ScopeType.INHERIT)
public final class FinchpostCommand {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            LookupCommand.class,
            VerifyCommand.class,
            MonitorCommand.class,
            WitnessCommand.class,
            WriteCommand.class,
            MirrorCommand.class,
            ShieldCommand.class,
            OriginCommand.class,
            NetworkCommand.class,
            AdminCommand.class,
            DashboardCommand.class,
            KeysCommand.class,
            BackupCommand.class,
            ArchiveCommand.class,
            RestoreCommand.class,
            ReviewCommand.class,
            AliasCommand.class,
            MarketplaceCommand.class,
            AuditCommand.class,
            ExportCommand.class,
            DiffCommand.class,
            RevertCommand.class);

    private FinchpostCommand() {}

    /**
     * Returns the command with its own subcommands and {@code addedSubcommands}. Reflection over every subcommand would
     * dominate start-up, so those whose name fails {@code isSelected} get only their line in the help.
     */
    public static CommandLine createCommandLine(List<Class<?>> addedSubcommands, Predicate<String> isSelected) {
        CommandLine commandLine = new CommandLine(new FinchpostCommand());
        for (Class<?> type : Iterables.concat(SUBCOMMANDS, addedSubcommands)) {
            Command command = requireNonNull(type.getAnnotation(Command.class));
            CommandSpec helpEntry = CommandSpec.create();
            helpEntry.usageMessage().description(command.description());
            commandLine.addSubcommand(command.name(), isSelected.test(command.name()) ? type : helpEntry);
        }

        return commandLine
                .addSubcommand(new CommandLine.HelpCommand())
                .setOut(new PrintWriter(System.out, true, UTF_8))
                .setErr(new PrintWriter(System.err, true, UTF_8))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionStrategy(FinchpostCommand::executeCommand)
                .setParameterExceptionHandler((exception, _) -> printUsageError(selectUsageError(exception)))
                .setExecutionExceptionHandler((exception, command, _) -> {
                    command.getErr().println("finchpost: " + TerminalText.escapeLines(describeFailure(exception)));
                    return command.getCommandSpec().exitCodeOnExecutionException();
                });
    }

    /** A {@link PrintWriter} throws nothing, so a command whose output was lost would otherwise succeed. */
    private static int executeCommand(CommandLine.ParseResult arguments) {
        int exitCode = new CommandLine.RunLast().execute(arguments);
        CommandLine command = arguments.commandSpec().commandLine();
        if (command.getOut().checkError()) {
            command.getErr().println("finchpost: " + PrintingCommand.OUTPUT_FAILURE);
            return Math.max(exitCode, 1);
        }
        return exitCode;
    }

    /** Omits the full help, which would scroll the message out of view. */
    private static int printUsageError(CommandLine.ParameterException exception) {
        CommandLine command = exception.getCommandLine();
        command.getErr().println(exception.getMessage());
        if (!CommandLine.UnmatchedArgumentException.printSuggestions(exception, command.getErr())
                && !command.getSubcommands().isEmpty()) {
            command.getErr().print(command.getHelp().commandList());
        }
        command.getErr().printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
        return CommandLine.ExitCode.USAGE;
    }

    /** For a mistyped required option, picocli would report only that the correct one is missing. */
    private static CommandLine.ParameterException selectUsageError(CommandLine.ParameterException exception) {
        List<String> unmatched = exception.getCommandLine().getUnmatchedArguments();
        return unmatched.isEmpty()
                ? exception
                : new CommandLine.UnmatchedArgumentException(exception.getCommandLine(), unmatched);
    }

    /** Returns one line for a failure that the user or the environment caused, and a stack trace for a bug. */
    private static String describeFailure(Throwable failure) {
        if (Throwables.getCausalChain(failure).stream().anyMatch(UnsatisfiedLinkError.class::isInstance)) {
            return "cannot load a native library: "
                    + String.valueOf(Throwables.getRootCause(failure).getMessage())
                            .lines()
                            .findFirst()
                            .orElse("")
                    + ". A source build extracts it to " + System.getProperty("java.io.tmpdir")
                    + ", which needs 30 MB free and must not be mounted noexec. JAVA_TOOL_OPTIONS=-Djava.io.tmpdir=DIRECTORY selects another directory";
        }
        return switch (failure) {
            case UncheckedIOException _, CompletionException _, ExecutionException _ ->
                describeFailure(requireNonNull(failure.getCause()));
            case NoSuchFileException missing -> missing.getFile() + ": no such file or directory";
            case AccessDeniedException denied -> denied.getFile() + ": permission denied";
            case FileSystemException _ -> failure.toString();
            case StoreException _ -> requireNonNull(failure.getMessage());
            case IllegalArgumentException _, IllegalStateException _
            when failure.getMessage() != null -> failure.getMessage();
            case RuntimeException _, Error _ -> Throwables.getStackTraceAsString(failure);
            default -> requireNonNullElse(failure.getMessage(), failure.toString());
        };
    }
}

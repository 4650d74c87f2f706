package com.finchpost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.cli.bench.BenchCommand;
import com.finchpost.cli.chaos.ChaosCommand;
import com.finchpost.cli.client.LookupCommand;
import com.finchpost.cli.client.WriteCommand;
import com.finchpost.cli.demo.DemoCommand;
import com.finchpost.cli.harness.ClusterCommand;
import com.finchpost.cli.harness.GenerateCommand;
import com.finchpost.cli.load.LoadCommand;
import com.finchpost.cli.mirror.MirrorCommand;
import com.finchpost.cli.operator.AdminCommand;
import com.finchpost.cli.operator.BackupCommand;
import com.finchpost.cli.operator.KeysCommand;
import com.finchpost.cli.operator.NetworkCommand;
import com.finchpost.cli.operator.OriginCommand;
import com.finchpost.cli.operator.RestoreCommand;
import com.finchpost.cli.operator.ReviewCommand;
import com.google.common.base.Throwables;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point. Exit codes: 0 for success, 1 for a failure, 2 for a usage error. */
@Command(
        name = "finchpost",
        description = "Verified company-review lookups through untrusted mirrors.",
        version = "finchpost 0.1.0",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = CommandLine.ScopeType.INHERIT,
        subcommands = {
            LookupCommand.class,
            WriteCommand.class,
            DemoCommand.class,
            ClusterCommand.class,
            MirrorCommand.class,
            GenerateCommand.class,
            LoadCommand.class,
            BenchCommand.class,
            ChaosCommand.class,
            OriginCommand.class,
            NetworkCommand.class,
            AdminCommand.class,
            KeysCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            ReviewCommand.class,
        })
public final class FinchpostCommand {
    private FinchpostCommand() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    public static CommandLine createCommandLine() {
        return new CommandLine(new FinchpostCommand())
                .setOut(new PrintWriter(System.out, true, UTF_8))
                .setErr(new PrintWriter(System.err, true, UTF_8))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionExceptionHandler((exception, command, _) -> {
                    command.getErr().println("finchpost: " + describeFailure(exception));
                    return 1;
                });
    }

    /** Returns one line for a failure that the user or the environment caused, and a stack trace for a bug. */
    private static String describeFailure(Throwable failure) {
        return switch (failure) {
            case UncheckedIOException _, CompletionException _, ExecutionException _ ->
                describeFailure(requireNonNull(failure.getCause()));
            case NoSuchFileException missing -> missing.getFile() + ": no such file or directory";
            case FileSystemException _ -> failure.toString();
            case IllegalArgumentException _, IllegalStateException _
            when failure.getMessage() != null -> failure.getMessage();
            case RuntimeException _, Error _ -> Throwables.getStackTraceAsString(failure);
            default -> requireNonNullElse(failure.getMessage(), failure.toString());
        };
    }
}

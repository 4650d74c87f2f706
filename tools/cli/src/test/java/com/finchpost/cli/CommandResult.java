package com.finchpost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.cli.terminal.TakedownOptions;
import com.finchpost.tools.cli.ToolCommands;
import com.google.common.base.Splitter;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The outcome of running the finchpost command in this JVM. */
public record CommandResult(int exitCode, String output, String errors) {
    static {
        // No command may ask on the terminal from which the tests were started.
        System.setProperty(TakedownOptions.TERMINAL_PROPERTY, "/dev/null/absent");
    }

    public static CommandResult runCommand(Object... arguments) {
        var output = new StringWriter();
        var errors = new StringWriter();
        int exitCode = ToolCommands.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
        return new CommandResult(exitCode, output.toString(), errors.toString());
    }

    /** Splits {@code commandLine} at spaces. An argument that starts with {@code @} is a path in {@code directory}. */
    public static CommandResult runInDirectory(Path directory, String commandLine) {
        return runCommand(Splitter.on(' ')
                .splitToStream(commandLine)
                .map(argument -> argument.startsWith("@") ? directory.resolve(argument.substring(1)) : argument)
                .toArray());
    }

    /** Runs a command that must exit with status 0, and returns its output. */
    public static String runSuccessfully(Object... arguments) {
        CommandResult result = runCommand(arguments);
        assertThat(result.exitCode()).as("%s: %s", List.of(arguments), result).isZero();
        return result.output();
    }
}

package com.finchpost.cli.terminal;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import picocli.CommandLine.Option;

/** The confirmation of a large takedown. */
public final class TakedownOptions {
    private static final int MAX_UNCONFIRMED_RECORD_COUNT = 100;

    /** Names the device to ask on. Tests that run commands in their own process set it, so that none waits for input. */
    public static final String TERMINAL_PROPERTY = "finchpost.terminal";

    @Option(
            names = {"--yes", "-y"},
            description = "Do not ask before removing over " + MAX_UNCONFIRMED_RECORD_COUNT + " records.")
    private boolean confirmed;

    /** Asks on the terminal if {@code recordCount} is large, and throws unless the user agrees. */
    public void confirmTakedown(long recordCount, String description) throws IOException {
        if (confirmed || recordCount <= MAX_UNCONFIRMED_RECORD_COUNT) {
            return;
        }
        // System.console() is null as soon as standard input or output is redirected.
        Path device = Path.of(System.getProperty(TERMINAL_PROPERTY, "/dev/tty"));
        try (BufferedReader terminal = Files.newBufferedReader(device, ISO_8859_1)) {
            Files.writeString(
                    device, "finchpost: this removes " + description + ". Continue? [y/N] ", StandardOpenOption.WRITE);
            String answer = terminal.readLine();
            checkState(answer != null && answer.strip().matches("(?i)y|yes"), "not confirmed; nothing was changed");
        } catch (FileSystemException _) {
            // The process has no controlling terminal.
            throw new IllegalStateException(
                    "this removes " + description + "; repeat it with --yes to confirm; nothing was changed");
        }
    }
}

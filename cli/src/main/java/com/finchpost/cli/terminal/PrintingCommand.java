package com.finchpost.cli.terminal;

import java.io.PrintWriter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that prints through picocli's writer, which tests replace. */
public abstract class PrintingCommand {
    @Spec
    private CommandSpec spec;

    protected final PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }

    protected final PrintWriter getErrorOutput() {
        return spec.commandLine().getErr();
    }
}

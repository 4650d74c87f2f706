package com.finchpost.cli.operator;

import java.io.PrintWriter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that prints through picocli's writer, which tests replace. */
abstract class PrintingCommand {
    @Spec
    private CommandSpec spec;

    final PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }
}

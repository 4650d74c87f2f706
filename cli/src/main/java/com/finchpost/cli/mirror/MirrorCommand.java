package com.finchpost.cli.mirror;

import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.mirror.MirrorConfig;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code finchpost mirror}. */
@Command(
        name = "mirror",
        description = "Run a volunteer mirror.",
        subcommands = {MirrorJoinCommand.class, MirrorStatusCommand.class})
public class MirrorCommand extends PrintingCommand {
    static final String DEFAULT_DIRECTORY = "finchpost-mirror";
    static final String CONFIG_FILE_NAME = "mirror.json";
    static final String DEFAULT_CONFIG_FILE = DEFAULT_DIRECTORY + "/" + CONFIG_FILE_NAME;

    @Command(name = "run", description = "Run an enrolled mirror until it is terminated.")
    void runMirror(
            @Option(
                            names = "--config",
                            defaultValue = DEFAULT_CONFIG_FILE,
                            paramLabel = "FILE",
                            description = "The mirror's configuration.")
                    Path configFile)
            throws IOException, InterruptedException {
        MirrorRunner.runUntilTerminated(MirrorConfig.readFile(configFile));
    }
}

package com.finchpost.cli.dashboard;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.cli.terminal.CredentialFiles;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.protocol.config.AdminConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs on the operator's machine and not on an origin node, so that it still works during an origin outage. */
@Command(name = "dashboard", description = "Serve a web dashboard of the network on loopback.")
public final class DashboardCommand extends PrintingCommand implements Callable<Integer> {
    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description = "An operator's or moderator's admin.json.")
    private Path configFile;

    @Option(names = "--port", paramLabel = "PORT", description = "The loopback port; 0 selects a free one.")
    private int port = 7480;

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkArgument(port >= 0 && port <= 65_535, "--port is %s; expected 0 to 65535", port);
        AdminConfig config = CredentialFiles.readCredential(configFile);
        try (NetworkMonitor monitor = new NetworkMonitor(config, KnownDirectory.resolveFile(config));
                DashboardServer server = new DashboardServer(port, monitor::buildSnapshot)) {
            monitor.startPolling();
            getOutput().println("Dashboard: " + server.getUrl());
            Thread.currentThread().join();
        }
        return 0;
    }
}

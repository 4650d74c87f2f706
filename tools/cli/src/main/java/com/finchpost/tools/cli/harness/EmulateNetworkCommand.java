package com.finchpost.tools.cli.harness;

import com.finchpost.harness.network.EmulatedNetwork;
import com.finchpost.harness.network.LinkConditions;
import com.finchpost.harness.network.RoundTrips;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "emulate-network",
        description = "Run a command in a network namespace whose links delay and lose packets.")
public final class EmulateNetworkCommand implements Callable<Integer> {
    @Option(names = "--regional-round-trip", paramLabel = "MILLIS", description = "Round trip inside a region.")
    private int regionalMillis = RoundTrips.REFERENCE.regionalMillis();

    @Option(names = "--remote-round-trip", paramLabel = "MILLIS", description = "Round trip between regions.")
    private int remoteMillis = RoundTrips.REFERENCE.remoteMillis();

    @Option(names = "--loss", paramLabel = "PERCENT", description = "Packets lost in each direction.")
    private double lossPercent;

    @Option(names = "--block-udp", description = "Lose every UDP packet.")
    private boolean blockUdp;

    @Option(
            names = "--default-region",
            paramLabel = "INDEX",
            description = "The region of sockets that bind no address. Default: their packets bypass the links.")
    private @Nullable Integer defaultRegionIndex;

    @Parameters(arity = "1..*", paramLabel = "COMMAND", description = "The command and its arguments, after '--'.")
    private List<String> command;

    @Override
    public Integer call() throws IOException, InterruptedException {
        return EmulatedNetwork.runCommand(
                command,
                new LinkConditions(new RoundTrips(regionalMillis, remoteMillis), 0, lossPercent, blockUdp, Set.of()),
                defaultRegionIndex);
    }
}

package com.finchpost.cli.rootlog;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.client.NetworkProfile;
import com.finchpost.client.state.StateFile;
import com.finchpost.files.DurableFiles;
import com.finchpost.files.JsonFiles;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.rootlog.ForkProof;
import com.finchpost.protocol.rootlog.WitnessPolicy;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.NettyTransport;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "monitor",
        description = "Follow the public log of roots, and look for a second history.",
        exitCodeOnExecutionException = MonitorCommand.UNCHECKED_EXIT_CODE,
        footer = "%nExits with 1 if it has evidence of a fork, and with 3 if it could not check the log.")
public final class MonitorCommand extends PrintingCommand implements Callable<Integer> {
    private static final int FORK_EXIT_CODE = 1;
    static final int UNCHECKED_EXIT_CODE = 3;
    private static final Duration INTERVAL = Duration.ofSeconds(30);
    private static final Duration SETTLE_INTERVAL = Duration.ofSeconds(3);

    /** A root is in the origin's checkpoint within 15 s. */
    private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(30);

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The network's client.json.")
    private Path configFile;

    @Option(names = "--once", description = "Exit as soon as the log covers the roots that the nodes serve now.")
    private boolean runsOnce;

    @Option(
            names = "--directory",
            paramLabel = "DIR",
            description = "Keeps the copy of the log. Default: a directory under ~/.local/state/finchpost.")
    private @Nullable Path directory;

    @Option(
            names = "--evidence",
            paramLabel = "FILE",
            description = "Where to write evidence of a fork, besides fork.json in --directory.")
    private @Nullable Path evidenceFile;

    @Option(
            names = "--from-key-epoch",
            paramLabel = "EPOCH",
            description = "The first key epoch to check. Default: that of --config.")
    private @Nullable Long firstKeyEpoch;

    @Override
    public Integer call() throws IOException, InterruptedException, VerificationException {
        ClientConfig config = JsonFiles.readFile(configFile, ClientConfig.class);
        NetworkProfile network = NetworkProfile.of(config);
        long keyEpoch = requireNonNullElse(firstKeyEpoch, network.trustRoot().getKeyEpoch());
        checkArgument(keyEpoch >= 1, "--from-key-epoch is %s; the first is 1", keyEpoch);
        Path path = directory != null
                ? directory
                : Path.of(StateFile.resolveDefaultPath(
                                network.trustRoot().policy().networkId()) + ".monitor");
        DurableFiles.createDirectories(path);
        // Whoever runs the monitor trusts the configured URLs of the origin and the witnesses.
        AddressPolicy addressPolicy = AddressPolicy.of(
                config.permitsPrivateAddresses(),
                Stream.concat(
                                config.origins().stream().map(NodeAddress::url),
                                Stream.ofNullable(config.witnesses())
                                        .flatMap(policy -> policy.members().stream())
                                        .map(WitnessPolicy.Member::url))
                        .toList());
        try (FileChannel lock =
                        FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                EventLoops eventLoops = EventLoops.create(1);
                HttpTransport transport =
                        new NettyTransport(eventLoops, network.tls(), addressPolicy, ChannelCustomizer.NONE)) {
            checkState(lock.tryLock() != null, "another monitor is running in %s; pass another --directory", path);
            var monitor = new LogMonitor(config, keyEpoch, path, transport);
            Path forkFile = path.resolve("fork.json");
            // The nodes may no longer serve what an earlier run has seen.
            if (Files.exists(forkFile)) {
                monitor.checkEvidence(Files.readAllBytes(forkFile));
            }
            return followLog(monitor, network.trustRoot(), forkFile);
        }
    }

    private int followLog(LogMonitor monitor, TrustRoot trustRoot, Path forkFile)
            throws IOException, InterruptedException, VerificationException {
        LogMonitor.Report report = monitor.runRound();
        long deadlineNanos = System.nanoTime() + SETTLE_TIMEOUT.toNanos();
        long minMissingEntryCount = Long.MAX_VALUE;
        while (report.fork() == null) {
            // Only a copy that gains on the nodes extends the deadline, so the wait is finite.
            if (report.missingEntryCount() > 0 && report.missingEntryCount() < minMissingEntryCount) {
                minMissingEntryCount = report.missingEntryCount();
                printNotice("copying the log; " + report.missingEntryCount() + " entries remain");
                deadlineNanos = System.nanoTime() + SETTLE_TIMEOUT.toNanos();
                Thread.sleep(SETTLE_INTERVAL);
            } else if (report.nodeCount() > 0 && !report.isSettled() && System.nanoTime() - deadlineNanos < 0) {
                Thread.sleep(SETTLE_INTERVAL);
            } else {
                boolean isChecked = printReport(report);
                if (runsOnce) {
                    return isChecked ? 0 : UNCHECKED_EXIT_CODE;
                }
                minMissingEntryCount = Long.MAX_VALUE;
                Thread.sleep(INTERVAL);
            }
            report = monitor.runRound();
        }
        reportFork(report.fork(), trustRoot, forkFile);
        return FORK_EXIT_CODE;
    }

    /** Stores the evidence before printing, which can block. A file that cannot be written does not affect the other. */
    private void reportFork(ForkProof fork, TrustRoot trustRoot, Path forkFile) throws VerificationException {
        Path writtenFile = null;
        List<String> failures = new ArrayList<>();
        for (Path file : evidenceFile == null ? List.of(forkFile) : List.of(forkFile, evidenceFile)) {
            try {
                JsonFiles.writeFile(file, fork);
                writtenFile = file;
            } catch (IOException e) {
                failures.add("cannot write the evidence to " + file + ", so it follows: " + e);
            }
        }
        getOutput().println("FORK: " + fork.verify(trustRoot));
        if (writtenFile != null) {
            getOutput()
                    .printf(
                            "Anyone can check the evidence: finchpost verify --config %s %s%n",
                            configFile, writtenFile);
        }
        if (!failures.isEmpty()) {
            failures.forEach(this::printNotice);
            getOutput().println(Json.encodeLine(fork));
        }
    }

    /** Returns whether the log was compared with any node. */
    private boolean printReport(LogMonitor.Report report) {
        Checkpoint checkpoint = report.checkpoint();
        if (report.nodeCount() == 0 || checkpoint == null) {
            printNotice(
                    report.nodeCount() == 0
                            ? "no node serves a root of this network"
                            : "no node serves the whole log; the network may run an earlier release");
            return false;
        }
        if (report.comparedNodeCount() == 0) {
            report.warnings().forEach(warning -> printNotice("warning: " + warning));
            printNotice("no node serves a checkpoint that the copy of the log covers");
            return false;
        }
        getOutput()
                .printf(
                        "Consistent: %s has %d entries, and agrees with %d nodes%n",
                        Checkpoint.formatLogName(checkpoint.networkId(), checkpoint.keyEpoch()),
                        checkpoint.size(),
                        report.comparedNodeCount());
        report.warnings().forEach(warning -> printNotice("warning: " + warning));
        if (!report.isSettled()) {
            printNotice("warning: a served root or checkpoint is not in the log yet");
        }
        checkOutput();
        return true;
    }
}

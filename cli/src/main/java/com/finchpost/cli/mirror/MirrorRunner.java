package com.finchpost.cli.mirror;

import com.finchpost.cli.NodeProcessGuards;
import com.finchpost.cli.terminal.ProgressDisplay;
import com.finchpost.files.JsonFiles;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.mirror.MirrorNode;
import com.finchpost.mirror.status.MirrorStatus;
import com.finchpost.server.NodeRuntime;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Runs a mirror in the foreground, and reports its progress and problems on the terminal and in a status file. */
final class MirrorRunner implements AutoCloseable {
    /** A file and not HTTP, because the status matters most when the mirror's URL or certificate does not work. */
    static final String STATUS_FILE_NAME = "status.json";

    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);

    /** A corruption recovery or a stalled disk can block closing for minutes, and the store tolerates a crash. */
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(7);

    /** Every mirror starts with problems that resolve themselves. */
    private static final long QUIET_START_SECONDS = 15;

    private final MirrorNode node;
    private final Path statusFile;
    private final PrintWriter output;
    private final ProgressDisplay progress = new ProgressDisplay();
    private List<String> reportedProblemCodes = List.of();
    private boolean reportedSynced;
    private boolean statusFileFailed;
    private boolean closed;

    private MirrorRunner(MirrorNode node, Path statusFile, PrintWriter output) {
        this.node = node;
        this.statusFile = statusFile;
        this.output = output;
    }

    static void runUntilTerminated(MirrorConfig config) throws IOException, InterruptedException {
        NodeProcessGuards guards = NodeProcessGuards.installGuards();
        PrintWriter output = guards.createOutputWriter();
        MirrorNode node = MirrorNode.start(config, NodeRuntime.create());
        MirrorRunner runner = new MirrorRunner(node, config.resolvePath(STATUS_FILE_NAME), output);
        guards.closeOnExit(runner, SHUTDOWN_TIMEOUT);
        output.println("Mirror " + config.id() + " listens on " + node.getUrl());
        while (true) {
            runner.reportStatus();
            Thread.sleep(REPORT_INTERVAL);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        node.close();
        Files.deleteIfExists(statusFile);
    }

    private synchronized void reportStatus() {
        if (closed) {
            return;
        }
        MirrorStatus status = node.getStatus();
        writeStatusFile(status);
        boolean showsProgress = updateProgressBar(status.storage());
        if (status.synced() && !reportedSynced) {
            output.println("Synchronised: serving version " + status.version() + " with "
                    + status.storage().heldShards().size() + " shards");
        }
        reportedSynced = status.synced();
        if (status.uptimeSeconds() >= QUIET_START_SECONDS && !showsProgress) {
            status.problems().stream()
                    .filter(problem -> !reportedProblemCodes.contains(problem.code()))
                    .forEach(problem -> MirrorStatusCommand.printProblem(problem, output));
            reportedProblemCodes =
                    status.problems().stream().map(MirrorStatus.Problem::code).toList();
        }
    }

    /** A full disk must not end a mirror that can still forward. */
    private void writeStatusFile(MirrorStatus status) {
        try {
            JsonFiles.writeFile(statusFile, status);
            statusFileFailed = false;
        } catch (IOException e) {
            if (!statusFileFailed) {
                output.println("Cannot write " + statusFile + ": " + e.getMessage());
            }
            statusFileFailed = true;
        }
    }

    /** Returns whether the bar is visible. A service manager's log gets none. */
    private boolean updateProgressBar(MirrorStatus.Storage storage) {
        if (storage.readyShards().containsAll(storage.heldShards())
                || Stream.ofNullable(System.console()).noneMatch(Console::isTerminal)) {
            progress.close();
            return false;
        }
        int bucketCount = storage.heldBucketCount();
        progress.showProgress("Buckets", bucketCount - storage.remainingBucketCount(), bucketCount);
        return true;
    }
}

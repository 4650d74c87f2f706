package com.finchpost.tools.cli.demo;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.cli.ShutdownHooks;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.files.DurableFiles;
import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.data.DatasetWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = "Start a local network, and show verified lookups, a takedown and rejected forgeries.")
public final class DemoCommand extends PrintingCommand implements Callable<Integer> {
    @Option(names = "--records", description = "Generated records to load.")
    private long recordCount = 20_000;

    @Option(
            names = "--keep-running",
            arity = "0..1",
            description = "Serve until Ctrl-C afterwards; true in a terminal.")
    @SuppressWarnings("SystemConsoleNull") // Since JDK 25, it is null again without a terminal.
    private boolean keepRunning = System.console() != null;

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkArgument(recordCount >= 100, "--records is %s; expected at least 100", recordCount);
        PrintWriter output = getOutput();
        Dataset dataset = new Dataset(1, recordCount);
        SampleShops shops = new SampleShops();
        Path directory = Files.createTempDirectory("finchpost-demo-");
        output.printf(Locale.ROOT, "Importing %,d generated records into %s%n", recordCount, directory);
        LocalCluster cluster = LocalCluster.create(
                directory,
                new ClusterSpec()
                        .records(() -> new SequenceInputStream(DatasetWriter.openStream(dataset), shops.openRecords()))
                        .archive(directory.resolve("archive"))
                        .shields(1)
                        .witnesses(1)
                        .faulty(DemoScenario.FAULTY_MIRROR_COUNTS));
        ShutdownHooks.closeOnExit(() -> {
            cluster.close();
            DurableFiles.deleteRecursively(directory);
        });
        output.printf(
                "Starting %d origin nodes, an archiver, a shield, a witness and %d mirrors, of which %d are dishonest%n",
                cluster.getOrigins().size(), cluster.getMirrors().size(), DemoScenario.FAULTY_MIRROR_COUNTS.size());
        cluster.startAll();

        new DemoScenario(cluster, dataset, directory.resolve("demo-state.json"), output).runSteps();

        shops.startServing(cluster.getNetworkFiles(), output);

        if (!keepRunning) {
            output.println("\nStopping the network. Pass --keep-running to try it yourself.");
            return 0;
        }
        String launcher = System.getProperty("finchpost.launcher", "finchpost");
        output.printf("%nTry it in another terminal; Ctrl-C here stops the network and deletes its data.%n");
        output.printf(
                "  %s lookup --config %s %s%n",
                launcher, cluster.getNetworkFiles().getClientConfigFile(), dataset.getCompany(1));
        output.printf(
                "  %s monitor --config %s --directory %s --once%n",
                launcher, cluster.getNetworkFiles().getClientConfigFile(), directory.resolve("monitor"));
        output.printf("  %s cluster status --directory %s%n", launcher, directory);
        Thread.currentThread().join();
        return 0;
    }
}
